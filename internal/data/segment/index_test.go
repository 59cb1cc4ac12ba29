package segment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/varint"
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

func TestIndexOfLongKeysIsSmallAndFindsEveryKey(t *testing.T) {
	for _, versionCount := range []int{2, 20, 300} {
		random := rand.NewChaCha8([32]byte{byte(versionCount)})
		var entries []entry
		for urlIndex := range 1200 / versionCount {
			url := make([]byte, 3000)
			_, _ = random.Read(url)
			for version := range versionCount {
				key := binary.BigEndian.AppendUint32(encoding.AppendIndexID(nil, 1), uint32(urlIndex))
				value := make([]byte, 900)
				_, _ = random.Read(value)
				entries = append(entries, entry{key: binary.BigEndian.AppendUint32(append(key, url...), uint32(version)), value: value})
			}
		}
		file := buildFile(t, newTestWriter(), entries)
		require.Less(t, int64(file.index.MemorySize()), file.summary.Size/pageBytesPerSeparatorByte)
		iterator := NewIterator(bytes.NewReader(file.data), file.index, IteratorOptions{})
		for _, expected := range entries {
			value, found, err := iterator.Get(expected.key)
			require.True(t, found, err)
			require.Equal(t, expected.value, value)
		}
	}
}

// The separators are those of an earlier release, which ended pages anywhere.
func TestSeparatorsShareTheirLongPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var keys [][]byte
	for range 2000 {
		key := bytes.Repeat([]byte{byte(random.IntN(5))}, []int{3, 63, 64, 65, 3000, 3000, 3000}[random.IntN(7)])
		for range random.IntN(8) {
			key = append(key, byte(random.IntN(4)))
		}
		keys = append(keys, key)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	var stored stringList
	for index := 0; index < len(keys); index += 2 {
		stored.addString(keys[index])
	}
	var separators separatorIndex
	separators.parse(new(varint.NewReader(appendSeparators(nil, &stored))), stored.getCount())
	require.Less(t, separators.getMemorySize(), len(stored.data)/10)
	for index, key := range keys {
		require.Equal(t, (index+1)/2, separators.countBelow(key, false))
		require.Equal(t, index/2+1, separators.countBelow(key, true))
		require.Equal(t, stored.getString(index/2), separators.getSeparator(index/2))
	}
}
