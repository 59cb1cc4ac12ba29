package layout

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestFindReturnsExtentOfKey(t *testing.T) {
	// Long runs of zeros make distinct keys share a head.
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 0, 0, 0, 1, 0xff}), 1, 20)
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.SliceOfN(keys, rapid.IntRange(1, 60).Draw(t, "minCount"), 80).Draw(t, "bounds")
		slices.SortFunc(bounds, bytes.Compare)
		bounds = slices.CompactFunc(bounds, bytes.Equal)
		var extents []Extent
		for index := 1; index < len(bounds); index++ {
			extents = append(extents, Extent{Start: bounds[index-1], End: bounds[index]})
		}
		list := NewList(extents)
		for _, key := range append(rapid.SliceOf(keys).Draw(t, "keys"), bounds...) {
			if extent := list.Find(key); !extent.Contains(key) {
				t.Fatalf("Find(%x) returned [%x, %x)", key, extent.Start, extent.End)
			}
		}
	})
}
