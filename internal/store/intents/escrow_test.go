package intents

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/data/types"
)

// newEscrowGroup returns a group with one row, whose resolutions take one prepare a step.
func newEscrowGroup(t *testing.T) (g *testGroup, key []byte) {
	limits := DefaultLimits
	limits.CommandKeys = stepShare
	g, key = newTestGroup(t, limits), buildKey(1, 0)
	g.applyPrepare(buildPrepare(100, 1, newPut(key, string(types.NewInt(5).AppendPacked([]byte{1})))))
	g.resolveFully(100, 1)
	return g, key
}

func buildEscrowPrepare(sequence uint32, kind storepb.WriteKind, key []byte) *storepb.PrepareRequest {
	request := buildPrepare(1, sequence, storepb.Write{Kind: kind, Key: key})
	update := &escrow.Update{Additions: []escrow.Addition{{Delta: escrow.NewNumber(types.NewInt(int64(sequence)))}}}
	request.EscrowUpdates, request.LocksEscrowUpdates = []*storepb.EscrowUpdate{{Key: key, Update: update.Encode()}}, true
	return request
}

func TestEscrowUpdateIsLockedUntilItIsResolved(t *testing.T) {
	for _, kinds := range [][2]storepb.WriteKind{
		{storepb.LockEscrow, storepb.LockEscrow}, {storepb.LockUpdate, storepb.LockEscrow}, {storepb.LockUpdate, storepb.LockUpdate},
	} {
		for _, mustSpill := range []bool{false, true} {
			g, key := newEscrowGroup(t)
			g.applyPrepare(buildPrepare(1, 1, storepb.Write{Kind: kinds[0], Key: key}))
			g.applyPrepare(buildPrepare(1, 2, newPut(buildKey(1, 1), "other row")))
			update := buildEscrowPrepare(3, kinds[1], key)
			update.MustSpill = mustSpill
			require.Nil(t, g.applyPrepare(update))
			g.restart()
			require.True(t, g.table.MayResolveInSteps())
			g.applyEntry(func() { g.command.foldUpdates(&storepb.Resolution{TransactionId: 1, CommitTimestamp: 2}) })
			overwrite := buildPrepare(2, 1, newPut(key, "ordinary"))
			overwrite.ReadTimestamp = math.MaxUint64
			stepCount := 0
			for ; !g.applyResolveStep(1, 2, true); stepCount++ {
				require.Equal(t, storepb.Code_CODE_BLOCKED, g.applyPrepare(overwrite).GetCode(), "kinds %v, mustSpill %v", kinds, mustSpill)
			}
			require.GreaterOrEqual(t, stepCount, 2)
			require.Nil(t, g.applyPrepare(overwrite))
		}
	}
}

// An undo relies on prepares that are in the order of their sequences.
func TestLateCopyOfEscrowUpdateAddsNoLock(t *testing.T) {
	g, key := newEscrowGroup(t)
	for _, sequence := range []uint32{1, 2, 1, 2} {
		require.Nil(t, g.applyPrepare(buildEscrowPrepare(sequence, storepb.LockEscrow, key)))
	}
	require.Len(t, g.table.transactions[1].prepares, 2)
}

// Replicas of release 0.4 apply the same log.
func TestEscrowUpdateOfVersion4RulesOutSteps(t *testing.T) {
	g, key := newEscrowGroup(t)
	for _, sequence := range []uint32{1, 2} {
		request := buildEscrowPrepare(sequence, storepb.LockEscrow, key)
		request.LocksEscrowUpdates = false
		require.Nil(t, g.applyPrepare(request))
	}
	g.restart()
	require.Empty(t, g.table.transactions[1].prepares[1].request.Writes)
	require.False(t, g.table.MayResolveInSteps())
	g.resolveFully(1, 0)
	require.True(t, g.table.MayResolveInSteps())
}
