package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStragglerIsHedgedBeforeTheHedgeDelay(t *testing.T) {
	const millisecond, hedgeDelay = time.Millisecond, time.Second
	for name, test := range map[string]struct {
		// answerCount of the cohort's 20 stores answer after answerLatency.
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
		m := &monitor{client: &Client{}, hedgeTokens: test.tokens}
		m.client.config.setDefaults()
		c := newCohort(20, newPacer(readPacing, nil))
		for range test.answerCount {
			c.recordAnswer(c.sendTime + test.answerLatency)
		}
		l, destination := &lane{store: &storeLink{}}, &inbox{}
		l.addFlightLocked(flight{ticket: ticket{inbox: destination}, sendTime: c.sendTime, cohort: c, isPending: true})
		require.True(t, m.checkFlightsLocked(l, c.sendTime+test.age, hedgeDelay))
		require.Equal(t, test.isHedged, destination.isReady.Load(), name)
		require.Equal(t, storeHealthy, l.store.health.Load(), name)
	}
}
