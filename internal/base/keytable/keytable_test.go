package keytable

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	for _, operationCount := range []int{10, 50_000, 100, 1000} {
		expected := map[string]int{}
		table.Reset()
		for range operationCount {
			key := make([]byte, random.IntN(2*inlineBytes))
			for i := range key {
				key[i] = byte(random.IntN(2))
			}
			expectedIndex, isPresent := expected[string(key)]
			if !isPresent {
				expectedIndex = len(expected)
				expected[string(key)] = expectedIndex
			}
			_, found := table.Find(key)
			index, isAdded := table.Add(key)
			foundIndex, _ := table.Find(key)
			require.Equal(t, []any{isPresent, !isPresent, expectedIndex, expectedIndex}, []any{found, isAdded, index, foundIndex})
		}
	}
}

func BenchmarkFind(b *testing.B) {
	const keyCount = 100_000
	var table Table
	reference, key := map[string]int{}, make([]byte, 4)
	setKey := func(i int) { binary.BigEndian.PutUint32(key, uint32(i*7919%keyCount)) }
	for i := range keyCount {
		setKey(i)
		reference[string(key)], _ = table.Add(key)
	}
	// Each key depends on the last result, as the cache misses of one row do not overlap those of the next.
	b.Run("table", func(b *testing.B) {
		for i := 0; b.Loop(); i, _ = table.Find(key) {
			setKey(i + 4999)
		}
	})
	b.Run("map", func(b *testing.B) {
		for i := 0; b.Loop(); i = reference[string(key)] {
			setKey(i + 4999)
		}
	})
}
