package fleetmodel

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// report describes one interval. Figures of gateways and stores are those of the median one, unless named otherwise.
type report struct {
	// medians and tails, the 50th and 99th percentiles, are parallel to queryShapes.
	medians, tails                  []time.Duration
	overallPageTail, maxPageLatency time.Duration
	// lateSeconds is the traffic that was dropped or missed its limit.
	lateSeconds float64
	// repetitionRate is the hedges and retries per query.
	repetitionRate float64
	frameRate      int
	// coverSize counts the stores that get at least 20 frames a second from a gateway.
	coverSize                    int
	utilization, maxUtilization  float64
	serviceTime, serviceTimeTail time.Duration
	keyCountsByZone              [zoneCount]int
	// firstStoreShare is the keys of the first store, relative to the median store.
	firstStoreShare float64
}

func getMedian[T any, V cmp.Ordered](elements []T, getValue func(T) V) V {
	var values []V
	for _, element := range elements {
		values = append(values, getValue(element))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (f *fleet) resetCounters() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, current := range f.stores {
		current.keyCount, current.totalWork = 0, 0
		current.serviceTimes.Reset()
	}
	for _, current := range f.gateways {
		current.offeredCount, current.timelyCount = 0, 0
		current.repeatedCount = 0
		clear(current.sentFrameCounts)
		for _, histogram := range current.latencies {
			histogram.Reset()
		}
	}
}

// measure lets duration pass, and describes it.
func (f *fleet) measure(duration time.Duration) (r report) {
	f.resetCounters()
	time.Sleep(duration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := range queryShapes {
		r.medians = append(r.medians, getMedian(f.gateways, func(g *gateway) time.Duration { return getPercentile(g.latencies[index], 50) }))
		r.tails = append(r.tails, getMedian(f.gateways, func(g *gateway) time.Duration { return getPercentile(g.latencies[index], 99) }))
	}
	pages, totalRate := newHistogram(), f.queryRate*float64(f.gatewayCount)
	for _, current := range f.gateways {
		pages.Merge(current.latencies[pageShapeIndex])
		r.lateSeconds += float64(current.offeredCount-current.timelyCount) / totalRate
		r.repetitionRate += float64(current.repeatedCount) / totalRate / duration.Seconds()
	}
	r.overallPageTail = getPercentile(pages, 99)
	r.maxPageLatency = getPercentile(pages, 100)
	r.frameRate = getMedian(f.gateways, func(g *gateway) (count int) {
		for _, current := range f.stores {
			count += g.sentFrameCounts[current.host]
		}
		return int(float64(count) / duration.Seconds())
	})
	r.coverSize = getMedian(f.gateways, func(g *gateway) int {
		return len(slices.DeleteFunc(slices.Clone(f.stores), func(s *store) bool { return float64(g.sentFrameCounts[s.host]) < 20*duration.Seconds() }))
	})
	for index, current := range f.stores {
		r.keyCountsByZone[index%zoneCount] += current.keyCount
		r.maxUtilization = max(r.maxUtilization, current.totalWork.Seconds()/duration.Seconds())
	}
	r.firstStoreShare = float64(f.stores[0].keyCount) / float64(getMedian(f.stores, func(s *store) int { return s.keyCount }))
	r.utilization = getMedian(f.stores, func(s *store) float64 { return s.totalWork.Seconds() / duration.Seconds() })
	r.serviceTime = getMedian(f.stores, func(s *store) time.Duration { return getPercentile(s.serviceTimes, 50) })
	r.serviceTimeTail = getMedian(f.stores, func(s *store) time.Duration { return getPercentile(s.serviceTimes, 99) })
	return r
}

func (r report) String() string {
	return fmt.Sprintf("p50 %v p99 %v all %v slowest %v late %.3fs repeated %.2f frames/s %d cover %d load %.2f max %.2f service %v %v zones %v",
		r.medians, r.tails, r.overallPageTail, r.maxPageLatency, r.lateSeconds, r.repetitionRate, r.frameRate, r.coverSize,
		r.utilization, r.maxUtilization, r.serviceTime, r.serviceTimeTail, r.keyCountsByZone)
}
