package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	maxActiveCount = 256
	// capacity is the rate of a modeled resource, per second.
	capacity       = 2000
	latencyLimit   = 20 * time.Millisecond
	networkLatency = 2 * time.Millisecond
)

// resource serves requests in order, at a fixed rate.
type resource struct {
	waits wait.Meter
	// rate is in requests per second. fixedDelay is reported as a wait, whatever the load.
	rate       int
	fixedDelay time.Duration

	mutex    sync.Mutex
	freeTime time.Time
}

func (r *resource) serve(context.Context) {
	r.mutex.Lock()
	delay := max(time.Until(r.freeTime), 0) + time.Second/time.Duration(r.rate)
	r.freeTime = time.Now().Add(delay)
	delay += r.fixedDelay
	r.mutex.Unlock()
	time.Sleep(delay + networkLatency)
	r.waits.Record(delay, 1)
}

func (r *resource) change(apply func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	apply()
}

// model is a controller with its resources and clients, on the clock of synctest.
type model struct {
	*Controller
	memory, stores, commits resource
	clients                 sync.WaitGroup
}

// runModel also checks that no slot, limit or goroutine outlasts the test's load.
func runModel(t *testing.T, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		m.memory.rate, m.stores.rate, m.commits.rate = capacity, capacity, capacity
		m.Controller = NewController(Config{
			MaxActiveCount: maxActiveCount, CoreCount: 2, MemoryWaits: &m.memory.waits, StoreWaits: &m.stores.waits, CommitWaits: &m.commits.waits,
		})
		defer func() {
			m.clients.Wait()
			time.Sleep(time.Second)
			require.Zero(t, m.getActiveCount())
			require.False(t, m.hasEpisode.Load() || m.isLimited.Load())
		}()
		test(t, m)
	})
}

// load describes a set of clients.
type load struct {
	class           Class
	connectionCount int
	// rates has the requests of each second. A closed loop uses only its length.
	rates                         []int
	isClosedLoop, retriesRefusals bool
	execute                       func(context.Context)
}

// outcome counts the attempts that ended in one second.
type outcome struct{ answeredCount, timelyCount, refusedCount int }

// timeline is complete after model.clients.Wait.
type timeline struct {
	mutex   sync.Mutex
	seconds [60]outcome
}

func (l *timeline) record(elapsed, latency time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	second := &l.seconds[elapsed/time.Second]
	if err != nil {
		second.refusedCount++
		return
	}
	second.answeredCount++
	if latency <= latencyLimit {
		second.timelyCount++
	}
}

func (l *timeline) sumSeconds(start, end int) (total outcome) {
	for _, second := range l.seconds[start:end] {
		total.answeredCount += second.answeredCount
		total.timelyCount += second.timelyCount
		total.refusedCount += second.refusedCount
	}
	return total
}

func (l *timeline) countRefusalsFrom(start int) int {
	return l.sumSeconds(start, len(l.seconds)).refusedCount
}

// start runs an open loop that drops a request if no connection is free, or a closed loop.
func (m *model) start(l load) *timeline {
	result, startTime, duration := &timeline{}, time.Now(), time.Duration(len(l.rates))*time.Second
	requests := make(chan struct{})
	for range l.connectionCount {
		ticket := m.NewTicket()
		ctx := wait.WithSuspendable(context.Background(), ticket)
		sendRequest := func() {
			for sendTime, repeats := time.Now(), true; repeats; {
				time.Sleep(networkLatency / 4)
				err := ticket.Acquire(ctx, l.class)
				if err == nil {
					l.execute(ctx)
					ticket.Release()
				}
				result.record(time.Since(startTime), time.Since(sendTime), err)
				repeats = err != nil && l.retriesRefusals
			}
		}
		m.clients.Go(func() {
			for l.isClosedLoop && time.Since(startTime) < duration {
				sendRequest()
			}
			for range requests {
				sendRequest()
			}
		})
	}
	m.clients.Go(func() {
		defer close(requests)
		for random := rand.New(rand.NewPCG(1, 2)); !l.isClosedLoop && time.Since(startTime) < duration; {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(l.rates[time.Since(startTime)/time.Second])))
			select {
			case requests <- struct{}{}:
			default:
			}
		}
	})
	return result
}

func (m *model) run(l load) *timeline {
	defer m.clients.Wait()
	return m.start(l)
}
