package catalog

import (
	"bytes"
	"math/bits"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// EvenSplit divides the integers from Low to High into RangeCount even ranges, over all buckets together.
type EvenSplit struct {
	RangeCount int64 `json:"range_count"`
	Low        int64 `json:"low"`
	High       int64 `json:"high"`
}

// ListSplitKeys returns the sorted starts of the buckets of index, and the keys at which split and points divide each bucket.
func (t *Table) ListSplitKeys(index *Index, split EvenSplit, points []types.Datum) (keys [][]byte) {
	column, indexStart := t.NewKeyColumn(index.KeyColumns[0]), slices.Clip(encoding.AppendIndexID(nil, index.ID))
	partCount := max(index.BucketCount, 1)
	for bucket := range partCount {
		if bucket > 0 {
			keys = append(keys, encoding.AppendInBucket(nil, indexStart, bucket))
		}
		rangeCount := (int(split.RangeCount) + bucket) / partCount
		for _, value := range appendEvenSplitPoints(slices.Clip(points), uint64(rangeCount), split.Low, split.High) {
			key := column.Append(indexStart, value)
			if index.BucketCount > 0 {
				key = encoding.AppendInBucket(nil, key, bucket)
			}
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// appendEvenSplitPoints divides the interval from low to high into count parts.
func appendEvenSplitPoints(values []types.Datum, count uint64, low, high int64) []types.Datum {
	for part := uint64(1); part < count; part++ {
		productHigh, productLow := bits.Mul64(uint64(high-low), part)
		offset, _ := bits.Div64(productHigh, productLow, count)
		values = append(values, types.NewInt(low+int64(offset)))
	}
	return values
}
