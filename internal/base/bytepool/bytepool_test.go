package bytepool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapacityIsCloseToRequest(t *testing.T) {
	for capacity := 0; capacity < 2*maxPooledCapacity; capacity += 1 + capacity/9 {
		b := Acquire(capacity)
		require.Zero(t, b.Len())
		require.GreaterOrEqual(t, b.Available(), capacity)
		require.LessOrEqual(t, b.Available(), max(minCapacity, capacity+capacity/4))
		b.Data = append(b.Data, 1)
		b.Release()
	}
}

func TestGrowKeepsContents(t *testing.T) {
	var b *Buffer
	var expected []byte
	for i := range 1000 {
		part := bytes.Repeat([]byte{byte(i)}, i)
		b = b.Grow(len(part))
		require.GreaterOrEqual(t, b.Available(), len(part))
		b.Data, expected = append(b.Data, part...), append(expected, part...)
	}
	require.Equal(t, expected, b.Data)
}
