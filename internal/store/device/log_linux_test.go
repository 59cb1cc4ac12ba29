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
	t.Cleanup(func() {
		require.NoError(t, file.Close())
		if s, err := file.(logFile).getSyncer(); err == nil {
			require.NoError(t, s.eventFile.Close())
		}
	})
	return file
}

// requireSync either waits for a sync, or polls it after each notification.
func requireSync(t *testing.T, file vfs.File, mustWait bool) {
	notifications := make(chan struct{}, 16)
	poll := file.(logFile).StartSyncData(func() { notifications <- struct{}{} })
	if poll == nil {
		t.Skip("the kernel has no asynchronous fdatasync")
	}
	for isDone := false; !isDone; {
		if !mustWait {
			<-notifications
		}
		var err error
		isDone, err = poll(mustWait)
		require.NoError(t, err)
		require.True(t, isDone || !mustWait)
	}
}

func TestLogFileStoresWritesOfAnySize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file := openLogFile(t, path)
	var expected []byte
	for index, size := range []int{1, 0, 600, 64 << 10, 64<<10 + 1, 1} {
		data := bytes.Repeat([]byte{byte(index + 1)}, size)
		count, err := file.WriteAt(data, int64(len(expected)))
		require.NoError(t, err)
		require.Equal(t, size, count)
		requireSync(t, file, index%2 == 0)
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
	require.Nil(t, file.(logFile).StartSyncData(func() {}))
	require.ErrorIs(t, file.SyncData(), syscall.EINVAL)
}

func TestLogFileSystemDoesNotBypassFaultInjection(t *testing.T) {
	injected := vfs.NewMem()
	vfs.Default = injected
	defer func() { vfs.Default = systemFileSystem }()
	require.Same(t, injected, NewLogFileSystem())
}
