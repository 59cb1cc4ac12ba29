package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// randomConsumer decodes random columns of random rows, and consumes a random number of rows.
type randomConsumer struct {
	random     *rand.Rand
	checkValue func(index int, source *encoding.ColumnSource, value types.Datum)
}

func (c *randomConsumer) LoadBlock(block *Block) {
	indexes := c.random.Perm(block.RowCount())[c.random.IntN(block.RowCount()):]
	slices.Sort(indexes)
	var vector types.Vector
	for range 8 {
		source := encoding.ColumnSource{Index: c.random.IntN(40) >> c.random.IntN(6), IsKeyColumn: c.random.IntN(4) == 0, Missing: types.NewText("missing")}
		if block.DecodeColumn(&vector, &source, indexes) && c.checkValue != nil {
			for _, index := range indexes {
				c.checkValue(index, &source, vector.GetValue(index))
			}
		}
	}
}

func (c *randomConsumer) ConsumeRows(first, end int) int { return min(end-first, c.random.IntN(100)) }

func TestBlocksHaveTheFieldsOfTheirRows(t *testing.T) {
	consumedCount, checkedCount := 0, 0
	for seed := range 40 {
		random := newRandom(seed)
		entries := drawEntries(random)
		file := buildFile(t, newTestWriter(), entries)
		var remaining []entry
		consumer := &randomConsumer{random, func(index int, source *encoding.ColumnSource, value types.Datum) {
			expected, offset := types.Null, 1
			for range source.Index + 1 {
				if expected, offset = types.ReadPacked(remaining[index].value, offset); offset < 0 {
					expected = source.Missing
				}
			}
			if checkedCount++; !source.IsKeyColumn && !expected.IsIdentical(value) {
				t.Fatalf("seed %d: field %d is %x, expected %x", seed, source.Index, value.AppendPacked(nil), expected.AppendPacked(nil))
			}
		}}
		for _, isReverse := range []bool{false, true} {
			iterator := NewIterator(file, file.index, IteratorOptions{})
			seek, step := iterator.First, iterator.Next
			if isReverse {
				seek, step = iterator.Last, iterator.Prev
			}
			remaining = entries
			for isValid := seek(); isValid; isValid = step() {
				require.True(t, bytes.Equal(remaining[0].key, iterator.Key()) && bytes.Equal(remaining[0].value, iterator.Value()), "seed %d", seed)
				remaining = remaining[1:]
				options := ConsumeOptions{IsReverse: isReverse, RowCount: random.IntN(300), MaxBlockRowCount: random.IntN(300)}
				stopIndex := random.IntN(200)
				if stopIndex < len(remaining) {
					options.StopKey = append([]byte{}, remaining[stopIndex].key...)
				}
				count := iterator.ConsumeRows(consumer, &options)
				require.LessOrEqual(t, count, min(stopIndex, options.RowCount))
				remaining, consumedCount = remaining[count:], consumedCount+count
			}
			require.Empty(t, remaining)
			slices.Reverse(entries)
		}
	}
	require.Greater(t, min(consumedCount, checkedCount), 10_000)
}
