package layout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/files"
)

func buildKey(columns ...int) []byte {
	key := encoding.AppendIndexID(nil, 1)
	for _, column := range columns {
		key = encoding.KeyColumn{Type: types.Int8}.Append(key, types.NewInt(int64(column)))
	}
	return key
}

func TestFilterHasNoFalseNegativeAtAnySize(t *testing.T) {
	require.True(t, new(Summary).MayContain(buildKey(1)), "an incomplete summary")
	// Each full level adds 0.5% of false positives, and the hash seed is random. The counts are 53 ± 8, 1,650 ± 50 and
	// 9,960 ± 210 (five levels), so each limit is at least nine standard deviations above its mean.
	for keyCount, maxFalsePositiveCount := range map[int]int{1: 0, 5000: 125, 100_000: 2200, 400_000: 12_000, 1_600_000: 1_600_000} {
		summary := NewEmptySummary()
		for id := range keyCount {
			summary.Add(Entry{Key: buildKey(id, 1), Timestamp: 1})
		}
		falseNegativeCount, falsePositiveCount := 0, 0
		for id := range keyCount {
			if !summary.MayContain(buildKey(id, 1)) || !summary.MayContain(buildKey(id)) {
				falseNegativeCount++
			}
			if summary.MayContain(buildKey(id, 2)) {
				falsePositiveCount++
			}
		}
		require.Zero(t, falseNegativeCount)
		require.Equal(t, keyCount == 1_600_000, summary.isSaturated.Load())
		require.LessOrEqual(t, falsePositiveCount, maxFalsePositiveCount, "false positives among %d keys", keyCount)
	}
}

func TestEditsKeepAPartitionWithTheLastOwnerOfEachKey(t *testing.T) {
	const keyCount = 30
	directory, err := files.Open(vfs.NewMem(), "/segments")
	require.NoError(t, err)
	random, list := rand.New(rand.NewPCG(1, 2)), NewList(nil)
	list.Find(nil).Delta.MarkComplete()
	var owners [keyCount]*files.File
	for step := range 1000 {
		first := random.IntN(keyCount)
		limit := first + 1 + random.IntN(min(keyCount-first, 6))
		edit := list.Clear(buildKey(first), buildKey(limit))
		var file *files.File
		if step%2 == 0 {
			file = directory.AcquireListed(segment.Checksum{byte(step)})
			edit = list.Replace(Extent{Start: buildKey(first), End: buildKey(limit), File: file}, false)
		}
		require.Len(t, edit.Result.Extents(), len(list.Extents())-len(edit.Removed)+len(edit.Added))
		list = edit.Result
		copy(owners[first:limit], slices.Repeat([]*files.File{file}, keyCount))
		for id, expected := range owners {
			require.Same(t, expected, list.Find(buildKey(id)).File)
		}
		end := []byte{}
		for _, extent := range list.Extents() {
			require.Equal(t, end, extent.Start)
			require.True(t, IsBelow(extent.Start, extent.End))
			end = extent.End
		}
		require.Nil(t, end)
	}
}
