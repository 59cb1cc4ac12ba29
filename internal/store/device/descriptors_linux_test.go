package device

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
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

// BenchmarkDescriptorLimit reads files that stay open, and files beyond the limit of descriptors.
func BenchmarkDescriptorLimit(b *testing.B) {
	const descriptorLimit, batchLength = 512, 50
	var limit unix.Rlimit
	require.NoError(b, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(b, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
	defer func() { require.NoError(b, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	var reads []Read
	directory := b.TempDir()
	for index := range descriptorLimit {
		path := filepath.Join(directory, strconv.Itoa(index))
		require.NoError(b, os.WriteFile(path, bytes.Repeat([]byte{1}, Alignment), 0o600))
		file, err := OpenFile(path)
		require.NoError(b, err)
		defer file.Close()
		reads = append(reads, Read{File: file, Buffer: AcquireBuffer(Alignment).Data})
	}
	reported := make(chan struct{}, 1)
	queue := NewQueue(func([]*Batch) { reported <- struct{}{} })
	defer queue.Close()
	for name, batch := range map[string]*Batch{"open": {Reads: reads[:batchLength]}, "reopened": {Reads: reads[len(reads)-batchLength:]}} {
		b.Run(name, func(b *testing.B) {
			var before, after unix.Rusage
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
			for b.Loop() {
				queue.Submit(batch)
				<-reported
			}
			require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
			b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N*batchLength), "CPU-µs/read")
		})
	}
}
