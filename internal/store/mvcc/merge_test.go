package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

var settledKey = buildKey(1, 1)

// get returns the value of key at timestamp, or "absent".
func (s *testStore) get(groupID uint32, timestamp uint64, key []byte) string {
	snapshot, unresolved, err := s.getGroup(groupID).OpenSnapshotAt(s.t.Context(), &storepb.SnapshotRef{Timestamp: timestamp, RouteVersion: timestamp})
	require.NoError(s.t, err)
	require.Empty(s.t, unresolved)
	defer snapshot.Close()
	result := "absent"
	require.NoError(s.t, snapshot.Scan(key, append(key, 0xff), func(_, value []byte) bool {
		result = string(value)
		return true
	}))
	return result
}

func newDelete(key []byte) storepb.Write { return storepb.Write{Kind: storepb.Delete, Key: key} }

// newSettledStore has settledKey = "old" in a file of group 1, at watermark 2.
func newSettledStore(t *testing.T) *testStore {
	s := newTestStore(t, intents.DefaultLimits)
	s.commit(1, 2, newPut(settledKey, "old"))
	s.settle(1, 2)
	require.Zero(t, s.countVersions(1))
	return s
}

func TestMergeStopsAtTheLoggedWatermark(t *testing.T) {
	s := newSettledStore(t)
	s.commit(1, 4, newPut(settledKey, "new"))
	s.commit(1, 6, newDelete(settledKey))
	s.settle(1, 3)
	for timestamp, expected := range map[uint64]string{3: "old", 5: "new", 6: "absent"} {
		require.Equal(t, expected, s.get(1, timestamp, settledKey))
	}
	s.settle(1, 6)
	require.Equal(t, "absent", s.get(1, 6, settledKey))
	require.Zero(t, s.countVersions(1))
	require.Equal(t, storepb.Code_CODE_SNAPSHOT_TOO_OLD, s.prepare(1, 9, 5, newPut(settledKey, "late")).Code)
}

// mergeWhile merges group 1, and calls interfere after the merge has taken its view.
func (s *testStore) mergeWhile(interfere func()) error {
	var once sync.Once
	s.onFileOperation.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "segments") {
			s.onFileOperation.Store(nil)
			once.Do(interfere)
		}
		return nil
	}))
	_, err := s.getGroup(1).Merge(s.t.Context(), nil, nil, 1<<20)
	once.Do(func() { s.t.Error("the merge wrote no file") })
	return err
}

func (s *testStore) raiseWatermark(groupID uint32, watermark uint64, unpublishedIndexIDs ...uint32) {
	s.apply(groupID, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: watermark, UnpublishedIndexIds: unpublishedIndexIDs})
}

// newUnsettledStore has settledKey = "old" in the delta of group 1, at watermark 2.
func newUnsettledStore(t *testing.T) *testStore {
	s := newTestStore(t, intents.DefaultLimits)
	s.commit(1, 2, newPut(settledKey, "old"))
	s.raiseWatermark(1, 2)
	return s
}

func TestDeletionDuringAMergeOutlivesIt(t *testing.T) {
	s := newUnsettledStore(t)
	require.NoError(t, s.mergeWhile(func() {
		s.commit(1, 3, newDelete(settledKey))
		s.raiseWatermark(1, 3)
	}))
	require.Equal(t, "absent", s.get(1, 3, settledKey))
}

func TestIntentThatResolvesBelowTheWatermarkOutlivesAMerge(t *testing.T) {
	s := newUnsettledStore(t)
	s.prepare(1, 7, 2, newDelete(settledKey))
	s.raiseWatermark(1, 5)
	require.NoError(t, s.mergeWhile(func() { s.apply(1, CommandResolve, buildResolve(7, 3)) }))
	require.Equal(t, "absent", s.get(1, 5, settledKey))
}

func TestVersionsWrittenWhileAPartIsReadSurviveItsRangeDeletion(t *testing.T) {
	s := newTestStore(t, intents.DefaultLimits)
	s.commit(1, 2, newDelete(buildKey(1, 1)), newDelete(buildKey(1, 2)), newDelete(buildKey(1, 4)), newDelete(buildKey(1, 5)))
	s.raiseWatermark(1, 2)
	var delta disk.Cursor
	defer delta.Close()
	m, result := &merge{group: s.getGroup(1), pacer: s.engine.newScanPacer(t.Context())}, layout.Extent{Delta: layout.NewEmptySummary()}
	view, err := m.begin(&delta)
	require.NoError(t, err)
	view.Release()
	part, err := m.readPart(result)
	require.NoError(t, err)
	s.commit(1, 3, newPut(buildKey(1, 3), "late"))
	require.NoError(t, m.installPart(result, part))
	require.Equal(t, "late", s.get(1, 3, buildKey(1, 3)))
	require.Equal(t, 1, s.countVersions(1))
}

func TestMergeHoldsFewVersionsOfAHotKey(t *testing.T) {
	const horizon, lastTimestamp = 20, 100
	for _, coldKeyCount := range []int{0, 1, 10} {
		s := newTestStore(t, intents.DefaultLimits)
		s.engine.installLimits = installLimits{survivorBytes: 1000, pointDeletionCount: 5}
		hotKey, nextKey := buildKey(1, 50), buildKey(1, 51)
		getValue := func(timestamp uint64) string { return fmt.Sprintf("%0500d", timestamp) }
		for index := range coldKeyCount {
			s.commit(1, uint64(2+index), newPut(buildKey(1, index), "cold"))
		}
		for timestamp := uint64(12); timestamp < lastTimestamp; timestamp++ {
			s.commit(1, timestamp, newPut(hotKey, getValue(timestamp)), newPut(nextKey, getValue(timestamp)))
		}
		s.raiseWatermark(1, horizon)
		var delta disk.Cursor
		m := &merge{group: s.getGroup(1), pacer: s.engine.newScanPacer(t.Context())}
		view, err := m.begin(&delta)
		require.NoError(t, err)
		delta.Close()
		view.Release()
		part, err := m.readPart(layout.Extent{Delta: layout.NewEmptySummary()})
		require.NoError(t, err)
		s.commit(1, lastTimestamp, newPut(hotKey, getValue(lastTimestamp)), newPut(nextKey, "x"))
		require.Less(t, len(part.survivors)+len(m.captured), 500)
		m.unregister()

		s.mergeAll(1, 1<<20)
		require.Equal(t, 2*(lastTimestamp-horizon), s.countVersions(1))
		for timestamp := uint64(horizon); timestamp <= lastTimestamp; timestamp++ {
			require.Equal(t, getValue(timestamp), s.get(1, timestamp, hotKey))
		}
		for index := range coldKeyCount {
			require.Equal(t, "cold", s.get(1, horizon, buildKey(1, index)))
		}
	}
}

func TestMergeIsCancelledByWhateverReplacesItsKeys(t *testing.T) {
	for name, interfere := range map[string]func(s *testStore){
		"move":     func(s *testStore) { s.apply(1, CommandBeginExport, buildMove(1, 1, 2)) },
		"drop":     func(s *testStore) { s.finishMove(buildMove(1, 1, 0), 3) },
		"snapshot": func(s *testStore) { s.copyGroup(newUnsettledStore(t), 1) },
		"wipe":     func(s *testStore) { require.NoError(t, s.getGroup(1).Wipe()) },
		"attach":   func(s *testStore) { s.attach(1, 2) },
		"backfill": func(s *testStore) {
			s.apply(1, CommandBackfill, &storepb.BackfillRequest{Timestamp: 2, Writes: packWrites(newPut(buildKey(1, 0), "a"))})
		},
	} {
		s := newUnsettledStore(t)
		require.ErrorIs(t, s.mergeWhile(func() { interfere(s) }), ErrMergeCancelled, name)
		s.removeUnreferenced()
		require.Zero(t, s.files.GetUsage().FileCount, name)
	}
}

func TestFullDiskFailsOnlyTheMerge(t *testing.T) {
	s := newUnsettledStore(t)
	s.onFileOperation.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "segments") {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := s.getGroup(1).Merge(t.Context(), nil, nil, 1<<20)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, "old", s.get(1, 2, settledKey))
}

func TestReplacedFileStaysForReadersAndUntilTheFlush(t *testing.T) {
	s := newSettledStore(t)
	view := s.getGroup(1).AcquireView()
	requireFileCount := func(expected int) {
		s.removeUnreferenced()
		require.Equal(t, expected, s.files.GetUsage().FileCount)
	}
	for timestamp := uint64(3); timestamp <= 4; timestamp++ {
		s.commit(1, timestamp, newPut(settledKey, "new"))
		s.settle(1, timestamp)
	}
	require.False(t, view.IsCurrent())
	requireFileCount(3)
	require.NoError(t, s.engine.ReleaseUnlisted())
	requireFileCount(2)
	view.Release()
	requireFileCount(1)
}

func TestInsertCheckSparesReadsAndNeverChangesTheOutcome(t *testing.T) {
	s := newSettledStore(t)
	buildInsert := func(key []byte, snapshot uint64) *storepb.PrepareRequest {
		writes := packWrites(storepb.Write{Kind: storepb.Insert, Key: key})
		check, err := s.getGroup(1).CheckInserts(t.Context(), writes, func(list *layout.List, keys [][]byte) ([][]byte, error) {
			var cursor layout.Cursor
			cursor.Reset(list, nil, disk.Space{})
			return slices.DeleteFunc(keys, func(key []byte) bool { return !cursor.GetSettled(key).IsLive }), nil
		})
		require.NoError(t, err)
		return &storepb.PrepareRequest{Transaction: &storepb.Transaction{Id: 9, Snapshot: snapshot}, Sequence: 1, Writes: writes, InsertCheck: check}
	}
	outdated := buildInsert(buildKey(1, 3), 3)
	s.commit(1, 3, newPut(buildKey(1, 3), "new"))
	s.settle(1, 3)
	requireCode(t, storepb.Code_CODE_DUPLICATE_KEY, s.apply(1, CommandPrepare, outdated))

	duplicate, absent := buildInsert(settledKey, 3), buildInsert(buildKey(1, 2), 3)
	s.onFileOperation.Store(new(func(operation errorfs.Op) error {
		require.NotContains(t, operation.Path, "segments")
		return nil
	}))
	defer s.onFileOperation.Store(nil)
	requireCode(t, storepb.Code_CODE_DUPLICATE_KEY, s.apply(1, CommandPrepare, duplicate))
	requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandPrepare, absent))
}

func TestMeasureEstimatesLargeFilesFromTheirIndexes(t *testing.T) {
	const prefixCount, keysPerPrefix, partCount = 5000, 4, 5
	s, random := newTestStore(t, intents.DefaultLimits), rand.New(rand.NewPCG(1, 1))
	var writes []storepb.Write
	for number := range prefixCount * keysPerPrefix {
		writes = append(writes, newPut(buildKey(1, 1000*(number/keysPerPrefix), number%keysPerPrefix), fmt.Sprint(random.Uint64(), random.Uint64(), random.Uint64())))
	}
	s.commit(1, 2, writes[:len(writes)*9/10]...)
	s.commit(1, 3, writes[len(writes)*9/10:]...)
	measure := func(splitBytes uint64, spans ...*storepb.Span) []*storepb.SpanSize {
		reply, err := s.getGroup(1).Measure(t.Context(), &storepb.MeasureRequest{Spans: spans, SplitBytes: splitBytes})
		require.NoError(t, err)
		return reply.Sizes
	}
	exact := measure(0, wholeIndex...)[0]
	s.raiseWatermark(1, 2)
	s.mergeAll(1, 128<<10)
	var readCount atomic.Int32
	s.onFileOperation.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "segments") {
			readCount.Add(1)
		}
		return nil
	}))
	estimate := measure(exact.Bytes/partCount+1, wholeIndex...)[0]
	require.LessOrEqual(t, int(readCount.Load()), partCount)
	require.Equal(t, []uint64{exact.Bytes, exact.KeyCount}, []uint64{estimate.Bytes, estimate.KeyCount})
	require.Len(t, estimate.SplitKeys, partCount-1)
	start := buildKey(1)
	for _, end := range estimate.SplitKeys {
		require.True(t, encoding.HasWholePrefix(end) && encoding.GetPrefixLength(end) == len(end), "split key %x", end)
		require.InEpsilon(t, len(writes)/partCount, measure(0, &storepb.Span{Start: start, End: end})[0].KeyCount, 0.3)
		start = end
	}
}
