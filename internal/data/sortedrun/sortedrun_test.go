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
		entries[i] = Entry{key, bytes.Repeat(key, len(key)%3*10), random.Uint32()}
	}
	return entries
}

func compareEntries(left, right Entry) int { return bytes.Compare(left.Key, right.Key) }

func newBuffer(t require.TestingT, limitBytes int) *Buffer {
	buffer, err := NewBuffer(limitBytes)
	require.NoError(t, err)
	return buffer
}

func TestSortedEntriesReadBackFromBlock(t *testing.T) {
	buffer := newBuffer(t, 1<<20)
	defer buffer.Close()
	var writer BlockWriter
	var reader BlockReader
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		buffer.Clear()
		for _, entry := range entries {
			buffer.Add(entry.Key, entry.Value, entry.Line)
		}
		buffer.Sort()
		for entry := range buffer.All(0, buffer.Len()) {
			writer.Add(entry)
		}
		block := writer.Finish()
		require.NoError(t, reader.Reset(block))
		slices.SortStableFunc(entries, compareEntries)
		for index, expected := range entries {
			if !reader.Next() || !bytes.Equal(reader.Key, expected.Key) || !bytes.Equal(reader.Value, expected.Value) || reader.Line != expected.Line {
				t.Fatalf("entry %d is %x, expected %x", index, reader.Entry, expected)
			}
		}
		require.False(t, reader.Next())
		require.NoError(t, reader.Err())
		require.Error(t, reader.Reset(block[:len(block)/2]))
	})
}

func TestSorterResultDoesNotDependOnMemoryLimit(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		limitBytes := rapid.SampledFrom([]int{1, 4000, 400_000, 1 << 24}).Draw(t, "limit")
		buffer := newBuffer(t, limitBytes)
		defer buffer.Close()
		sorter := NewSorter(buffer, directory)
		defer sorter.Close()
		for _, entry := range entries {
			require.NoError(t, sorter.Add(&entry))
		}
		require.Less(t, buffer.getSizeBytes(), limitBytes)
		slices.SortFunc(entries, compareEntries)
		require.NoError(t, sorter.Finish(func(entry Entry) error {
			require.True(t, bytes.Equal(entry.Key, entries[0].Key) && bytes.Equal(entry.Value, entries[0].Value))
			entries = entries[1:]
			return nil
		}))
		require.Empty(t, entries)
	})
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func BenchmarkSortIndexEntries(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	buffer := newBuffer(b, 64<<20)
	defer buffer.Close()
	var key []byte
	entryCount := 0
	for b.Loop() {
		for buffer.Clear(); !buffer.IsFull(); entryCount++ {
			key = binary.BigEndian.AppendUint64(key[:0], random.Uint64N(5000))
			key = binary.BigEndian.AppendUint64(key, random.Uint64N(1<<45))
			buffer.Add(key, nil, 0)
		}
		buffer.Sort()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(entryCount), "ns/entry")
}
