package device

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMoreFilesThanDescriptorsAreReadable(t *testing.T) {
	const descriptorLimit = 128
	path, content := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("abcdefgh"), Alignment/8)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()

	batch := &Batch{}
	for range 4 * descriptorLimit {
		file, err := OpenFile(path)
		require.NoError(t, err)
		defer file.Close()
		buffer := AcquireBuffer(Alignment)
		defer buffer.Release()
		batch.Reads = append(batch.Reads, Read{File: file, Buffer: buffer.Data})
	}
	queue := NewQueue(func([]*Batch) {})
	queue.Submit(batch)
	require.NoError(t, queue.Close())
	for _, read := range batch.Reads {
		require.NoError(t, read.Err)
		require.Equal(t, content, read.Buffer)
	}
}
