package dump

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/filesync/filesynctest"
)

func writeText(path, text string, result error) error {
	return WriteFile(path, func(file io.Writer) error {
		_, _ = io.WriteString(file, text)
		return result
	})
}

func requireFileType(t *testing.T, path string, expected fs.FileMode) {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.Equal(t, expected, info.Mode().Type())
}

func TestWriteFileFollowsSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(directory, "link")
	require.NoError(t, os.Symlink("target", link))
	require.NoError(t, writeText(link, "first", nil))
	require.NoError(t, writeText(link, "second", nil))
	require.ErrorIs(t, writeText(link, "incomplete", io.ErrClosedPipe), io.ErrClosedPipe)
	requireFileType(t, link, fs.ModeSymlink)
	content, err := os.ReadFile(filepath.Join(directory, "target"))
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
}

func TestWriteFileWritesThroughFIFO(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writeText(path, "rows", nil))
	requireFileType(t, path, fs.ModeNamedPipe)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "rows", string(content))
}

func TestWriteFileSyncsDirectoryAfterRename(t *testing.T) {
	directory := t.TempDir()
	syncedNames := filesynctest.RecordDirectorySyncs(t)
	require.NoError(t, writeText(filepath.Join(directory, "dump.sql"), "rows", nil))
	require.Equal(t, []string{"dump.sql"}, syncedNames[directory])
}
