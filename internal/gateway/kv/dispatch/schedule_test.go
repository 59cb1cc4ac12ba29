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
	pacer                   *pacer
	connections             []connectionPair
	queued, flushing        RequestQueue
	schedule                connectionSchedule
	timePerWrite, roundTrip time.Duration
	// serviceTime is added to the round trips once each connection has seen an empty path.
	serviceTime     time.Duration
	meanServiceTime time.Duration
	idleTime        monotonic.Instant
	writeCount      int
	// jitter, unless nil, adds under a microsecond to each reply. The scheduler would decide the order of simultaneous events.
	jitter *rand.Rand
	// batches is indexed by the number that each request holds.
	batches []*sync.WaitGroup
}

func newSimulatedLink(connectionCount int, timePerWrite time.Duration) *simulatedLink {
	link := &simulatedLink{timePerWrite: timePerWrite, roundTrip: simulatedRoundTrip, idleTime: monotonic.Now(), batches: make([]*sync.WaitGroup, 1<<16)}
	d := newTestDispatcher()
	for range connectionCount {
		connection, _ := addTestConnection(d, 0, 0)
		link.connections = append(link.connections, connectionPair{page: connection})
	}
	link.pacer = newPacer(0, link)
	return link
}

func (s *simulatedLink) takeQueued() { s.queued, s.flushing = s.flushing, s.queued }

func (s *simulatedLink) flush(budget time.Duration) flushOutcome {
	s.schedule.stage(&s.flushing)
	s.flushing.Reset()
	due, outcome := s.schedule.takeDueConnections(s.connections, monotonic.Now(), budget, getWriteSpacing(s.meanServiceTime))
	for _, connection := range due {
		var answered []*sync.WaitGroup
		for _, request := range connection.staged.requests {
			answered = append(answered, s.batches[binary.LittleEndian.Uint16(request)])
		}
		connection.staged.reset()
		s.idleTime, s.writeCount = max(s.idleTime, monotonic.Now())+s.timePerWrite, s.writeCount+1
		s.simulateExchange(connection, answered)
	}
	return outcome
}

func (s *simulatedLink) simulateExchange(connection *StoreConnection, answered []*sync.WaitGroup) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	firstID, sendTime := connection.pending.nextID, monotonic.Now()
	for range answered {
		connection.pending.add(pendingRequest{sendTime: sendTime, isPending: true})
	}
	connection.updateWindowLocked()
	delay := s.idleTime - sendTime + s.roundTrip
	if firstID > 0 {
		delay += s.serviceTime
	}
	if s.jitter != nil {
		delay += time.Duration(1 + s.jitter.IntN(999))
	}
	s.meanServiceTime += (delay - s.roundTrip - s.meanServiceTime) / time.Duration(latencySmoothing*len(s.connections))
	time.AfterFunc(delay, func() {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		for index, batch := range answered {
			connection.pending.take(firstID + uint64(index))
			batch.Done()
		}
		connection.recordRoundTripLocked(sendTime, monotonic.Now())
		connection.updateWindowLocked()
	})
}

// performBatch sends one request to each of connectionIndexes, and returns the time until the last reply.
func (s *simulatedLink) performBatch(batchNumber uint16, connectionIndexes []int) time.Duration {
	var requests RequestQueue
	var replies sync.WaitGroup
	s.batches[batchNumber] = &replies
	for _, index := range connectionIndexes {
		replies.Add(1)
		requests.Add(binary.LittleEndian.AppendUint16(requests.data, batchNumber), s.connections[index].page, ReplyHandle{})
	}
	startTime := time.Now()
	s.pacer.mutex.Lock()
	s.queued.appendBatch(&requests)
	s.pacer.scheduleLocked(new(uint64))
	s.pacer.mutex.Unlock()
	s.pacer.beginWait()
	defer s.pacer.endWait()
	replies.Wait()
	latency := time.Since(startTime)
	// The batches that one reply completes continue in a fixed order.
	time.Sleep(time.Duration(1 + batchNumber%1000))
	return latency
}

// runPages sends 3,000 pages in one second, each a batch of 1 request and then one of 40, and checks
// the latencies after the first tenth.
func (s *simulatedLink) runPages(t *testing.T, maxNarrowLatency, maxWideLatency time.Duration) {
	const pageCount = 3000
	var pages sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	s.jitter = rand.New(rand.NewPCG(2, 1))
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

func TestWriteRateFollowsTheLink(t *testing.T) {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	for name, test := range map[string]struct {
		timePerWrite, roundTrip, maxNarrowLatency, maxWideLatency time.Duration
	}{
		"fast, so the CPU is the limit": {microsecond, 100 * microsecond, 3 * millisecond, 9 * millisecond},
		"long, which is not queueing":   {microsecond, 20 * millisecond, 23 * millisecond, 29 * millisecond},
		"16,000 writes a second":        {60 * microsecond, millisecond, 7 * millisecond, 16 * millisecond},
		"6,700 writes a second":         {150 * microsecond, millisecond, 35 * millisecond, 40 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := newSimulatedLink(100, test.timePerWrite)
				link.roundTrip = test.roundTrip
				link.runPages(t, test.maxNarrowLatency, test.maxWideLatency)
				require.Less(t, time.Duration(link.writeCount)*minWriteSpacing, 1100*millisecond)
			})
		})
	}
}

func TestBusyStoresGetFewerWrites(t *testing.T) {
	for _, connectionCount := range []int{41, 100} {
		synctest.Test(t, func(t *testing.T) {
			link := newSimulatedLink(connectionCount, time.Microsecond)
			link.serviceTime = 8 * time.Millisecond
			link.runPages(t, 22*time.Millisecond, 30*time.Millisecond)
			require.Less(t, link.writeCount, 150*connectionCount)
		})
	}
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
	flushConnectionCount := int(time.Millisecond / minWriteSpacing)
	var schedule connectionSchedule
	waiting := &StoreConnection{}
	schedule.stage(&RequestQueue{entries: []queuedRequest{{connection: waiting}}})
	for now := time.Duration(0); now <= narrowPriority; now += time.Millisecond {
		var narrow RequestQueue
		for range flushConnectionCount {
			narrow.entries = append(narrow.entries, queuedRequest{connection: &StoreConnection{}, queueTime: now, isNarrow: true})
		}
		schedule.stage(&narrow)
		due, _ := schedule.takeDueConnections(nil, now, time.Millisecond, minWriteSpacing)
		require.Len(t, due, flushConnectionCount)
		require.Equal(t, now == narrowPriority, due[0] == waiting)
	}
}

func TestBacklogWaitsForAReplyAndThenLeavesASilentStore(t *testing.T) {
	const now = time.Hour
	var schedule connectionSchedule
	// flushRequest reports whether a new request for connection is sent.
	flushRequest := func(connection *StoreConnection, inbox *Inbox) bool {
		schedule.stage(&RequestQueue{entries: []queuedRequest{{connection: connection, handle: inbox.NewHandle(0)}}})
		due, _ := schedule.takeDueConnections(nil, now, time.Millisecond, minWriteSpacing)
		return len(due) == 1
	}
	require.True(t, flushRequest(addTestConnection(nil, 1, now-time.Second)), "one long request blocks no other")
	busy, inbox := addTestConnection(nil, storeWindow, now-time.Second)
	require.False(t, flushRequest(busy, inbox))
	require.Zero(t, countEvents(inbox))
	busy.recordSilenceLocked(now)
	for range 2 {
		require.False(t, flushRequest(busy, inbox))
		require.Equal(t, 2, countEvents(inbox), "a request that was routed to a stalled store has no better replica")
	}
	busy.recordSilenceLocked(now + maxStallTime)
	require.False(t, flushRequest(busy, inbox))
	require.Equal(t, 4, countEvents(inbox), "by now it may have one")
}
