package replication

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	pingedPeerCount = 8
	pingRoundCount  = 2000
)

// countPingsPerRound pings peers whose round trips stall with the chance that getStallChance returns.
func countPingsPerRound(t *testing.T, getStallChance func(nodeID uint32) float64) (meanCount float64) {
	synctest.Test(t, func(*testing.T) {
		random, tracker, links := rand.New(rand.NewPCG(1, 0)), &latencyTracker{}, map[uint32]link{}
		for nodeID := range uint32(pingedPeerCount) {
			links[nodeID] = nil
		}
		for range pingRoundCount {
			time.Sleep((minPingInterval + maxPingInterval) / 2)
			tracker.update(links)
			for _, nodeID := range tracker.choosePings(false) {
				roundTrip := time.Millisecond
				if random.Float64() < getStallChance(nodeID) {
					roundTrip = 2 * minStallDuration
				}
				tracker.nodes[nodeID].unansweredSince = time.Time{}
				tracker.nodes[nodeID].addSample(roundTrip)
				meanCount += 1.0 / pingRoundCount
			}
		}
	})
	return meanCount
}

func TestOrdinaryStallsCauseFewPings(t *testing.T) {
	for _, stallChance := range []float64{0, 0.01, 0.03, 0.1, 0.2} {
		meanCount := countPingsPerRound(t, func(uint32) float64 { return stallChance })
		require.Less(t, meanCount, pingedPeerCount/3.0, "stall chance %v", stallChance)
	}
}

func TestPeerThatStallsOftenIsPingedInMostRounds(t *testing.T) {
	meanCount := countPingsPerRound(t, func(nodeID uint32) float64 {
		if nodeID == 0 {
			return 0.3
		}
		return 0.01
	})
	require.Greater(t, meanCount, 0.8*pingedPeerCount)
}
