package intents

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// listStored returns the key, timestamp and value of every version in a space.
func (s *testGroup) listStored(kind byte) map[string]string {
	var cursor disk.Cursor
	cursor.Open(s.db, disk.ReadView)
	defer cursor.Close()
	stored := map[string]string{}
	cursor.ScanVersions(s.table.getSpace(kind), nil, nil, func(version disk.Version) bool {
		stored[fmt.Sprintf("%x@%d", version.Key, version.Timestamp)] = string(version.Value[1:])
		return true
	})
	return stored
}

// Transaction 1 is resolved in key order over three indexes. Between the steps the store restarts, transaction 2
// spills between its keys, and late prepares of its own arrive.
func TestKeyOrderResolutionSurvivesInterleavedCommands(t *testing.T) {
	for seed := range uint64(16) {
		random, limits := rand.New(rand.NewPCG(seed, 0)), DefaultLimits
		limits.TransactionBytes, limits.CommandKeys = 0, 7*stepShare
		s, expected := newTestGroup(t, limits), map[string]string{}
		timestamps, sequence := map[uint64]uint64{1: min(seed%4, 1) * 10, 2: 20}, uint32(0)
		spill := func(id uint64) {
			sequence++
			write := newPut(buildKey(uint32(3-random.IntN(3)), 2*random.IntN(20)+int(id)), fmt.Sprint(sequence))
			require.Nil(t, s.applyPrepare(buildPrepare(id, sequence, write)))
			if timestamps[id] != 0 {
				expected[fmt.Sprintf("%x@%d", write.Key, timestamps[id])] = string(write.Value)
			}
		}
		for range 100 {
			spill(1)
		}
		for isFirst := true; !s.applyResolveStep(1, timestamps[1], isFirst); isFirst = false {
			require.NotEmpty(t, s.table.transactions[1].spilled.ResolveKey)
			if random.IntN(4) == 0 {
				s.crash()
			}
			if random.IntN(2) == 0 {
				spill(2)
			}
			if random.IntN(3) == 0 {
				// In the first release, the late duplicate of a lock was accepted.
				late := buildPrepare(1, 1, storepb.Write{Kind: storepb.Version1Lock, Key: buildKey(1, 0)})
				late.ReadTimestamp = 0
				require.Nil(t, s.applyPrepare(late))
			}
		}
		for key, value := range s.listStored(spaceSpilledIntents) {
			require.EqualValues(t, 2, value[spilledHeaderBytes-3], "seed %d: transaction 1 left an intent on %s", seed, key)
		}
		s.resolveFully(2, timestamps[2])
		require.Equal(t, expected, s.listStored(testVersionSpace.Kind), "seed %d", seed)
		require.Empty(t, s.listStored(spaceSpilledIntents))
		require.Empty(t, s.table.transactions)
	}
}

func TestAwaitedKeyOfVersion4IsResolvedAheadOnlyInKeyOrder(t *testing.T) {
	for usesKeyOrder, expected := range map[bool]storepb.Code{true: storepb.Code_CODE_CONFLICT, false: storepb.Code_CODE_BLOCKED} {
		limits := DefaultLimits
		limits.TransactionBytes, limits.CommandKeys = 0, 2*stepShare
		g, key := newTestGroup(t, limits), buildKey(1, 15)
		const keyCount, timestamp = 20, 5
		for value := range keyCount {
			g.applyPrepare(buildPrepare(1, uint32(1+value), newPut(buildKey(1, value), "large")))
		}
		require.False(t, g.applyResolveStep(1, timestamp, usesKeyOrder))
		g.applyEntry(func() {
			g.command.Resolve(&storepb.ResolveRequest{Resolutions: []*storepb.Resolution{{TransactionId: 1, CommitTimestamp: timestamp}}, AwaitedKey: key}, true)
		})
		require.Equal(t, expected, g.applyPrepare(buildPrepare(2, 1, newPut(key, "stale"))).GetCode())
		require.Equal(t, storepb.Code_CODE_BLOCKED, g.applyPrepare(buildPrepare(2, 2, newPut(buildKey(1, 16), "next"))).GetCode())
		later := buildPrepare(3, 1, newPut(key, "later"))
		later.ReadTimestamp = timestamp
		require.Equal(t, usesKeyOrder, g.applyPrepare(later).GetCode() == storepb.Code_CODE_OK)
		g.resolveFully(1, timestamp)
		require.Len(t, g.listStored(testVersionSpace.Kind), keyCount)
		g.resolveFully(3, timestamp+1)
		require.Equal(t, usesKeyOrder, len(g.listStored(testVersionSpace.Kind)) > keyCount)
		require.Empty(t, g.listStored(spaceSpilledIntents))
	}
}

func TestAwaitedKeyIsResolvedAheadOfTheLogOrder(t *testing.T) {
	const keyCount = 20
	for _, timestamp := range []uint64{0, 5} {
		limits := DefaultLimits
		limits.TransactionBytes, limits.CommandKeys = 0, 2*stepShare
		g, key := newTestGroup(t, limits), buildKey(1, 15)
		spill := func(id uint64, sequence uint32, write storepb.Write) storepb.Code {
			request := buildPrepare(id, sequence, write)
			request.ReadTimestamp, request.LocksEscrowUpdates = 5, true
			return g.applyPrepare(request).GetCode()
		}
		for value := range keyCount {
			spill(1, uint32(1+value), newPut(buildKey(1, value), "first"))
		}
		spill(1, keyCount+1, storepb.Write{Kind: storepb.LockUpdate, Key: key})
		spill(1, keyCount+2, newPut(key, "last"))
		require.False(t, g.applyResolveStep(1, timestamp, true))
		g.applyEntry(func() {
			g.command.Resolve(&storepb.ResolveRequest{Resolutions: []*storepb.Resolution{{TransactionId: 1, CommitTimestamp: timestamp}}, AwaitedKey: key}, true)
		})
		g.crash()
		// This intent has the sequence of the one that it replaces.
		require.Equal(t, storepb.Code_CODE_OK, spill(2, 16, newPut(key, "later")))
		require.Equal(t, storepb.Code_CODE_BLOCKED, spill(2, 17, newPut(buildKey(1, 16), "later")))
		g.resolveFully(1, timestamp)
		g.resolveFully(2, 6)

		expected := map[string]string{fmt.Sprintf("%x@6", key): "later"}
		for value := 0; timestamp != 0 && value < keyCount; value++ {
			expected[fmt.Sprintf("%x@5", buildKey(1, value))] = map[bool]string{false: "first", true: "last"}[value == 15]
		}
		require.Equal(t, expected, g.listStored(testVersionSpace.Kind))
		require.Empty(t, g.listStored(spaceSpilledIntents))
		require.Empty(t, g.listStored(spaceSpilledLocks))
	}
}
