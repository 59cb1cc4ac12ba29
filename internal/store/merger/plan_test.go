package merger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/layout"
)

func TestPauseAfterMergeShrinksAsTheDeltaGrows(t *testing.T) {
	const duration = 100 * time.Millisecond
	getPause := func(isServing bool, deltaBytes, changedPercent int64) time.Duration {
		p := plan{Settings: Settings{DeltaBytes: 1000}, deltaBytes: deltaBytes, isServing: isServing}
		return p.getPause(&candidate{mergeableShare: 1, delta: layout.Statistics{Bytes: changedPercent}, settled: segment.Estimate{LogicalBytes: 100}}, duration)
	}
	require.Equal(t, 5*duration, getPause(true, 1250, 2))
	require.Zero(t, getPause(true, 2000, 2), "the delta is far above its budget")
	require.Zero(t, getPause(true, 900, 10), "the budget has not caused the merge")
	require.Zero(t, getPause(true, 1250, 80), "the merge is cheap")
	require.Zero(t, getPause(false, 1250, 2), "no query reads")
}
