package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

func TestEstimatesAreAdditiveAndExactForWholeIndexes(t *testing.T) {
	orders := generateOrders(t, 20_000)
	entries := slices.Concat(orders, generateTextEntries(256, 3, func(int) string { return "a" }), generateTextEntries(257, 7, func(int) string { return "b" }))
	file := buildFile(t, newTestWriter(), entries)
	for indexID, expectedCount := range map[uint32]int64{2: 0, 3: 20_000, 4: 0, 255: 0, 256: 3, 257: 7, 258: 0} {
		estimate := file.index.EstimateSpan(encoding.AppendIndexID(nil, indexID), encoding.AppendIndexID(nil, indexID+1))
		require.Equal(t, expectedCount, estimate.EntryCount, "index %d", indexID)
	}
	whole := file.index.EstimateSpan(nil, nil)
	require.Equal(t, file.summary.LogicalBytes, whole.LogicalBytes)
	for position := 1; position < len(orders); position += 777 {
		left, right := file.index.EstimateSpan(nil, orders[position].key), file.index.EstimateSpan(orders[position].key, nil)
		require.Equal(t, whole, left.Add(right))
		require.InDelta(t, position, left.EntryCount, 200)
	}
}

func TestSplitKeyIsStrictlyInsideSpan(t *testing.T) {
	entries := generateOrders(t, 20_000)
	file := buildFile(t, newTestWriter(), entries)
	start, end := entries[5000].key, entries[15_000].key
	for _, fraction := range []float64{0, 0.25, 0.5, 1} {
		key := file.index.FindSplitKey(start, end, fraction)
		require.True(t, bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0)
		position, _ := searchEntries(entries, key)
		require.InDelta(t, 5000+10_000*fraction, position, 400)
	}
	require.Nil(t, file.index.FindSplitKey(entries[0].key, entries[5].key, 0.5))
}
