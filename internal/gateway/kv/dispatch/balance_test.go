package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

func TestBackloggedStoreKeepsTheSharesThatItCanServe(t *testing.T) {
	s, now := &StoreConnection{store: &route.Store{}}, time.Duration(0)
	runTicks := func(duration time.Duration, capacity int32) (minCount, maxCount int32) {
		minCount = route.MaxShareCount
		for end := now + duration; now < end; now += monitorInterval {
			s.balance.recordTick(s.store.GetShareCount() > capacity)
			s.updateHealthLocked(now, time.Second)
			minCount, maxCount = min(minCount, s.store.GetShareCount()), max(maxCount, s.store.GetShareCount())
		}
		return minCount, maxCount
	}
	minCount, _ := runTicks(100*time.Millisecond, 0)
	require.EqualValues(t, route.MaxShareCount, minCount, "one stall moves nothing")
	for _, capacity := range []int32{5, 0, 3, route.MaxShareCount} {
		runTicks(5*time.Second, capacity)
		minCount, maxCount := runTicks(5*time.Second, capacity)
		require.Equal(t, max(capacity, 1), minCount)
		require.Equal(t, min(capacity+1, route.MaxShareCount), maxCount)
	}
}

func TestDistantOrIdleStoreIsNotBacklogged(t *testing.T) {
	const latency, backlogDelay = 30 * time.Millisecond, 10 * time.Millisecond
	require.True(t, (&StoreConnection{replyCount: 1, latency: latency}).isBackloggedLocked(backlogDelay))
	require.False(t, (&StoreConnection{latency: latency}).isBackloggedLocked(backlogDelay))
	require.False(t, (&StoreConnection{replyCount: 1, latency: latency, minNetworkTime: latency - time.Millisecond}).isBackloggedLocked(backlogDelay))
}
