package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

func TestReturningStoreGetsOnlyTheSharesThatItCanServe(t *testing.T) {
	now := time.Hour
	s, _ := addTestConnection(newTestDispatcher(), 0, now)
	// simulateStore simulates a store that is slow while it has more than capacity shares.
	simulateStore := func(capacity int32) (maxShareCount int32) {
		const reviewCount = 3000
		slowCount := 0
		for range reviewCount {
			shareCount := s.store.GetShareCount()
			maxShareCount = max(maxShareCount, shareCount)
			if shareCount > capacity {
				slowCount++
			}
			now += reviewInterval
			s.reviewSharesLocked(now, shareCount > capacity)
		}
		require.Less(t, slowCount, reviewCount/4)
		return maxShareCount
	}
	s.avoidStoreLocked(route.Unreachable, now)
	for _, isTimely := range []bool{true, true, false, true, true, true} {
		require.NotEqual(t, route.Healthy, s.store.Health.Load())
		s.endStallLocked(now)
		s.recordProbeReplyLocked(now, isTimely)
	}
	require.Equal(t, route.Healthy, s.store.Health.Load())
	require.EqualValues(t, 1, simulateStore(0))
	require.EqualValues(t, 4, simulateStore(3))
	simulateStore(route.MaxShareCount)
	require.EqualValues(t, route.MaxShareCount, s.store.GetShareCount())
}

func TestOnlyALongSilenceNeedsRecovery(t *testing.T) {
	for silence, expected := range map[time.Duration]route.Health{maxStallTime / 2: route.Healthy, 2 * maxStallTime: route.Slow} {
		now := time.Hour
		s, _ := addTestConnection(newTestDispatcher(), 0, now)
		for end := now + silence; now < end; now += minMonitorInterval {
			s.recordSilenceLocked(now)
			require.NotEqual(t, route.Healthy, s.store.Health.Load())
		}
		s.endStallLocked(now)
		require.Equal(t, expected, s.store.Health.Load())
		require.EqualValues(t, route.MaxShareCount, s.store.GetShareCount())
	}
}
