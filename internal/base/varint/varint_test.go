package varint

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTruncationFails(t *testing.T) {
	short, long := []byte("key"), bytes.Repeat([]byte{7}, 300)
	encoded := AppendBytes(AppendBytes(Append([]byte{9, 1, 0, 0, 0, 0, 0, 0, 0}, math.MaxUint64), long), short)
	for length := range len(encoded) + 1 {
		reader := NewReader(encoded[:length])
		integers := []uint64{uint64(reader.ReadFixed8()), reader.ReadFixed64(), reader.ReadUint64()}
		fields := [][]byte{reader.ReadBytes(), reader.ReadBytes()}
		require.Zero(t, reader.Len())
		if length < len(encoded) {
			require.ErrorIs(t, reader.Err(), ErrMalformed, "length %d", length)
			require.Nil(t, fields[1])
			continue
		}
		require.NoError(t, reader.Err())
		require.Equal(t, []uint64{9, 1, math.MaxUint64}, integers)
		require.Equal(t, [][]byte{long, short}, fields)
	}
}

func TestValueAboveTheLimitFails(t *testing.T) {
	reader := NewReader(Append(nil, math.MaxUint32, math.MaxUint32+1, 5))
	require.EqualValues(t, uint32(math.MaxUint32), reader.ReadUint32())
	require.Zero(t, reader.ReadUint32())
	require.Zero(t, reader.ReadUint64())
	require.ErrorIs(t, reader.Err(), ErrMalformed)
}
