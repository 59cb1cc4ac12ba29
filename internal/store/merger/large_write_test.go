package merger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func (s *testStore) getSettledValue(key []byte) string {
	view := s.group.AcquireView()
	defer view.Release()
	var cursor layout.Cursor
	cursor.Reset(view.List, nil, disk.Space{})
	return string(cursor.GetSettled(key).Value)
}

func TestMergesFollowAResolutionInKeyOrder(t *testing.T) {
	const rowCount, transactionID = 30_000, 100
	s := newTestStore(t, 0)
	s.commit(1, storepb.Put, listIDs(0, rowCount))
	s.settle()
	transaction := &storepb.Transaction{Id: transactionID, Snapshot: s.timestamp}
	var values []string
	for ids := range slices.Chunk(listIDs(0, rowCount), 2000) {
		var writes []byte
		for _, id := range ids {
			values = append(values, fmt.Sprint(s.random.Uint64()))
			writes = storepb.AppendWrite(writes, storepb.Put, buildKey(1, id), []byte(values[id]))
		}
		s.apply(mvcc.CommandPrepare, &storepb.PrepareRequest{RouteVersion: s.timestamp, Transaction: transaction, Sequence: 1, Writes: writes, MustSpill: true})
	}
	s.timestamp++
	s.apply(mvcc.CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: s.timestamp})
	resolveAndSettle := func(keyCount uint32) {
		resolutions := []*storepb.Resolution{{TransactionId: transactionID, CommitTimestamp: s.timestamp}}
		s.apply(mvcc.CommandResolveInKeyOrder, &storepb.ResolveRequest{Resolutions: resolutions, InSteps: true, MaxKeyCount: keyCount})
		s.settle()
	}

	resolveAndSettle(rowCount / 2)
	require.Equal(t, values[0], s.getSettledValue(buildKey(1, 0)))
	horizons := s.group.GetMergeHorizons()
	require.Equal(t, s.timestamp, horizons.GetHorizon(nil, buildKey(1, rowCount/2)))
	require.Equal(t, s.timestamp, horizons.GetHorizon(buildKey(2, 0), nil))
	require.Equal(t, transaction.Snapshot, horizons.GetHorizon(nil, buildKey(1, rowCount/2+1)))
	require.Equal(t, transaction.Snapshot, horizons.GetHorizon(buildKey(1, rowCount-1), nil))

	resolveAndSettle(rowCount)
	for id := 0; id < rowCount; id += 97 {
		require.Equal(t, values[id], s.getSettledValue(buildKey(1, id)))
	}
}

func TestSettleSpanMergesOnlyALargeDelta(t *testing.T) {
	s := newTestStore(t, 0)
	settleSpan := func() {
		span := &storepb.Span{Start: buildKey(1, 10_000), End: buildKey(1, 20_000)}
		require.NoError(t, SettleSpan(t.Context(), s.group, span, s.settings, func(int64) bool { return true }))
	}
	s.commit(1, storepb.Put, listIDs(0, 40_000))
	settleSpan()
	settledValue := s.getSettledValue(buildKey(1, 10_000))
	require.NotEmpty(t, settledValue)
	require.NotEmpty(t, s.getSettledValue(buildKey(1, 19_999)))
	require.Empty(t, s.getSettledValue(buildKey(1, 39_999)))

	s.commit(1, storepb.Put, listIDs(10_000, 100))
	settleSpan()
	require.Equal(t, settledValue, s.getSettledValue(buildKey(1, 10_000)))
}
