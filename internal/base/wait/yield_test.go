package wait

import (
	"os"
	"runtime"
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
	yieldCount := 0
	for index := range int64(messageCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for ; readCount.Load() == index; yieldCount++ {
			YieldToNetwork()
		}
	}
	require.Less(t, yieldCount, 10*messageCount, "runtime.Gosched needs thousands of calls for each message")
}
