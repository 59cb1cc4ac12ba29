package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBitFlipIsDetected(t *testing.T) {
	file := buildFile(t, newTestWriter(), generateTextEntries(1, 10, func(int) string { return "text" }))
	require.Len(t, file.data, 2*UnitSize)
	for bit := range 8 * len(file.data) {
		file.data[bit/8] ^= 1 << (bit % 8)
		index, err := ReadIndex(file, file.summary.Size)
		if err == nil {
			err = index.VerifyPage(0, file.getPage(0))
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("flipping bit %d gave %v, expected ErrCorrupt", bit, err)
		}
		file.data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestMisplacedPageIsDetected(t *testing.T) {
	entries := generateOrders(t, 1000)
	writer := NewWriter(nil, WriterOptions{})
	file, otherFile := buildFile(t, writer, entries), buildFile(t, writer, entries)
	require.NoError(t, file.index.VerifyPage(1, file.getPage(1)))
	require.ErrorIs(t, file.index.VerifyPage(1, file.getPage(2)), ErrCorrupt)
	require.ErrorIs(t, file.index.VerifyPage(1, otherFile.getPage(1)), ErrCorrupt)
}

func TestChecksumCoversWholeFile(t *testing.T) {
	file := buildFile(t, newTestWriter(), generateOrders(t, 1000))
	checksum, err := ParseChecksum(file.summary.Checksum.String())
	require.NoError(t, err)
	require.Equal(t, Checksum(sha256.Sum256(file.data)), checksum)
	_, err = ParseChecksum("abcd")
	require.Error(t, err)
}

func TestTruncatedFileIsCorrupt(t *testing.T) {
	file := buildFile(t, newTestWriter(), generateOrders(t, 1000))
	for _, size := range []int64{0, 100, UnitSize, file.summary.Size - 1, file.summary.Size + UnitSize} {
		_, err := ReadIndex(file, size)
		require.ErrorIs(t, err, ErrCorrupt, "size %d", size)
	}
	file.data = file.data[:2*UnitSize]
	iterator := NewIterator(file, file.index, IteratorOptions{})
	require.True(t, iterator.First())
	for iterator.Valid() {
		iterator.Next()
	}
	require.ErrorIs(t, iterator.Err(), ErrCorrupt)
	require.False(t, iterator.First())
}

func TestUnknownFormatVersionIsNotCorruption(t *testing.T) {
	file := buildFile(t, newTestWriter(), nil)
	file.data[UnitSize-footerTrailerLength+len(magic)] = 2
	storeCRC(file.data, 0, 0)
	_, err := ReadIndex(file, UnitSize)
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func buildFuzzFiles(f *testing.F) (files []*testFile) {
	for seed := range 12 {
		entries := drawEntries(newRandom(seed))
		files = append(files, buildFile(f, newTestWriter(), entries[:min(len(entries), 400)]))
	}
	files = append(files, buildFile(f, newTestWriter(), generateOrders(f, 1000)), buildFile(f, newTestWriter(), generateItems(f, 1000)),
		buildFile(f, newTestWriter(), generateTextEntries(1, 50, func(row int) string { return fmt.Sprintf("%900d", row) })))
	for index := range files {
		for offset := range 40 {
			f.Add(uint8(index), uint16(offset), []byte{0xff})
		}
	}
	return files
}

// readEverything must neither panic nor loop forever, whatever the contents of file.
func readEverything(file *testFile, index *Index) {
	iterator := NewIterator(file, index, IteratorOptions{})
	for iterator.First(); iterator.Valid(); iterator.Next() {
		_, _ = iterator.Key(), iterator.Value()
	}
	consumer := &randomConsumer{random: newRandom(0)}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		iterator.ConsumeRows(consumer, &ConsumeOptions{RowCount: maxPageRowCount, MaxBlockRowCount: 64})
	}
	key := file.summary.FirstKey
	iterator.Reset(file, index, IteratorOptions{Start: key, End: file.summary.LastKey})
	iterator.SeekLT(append(key[:len(key):len(key)], 0))
	iterator.Prev()
	_, _, _ = iterator.Get(key)
	index.EstimateSpan(key, file.summary.LastKey)
	index.FindSplitKey(key, nil, 0.5)
}

// FuzzPage modifies a page and repairs its checksum.
func FuzzPage(f *testing.F) {
	files := buildFuzzFiles(f)
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte) {
		file := *files[int(fileIndex)%len(files)]
		file.data = bytes.Clone(file.getPage(0))
		copy(file.data[int(offset)%len(file.data):], patch)
		storeCRC(file.data, file.index.salt, 0)
		readEverything(&file, file.index)
		var page Page
		if page.Load(file.index, file.data) == nil {
			page.AppendValue(nil, page.RowCount()-1, FieldMask(offset))
			if packed, isPacked := page.AppendPackedValue(nil, file.index, 0, AllFields, 1000); isPacked {
				file.index.AppendUnpackedValue(nil, packed)
			}
		}
	})
}

// FuzzFooter modifies a footer and repairs its checksum.
func FuzzFooter(f *testing.F) {
	files := buildFuzzFiles(f)
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte) {
		file := *files[int(fileIndex)%len(files)]
		file.data = bytes.Clone(file.data)
		footerOffset := file.index.PageOffset(file.index.PageCount())
		footer := file.data[footerOffset:]
		copy(footer[int(offset)%len(footer):], patch)
		storeCRC(footer, 0, footerOffset)
		if index, err := ReadIndex(&file, file.summary.Size); err == nil {
			readEverything(&file, index)
		}
	})
}
