package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const testHedgeDelay = 8 * time.Millisecond

func TestOnlyASilentStoreIsExemptFromTheBudget(t *testing.T) {
	const now, requestCount = time.Hour, 100
	for name, test := range map[string]struct {
		isBulk      bool
		silence     time.Duration
		hedgedCount int
	}{
		"pages of a slow store":   {false, 0, 3},
		"pages of a silent store": {false, time.Second, requestCount},
		"scans of a busy store":   {true, 100 * time.Millisecond, 0},
		"scans of a silent store": {true, time.Second, requestCount},
	} {
		d := &Dispatcher{Cluster: &route.Cluster{UnavailableTimeout: 15 * time.Second}, minHedgeDelay: testHedgeDelay, pageRequests: &readQueue{}}
		d.RecordFirstAttempts(3*tokensPerRepetition, false)
		s, inbox := &StoreConnection{store: &route.Store{}, isBulk: test.isBulk, lastReplyTime: now - test.silence}, &Inbox{}
		s.store.Health.Store(route.Slow)
		for index := range requestCount {
			s.pending.add(pendingRequest{handle: inbox.NewHandle(index), sendTime: now - time.Minute, isPending: true})
		}
		for range 2 {
			require.True(t, newMonitor(d).checkPendingLocked(s, now))
		}
		require.Len(t, inbox.tail, test.hedgedCount*eventHeaderBytes, name)
		require.Equal(t, requestCount, s.pending.getLength(), "age alone fails no request")
	}
}

func TestReturningStoreGetsOnlyTheSharesThatItCanServe(t *testing.T) {
	s, now := &StoreConnection{store: &route.Store{}}, time.Duration(0)
	// simulateStore simulates a store that answers probes at once, and reads too while it has at most capacity shares.
	simulateStore := func(capacity int32) (maxShareCount int32) {
		for end := now + 2*time.Minute; now < end; now += monitorInterval {
			if s.updateHealthLocked(now, testHedgeDelay) {
				s.recovery.probeLatency = time.Millisecond
			}
			if shareCount := s.store.GetShareCount(); s.store.Health.Load() == route.Healthy {
				maxShareCount = max(maxShareCount, shareCount)
				s.latency = time.Millisecond + 5*time.Millisecond*time.Duration(max(shareCount-capacity, 0))
			}
		}
		return maxShareCount
	}
	s.avoidStoreLocked(route.Unreachable, now)
	require.EqualValues(t, 1, simulateStore(0))
	require.EqualValues(t, 4, simulateStore(3))
	simulateStore(route.MaxShareCount)
	require.EqualValues(t, route.MaxShareCount, s.store.GetShareCount())
}

func TestOnlyALongSilenceNeedsRecovery(t *testing.T) {
	for silence, expected := range map[time.Duration]route.Health{maxStallTime / 2: route.Healthy, 2 * maxStallTime: route.Slow} {
		s, now := &StoreConnection{store: &route.Store{}}, time.Hour
		for end := now + silence; now < end; now += monitorInterval {
			s.recordSilenceLocked(now, testHedgeDelay)
			s.updateHealthLocked(now, testHedgeDelay)
			require.Equal(t, route.Slow, s.store.Health.Load())
		}
		s.lastReplyTime = now
		s.updateHealthLocked(now, testHedgeDelay)
		require.Equal(t, expected, s.store.Health.Load())
		require.EqualValues(t, route.MaxShareCount, s.store.GetShareCount())
	}
}
