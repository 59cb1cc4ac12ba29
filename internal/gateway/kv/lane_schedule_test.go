package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulatedLink is a gateway's link to many stores in synctest's virtual time. It carries one write at
// a time, and a reply follows one round trip later.
type simulatedLink struct {
	pacer            *pacer
	lanes            []*lane
	queued, flushing requestQueue
	schedule         laneSchedule
	timePerWrite     time.Duration
	idleTime         instant
	writeCount       int
	// batches is indexed by the number that each request holds.
	batches []*sync.WaitGroup
}

func newSimulatedLink(laneCount int, timePerWrite time.Duration) *simulatedLink {
	link := &simulatedLink{timePerWrite: timePerWrite, idleTime: readClock(), batches: make([]*sync.WaitGroup, 1<<16)}
	for range laneCount {
		link.lanes = append(link.lanes, &lane{})
	}
	link.pacer = newPacer(readPacing, link)
	return link
}

func (s *simulatedLink) takeQueued() { s.queued, s.flushing = s.flushing, s.queued }

func (s *simulatedLink) flush(isLimited bool) flushOutcome {
	s.schedule.stage(&s.flushing)
	s.flushing.reset()
	due := s.schedule.takeDueLanes(nil, isLimited)
	c := newCohort(len(due), s.pacer)
	for _, l := range due {
		var answered []*sync.WaitGroup
		for _, request := range l.staged.requests {
			answered = append(answered, s.batches[binary.LittleEndian.Uint16(request)])
		}
		l.staged.reset()
		s.idleTime, s.writeCount = max(s.idleTime, readClock())+s.timePerWrite, s.writeCount+1
		time.AfterFunc(s.idleTime-readClock()+simulatedRoundTrip, func() {
			if c != nil {
				c.recordAnswer(readClock())
			}
			for _, batch := range answered {
				batch.Done()
			}
		})
	}
	return flushOutcome{writeCount: len(due), hasRemainder: len(s.schedule.lanes) > 0, cohort: c}
}

// performBatch sends one request to each of laneIndexes, and returns the time until the last reply.
func (s *simulatedLink) performBatch(batchNumber uint16, laneIndexes []int) time.Duration {
	var requests requestQueue
	var replies sync.WaitGroup
	s.batches[batchNumber] = &replies
	for _, index := range laneIndexes {
		replies.Add(1)
		requests.add(binary.LittleEndian.AppendUint16(requests.data, batchNumber), s.lanes[index], ticket{})
	}
	startTime := time.Now()
	s.pacer.mutex.Lock()
	s.queued.appendBatch(&requests)
	s.pacer.scheduleLocked(new(uint64))
	s.pacer.mutex.Unlock()
	s.pacer.beginWait()
	defer s.pacer.endWait()
	replies.Wait()
	return time.Since(startTime)
}

// runPages sends 3,000 pages in one second, each a batch of 1 request and then one of 40, and checks
// the latencies after the first tenth.
func (s *simulatedLink) runPages(t *testing.T, maxNarrowLatency, maxWideLatency time.Duration) {
	const pageCount = 3000
	var pages sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for page := range uint16(pageCount) {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / pageCount))
		laneIndexes := random.Perm(len(s.lanes))
		pages.Go(func() {
			narrowLatency, wideLatency := s.performBatch(2*page, laneIndexes[:1]), s.performBatch(2*page+1, laneIndexes[1:41])
			if page > pageCount/10 {
				assert.LessOrEqual(t, narrowLatency, maxNarrowLatency)
				assert.LessOrEqual(t, wideLatency, maxWideLatency)
			}
		})
	}
	pages.Wait()
}

func TestNarrowBatchesOvertakeTheRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSimulatedLink(100, 40*time.Microsecond)
		link.runPages(t, 6*time.Millisecond, 20*time.Millisecond)
		require.Less(t, link.writeCount, 11000)
	})
}

func TestSlowLinkBuildsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The link carries 6,700 writes a second, so at the pacer's own ceiling its queue would grow to 500 ms.
		newSimulatedLink(100, 150*time.Microsecond).runPages(t, 30*time.Millisecond, 50*time.Millisecond)
	})
}

func TestLoneWideBatchLeavesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSimulatedLink(100, 0)
		for batchNumber := range uint16(10) {
			require.Equal(t, simulatedRoundTrip, link.performBatch(batchNumber, rand.Perm(100)))
		}
	})
}

func TestUrgentRequestsCannotStarveALane(t *testing.T) {
	var schedule laneSchedule
	waiting := &lane{}
	schedule.stage(&requestQueue{entries: []queuedRequest{{lane: waiting}}})
	for flushNumber := range urgencyFlushCount + 1 {
		var urgent requestQueue
		for range flushLaneCount {
			urgent.entries = append(urgent.entries, queuedRequest{lane: &lane{}, isUrgent: true})
		}
		schedule.stage(&urgent)
		due := schedule.takeDueLanes(nil, true)
		require.Len(t, due, flushLaneCount)
		require.Equal(t, flushNumber == urgencyFlushCount, due[0] == waiting)
	}
}
