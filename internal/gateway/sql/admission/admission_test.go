package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const usualRate = capacity * 8 / 10

func repeatRate(rate, secondCount int) []int { return slices.Repeat([]int{rate}, secondCount) }

// surgeRates has an overload from second 1 to second 9.
var surgeRates = slices.Concat(repeatRate(usualRate, 1), repeatRate(4*capacity, 8), repeatRate(usualRate, 5))

func TestSurgeKeepsGoodputAndEndsWithoutRefusals(t *testing.T) {
	for _, retriesRefusals := range []bool{false, true} {
		for _, connectionCount := range []int{1000, 5000} {
			t.Run(fmt.Sprintf("retries=%t,connections=%d", retriesRefusals, connectionCount), func(t *testing.T) {
				runModel(t, func(t *testing.T, m *model) {
					result := m.run(load{connectionCount: connectionCount, rates: surgeRates, retriesRefusals: retriesRefusals, execute: m.stores.serve})
					overloaded := result.sumSeconds(3, 9)
					require.Greater(t, overloaded.timelyCount, 6*capacity*90/100)
					require.Positive(t, overloaded.refusedCount)
					require.Less(t, overloaded.refusedCount, 6*(connectionCount+1000))
					require.Zero(t, result.countRefusalsFrom(11))
					require.Greater(t, result.sumSeconds(12, 14).answeredCount, 2*usualRate*95/100)
				})
			})
		}
	}
}

func TestMildOverloadKeepsGoodput(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		result := m.run(load{connectionCount: 5000, rates: repeatRate(capacity*13/10, 10), execute: m.stores.serve})
		require.Greater(t, result.sumSeconds(3, 10).timelyCount, 7*capacity*85/100)
	})
}

func TestClosedLoopKeepsGoodput(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		result := m.run(load{connectionCount: 5000, rates: repeatRate(0, 10), isClosedLoop: true, execute: m.memory.serve})
		require.Greater(t, result.sumSeconds(4, 10).timelyCount, 6*capacity*90/100)
	})
}

func TestSmallClosedLoopIsRefusedOnlyBesideOtherLoad(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.start(load{connectionCount: 2000, rates: repeatRate(0, 4), isClosedLoop: true, execute: m.stores.serve})
		result := m.run(load{connectionCount: maxActiveCount, rates: repeatRate(0, 10), isClosedLoop: true, execute: m.stores.serve})
		require.Positive(t, result.countRefusalsFrom(0))
		require.Zero(t, result.countRefusalsFrom(6))
	})
}

func TestLatencyWithoutQueueingRefusesNothing(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.start(load{connectionCount: 2000, rates: repeatRate(0, 4), isClosedLoop: true, execute: m.stores.serve})
		result := m.run(load{connectionCount: 5000, rates: repeatRate(3000, 10), execute: func(context.Context) { time.Sleep(300 * time.Millisecond) }})
		require.Zero(t, result.countRefusalsFrom(6))
	})
}

func TestDelayThatDoesNotFollowTheLoadRefusesNothing(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.stores.rate, m.stores.fixedDelay = 100*capacity, 80*time.Millisecond
		require.Zero(t, m.run(load{connectionCount: 5000, rates: repeatRate(8000, 8), execute: m.stores.serve}).countRefusalsFrom(0))
	})
}

func TestBurstAndStallAreQueued(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		result := m.start(load{connectionCount: 5000, rates: repeatRate(capacity/2, 8), execute: m.stores.serve})
		time.Sleep(time.Second)
		m.stores.change(func() { m.stores.freeTime = time.Now().Add(2 * time.Second) })
		m.clients.Wait()
		require.Zero(t, result.countRefusalsFrom(0))
	})
}

func TestGoodputFollowsFallingCapacity(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.stores.rate = 3 * capacity
		result := m.start(load{connectionCount: 5000, rates: repeatRate(6*capacity, 8), execute: m.stores.serve})
		time.Sleep(3 * time.Second)
		m.stores.change(func() { m.stores.rate = capacity })
		m.clients.Wait()
		require.Greater(t, result.sumSeconds(5, 8).timelyCount, 3*capacity*90/100)
	})
}

func TestLockWaitersAreNoLoad(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.stores.fixedDelay = 30 * time.Millisecond
		row := &resource{rate: 500}
		writers := m.start(load{class: Write, connectionCount: 2000, rates: repeatRate(0, 6), isClosedLoop: true, execute: func(ctx context.Context) {
			defer wait.Suspend(ctx).Resume()
			row.serve(ctx)
		}})
		pages := m.start(load{connectionCount: 500, rates: repeatRate(usualRate, 6), execute: m.stores.serve})
		time.Sleep(3 * time.Second)
		require.False(t, m.hasEpisode.Load())
		m.clients.Wait()
		require.Zero(t, pages.countRefusalsFrom(0)+writers.countRefusalsFrom(0))
	})
}

func TestBriefLockRequestsDoNotAdmitTheBacklog(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		result := m.run(load{class: Write, connectionCount: 3000, rates: surgeRates, execute: func(ctx context.Context) {
			suspension := wait.Suspend(ctx)
			time.Sleep(networkLatency)
			suspension.Resume()
			m.stores.serve(ctx)
		}})
		require.Greater(t, result.sumSeconds(3, 9).timelyCount, 6*capacity*90/100)
	})
}

func TestSaturatedCommitPathLimitsOnlyWrites(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		writers := m.start(load{class: Write, connectionCount: 3000, rates: surgeRates, execute: m.commits.serve})
		pages := m.run(load{connectionCount: 500, rates: repeatRate(capacity/2, 10), execute: m.stores.serve}).sumSeconds(0, 10)
		require.Equal(t, outcome{pages.answeredCount, pages.answeredCount, 0}, pages)
		require.Positive(t, writers.countRefusalsFrom(0))
		require.Greater(t, writers.sumSeconds(3, 9).answeredCount, 6*capacity*95/100)
		require.Zero(t, writers.countRefusalsFrom(11))
	})
}

func TestClassWithinItsShareIsNotRefused(t *testing.T) {
	for class := range Bulk {
		runModel(t, func(t *testing.T, m *model) {
			m.start(load{class: Bulk - 1 - class, connectionCount: 3000, rates: surgeRates, execute: m.stores.serve})
			result := m.run(load{class: class, connectionCount: 500, rates: repeatRate(capacity/20, 9), execute: m.stores.serve})
			require.Zero(t, result.countRefusalsFrom(3))
			require.Greater(t, result.sumSeconds(4, 9).timelyCount, result.sumSeconds(4, 9).answeredCount*95/100)
		})
	}
}

func TestCancellationAndOpenTransactionsDoNotWait(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.start(load{connectionCount: 5000, rates: repeatRate(0, 2), isClosedLoop: true, execute: m.stores.serve})
		time.Sleep(time.Second)
		ticket, startTime := m.NewTicket(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, ticket.Acquire(ctx, Page), context.DeadlineExceeded)
		ticket.AcquireNow(Page)
		ticket.Release()
		require.Equal(t, 10*time.Millisecond, time.Since(startTime))
	})
}

func BenchmarkSlotWithoutOverload(b *testing.B) {
	controller := NewController(Config{MaxActiveCount: maxActiveCount})
	b.RunParallel(func(iterations *testing.PB) {
		for ticket := controller.NewTicket(); iterations.Next(); ticket.Release() {
			_ = ticket.Acquire(context.Background(), Page)
		}
	})
}

// On a wide fleet, most of a page's latency is pacing and the network, and a store needs several ms without any queue.
func TestRefusalsEndAfterASlowdownOfAWideCluster(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		result := m.start(load{class: Page, connectionCount: 1000, rates: repeatRate(usualRate, 10), execute: func(ctx context.Context) {
			time.Sleep(50 * time.Millisecond)
			m.stores.serve(ctx)
		}})
		random := rand.New(rand.NewPCG(1, 2))
		for _, rate := range slices.Concat(repeatRate(capacity, 10), repeatRate(capacity/3, 20), repeatRate(capacity, 70)) {
			m.stores.change(func() { m.stores.rate, m.stores.fixedDelay = rate, time.Duration(2+random.IntN(7))*time.Millisecond })
			time.Sleep(100 * time.Millisecond)
		}
		m.clients.Wait()
		require.Positive(t, result.countRefusalsFrom(0))
		require.Zero(t, result.countRefusalsFrom(7))
	})
}
