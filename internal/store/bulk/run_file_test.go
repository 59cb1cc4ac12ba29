package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
)

func appendText(t *testing.T, runs *runFile, uploadID uint64, sequence uint32, text string) {
	require.NoError(t, runs.appendBlock(uploadID, &bulkpb.Block{Sequence: sequence, EntryCount: uint32(len(text)), Data: []byte(text)}, new([]byte)))
}

func readText(t *testing.T, runs *runFile) (text string) {
	require.NoError(t, runs.visitFrames(func(stored frame) error {
		text += string(stored.block)
		return nil
	}))
	return text
}

func TestRepeatedBlockIsStoredOnceAlsoAfterRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "1", "1.run")
	for range 2 {
		runs := &runFile{path: path}
		appendText(t, runs, 7, 1, "a")
		appendText(t, runs, 7, 3, "bc")
		appendText(t, runs, 8, 1, "d")
		appendText(t, runs, 7, 1, "a")
		require.Equal(t, "abcd", readText(t, runs))
		require.EqualValues(t, 3, runs.uploads[7].entryCount)
	}
}

func TestRunFileContinuesAfterTornFrame(t *testing.T) {
	const frameBytes = frameHeaderBytes + 2
	for length := int64(frameBytes); length < 2*frameBytes; length++ {
		runs := &runFile{path: filepath.Join(t.TempDir(), "1.run")}
		appendText(t, runs, 7, 1, "ab")
		appendText(t, runs, 7, 2, "cd")
		require.NoError(t, os.Truncate(runs.path, length))
		restarted := &runFile{path: runs.path}
		appendText(t, restarted, 7, 3, "e")
		require.Equal(t, "abe", readText(t, restarted))
		require.EqualValues(t, 3, restarted.uploads[7].entryCount, "the count must reveal the loss")
	}
}
