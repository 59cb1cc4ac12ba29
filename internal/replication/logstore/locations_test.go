package logstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationListMatchesASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var list locationList
	var expected []location
	for step := range uint32(2000) {
		// Multiples of half a page often end exactly at a page boundary.
		count := 1 + random.IntN(2)
		if step < 1000 || random.IntN(2) == 0 {
			count = (1 + random.IntN(4)) * locationsPerPage / 2
		}
		switch operation := random.IntN(4); {
		case operation < 2 && len(expected) < 4*locationsPerPage:
			for offset := range uint32(count) {
				at := location{segment: step, offset: offset}
				list.add(at)
				expected = append(expected, at)
			}
		case count > len(expected):
		case operation%2 == 0:
			list.dropFirst(count)
			expected = expected[count:]
		default:
			list.dropLast(count)
			expected = expected[:len(expected)-count]
		}
		require.Equal(t, len(expected), list.count)
		require.LessOrEqual(t, len(list.pages), len(expected)/locationsPerPage+2)
		for index, at := range expected {
			if list.get(index) != at {
				t.Fatalf("step %d: location %d is %v; expected %v", step, index, list.get(index), at)
			}
		}
	}
}
