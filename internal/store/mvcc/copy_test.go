package mvcc

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
)

func buildMove(id uint64, sourceID, destinationID uint32) *storepb.Move {
	return &storepb.Move{Id: id, MinActiveId: id, SourceGroupId: sourceID, DestinationGroupId: destinationID, Spans: wholeIndex}
}

// export returns the requests of one view of move, and gives s their files.
func (s *testStore) export(source *testStore, move *storepb.Move) (requests []*storepb.ImportRequest) {
	source.apply(move.SourceGroupId, CommandBeginExport, move)
	require.NoError(s.t, source.getGroup(move.SourceGroupId).Export(s.t.Context(), move, false, func(request *storepb.ImportRequest) error {
		s.copyFiles(source, storepb.ListChecksums(request.Extents))
		requests = append(requests, proto.CloneOf(request))
		return nil
	}))
	return requests
}

func (s *testStore) applyImport(request *storepb.ImportRequest) *storepb.Outcome {
	return s.apply(request.Move.DestinationGroupId, GetImportKind(request), request)
}

// finishMove cancels the move if switchTimestamp is 0.
func (s *testStore) finishMove(move *storepb.Move, switchTimestamp uint64) {
	for _, groupID := range []uint32{move.SourceGroupId, move.DestinationGroupId} {
		s.apply(groupID, CommandFinishMove, &storepb.FinishMoveRequest{Move: move, SwitchTimestamp: switchTimestamp})
	}
}

func (s *testStore) runMove(move *storepb.Move, switchTimestamp uint64) {
	for _, request := range s.export(s, move) {
		require.Equal(s.t, storepb.Code_CODE_OK, s.applyImport(request).Code)
	}
	s.finishMove(move, switchTimestamp)
}

// attach puts writes, or nothing, beneath index 1.
func (s *testStore) attach(groupID uint32, timestamp uint64, writes ...storepb.Write) *storepb.Outcome {
	extent := &storepb.Extent{Start: buildKey(1), End: buildKey(2)}
	if len(writes) > 0 {
		builder := newTestStore(s.t, intents.DefaultLimits)
		builder.commit(1, 2, writes...)
		builder.settle(1, 2)
		extent.Checksum = builder.getGroup(1).list.ListFiles()[0].Checksum[:]
		s.copyFiles(builder, [][]byte{extent.Checksum})
	}
	return s.apply(groupID, CommandAttach, &storepb.AttachRequest{RouteVersion: timestamp, Timestamp: timestamp, Extents: []*storepb.Extent{extent}})
}

func TestDeletedRowDoesNotReturnWithItsRange(t *testing.T) {
	for name, test := range map[string]struct {
		switchTimestamp uint64
		owner           uint32
	}{"moved back": {3, 2}, "moved after a cancelled move": {0, 1}} {
		// The other index keeps the file listed, and its row of settledKey, in group 1.
		s := newUnsettledStore(t)
		s.commit(1, 3, newPut(buildKey(2, 1), "other"))
		s.settle(1, 3)
		s.runMove(buildMove(1, 1, 2), test.switchTimestamp)
		require.Equal(t, "old", s.get(test.owner, 3, settledKey), name)
		s.commit(test.owner, 5, newDelete(settledKey))
		s.settle(test.owner, 5)

		copied := newTestStore(t, intents.DefaultLimits)
		copied.copyGroup(s, 1)
		copied.copyGroup(s, 2)
		for _, replica := range []*testStore{s, copied} {
			replica.runMove(buildMove(2, test.owner, 3-test.owner), 6)
			require.Equal(t, "absent", replica.get(3-test.owner, 6, settledKey), name)
			require.Equal(t, "other", replica.get(1, 6, buildKey(2, 1)), name)
		}
	}
}

func TestDestinationAdoptsTheWatermarkOfTheFiles(t *testing.T) {
	s := newSettledStore(t)
	s.raiseWatermark(1, 3, 8)
	s.runMove(buildMove(1, 1, 2), 4)
	_, _, err := s.getGroup(2).OpenSnapshotAt(t.Context(), &storepb.SnapshotRef{Timestamp: 1, RouteVersion: 4})
	require.ErrorIs(t, err, ErrSnapshotTooOld)
	_, _, err = s.getGroup(1).OpenSnapshotAt(t.Context(), &storepb.SnapshotRef{Timestamp: 3, RouteVersion: 3})
	require.ErrorIs(t, err, ErrStaleRoute)
	require.Equal(t, []uint32{8}, s.getGroup(2).state.UnpublishedIndexIds)
}

func TestOpenMoveIsNotMergedAndAcceptsOneView(t *testing.T) {
	s, merged, move := newSettledStore(t), newSettledStore(t), buildMove(1, 1, 2)
	s.commit(1, 3, newDelete(settledKey))
	s.raiseWatermark(1, 3)
	merged.commit(1, 3, newDelete(settledKey))
	merged.settle(1, 3)
	whole, otherView := s.export(s, move)[0], s.export(merged, move)[0]
	versionsOnly := proto.CloneOf(whole)
	versionsOnly.Extents, versionsOnly.IsEndOfView = nil, false
	whole.Versions = nil

	requireCode(t, storepb.Code_CODE_OK, s.applyImport(versionsOnly))
	s.mergeAll(2, 1<<20)
	requireCode(t, storepb.Code_CODE_STALE_MOVE, s.applyImport(otherView))
	requireCode(t, storepb.Code_CODE_OK, s.applyImport(whole))
	requireCode(t, storepb.Code_CODE_STALE_MOVE, s.applyImport(otherView))
	requireCode(t, storepb.Code_CODE_OK, s.applyImport(whole))
	s.finishMove(move, 4)
	require.Equal(t, "absent", s.get(2, 4, settledKey))
}

func TestAttachmentLiesBeneathTheDeltaAndIsCheckedLikeAPrepare(t *testing.T) {
	s, otherKey := newTestStore(t, intents.DefaultLimits), buildKey(1, 2)
	attach := func(timestamp uint64) *storepb.Outcome {
		return s.attach(1, timestamp, newPut(settledKey, "built"), newPut(otherKey, "built"))
	}
	s.commit(1, 2, newDelete(settledKey))
	s.raiseWatermark(1, 3, 1)
	s.mergeAll(1, 1<<20)
	for range 2 {
		requireCode(t, storepb.Code_CODE_OK, attach(3))
		require.Equal(t, []string{"absent", "built"}, []string{s.get(1, 3, settledKey), s.get(1, 3, otherKey)})
	}
	require.True(t, s.getGroup(1).NeedsWatermark(&storepb.CollectGarbageRequest{GcWatermark: 4}), "the index was published")
	s.settle(1, 4)
	require.False(t, s.getGroup(1).NeedsWatermark(&storepb.CollectGarbageRequest{GcWatermark: 5}))
	requireCode(t, storepb.Code_CODE_SNAPSHOT_TOO_OLD, attach(3))
	s.apply(1, CommandBeginExport, buildMove(1, 1, 2))
	requireCode(t, storepb.Code_CODE_FROZEN, attach(4))
	s.finishMove(buildMove(1, 1, 2), 5)
	requireCode(t, storepb.Code_CODE_STALE_ROUTE, attach(4))

	require.NoError(t, s.engine.ReleaseUnlisted())
	s.removeUnreferenced()
	require.Zero(t, s.files.GetUsage().FileCount)
}

func TestSnapshotExportsFilesAndTheDeltaAtOneTimestamp(t *testing.T) {
	s, reference := newSettledStore(t), &storepb.SnapshotRef{Timestamp: 3}
	s.prepare(1, 7, 2, newDelete(settledKey))
	_, unresolved, err := s.getGroup(1).OpenSnapshotAt(t.Context(), reference)
	require.NoError(t, err)
	require.Len(t, unresolved, 1)
	s.apply(1, CommandResolve, buildResolve(7, 3))
	s.commit(1, 4, newPut(settledKey, "later"), newPut(buildKey(1, 2), "later"))
	snapshot, _, err := s.getGroup(1).OpenSnapshotAt(t.Context(), reference)
	require.NoError(t, err)
	defer snapshot.Close()
	s.settle(1, 4)
	require.NoError(t, s.engine.ReleaseUnlisted())
	s.removeUnreferenced()

	extents := snapshot.ListExtents(buildKey(1), buildKey(2))
	require.Len(t, extents, 1)
	require.NoError(t, extents[0].File.ReadAndVerify(func([]byte) error { return nil }))
	delta := map[string]bool{}
	require.NoError(t, snapshot.ScanDelta(buildKey(1), buildKey(2), func(key, _ []byte, isLive bool) bool {
		delta[string(key)] = isLive
		return true
	}))
	require.Equal(t, map[string]bool{string(settledKey): false}, delta)
}

func TestReplicaSnapshotNeedsItsFiles(t *testing.T) {
	source, s := newSettledStore(t), newUnsettledStore(t)
	source.commit(1, 3, newPut(buildKey(1, 2), "recent"))
	snapshot, err := source.getGroup(1).OpenSnapshot()
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, errors.Join(snapshot.Write(&stream), snapshot.Close()))
	require.ErrorContains(t, s.getGroup(1).RestoreSnapshot(source.getGroup(1).GetAppliedPosition(), &stream), "absent or damaged")
	require.Equal(t, "old", s.get(1, 2, settledKey))
	s.copyGroup(source, 1)
	require.Equal(t, []string{"old", "recent"}, []string{s.get(1, 3, settledKey), s.get(1, 3, buildKey(1, 2))})
}

func TestSmallSpansOfAMoveShareOneFile(t *testing.T) {
	const rowCount, stride = 2000, 200
	s, move := newTestStore(t, intents.DefaultLimits), buildMove(1, 1, 2)
	getValue := func(row int) string { return fmt.Sprintf("%x", sha512.Sum512(buildKey(1, row))) }
	var writes []storepb.Write
	for row := 0; row < rowCount; row += 2 {
		writes = append(writes, newPut(buildKey(1, row), getValue(row)))
	}
	s.commit(1, 2, writes...)
	s.settle(1, 2)
	move.Spans = nil
	for row := 0; row < rowCount; row += stride {
		// The second span has no row.
		move.Spans = append(move.Spans, &storepb.Span{Start: buildKey(1, row), End: buildKey(1, row+4)}, &storepb.Span{Start: buildKey(1, row+7), End: buildKey(1, row+8)})
	}
	// The delta of the first span fills several requests while small extents wait for their file.
	const recentCount = 300
	recentValue := strings.Repeat("v", 3*exportChunkBytes/recentCount)
	writes = nil
	for index := range recentCount {
		writes = append(writes, newPut(buildKey(1, 1, index), recentValue))
	}
	s.commit(1, 3, writes...)
	s.runMove(move, 3)
	for _, write := range writes {
		require.True(t, s.get(2, 3, write.Key) == recentValue, "key %x", write.Key)
	}
	require.Len(t, s.getGroup(2).list.ListFiles(), 1)
	require.NotEqual(t, s.getGroup(1).list.ListFiles()[0].Checksum, s.getGroup(2).list.ListFiles()[0].Checksum)
	for row := 0; row < rowCount; row += 2 {
		ownerID := uint32(1)
		if row%stride < 4 {
			ownerID = 2
		}
		require.Equal(t, getValue(row), s.get(ownerID, 3, buildKey(1, row)))
		require.Equal(t, "absent", s.get(3-ownerID, 3, buildKey(1, row)))
	}
}
