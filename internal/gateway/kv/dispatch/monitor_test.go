package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

func TestStragglerIsHedgedBeforeTheHedgeDelay(t *testing.T) {
	const millisecond, hedgeDelay = time.Millisecond, time.Second
	for name, test := range map[string]struct {
		// answerCount of the flush group's 20 stores answer after answerLatency.
		answerCount        int
		answerLatency, age time.Duration
		tokens             float64
		isHedged           bool
	}{
		"late among timely answers":  {15, 3 * millisecond, 9 * millisecond, stragglerHedgeCost, true},
		"younger than --hedge-delay": {15, 3 * millisecond, 7 * millisecond, stragglerHedgeCost, false},
		"all answers are slow":       {15, 20 * millisecond, 30 * millisecond, stragglerHedgeCost, false},
		"no quorum":                  {14, 3 * millisecond, 30 * millisecond, stragglerHedgeCost, false},
		"few tokens":                 {15, 3 * millisecond, 9 * millisecond, 1, false},
	} {
		m := &monitor{dispatcher: &Dispatcher{Cluster: &route.Cluster{UnavailableTimeout: time.Minute}, minHedgeDelay: 8 * millisecond}, hedgeTokens: test.tokens}
		c := newFlushGroup(20, NewPacer(readPacing, nil))
		for range test.answerCount {
			c.recordAnswer(c.sendTime + test.answerLatency)
		}
		s, destination := &StoreConnection{store: &route.Store{}}, &Inbox{}
		s.addPendingLocked(pendingRequest{handle: ReplyHandle{inbox: destination}, sendTime: c.sendTime, flushGroup: c, isPending: true})
		require.True(t, m.checkPendingLocked(s, c.sendTime+test.age, hedgeDelay))
		require.Equal(t, test.isHedged, destination.isReady.Load(), name)
		require.Equal(t, route.Healthy, s.store.Health.Load(), name)
	}
}
