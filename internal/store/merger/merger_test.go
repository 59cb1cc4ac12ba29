package merger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// testStore is one group whose merges follow plans at a simulated time.
type testStore struct {
	t     *testing.T
	group *mvcc.Group
	*planner
	now    time.Time
	random *rand.Rand
	// timestamp is that of the last commit.
	timestamp uint64
	// written has every file that a merge has listed.
	written map[*files.File]bool
}

func newTestStore(t *testing.T, deltaBytes int64) *testStore {
	fileSystem := vfs.NewMem()
	db, err := disk.Open(disk.Config{Directory: "data", CacheBytes: 16 << 20, FS: fileSystem})
	require.NoError(t, err)
	directory, err := files.Open(fileSystem, "data/segments")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(directory.Close(), db.Close())) })
	s := &testStore{
		t: t, planner: newPlanner(nil, Settings{FileBytes: 64 << 10, DeltaBytes: deltaBytes}), now: time.Now(),
		random: rand.New(rand.NewPCG(1, 2)), timestamp: 1, written: map[*files.File]bool{},
	}
	s.engine, err = mvcc.OpenEngine(db, directory)
	require.NoError(t, err)
	s.group, err = s.engine.OpenGroup(1)
	require.NoError(t, err)
	return s
}

func (s *testStore) apply(kind mvcc.CommandKind, request proto.Message) {
	position := replication.Position{Term: 1, Index: s.group.GetAppliedPosition().Index + 1}
	require.NoError(s.t, s.group.Apply([]replication.Entry{{Position: position, Data: mvcc.EncodeCommand(kind, request)}}))
}

func buildKey(indexID uint32, id int) []byte {
	return encoding.KeyColumn{Type: types.Int8}.Append(encoding.AppendIndexID(nil, indexID), types.NewInt(int64(id)))
}

// commit writes the rows with ids, and raises the watermark past them.
func (s *testStore) commit(indexID uint32, kind storepb.WriteKind, ids []int) {
	var writes []byte
	for _, id := range slices.Sorted(slices.Values(ids)) {
		writes = storepb.AppendWrite(writes, kind, buildKey(indexID, id), fmt.Append(nil, s.random.Uint64()))
	}
	transaction := &storepb.Transaction{Id: s.timestamp, Snapshot: s.timestamp}
	s.timestamp++
	s.apply(mvcc.CommandPrepare, &storepb.PrepareRequest{RouteVersion: s.timestamp, Transaction: transaction, Sequence: 1, Writes: writes})
	s.apply(mvcc.CommandResolve, &storepb.ResolveRequest{Resolutions: []*storepb.Resolution{{TransactionId: transaction.Id, CommitTimestamp: s.timestamp}}})
	s.apply(mvcc.CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: s.timestamp})
}

// mergeAfter advances the time, follows plans until one has no work, and returns that.
func (s *testStore) mergeAfter(delay time.Duration) *plan {
	s.now = s.now.Add(delay)
	for {
		p := s.buildPlan(s.now)
		for file := range p.usedBytes {
			s.written[file] = true
		}
		hasWorked, err := p.execute(s.t.Context(), time.Time{}, func(int64) bool { return true })
		require.NoError(s.t, err)
		if !hasWorked {
			return p
		}
	}
}

func (s *testStore) settle() *plan {
	s.mergeAfter(0)
	return s.mergeAfter(defaultIdleDelay)
}

func (s *testStore) countWrittenRows() (rowCount int) {
	for file := range s.written {
		rowCount += int(file.Index.Properties().EntryCount)
	}
	return rowCount
}

func listIDs(first, count int) []int {
	ids := make([]int, count)
	for index := range ids {
		ids[index] = first + index
	}
	return ids
}

func TestLoadSettlesWithBoundedWriteAmplification(t *testing.T) {
	const rowCount = 60_000
	for name, ids := range map[string][]int{"ascending": listIDs(0, rowCount), "random": rand.New(rand.NewPCG(3, 4)).Perm(rowCount)} {
		s := newTestStore(t, 0)
		for batch := range slices.Chunk(ids, 500) {
			s.commit(1, storepb.Put, batch)
			s.mergeAfter(time.Millisecond)
		}
		p := s.settle()
		require.Less(t, p.deltaBytes, int64(idleGain*rowCount*30), name)
		require.InDelta(t, 2.5, float64(s.countWrittenRows())/rowCount, 1.5, name)
		for file := range p.usedBytes {
			require.Less(t, file.Size(), 3*s.settings.FileBytes, name)
		}
	}
}

func TestIdleStoreSettlesAllOfALargeDeltaAtOnce(t *testing.T) {
	s := newTestStore(t, 0)
	s.commit(1, storepb.Put, listIDs(0, 30_000))
	require.Zero(t, s.settle().deltaBytes)
}

func TestSmallIndexesShareFiles(t *testing.T) {
	s := newTestStore(t, 0)
	s.settings.FileBytes = defaultFileBytes
	for indexID := range uint32(200) {
		s.commit(2+indexID, storepb.Put, listIDs(0, 3))
	}
	p := s.settle()
	require.Zero(t, p.deltaBytes)
	require.Less(t, len(p.usedBytes), 10)
}

func TestFewChangesStayInTheDeltaUnlessItIsOverBudget(t *testing.T) {
	for deltaBytes, isMerged := range map[int64]bool{defaultDeltaBytes: false, 1: true} {
		s := newTestStore(t, deltaBytes)
		s.commit(1, storepb.Put, listIDs(0, 2000))
		s.settle()
		s.commit(1, storepb.Put, listIDs(0, 30))
		require.Equal(t, isMerged, s.settle().deltaBytes == 0)
	}
}

func TestDeletedRowsGoWhileTheirExtentIsBusy(t *testing.T) {
	s := newTestStore(t, 0)
	s.settings.FileBytes = defaultFileBytes
	s.commit(1, storepb.Put, listIDs(0, 15_000))
	s.settle()
	s.commit(1, storepb.Delete, listIDs(0, minTombstoneCount))
	require.Zero(t, s.mergeAfter(0).deltaBytes)
}

func TestFileOfWhichLittleIsListedIsRewritten(t *testing.T) {
	s := newTestStore(t, 0)
	s.settings.FileBytes = defaultFileBytes
	s.commit(1, storepb.Put, listIDs(0, 10_000))
	s.settle()
	spans := []*storepb.Span{{Start: buildKey(1, 1000), End: buildKey(1, 9000)}}
	s.apply(mvcc.CommandFinishMove, &storepb.FinishMoveRequest{Move: &storepb.Move{Id: 1, SourceGroupId: 1, Spans: spans}, SwitchTimestamp: 1})
	require.Len(t, s.settle().usedBytes, 1)
	require.Equal(t, 12_000, s.countWrittenRows())
}
