package device

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openLogFile(t *testing.T, path string) vfs.File {
	file, err := NewLogFileSystem().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func TestLogFileStoresWritesOfAnySize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file := openLogFile(t, path)
	var expected []byte
	for index, size := range []int{1, 0, 600, maxRawWriteSize, maxRawWriteSize + 1, 1} {
		data := bytes.Repeat([]byte{byte(index + 1)}, size)
		count, err := file.WriteAt(data, int64(len(expected)))
		require.NoError(t, err)
		require.Equal(t, size, count)
		require.NoError(t, file.SyncData())
		expected = append(expected, data...)
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestLogFileReportsTheErrorsOfTheKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	file := openLogFile(t, path)
	_, err := file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, syscall.ESPIPE)
	require.ErrorIs(t, file.SyncData(), syscall.EINVAL)
}

func TestLogFileSystemDoesNotBypassFaultInjection(t *testing.T) {
	injected := vfs.NewMem()
	vfs.Default = injected
	defer func() { vfs.Default = systemFileSystem }()
	require.Same(t, injected, NewLogFileSystem())
}
