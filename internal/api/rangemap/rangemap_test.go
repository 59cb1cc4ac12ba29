package rangemap

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// newRandomKey draws from a small alphabet, so that keys collide, share abbreviations and end in zeros.
func newRandomKey(random *rand.Rand) []byte {
	key := GetIndexStart(uint32(1 + random.IntN(2)))
	for range 1 + random.IntN(11) {
		key = append(key, []byte{0, 0, 1, 0xff}[random.IntN(4)])
	}
	return key
}

func listModelRanges(owners map[string]uint32) []Range {
	var expected []Range
	for _, start := range slices.Sorted(maps.Keys(owners)) {
		indexID := encoding.GetIndexID([]byte(start))
		if last := len(expected) - 1; last >= 0 && encoding.GetIndexID(expected[last].Start) == indexID {
			expected[last].End = []byte(start)
		}
		expected = append(expected, Range{Start: []byte(start), End: GetIndexStart(indexID + 1), GroupID: owners[start]})
	}
	return expected
}

func TestMapMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	owners := map[string]uint32{string(GetIndexStart(1)): 1, string(GetIndexStart(2)): 2}
	current := Map{}.Apply([]Edit{{GetIndexStart(1), 1}, {GetIndexStart(2), 2}})
	for round := range 40 {
		previous, previousRanges := current, listModelRanges(owners)
		changes := map[string]uint32{}
		for range random.IntN(900) {
			changes[string(newRandomKey(random))] = uint32(random.IntN(5))
		}
		for _, existing := range previousRanges {
			if round%10 == 9 && len(existing.Start) > encoding.IndexIDLength && random.IntN(100) > 0 {
				changes[string(existing.Start)] = 0
			}
		}
		var edits []Edit
		for key, groupID := range changes {
			edits = append(edits, Edit{[]byte(key), groupID})
			owners[key] = groupID
			if groupID == 0 {
				delete(owners, key)
			}
		}
		SortEdits(edits)
		decoded, err := DecodeEdits(AppendEdits(nil, edits))
		require.NoError(t, err)
		current = current.Apply(decoded)

		expected := listModelRanges(owners)
		require.Equal(t, expected, slices.Collect(current.All()))
		require.Equal(t, len(expected), current.Len())
		require.Equal(t, previousRanges, slices.Collect(previous.All()), "an earlier version changed")
		for _, r := range expected {
			index := current.GetIndex(encoding.GetIndexID(r.Start))
			require.Equal(t, r, index.Find(r.Start))
			require.Equal(t, r, index.FindBefore(r.End))
			require.Equal(t, r, index.FindBefore(append(slices.Clone(r.Start), 0)))
		}
		for range 200 {
			key := newRandomKey(random)
			found, _ := current.Find(key)
			require.True(t, found.Contains(key))
			require.Equal(t, found.GroupID, current.GetIndex(encoding.GetIndexID(key)).FindGroup(key))
		}
	}
}

func TestClipCoversExactlyTheSpan(t *testing.T) {
	newKey := func(suffix ...byte) []byte { return append(GetIndexStart(1), suffix...) }
	ranges := Map{}.Apply([]Edit{{newKey(), 1}, {newKey(10), 2}, {newKey(20), 3}, {GetIndexStart(2), 4}})
	require.Equal(t, []Range{{newKey(5), newKey(10), 1}, {newKey(10), newKey(20), 2}}, slices.Collect(ranges.Clip(newKey(5), newKey(20))))
	require.Equal(t, []Range{{newKey(25), GetIndexStart(2), 3}}, slices.Collect(ranges.Clip(newKey(25), GetIndexStart(9))))
	require.Empty(t, slices.Collect(ranges.Clip(newKey(5), newKey(5))))
	require.Empty(t, slices.Collect(ranges.Clip(GetIndexStart(7), GetIndexStart(8))))
	require.Empty(t, slices.Collect(ranges.Clip([]byte{0}, newKey(5))))
}

func TestRemovingTheFirstKeyRemovesTheIndex(t *testing.T) {
	ranges := Map{}.Apply([]Edit{{GetIndexStart(1), 1}, {append(GetIndexStart(1), 5), 2}, {GetIndexStart(2), 1}})
	ranges = ranges.Apply([]Edit{{GetIndexStart(1), 0}, {append(GetIndexStart(3), 1), 1}})
	require.Equal(t, []uint32{2}, ranges.ListIndexIDs())
}

func FuzzDecodeEdits(f *testing.F) {
	f.Add(AppendEdits(nil, []Edit{{GetIndexStart(1), 1}, {append(GetIndexStart(1), 5), 2}}))
	f.Add([]byte{1, 9, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if edits, err := DecodeEdits(data); err == nil {
			require.True(t, slices.IsSortedFunc(slices.Collect(Map{}.Apply(edits).All()), func(a, b Range) int { return bytes.Compare(a.Start, b.Start) }))
		}
	})
}

const benchmarkRangeCount = 400_000

func newBenchmarkKey(value uint64) []byte {
	return binary.BigEndian.AppendUint64(GetIndexStart(1), value)
}

func newBenchmarkMap(rangeCount uint64) Map {
	edits := []Edit{{GetIndexStart(1), 1}}
	for i := range rangeCount - 1 {
		edits = append(edits, Edit{newBenchmarkKey((i + 1) * 50_000), uint32(1 + i%1000)})
	}
	return Map{}.Apply(edits)
}

func BenchmarkFindGroup(b *testing.B) {
	for _, rangeCount := range []uint64{300, benchmarkRangeCount} {
		b.Run(fmt.Sprintf("ranges=%d", rangeCount), func(b *testing.B) {
			index, random := newBenchmarkMap(rangeCount).GetIndex(1), rand.New(rand.NewPCG(1, 0))
			keys := make([][]byte, 1<<16)
			for i := range keys {
				keys[i] = newBenchmarkKey(random.Uint64N(rangeCount * 50_000))
			}
			for i := 0; b.Loop(); i++ {
				index.FindGroup(keys[i%len(keys)])
			}
		})
	}
}

func BenchmarkApplyOneEdit(b *testing.B) {
	ranges := newBenchmarkMap(benchmarkRangeCount)
	for b.Loop() {
		ranges.Apply([]Edit{{newBenchmarkKey(1_000_000_001), 7}})
	}
}

func BenchmarkLoad(b *testing.B) {
	encoded := newBenchmarkMap(benchmarkRangeCount).AppendTo(nil)
	for b.Loop() {
		edits, err := DecodeEdits(encoded)
		require.NoError(b, err)
		Map{}.Apply(edits)
	}
	b.ReportMetric(float64(len(encoded)), "encoded-bytes")
}
