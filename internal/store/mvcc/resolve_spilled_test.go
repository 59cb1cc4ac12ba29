package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// listStored returns the key, timestamp and value of every version in a space of group 1.
func (s *testStore) listStored(kind byte) map[string]string {
	var cursor disk.Cursor
	cursor.Open(s.db, disk.ReadView)
	defer cursor.Close()
	stored := map[string]string{}
	cursor.ScanVersions(s.getGroup(1).getSpace(kind), nil, nil, func(version disk.Version) bool {
		stored[fmt.Sprintf("%x@%d", version.Key, version.Timestamp)] = string(version.Value[1:])
		return true
	})
	return stored
}

// Transaction 1 is resolved in key order over three indexes. Between the steps the store restarts, transaction 2
// spills between its keys, and late prepares of its own arrive.
func TestKeyOrderResolutionSurvivesInterleavedCommands(t *testing.T) {
	for seed := range uint64(16) {
		random, limits := rand.New(rand.NewPCG(seed, 0)), defaultLimits
		limits.transactionBytes, limits.commandKeys = 0, 7
		s, expected := newTestStore(t, limits), map[string]string{}
		timestamps, sequence := map[uint64]uint64{1: min(seed%4, 1) * 10, 2: 20}, uint32(0)
		spill := func(id uint64) {
			sequence++
			write := newPut(buildKey(uint32(3-random.IntN(3)), 2*random.IntN(20)+int(id)), fmt.Sprint(sequence))
			requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandPrepare, &storepb.PrepareRequest{
				RouteVersion: 1, Transaction: &storepb.Transaction{Id: id, Snapshot: 1}, Sequence: sequence, Writes: packWrites(write),
			}))
			if timestamps[id] != 0 {
				expected[fmt.Sprintf("%x@%d", write.Key, timestamps[id])] = string(write.Value)
			}
		}
		resolveStep := func(id uint64, kind CommandKind) (isDone bool) {
			return len(s.apply(1, kind, buildResolve(id, timestamps[id])).Unfinished) == 0
		}
		for range 100 {
			spill(1)
		}
		for kind := CommandResolveInKeyOrder; !resolveStep(1, kind); kind = CommandResolve {
			require.NotEmpty(t, s.getGroup(1).intents.transactions[1].spilled.ResolveKey)
			if random.IntN(4) == 0 {
				require.NoError(t, s.getGroup(1).MakeDurable(s.getGroup(1).GetAppliedPosition()))
				s.crash()
			}
			if random.IntN(2) == 0 {
				spill(2)
			}
			if random.IntN(3) == 0 {
				// A lock leaves no version, so its late duplicate is accepted.
				requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 1, 1, storepb.Write{Kind: storepb.Lock, Key: buildKey(1, 0)}))
			}
		}
		for key, value := range s.listStored(spaceSpilledIntents) {
			require.EqualValues(t, 2, value[spilledHeaderBytes-3], "seed %d: transaction 1 left an intent on %s", seed, key)
		}
		for !resolveStep(2, CommandResolveInKeyOrder) {
		}
		require.Equal(t, expected, s.listStored(spaceVersions), "seed %d", seed)
		require.Empty(t, s.listStored(spaceSpilledIntents))
		require.Empty(t, s.getGroup(1).intents.transactions)
	}
}
