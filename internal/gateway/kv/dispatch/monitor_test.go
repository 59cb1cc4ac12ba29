package dispatch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const testHedgeDelay = 8 * time.Millisecond

func newTestDispatcher() *Dispatcher {
	d := &Dispatcher{Cluster: &route.Cluster{UnavailableTimeout: 15 * time.Second}, minHedgeDelay: testHedgeDelay, pageRequests: &readQueue{}}
	d.monitor = newMonitor(d)
	return d
}

// addTestConnection returns a connection with requestCount pending requests, and the inbox of their events.
func addTestConnection(d *Dispatcher, requestCount int, sendTime monotonic.Instant) (*StoreConnection, *Inbox) {
	s, inbox := &StoreConnection{dispatcher: d, store: &route.Store{}, activationTime: sendTime}, &Inbox{}
	for index := range requestCount {
		s.pending.add(pendingRequest{handle: inbox.NewHandle(index), sendTime: sendTime, isPending: true})
	}
	s.updateWindowLocked()
	return s, inbox
}

func countEvents(inbox *Inbox) int { return len(inbox.tail) / eventHeaderBytes }

func TestStalledMonitorContinuesWhileARequestIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pendingCheckCount = 3
		checkCount := 0
		newTestDispatcher().monitor.runUntilIdle(t.Context(), func(monotonic.Instant) bool {
			time.Sleep(2 * monitorIdleTime)
			checkCount++
			return checkCount <= pendingCheckCount
		})
		require.Equal(t, pendingCheckCount+1, checkCount)
	})
}

func TestOnlyALongSilenceIsExemptFromTheBudget(t *testing.T) {
	const now, requestCount = time.Hour, 100
	for name, test := range map[string]struct {
		isBulk                   bool
		silence                  time.Duration
		budgetCount, hedgedCount int
	}{
		"pages of a slow store":                   {false, 0, 3, 3},
		"pages of a stalled store":                {false, testHedgeDelay, requestCount, requestCount},
		"pages of a stalled store, out of budget": {false, testHedgeDelay, 3, 3},
		"pages of a silent store":                 {false, time.Second, 3, requestCount},
		"scans of a busy store":                   {true, 100 * time.Millisecond, 3, 0},
		"scans of a silent store":                 {true, time.Second, 3, requestCount},
	} {
		d := newTestDispatcher()
		d.UnavailableTimeout = 2 * time.Minute
		d.RecordFirstAttempts(test.budgetCount*tokensPerRepetition, false)
		s, inbox := addTestConnection(d, requestCount, now-time.Minute)
		s.isBulk, s.lastReplyTime = test.isBulk, now-test.silence
		for range 2 {
			require.True(t, d.monitor.checkPending(s, now))
		}
		require.Equal(t, test.hedgedCount, countEvents(inbox), name)
		require.Equal(t, test.silence == 0 || test.hedgedCount == 0, s.store.Health.Load() == route.Healthy, name)
		require.Equal(t, requestCount, s.pending.getLength(), "age alone fails no request")
	}
}

func TestQueuedRequestIsReportedOnceForEachTimeout(t *testing.T) {
	const sendTime = time.Hour
	d := newTestDispatcher()
	s, inbox := addTestConnection(d, 1, sendTime)
	s.isBulk = true
	for index, expectedCount := range []int{0, 1, 2, 2, 3} {
		s.lastReplyTime = sendTime + time.Duration(index+1)*d.UnavailableTimeout
		d.monitor.checkPending(s, s.lastReplyTime)
		require.Equal(t, expectedCount, countEvents(inbox))
	}
	require.Equal(t, 1, s.pending.getLength())
}

func TestSaturatedStoreIsAvoidedBeforeItIsHedged(t *testing.T) {
	const sendTime = time.Hour
	d := newTestDispatcher()
	d.RecordFirstAttempts(maxTokenCount, false)
	s, inbox := addTestConnection(d, 1, sendTime)
	s.latency = testHedgeDelay
	d.monitor.checkPending(s, sendTime+testHedgeDelay)
	require.Equal(t, route.Stalled, s.store.Health.Load())
	require.Zero(t, countEvents(inbox))
	d.monitor.checkPending(s, sendTime+ownLatencyFactor*s.latency)
	require.Equal(t, 1, countEvents(inbox))
}

func TestStalledLinkIsNotBlamedOnAllStores(t *testing.T) {
	const storeCount, now = 10, time.Hour
	d := newTestDispatcher()
	d.RecordFirstAttempts(maxTokenCount, false)
	connections := make([]*StoreConnection, storeCount)
	for index := range connections {
		connections[index], _ = addTestConnection(d, 1, now-testHedgeDelay)
	}
	countAvoidedStores := func() (count int) {
		for _, s := range connections {
			d.monitor.checkPending(s, now)
			if s.store.Health.Load() != route.Healthy {
				count++
			}
		}
		return count
	}
	require.Equal(t, 1, countAvoidedStores())
	substitute, _ := addTestConnection(d, 0, now)
	substitute.recordRoundTripLocked(now-time.Millisecond, now)
	require.Equal(t, storeCount, countAvoidedStores(), "the link works, so the zone is lost")
}

func TestHedgeDelayFindsTheTailOfTheLatencies(t *testing.T) {
	const burstCount, requestsPerBurst, medianLatency = 1000, 20, 5 * time.Millisecond
	m := newTestDispatcher().monitor
	for range 100 {
		// Hedges fall linearly from 10% of the requests at a delay of 0 to none at 25 ms.
		m.hedgedCount = max(int(burstCount*requestsPerBurst*(25*time.Millisecond-m.getHedgeDelay())/(250*time.Millisecond)), 0)
		m.adaptHedgeDelay(burstCount, burstCount*requestsPerBurst, medianLatency)
	}
	require.InEpsilon(t, 22500*time.Microsecond, m.getHedgeDelay(), 0.02)
	m.hedgedCount = burstCount * requestsPerBurst
	m.adaptHedgeDelay(burstCount, burstCount*requestsPerBurst, medianLatency)
	require.Less(t, m.getHedgeDelay(), 28*time.Millisecond, "one mass failure has a bounded effect")
}

func TestLongLinkStallHedgesFewStoresAndSuspendsNone(t *testing.T) {
	const storeCount, sendTime, stallDuration = 40, time.Hour, 31 * testHedgeDelay
	d := newTestDispatcher()
	d.RecordFirstAttempts(maxTokenCount, false)
	inboxes := map[*StoreConnection]*Inbox{}
	for range storeCount {
		s, inbox := addTestConnection(d, 1, sendTime)
		inboxes[s] = inbox
	}
	countHedgedStores := func(now monotonic.Instant) (count int) {
		for s, inbox := range inboxes {
			d.monitor.checkPending(s, now)
			require.LessOrEqual(t, s.store.Health.Load(), route.Stalled)
			count += min(countEvents(inbox), 1)
		}
		return count
	}
	now := sendTime
	for ; now < sendTime+stallDuration; now += time.Millisecond {
		countHedgedStores(now)
	}
	require.Equal(t, 5, countHedgedStores(now), "one store after each of 1, 2, 4, 8 and 16 hedge delays")
	answered, _ := addTestConnection(d, 0, now)
	answered.recordRoundTripLocked(sendTime+testHedgeDelay, now)
	require.Equal(t, 5, countHedgedStores(now+testHedgeDelay-1), "the link is still delivering its backlog")
	require.Equal(t, storeCount, countHedgedStores(now+testHedgeDelay))
}
