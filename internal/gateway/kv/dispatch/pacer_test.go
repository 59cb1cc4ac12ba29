package dispatch

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	simulatedRoundTrip = 500 * time.Microsecond
	simulatedWriteTime = 10 * time.Microsecond
)

// simulatedQueue answers each request one round trip after its flush, in synctest's virtual time.
type simulatedQueue struct {
	pacer            *pacer
	connectionCount  int
	queued, flushing []chan struct{}
	flushCount       int
}

func newSimulatedQueue(fixedInterval time.Duration, connectionCount int) *simulatedQueue {
	q := &simulatedQueue{connectionCount: connectionCount}
	q.pacer = newPacer(fixedInterval, q)
	return q
}

func (q *simulatedQueue) takeQueued() { q.queued, q.flushing = nil, q.queued }

func (q *simulatedQueue) flush(time.Duration) flushOutcome {
	q.flushCount++
	for _, done := range q.flushing {
		time.AfterFunc(simulatedRoundTrip, func() { close(done) })
	}
	cost := time.Duration(q.connectionCount) * simulatedWriteTime
	return flushOutcome{cost: cost, spacing: 4 * cost, connectionCount: q.connectionCount}
}

// performRequest returns the time that one request spent in the queue.
func (q *simulatedQueue) performRequest(lastRound *uint64) time.Duration {
	done, startTime := make(chan struct{}), time.Now()
	q.pacer.mutex.Lock()
	q.queued = append(q.queued, done)
	q.pacer.scheduleLocked(lastRound)
	q.pacer.mutex.Unlock()
	q.pacer.beginWait()
	defer q.pacer.endWait()
	<-done
	return time.Since(startTime) - simulatedRoundTrip
}

// runOpenLoop sends 20,000 requests a second for one second, and checks the delay of each.
func (q *simulatedQueue) runOpenLoop(t *testing.T, maxDelay time.Duration) {
	var requests sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for range 20000 {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(50*time.Microsecond)))
		requests.Go(func() { assert.LessOrEqual(t, q.performRequest(new(uint64)), maxDelay) })
	}
	requests.Wait()
}

func TestLoneClientNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSimulatedQueue(0, 100)
		for range 100 {
			require.Zero(t, q.performRequest(new(uint64)))
		}
		q.runOpenLoop(t, maxPacingInterval)
		time.Sleep(3 * concurrencyWindow)
		for range 100 {
			require.Zero(t, q.performRequest(new(uint64)), "the load is forgotten")
		}
	})
}

func TestClosedLoopDoesNotWaitForItsSlowestClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, requestCount, meanThinkTime = 64, 200, 300 * time.Microsecond
		q, startTime := newSimulatedQueue(0, 10), time.Now()
		var clients sync.WaitGroup
		for client := range uint64(clientCount) {
			clients.Go(func() {
				var lastRound uint64
				random := rand.New(rand.NewPCG(client, 1))
				for range requestCount {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(meanThinkTime)))
					q.performRequest(&lastRound)
				}
			})
		}
		clients.Wait()
		require.Less(t, q.flushCount, 5*requestCount)
		require.Less(t, time.Since(startTime), requestCount*(simulatedRoundTrip+meanThinkTime)*4/3)
	})
}

func TestOpenLoopWithFewStoresHasTheShortestInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newSimulatedQueue(0, 3).runOpenLoop(t, minPacingInterval)
	})
}

func TestOpenLoopKeepsTheLongestInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSimulatedQueue(0, 100)
		q.runOpenLoop(t, maxPacingInterval)
		require.Less(t, q.flushCount, 600)
	})
}

func TestFixedIntervalOverridesController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced := newSimulatedQueue(2*time.Millisecond, 1)
		paced.runOpenLoop(t, 2*time.Millisecond)
		require.InDelta(t, 500, paced.flushCount, 25)
		newSimulatedQueue(-1, 100).runOpenLoop(t, 0)
	})
}

func TestUrgentRequestIsNotHeldUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSimulatedQueue(0, 10)
		var load sync.WaitGroup
		load.Go(func() { q.runOpenLoop(t, maxPacingInterval) })
		for range 50 {
			time.Sleep(17 * time.Millisecond)
			done, startTime := make(chan struct{}), time.Now()
			q.pacer.mutex.Lock()
			q.queued = append(q.queued, done)
			q.pacer.mutex.Unlock()
			q.pacer.flushUrgently()
			<-done
			require.Equal(t, simulatedRoundTrip, time.Since(startTime))
		}
		load.Wait()
	})
}
