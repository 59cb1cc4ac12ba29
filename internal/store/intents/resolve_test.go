package intents

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestResolutionEndsWithItsLastSmallPrepare(t *testing.T) {
	limits := DefaultLimits
	limits.CommandKeys = MaxSmallWrites * stepShare
	g := newTestGroup(t, limits)
	prepareRows := func(id uint64, sequence uint32, firstKey, rowCount int) {
		var writes []storepb.Write
		for offset := range rowCount {
			writes = append(writes, newPut(buildKey(1, firstKey+offset), "row"))
		}
		require.Nil(t, g.applyPrepare(buildPrepare(id, sequence, writes...)))
	}
	prepareRows(1, 1, 0, 2*MaxSmallWrites)
	prepareRows(1, 2, 1000, 1)
	prepareRows(2, 1, 2000, 2*MaxSmallWrites)
	require.False(t, g.applyResolveStep(1, 2, true))
	require.True(t, g.table.IsResolving())
	require.True(t, g.applyResolveStep(1, 2, true))
	require.False(t, g.table.IsResolving())
}
