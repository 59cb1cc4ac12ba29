package device

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// A device may complete the notifying read first, which leaves reads that signal nothing.
func TestReadsWithoutNotificationArePolled(t *testing.T) {
	file, contents := createFile(t, 64*Alignment)
	completed := make(chan *Read, maxDepth)
	kernel, err := openKernelQueue(func(reads []*Read) {
		for _, read := range reads {
			completed <- read
		}
	})
	if err != nil || file.mode.Load() == modeBlocking {
		t.Skip("the system or the temporary directory has no asynchronous reads")
	}
	invalidFile := &File{descriptor: 1 << 30}
	invalidFile.mode.Store(modeNoWait)
	for _, refusedFile := range []*File{invalidFile, WrapFile(nil)} {
		reads := []*Read{{File: refusedFile, Buffer: AcquireBuffer(Alignment).Data, isNotifying: true}}
		for unit := range int64(64) {
			reads = append(reads, &Read{File: file, Offset: unit * Alignment, Buffer: AcquireBuffer(Alignment).Data})
		}
		require.Len(t, kernel.submitReads(reads, true), 1)
		for range 64 {
			read := <-completed
			require.NoError(t, read.Err)
			require.True(t, bytes.HasPrefix(contents[read.Offset:], read.Buffer))
		}
	}
	require.NoError(t, kernel.close())
}
