package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateStalls returns the share of the reviews in which each store was suspended. A store stalls for 50 ms in a review
// with its probability. The first that is not suspended gets the reads, and the next those during a stall.
func simulateStalls(stallProbabilities ...float64) (suspendedShares []float64) {
	const reviewCount, burstsPerReview = 3000, 100
	d, random, now := newTestDispatcher(), rand.New(rand.NewPCG(1, 2)), time.Hour
	connections := make([]*StoreConnection, len(stallProbabilities))
	for i := range connections {
		connections[i], _ = addTestConnection(d, 0, now)
	}
	suspendedShares = make([]float64, len(connections))
	for range reviewCount {
		remainingCount, rates := burstsPerReview, []stallRate{}
		for i, s := range connections {
			if s.store.GetShareCount() == 0 {
				suspendedShares[i] += 1.0 / reviewCount
			} else if s.burstCount = remainingCount; random.Float64() < stallProbabilities[i]*float64(remainingCount)/burstsPerReview {
				s.recordSilenceLocked(now)
				s.endStallLocked(now + 50*time.Millisecond)
				s.burstCount /= 2
			}
			remainingCount -= s.burstCount
			rates = append(rates, s.stalls)
		}
		now += reviewInterval
		for _, s := range connections {
			s.reviewLocked(now, time.Second, findUsualStallRate(rates))
		}
	}
	return suspendedShares
}

func TestStoreThatStallsOftenIsSuspended(t *testing.T) {
	suspendedShares := simulateStalls(1, 0.005, 0.005)
	require.Greater(t, suspendedShares[0], 0.9)
	require.Zero(t, suspendedShares[1]+suspendedShares[2])
}

func TestStoresThatStallEquallyOftenAreNotSuspended(t *testing.T) {
	for _, probability := range []float64{0.01, 0.1, 0.3, 1} {
		require.Equal(t, []float64{0, 0, 0}, simulateStalls(probability, probability, probability), probability)
	}
}
