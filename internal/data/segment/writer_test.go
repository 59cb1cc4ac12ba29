package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestWriterRejectsInvalidEntries(t *testing.T) {
	writer := NewWriter(io.Discard, WriterOptions{})
	require.NoError(t, writer.Add([]byte("key2"), make([]byte, batchSize)))
	require.ErrorIs(t, writer.Add([]byte("key2"), nil), ErrKeyOrder)
	require.NoError(t, writer.Add([]byte("key4"), nil))
	require.ErrorIs(t, writer.Add([]byte("key3"), nil), ErrKeyOrder)
	require.ErrorContains(t, writer.Add([]byte("key5"), make([]byte, MaxEntrySize)), "expected at most")
	summary, err := writer.Finish()
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.EntryCount)
	require.ErrorIs(t, writer.Add([]byte("key6"), nil), errFinished)
}

func TestWriterReportsOutputFailure(t *testing.T) {
	failure := errors.New("no space left")
	reader, output := io.Pipe()
	reader.CloseWithError(failure)
	writer := NewWriter(output, WriterOptions{})
	require.ErrorIs(t, writer.Add([]byte("key"), make([]byte, batchSize)), failure)
	_, err := writer.Finish()
	require.ErrorIs(t, err, failure)
}

func TestWriterMemoryDoesNotGrowWithFile(t *testing.T) {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	noise := drawBytes(newRandom(1), 1<<20)
	layout := newLayout(1, 1, types.Int8, types.Bytea)
	heapBefore := measureHeap()
	writer := NewWriter(io.Discard, WriterOptions{})
	for id := range 100_000 {
		e := encodeEntry(layout, types.NewInt(int64(id)), types.NewBytes(noise[id*7:][:300]))
		require.NoError(t, writer.Add(e.key, e.value))
	}
	require.Less(t, measureHeap()-heapBefore, int64(6<<20))
	estimatedSize := writer.EstimateSize()
	summary, err := writer.Finish()
	require.NoError(t, err)
	require.Greater(t, summary.Size, int64(25<<20))
	require.InEpsilon(t, summary.Size, estimatedSize, 0.01)
}

func TestSymbolTablesHoldOnlyTextOfTheirFile(t *testing.T) {
	const deleted = "Qzxjvkwy"
	generate := func(surname string) []entry {
		return generateTextEntries(1, 30_000, func(row int) string {
			if row%50 == 7 {
				return surname
			}
			return fmt.Sprint("name ", row*7919%10007)
		})
	}
	hasForeignSymbols := func(file *testFile, index *Index) bool {
		result, err := HasForeignSymbols(bytes.NewReader(file.data), index, func(int) error { return nil })
		require.NoError(t, err)
		return result
	}
	writer := newTestWriter()
	first, second := buildFile(t, writer, generate(deleted)), buildFile(t, writer, generate("other"))
	require.True(t, bytes.Contains(first.data, []byte(deleted)))
	require.False(t, bytes.Contains(second.data, []byte(deleted)))
	orders := buildFile(t, writer, generateOrders(t, 20_000))
	for _, file := range []*testFile{first, second, orders} {
		require.False(t, hasForeignSymbols(file, file.index))
	}

	// A file of an earlier release has the table of its predecessor.
	writer.Reset(io.Discard)
	for _, e := range generate(deleted) {
		require.NoError(t, writer.Add(e.key, e.value))
	}
	trainedModels := writer.builder.compressor.trainedModels
	var output bytes.Buffer
	writer.Reset(&output)
	writer.builder.compressor.trainedModels = trainedModels
	for _, e := range generate("other") {
		require.NoError(t, writer.Add(e.key, e.value))
	}
	summary, err := writer.Finish()
	require.NoError(t, err)
	index, err := ReadIndex(bytes.NewReader(output.Bytes()), summary.Size)
	require.NoError(t, err)
	require.True(t, hasForeignSymbols(&testFile{data: output.Bytes()}, index))
}

func TestTextEncodingFollowsChangingContents(t *testing.T) {
	const phaseLength = 4000
	random := newRandom(1)
	entries := generateTextEntries(1, 4*phaseLength, func(row int) string {
		switch row / phaseLength {
		case 0:
			return fmt.Sprintf("%300d", row/1000)
		case 1:
			return fmt.Sprintf("%300d", random.Uint32())
		case 2:
			return strings.Repeat(fmt.Sprint(random.Uint64()), 50)
		}
		return string(drawBytes(random, 300))
	})
	file := buildFile(t, newTestWriter(), entries)
	checkFile(t, random, file, entries)
	for phase, maxEntrySize := range []int64{20, 100, 100, 340} {
		estimate := file.index.EstimateSpan(entries[phase*phaseLength].key, entries[(phase+1)*phaseLength-1].key)
		require.Less(t, estimate.Size/phaseLength, maxEntrySize, "phase %d", phase)
	}
}

func TestOutdatedModelIsTrainedAgain(t *testing.T) {
	const randomRowCount, textLength = 4000, 400
	random := newRandom(1)
	countModels := func(rowCount int) int {
		return len(buildFile(t, newTestWriter(), generateTextEntries(1, randomRowCount+rowCount, func(row int) string {
			if row < randomRowCount {
				return string(drawBytes(random, textLength))
			}
			return fmt.Sprintf("%*d", textLength, row)
		})).index.models)
	}
	require.Zero(t, countModels(10_000))
	require.Equal(t, 1, countModels(retrainingInterval/textLength+10_000))
}
