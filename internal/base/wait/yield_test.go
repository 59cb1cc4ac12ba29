package wait

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYieldRunsGoroutineWithReadyDescriptor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for message := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(message); err != nil {
				return
			}
		}
	}()
	const messageCount = 100
	yieldCounts := make([]int, messageCount)
	for index := range int64(messageCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for ; readCount.Load() == index; yieldCounts[index]++ {
			YieldToNetwork()
		}
	}
	// The median ignores a message whose event another thread has polled before the kernel descheduled that thread.
	slices.Sort(yieldCounts)
	require.Less(t, yieldCounts[messageCount/2], 10, "runtime.Gosched needs thousands of calls for each message")
}
