package segment

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestConditionsSkipOnlyRejectedEntries(t *testing.T) {
	totalSkippedCount := 0
	for seed := range 40 {
		random := newRandom(seed)
		entries := drawEntries(random)
		file := buildFile(t, newTestWriter(), entries)
		var conditions []FieldCondition
		for range 1 + random.IntN(2) {
			modulus := 2 + random.Uint32N(20)
			conditions = append(conditions, FieldCondition{Field: random.IntN(40) >> random.IntN(6), MayMatch: func(field types.Datum) bool {
				return crc32.ChecksumIEEE(field.AppendPacked(nil))%modulus == 0
			}})
		}
		isRejected := func(e entry) bool {
			return slices.ContainsFunc(conditions, func(condition FieldCondition) bool {
				field, offset := types.Null, 1
				for range condition.Field + 1 {
					field, offset = types.ReadPacked(e.value, offset)
				}
				return offset >= 0 && !condition.MayMatch(field)
			})
		}
		iterator := NewIterator(file, file.index, IteratorOptions{Conditions: conditions})
		for _, moves := range [][2]func() bool{{iterator.First, iterator.Next}, {iterator.Last, iterator.Prev}} {
			remaining := entries
			for isValid := moves[0](); isValid; isValid = moves[1]() {
				count := iterator.TakeSkippedCount()
				for _, skipped := range remaining[:count] {
					require.True(t, isRejected(skipped), "seed %d", seed)
				}
				require.True(t, bytes.Equal(remaining[count].key, iterator.Key()) && bytes.Equal(remaining[count].value, iterator.Value()), "seed %d", seed)
				remaining = remaining[count+1:]
				totalSkippedCount += count
			}
			require.Empty(t, remaining)
			slices.Reverse(entries)
		}
	}
	require.Greater(t, totalSkippedCount, 10_000)
}
