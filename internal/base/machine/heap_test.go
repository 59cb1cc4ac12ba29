package machine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestingAHugeHeapKeepsContents(t *testing.T) {
	const sizeBytes = 3 * HugePageBytes
	live := bytes.Repeat([]byte{7}, sizeBytes)
	for _, requestedBytes := range []int{0, 16 * HugePageBytes} {
		RequestHugeHeap(requestedBytes)
		require.Equal(t, sizeBytes, bytes.Count(live, []byte{7}))
		require.Equal(t, sizeBytes, bytes.Count(make([]byte, sizeBytes), []byte{0}))
	}
}
