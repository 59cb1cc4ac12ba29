package mvcc

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
)

// damageFiles overwrites the first bytes of the files in directory whose names end in suffix.
func (s *testStore) damageFiles(directory, suffix string) {
	names, err := s.fs.List(directory)
	require.NoError(s.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			file, err := s.fs.OpenReadWrite(s.fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(s.t, err)
			_, err = file.WriteAt([]byte("damage"), 0)
			require.NoError(s.t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
}

func TestDamageThatAnEntryMeetsHaltsOnlyItsGroup(t *testing.T) {
	s, peer := newSettledStore(t), newSettledStore(t)
	s.damageFiles("data/segments", ".seg")
	insert := EncodeCommand(CommandPrepare, &storepb.PrepareRequest{
		Transaction: &storepb.Transaction{Id: 9, Snapshot: 2}, Sequence: 1, Writes: packWrites(storepb.Write{Kind: storepb.Insert, Key: settledKey}),
	})
	require.ErrorIs(t, s.getGroup(1).Apply([]replication.Entry{{Position: replication.Position{Term: 1, Index: 4}, Data: insert}}), replication.ErrHalted)
	require.ErrorIs(t, s.getGroup(1).MakeDurable(replication.Position{Term: 1, Index: 3}), replication.ErrHalted)
	s.commit(2, 3, newPut(settledKey, "other group"))
	s.removeUnreferenced()
	require.Equal(t, 1, s.files.GetUsage().DamagedCount, "the file stays until the replica is replaced")

	s.copyGroup(peer, 1)
	requireCode(t, storepb.Code_CODE_DUPLICATE_KEY, s.applyEntry(1, insert))
	s.removeUnreferenced()
	require.Zero(t, s.files.GetUsage().DamagedCount)
}

func TestDamagedFileIsReplacedByOneWithItsChecksum(t *testing.T) {
	s, peer := newTestStore(t, intents.DefaultLimits), newSettledStore(t)
	s.copyGroup(peer, 1)
	s.damageFiles("data/segments", ".seg")
	_, err := readAllRows(s.getGroup(1))
	require.ErrorIs(t, err, segment.ErrCorrupt)
	checksums, damage := s.getGroup(1).ListDamage()
	require.Error(t, damage)
	s.copyFiles(peer, checksums)
	s.getGroup(1).AdoptRepairedFiles()
	require.Equal(t, "old", s.get(1, 2, settledKey))
}

func TestDamagedTableCostsOneReplica(t *testing.T) {
	s, peer := newUnsettledStore(t), newUnsettledStore(t)
	require.NoError(t, s.db.Flush())
	require.Equal(t, "old", s.get(1, 2, settledKey))
	s.damageFiles("data", ".sst")
	require.Equal(t, "old", s.get(1, 2, settledKey), "the block is cached")
	require.NoError(t, s.db.Scrub(func(int) error { return nil }))
	require.Equal(t, []uint32{1}, slices.Collect(maps.Keys(s.db.ListDamage())))

	s.commit(2, 3, newPut(settledKey, "other group"))
	require.NoError(t, s.db.Flush())
	s.crash()
	require.True(t, s.getGroup(1).IsHalted() && s.engine.HasUnloadedGroup())
	require.Equal(t, "other group", s.get(2, 3, settledKey))
	s.copyGroup(peer, 1)
	require.Equal(t, "old", s.get(1, 2, settledKey))
	require.Empty(t, s.db.ListDamage())
	require.False(t, s.engine.HasUnloadedGroup())
}

func TestFindOwnersFailsOnDamagedSpilledIntents(t *testing.T) {
	limits := intents.DefaultLimits
	limits.TransactionBytes = 0
	s := newTestStore(t, limits)
	spans := []*storepb.Span{{Start: buildKey(1), End: buildKey(2)}}
	requireCode(t, storepb.Code_CODE_OK, s.prepare(1, 9, 1, newPut(buildKey(1, 1), "spilled")))
	owners, err := s.getGroup(1).FindOwners(spans)
	require.NoError(t, err)
	require.Len(t, owners, 1)
	require.NoError(t, s.db.Flush())
	s.damageFiles("data", ".sst")
	_, err = s.getGroup(1).FindOwners(spans)
	require.Error(t, err)
}
