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
	return flushOutcome{cost: cost, spacing: 4 * cost}
}

// performRequest returns the time that one request spent in the queue.
func (q *simulatedQueue) performRequest() time.Duration {
	done, startTime := make(chan struct{}), time.Now()
	q.pacer.mutex.Lock()
	q.queued = append(q.queued, done)
	q.pacer.scheduleLocked(new(uint64))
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
		requests.Go(func() { assert.LessOrEqual(t, q.performRequest(), maxDelay) })
	}
	requests.Wait()
}

func TestLoneClientNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSimulatedQueue(0, 100)
		for range 100 {
			require.Zero(t, q.performRequest())
		}
		q.runOpenLoop(t, maxPacingInterval)
		time.Sleep(3 * concurrencyWindow)
		for range 100 {
			require.Zero(t, q.performRequest(), "the load is forgotten")
		}
	})
}

func TestClosedLoopMovesInStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, requestCount = 64, 200
		q, startTime := newSimulatedQueue(0, 10), time.Now()
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				time.Sleep(time.Duration(client) * 7 * time.Microsecond)
				for range requestCount {
					q.performRequest()
				}
			})
		}
		clients.Wait()
		require.Less(t, q.flushCount, 2*requestCount)
		require.Less(t, time.Since(startTime), 2*requestCount*simulatedRoundTrip)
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
