package merger

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func TestEraseLeavesOnlyBoundsThatComeFromLiveKeys(t *testing.T) {
	const rowCount = 40_000
	s := newTestStore(t, 1<<30)
	s.commit(1, storepb.Put, listIDs(0, rowCount))
	s.settle()
	isLive := func(id int) bool { return id%1000 == 123 && (id < rowCount/4 || id > 3*rowCount/4) }
	var liveKeys [][]byte
	for id := range rowCount {
		if isLive(id) {
			liveKeys = append(liveKeys, buildKey(1, id))
		}
	}
	s.commit(1, storepb.Delete, slices.DeleteFunc(listIDs(0, rowCount), isLive))
	require.NoError(t, Erase(t.Context(), s.engine, s.group, s.settings, s.timestamp, nil))

	view := s.group.AcquireView()
	defer view.Release()
	require.Greater(t, len(view.Extents()), 2)
	for _, extent := range view.Extents() {
		comesFromKey := func(key []byte) bool { return bytes.HasPrefix(slices.Concat(key, []byte{0}), extent.Start) }
		require.True(t, len(extent.Start) <= encoding.IndexIDLength || slices.ContainsFunc(liveKeys, comesFromKey), "bound %x", extent.Start)
	}
	snapshot, _, err := s.group.OpenSnapshotAt(t.Context(), &storepb.SnapshotRef{Timestamp: s.timestamp, RouteVersion: s.timestamp})
	require.NoError(t, err)
	defer snapshot.Close()
	var keys [][]byte
	require.NoError(t, snapshot.Scan(encoding.AppendIndexID(nil, 1), encoding.AppendIndexID(nil, 2), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	}))
	require.Equal(t, liveKeys, keys)
}

func TestMergeThatWasPlannedBeforeAnErasureRestoresNoBound(t *testing.T) {
	const rowCount = 40_000
	s := newTestStore(t, 1<<30)
	s.commit(1, storepb.Put, listIDs(0, rowCount))
	s.settle()
	listBounds := func() (bounds [][]byte) {
		view := s.group.AcquireView()
		defer view.Release()
		for _, extent := range view.Extents() {
			bounds = append(bounds, extent.Start)
		}
		return bounds
	}
	plannedBounds := listBounds()
	erasedBound := plannedBounds[len(plannedBounds)/2]
	s.commit(1, storepb.Delete, listIDs(10, rowCount-20))
	require.NoError(t, Erase(t.Context(), s.engine, s.group, s.settings, s.timestamp, nil))
	require.NotContains(t, listBounds(), erasedBound)
	for _, span := range []*storepb.Span{{Start: erasedBound}, {End: erasedBound}} {
		_, err := s.group.Merge(t.Context(), span.Start, span.End, s.settings.FileBytes)
		require.NotContains(t, listBounds(), erasedBound)
		require.ErrorIs(t, err, mvcc.ErrMergeCancelled)
	}
}

func TestEraseWaitsOnlyForJobsThatCanHaveReadErasedRows(t *testing.T) {
	s := newTestStore(t, 1<<30)
	s.commit(1, storepb.Put, listIDs(0, 100))
	s.commit(2, storepb.Put, listIDs(0, 100))
	s.timestamp++
	s.apply(mvcc.CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: s.timestamp, UnpublishedIndexIds: []uint32{2}})
	erase := func(timestamp uint64, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return Erase(ctx, s.engine, s.group, s.settings, timestamp, nil)
	}
	require.NoError(t, erase(s.timestamp, 30*time.Second), "the job was still open at the timestamp, so it began later")
	require.ErrorIs(t, erase(s.timestamp+1, time.Second), context.DeadlineExceeded, "the job may have ended before the timestamp")
}

func TestEraseFailsIfTheWatermarkIsNeverLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, 1<<30)
		request := &storepb.EraseRequest{DroppedFields: []*storepb.DroppedFields{{IndexId: 1, Positions: []uint32{0}}}}
		ctx, cancel := context.WithTimeout(t.Context(), 2*EraseWaitTimeout)
		defer cancel()
		require.ErrorContains(t, Erase(ctx, s.engine, s.group, s.settings, s.timestamp+1, request), "for the GC watermark")
	})
}
