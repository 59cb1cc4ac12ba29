package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawKey(random *rand.Rand, entries []entry) []byte {
	key := entries[random.IntN(len(entries))].key
	if random.IntN(2) == 0 {
		return key
	}
	return mutateBytes(random, key)
}

// checkRandomMoves compares the iterator with expected, the entries within its bounds.
func checkRandomMoves(t *testing.T, random *rand.Rand, iterator *Iterator, entries, expected []entry) {
	for range 20 {
		key := drawKey(random, entries)
		position, isExpected := searchEntries(expected, key)
		value, found, err := iterator.Get(key)
		require.NoError(t, err)
		require.Equal(t, isExpected, found)
		require.True(t, !found || bytes.Equal(value, expected[position].value))

		var isValid bool
		switch random.IntN(4) {
		case 0:
			isValid = iterator.SeekGE(key)
		case 1:
			isValid, position = iterator.SeekLT(key), position-1
		case 2:
			isValid, position = iterator.First(), 0
		default:
			isValid, position = iterator.Last(), len(expected)-1
		}
		isForward := random.IntN(2) == 0
		for step := 0; step < 300 && isValid; step++ {
			if !bytes.Equal(iterator.Key(), expected[position].key) || !bytes.Equal(iterator.Value(), expected[position].value) {
				t.Fatalf("entry %d has key %x, expected %x, or a wrong value", position, iterator.Key(), expected[position].key)
			}
			isForward = isForward != (random.IntN(50) == 0)
			if isForward {
				isValid, position = iterator.Next(), position+1
			} else {
				isValid, position = iterator.Prev(), position-1
			}
		}
		require.Equal(t, position >= 0 && position < len(expected), isValid)
		require.Equal(t, isValid, iterator.Valid())
		require.NoError(t, iterator.Err())
	}
}

func TestIteratorMatchesSortedSlice(t *testing.T) {
	var iterator Iterator
	for seed := range 25 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := newRandom(seed)
			entries := drawEntries(random)
			file := buildFile(t, newTestWriter(), entries)
			for round := range 8 {
				var options IteratorOptions
				if round&1 != 0 {
					options.Start = drawKey(random, entries)
				}
				if round&2 != 0 {
					options.End = drawKey(random, entries)
				}
				first, _ := searchEntries(entries, options.Start)
				limit := len(entries)
				if len(options.End) > 0 {
					limit, _ = searchEntries(entries, options.End)
				}
				iterator.Reset(file, file.index, options)
				checkRandomMoves(t, random, &iterator, entries, entries[first:max(first, limit)])
			}
		})
	}
}

func TestIteratorOverEmptyFile(t *testing.T) {
	file := buildFile(t, newTestWriter(), nil)
	iterator := NewIterator(file, file.index, IteratorOptions{})
	_, found, err := iterator.Get(nil)
	require.False(t, found || iterator.First() || iterator.Last() || iterator.SeekLT([]byte{1}))
	require.NoError(t, err)
}

func TestIteratorReadsAheadInBothDirections(t *testing.T) {
	entries := generateOrders(t, 50_000)
	file := buildFile(t, newTestWriter(), entries)
	require.Greater(t, file.index.PageCount(), 300)
	iterator := NewIterator(file, file.index, IteratorOptions{})
	for _, moves := range [][2]func() bool{{iterator.First, iterator.Next}, {iterator.Last, iterator.Prev}} {
		file.readCount = 0
		count := 0
		for isValid := moves[0](); isValid; isValid = moves[1]() {
			count++
		}
		require.Equal(t, len(entries), count)
		require.Less(t, file.readCount, 16)
	}
}
