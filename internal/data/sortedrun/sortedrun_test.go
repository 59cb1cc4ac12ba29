package sortedrun

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawEntries returns entries whose keys repeat, extend each other and have zero bytes.
func drawEntries(t *rapid.T) []Entry {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	alphabetSize := rapid.SampledFrom([]int{1, 2, 256}).Draw(t, "alphabet size")
	entries := make([]Entry, rapid.IntRange(0, 3000).Draw(t, "entry count"))
	for i := range entries {
		base := entries[random.IntN(i+1)].Key
		key := append([]byte{}, base[:random.IntN(len(base)+1)]...)
		for range random.IntN(20) {
			key = append(key, byte(random.IntN(alphabetSize)))
		}
		entries[i] = Entry{Key: key, Value: bytes.Repeat(key, len(key)%3*10), Line: random.Uint32() >> random.IntN(64)}
	}
	if rapid.Bool().Draw(t, "has a large entry") {
		entries = slices.Insert(entries, len(entries)/2, Entry{Key: []byte("large"), Value: make([]byte, 3*maxBlockBytes)})
	}
	return entries
}

func compareEntries(left, right Entry) int { return bytes.Compare(left.Key, right.Key) }

func newBuffer(t require.TestingT, limitBytes int) *Buffer {
	buffer, err := NewBuffer(limitBytes)
	require.NoError(t, err)
	return buffer
}

// partitionEntries returns the blocks of each partition. An entry's partition follows from the length of its key.
func partitionEntries(t require.TestingT, entries []Entry, partitionCount, limitBytes int) [][][]byte {
	buffer := newBuffer(t, limitBytes)
	defer buffer.Close()
	blocks, emittedCount := make([][][]byte, partitionCount), 0
	partitioner := NewPartitioner(buffer, limitBytes, partitionCount, func(partitionIndex, entryCount int, block []byte) error {
		blocks[partitionIndex] = append(blocks[partitionIndex], bytes.Clone(block))
		emittedCount += entryCount
		return nil
	})
	for _, entry := range entries {
		require.NoError(t, partitioner.Add(len(entry.Key)%partitionCount, entry.Key, entry.Value, entry.Line))
	}
	require.NoError(t, partitioner.Flush())
	require.Len(t, entries, emittedCount)
	return blocks
}

func drawLimitBytes(t *rapid.T) int {
	return rapid.SampledFrom([]int{1, 4000, 400_000, 1 << 24}).Draw(t, "limit")
}

func TestPartitionsKeepTheirEntriesInInputOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, partitionCount := drawEntries(t), rapid.IntRange(1, 30).Draw(t, "partition count")
		blocks := slices.Concat(partitionEntries(t, entries, partitionCount, drawLimitBytes(t))...)
		slices.SortStableFunc(entries, func(a, b Entry) int { return len(a.Key)%partitionCount - len(b.Key)%partitionCount })
		var reader BlockReader
		for _, block := range blocks {
			require.NoError(t, reader.Reset(block))
			for ; reader.Next(); entries = entries[1:] {
				if expected := entries[0]; !bytes.Equal(reader.Key, expected.Key) || !bytes.Equal(reader.Value, expected.Value) || reader.Line != expected.Line {
					t.Fatalf("read %v, expected %v", reader.Entry, expected)
				}
			}
		}
		require.Empty(t, entries)
	})
}

func TestAscendingKeysDoNotFlushScatteredKeys(t *testing.T) {
	entries := []Entry{{Key: []byte("a")}}
	entries = append(entries, slices.Repeat([]Entry{{Key: []byte("bb"), Value: make([]byte, 1000)}}, 10_000)...)
	entries = append(entries, entries[0])
	require.Len(t, partitionEntries(t, entries, 2, 1<<20)[1], 1)
}

func TestMalformedBlockIsRefused(t *testing.T) {
	var reader BlockReader
	for _, block := range [][]byte{
		nil, {1}, {blockS2, 9}, {blockPlain, flagKeyLength}, {blockPlain, flagKeyLength, 2, 'a'}, {blockPlain, flagKeyLength | 1, 1},
	} {
		require.Error(t, reader.Reset(block), "block %x", block)
	}
}

func TestSorterResultDoesNotDependOnMemoryLimit(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		entries, limitBytes := drawEntries(t), drawLimitBytes(t)
		buffer := newBuffer(t, limitBytes)
		defer buffer.Close()
		sorter := NewSorter(buffer, directory)
		defer sorter.Close()
		for _, block := range slices.Concat(partitionEntries(t, entries, 3, 8000)...) {
			_, err := sorter.AddBlock(block)
			require.NoError(t, err)
		}
		require.Less(t, buffer.getSizeBytes(), limitBytes)
		slices.SortFunc(entries, compareEntries)
		index := 0
		require.NoError(t, sorter.Finish(func(entry *Entry) error {
			require.True(t, bytes.Equal(entry.Key, entries[index].Key) && bytes.Equal(entry.Value, entries[index].Value))
			require.True(t, entry.IsDuplicate == (index > 0 && bytes.Equal(entry.Key, entries[index-1].Key)))
			index++
			return nil
		}))
		require.Len(t, entries, index)
	})
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func BenchmarkSortIndexEntries(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	entries := make([]Entry, 1<<20)
	for i := range entries {
		entries[i].Key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64N(5000)), random.Uint64N(1<<45))
	}
	blocks := partitionEntries(b, entries, 1, 1<<20)[0]
	buffer := newBuffer(b, 64<<20)
	defer buffer.Close()
	for b.Loop() {
		sorter := NewSorter(buffer, b.TempDir())
		for _, block := range blocks {
			_, _ = sorter.AddBlock(block)
		}
		_ = sorter.Finish(func(*Entry) error { return nil })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/entry")
}
