package admission

import (
	"context"
	"log/slog"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	expiryInterval = 5 * time.Millisecond
	sampleInterval = 50 * time.Millisecond
	// An episode ends after quietDuration without a limit or a load above Config.MaxActiveCount.
	quietDuration = 250 * time.Millisecond

	// readDelayTarget is the queueing in one round trip of a page, and commitDelayTarget that in one phase of a commit.
	readDelayTarget   = 2 * time.Millisecond
	commitDelayTarget = 10 * time.Millisecond
	// A page queues in up to pageRoundTripCount round trips. Where the rest of its latency exceeds that many targets, both
	// targets grow in proportion, up to maxTargetFactor.
	pageRoundTripCount = 4
	maxTargetFactor    = 5
)

// episode regulates a controller while its load is high.
type episode struct {
	*Controller
	cpu cpuProbe
	// shared follows the resources that all classes need, and writes the commit path.
	shared, writes regulator
	delays         delays
	// The ratio of these decaying sums is the mean latency of pages, in ns.
	pageSlotTime, pageCount float64

	sampleTime     monotonic.Instant
	finishedTotals [classCount]int64
	refusals       [classCount]refusalState
}

// delays has the mean queueing delay of each resource in one sample.
type delays struct{ cpu, memory, stores, commit time.Duration }

func (c *Controller) runEpisode() {
	defer c.hasEpisode.Store(false)
	ctx, stopProbe := context.WithCancel(context.Background())
	defer stopProbe()
	e := c.newEpisode()
	go func() {
		if err := e.cpu.run(ctx); err != nil {
			slog.Warn("admission control cannot measure the wait for the CPU", "error", err)
		}
	}()
	for now, busyTime := e.sampleTime, e.sampleTime; now-busyTime < quietDuration; {
		time.Sleep(expiryInterval)
		c.mutex.Lock()
		elapsed := monotonic.Now() - now
		now += elapsed
		if now-e.sampleTime >= sampleInterval {
			e.updateLimitsLocked(now)
		}
		for class := range classCount {
			e.expireWaitersLocked(class, now, elapsed)
		}
		if c.isLimited.Load() || c.getActiveCount() > c.config.MaxActiveCount {
			busyTime = now
		}
		c.mutex.Unlock()
	}
	publishDelays(delays{})
}

func (c *Controller) newEpisode() *episode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e := &episode{Controller: c}
	all, writes := e.takeSamplesLocked(monotonic.Now())
	e.pageSlotTime, e.pageCount = 0, 0
	e.shared = regulator{maxActiveCount: c.config.MaxActiveCount, load: all.activeCount}
	e.writes = regulator{maxActiveCount: c.config.MaxActiveCount, load: writes.activeCount}
	return e
}

// takeSamplesLocked returns the samples of all classes and of Write since the last call.
func (e *episode) takeSamplesLocked(now monotonic.Instant) (all, writes sample) {
	e.delays = delays{
		cpu: e.cpu.takeDelay(), memory: e.config.MemoryWaits.TakeMean(),
		stores: e.config.StoreWaits.TakeMean(), commit: e.config.CommitWaits.TakeMean(),
	}
	all = sample{duration: now - e.sampleTime, pressure: float64(e.delays.cpu+e.delays.memory+e.delays.stores) / float64(readDelayTarget)}
	writes = sample{duration: all.duration, pressure: float64(e.delays.commit) / float64(commitDelayTarget)}
	pages := sample{duration: all.duration, pressure: all.pressure}
	for class := range classCount {
		finishedTotal := e.slots[class].finishedCount.Load()
		addCounts := func(s *sample) {
			s.activeCount += int(e.slots[class].activeCount.Load())
			s.queuedCount += e.queues[class].getLength()
			s.finishedCount += int(finishedTotal - e.finishedTotals[class])
			s.refusedCount += e.refusals[class].count
		}
		addCounts(&all)
		switch class {
		case Page:
			addCounts(&pages)
		case Write:
			addCounts(&writes)
		}
		e.finishedTotals[class], e.refusals[class].count = finishedTotal, 0
	}
	e.sampleTime = now
	factor := e.updateTargetFactor(pages)
	all.pressure /= factor
	writes.pressure /= factor
	return all, writes
}

// updateTargetFactor keeps a limit from giving up throughput for a small part of the latency, as on a wide fleet.
func (e *episode) updateTargetFactor(pages sample) float64 {
	const decay = 1 - 1.0/rateSmoothing
	e.pageSlotTime = decay*e.pageSlotTime + float64(pages.duration)*float64(pages.activeCount)
	e.pageCount = decay*e.pageCount + float64(pages.finishedCount)
	latency := e.pageSlotTime / max(e.pageCount, 1)
	return min(max(latency/float64(pageRoundTripCount*readDelayTarget)-pages.pressure, 1), maxTargetFactor)
}

func (e *episode) updateLimitsLocked(now monotonic.Instant) {
	all, writes := e.takeSamplesLocked(now)
	e.shared.addSample(all)
	e.writes.addSample(writes)
	e.sharedLimit, e.writeLimit = e.shared.getLimit(), e.writes.getLimit()
	e.isLimited.Store(min(e.sharedLimit, e.writeLimit) < noLimit)
	e.admitWaitersLocked()
	e.publishMetricsLocked()
}
