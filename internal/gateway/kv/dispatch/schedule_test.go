package dispatch

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

// simulatedLink is a gateway's link to many stores in synctest's virtual time. It carries one write at
// a time, and a reply follows one round trip later.
type simulatedLink struct {
	pacer            *Pacer
	connections      []*StoreConnection
	queued, flushing RequestQueue
	schedule         connectionSchedule
	timePerWrite     time.Duration
	idleTime         monotonic.Instant
	writeCount       int
	// batches is indexed by the number that each request holds.
	batches []*sync.WaitGroup
}

func newSimulatedLink(connectionCount int, timePerWrite time.Duration) *simulatedLink {
	link := &simulatedLink{timePerWrite: timePerWrite, idleTime: monotonic.Now(), batches: make([]*sync.WaitGroup, 1<<16)}
	for range connectionCount {
		link.connections = append(link.connections, &StoreConnection{})
	}
	link.pacer = NewPacer(readPacing, link)
	return link
}

func (s *simulatedLink) TakeQueued() { s.queued, s.flushing = s.flushing, s.queued }

func (s *simulatedLink) Flush(isLimited bool) FlushOutcome {
	s.schedule.stage(&s.flushing)
	s.flushing.Reset()
	due := s.schedule.takeDueConnections(nil, isLimited)
	c := newFlushGroup(len(due), s.pacer)
	for _, connection := range due {
		var answered []*sync.WaitGroup
		for _, request := range connection.staged.requests {
			answered = append(answered, s.batches[binary.LittleEndian.Uint16(request)])
		}
		connection.staged.reset()
		s.idleTime, s.writeCount = max(s.idleTime, monotonic.Now())+s.timePerWrite, s.writeCount+1
		time.AfterFunc(s.idleTime-monotonic.Now()+simulatedRoundTrip, func() {
			if c != nil {
				c.recordAnswer(monotonic.Now())
			}
			for _, batch := range answered {
				batch.Done()
			}
		})
	}
	return FlushOutcome{WriteCount: len(due), hasRemainder: len(s.schedule.connections) > 0, flushGroup: c}
}

// performBatch sends one request to each of connectionIndexes, and returns the time until the last reply.
func (s *simulatedLink) performBatch(batchNumber uint16, connectionIndexes []int) time.Duration {
	var requests RequestQueue
	var replies sync.WaitGroup
	s.batches[batchNumber] = &replies
	for _, index := range connectionIndexes {
		replies.Add(1)
		requests.Add(binary.LittleEndian.AppendUint16(requests.data, batchNumber), s.connections[index], ReplyHandle{})
	}
	startTime := time.Now()
	s.pacer.mutex.Lock()
	s.queued.appendBatch(&requests)
	s.pacer.scheduleLocked(new(uint64))
	s.pacer.mutex.Unlock()
	s.pacer.BeginWait()
	defer s.pacer.EndWait()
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
		connectionIndexes := random.Perm(len(s.connections))
		pages.Go(func() {
			narrowLatency, wideLatency := s.performBatch(2*page, connectionIndexes[:1]), s.performBatch(2*page+1, connectionIndexes[1:41])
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

func TestNarrowRequestsCannotStarveAConnection(t *testing.T) {
	var schedule connectionSchedule
	waiting := &StoreConnection{}
	schedule.stage(&RequestQueue{entries: []queuedRequest{{connection: waiting}}})
	for flushNumber := range priorityFlushCount + 1 {
		var narrow RequestQueue
		for range flushConnectionCount {
			narrow.entries = append(narrow.entries, queuedRequest{connection: &StoreConnection{}, isNarrow: true})
		}
		schedule.stage(&narrow)
		due := schedule.takeDueConnections(nil, true)
		require.Len(t, due, flushConnectionCount)
		require.Equal(t, flushNumber == priorityFlushCount, due[0] == waiting)
	}
}
