package segment

import (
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

func TestFilesOfAnIndexShareTrainedModels(t *testing.T) {
	entries := generateOrders(t, 20_000)
	options := WriterOptions{Models: &Models{}}
	first := buildFile(t, NewWriter(nil, options), entries[:10_000])
	second := buildFile(t, NewWriter(nil, options), entries[10_000:])
	require.NotNil(t, first.index.models[1].symbols)
	require.Same(t, first.index.models[1], second.index.models[1])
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
	random := newRandom(1)
	writer := newTestWriter()
	buildFile(t, writer, generateTextEntries(1, 1000, func(int) string { return string(drawBytes(random, 100)) }))
	entries := generateTextEntries(1, 10_000, func(row int) string { return fmt.Sprintf("%400d", row) })
	require.Empty(t, buildFile(t, writer, entries).index.models)
	var file *testFile
	for range retrainingInterval/(400*len(entries)) + 1 {
		file = buildFile(t, writer, entries)
	}
	require.Len(t, file.index.models, 1)
}
