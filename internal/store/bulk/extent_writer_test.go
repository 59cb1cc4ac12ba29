package bulk

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

func newKey(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func TestExtentsCoverSpansAndHoldTheirEntries(t *testing.T) {
	directory, err := files.Open(nil, t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	store := &Service{Store: Store{Files: directory, Pause: func() {}, CheckSpace: func(int64) error { return nil }, CheckRowSize: func(int) error { return nil }}}
	writer := store.newExtentWriter(t.Context())
	defer writer.close()
	// The fourth span exceeds one file. Span i covers the keys from 1000i up to 1000i+500.
	entryCounts := []int{0, 2, 3, 40, 0, 1, 0}
	var expectedKeys, actualKeys [][]byte
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, maxFileBytes/30)
	for i, entryCount := range entryCounts {
		writer.addSpans(&storepb.Span{Start: newKey(1000 * i), End: newKey(1000*i + 500)})
		for offset := range entryCount {
			_, _ = random.Read(value)
			expectedKeys = append(expectedKeys, newKey(1000*i+offset))
			require.NoError(t, writer.add(newKey(1000*i+offset), value))
		}
	}
	require.ErrorContains(t, writer.add(newKey(5700), nil), "in no span")
	require.NoError(t, writer.finish())
	require.Len(t, writer.extents, len(entryCounts)+1)
	require.Len(t, writer.committed, 4)

	var coveredCount uint64
	for _, extent := range writer.extents {
		coveredCount += binary.BigEndian.Uint64(extent.End) - binary.BigEndian.Uint64(extent.Start)
		if extent.Checksum == nil {
			continue
		}
		file := directory.Acquire(segment.Checksum(extent.Checksum))
		entries := segment.NewIterator(file.Device, file.Index, segment.IteratorOptions{Start: extent.Start, End: extent.End})
		for isValid := entries.First(); isValid; isValid = entries.Next() {
			actualKeys = append(actualKeys, append([]byte{}, entries.Key()...))
		}
		file.Release()
	}
	require.EqualValues(t, 500*len(entryCounts), coveredCount)
	require.Equal(t, expectedKeys, actualKeys)
}
