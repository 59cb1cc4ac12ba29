package transaction

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// addRows adds rows of 10,000 bytes until buffer has minBytes.
func addRows(t *testing.T, buffer *writeBuffer, minBytes int) {
	for value := make([]byte, 10_000); len(buffer.data) < minBytes; {
		require.NoError(t, buffer.add(storepb.Put, binary.BigEndian.AppendUint32(rangemap.GetIndexStart(1), uint32(len(buffer.writes))), value))
	}
}

func TestNextBufferStaysSmallUntilItFills(t *testing.T) {
	var full writeBuffer
	addRows(t, &full, flushThresholdBytes)
	next := full.newSuccessor()
	addRows(t, &next, 1)
	require.Less(t, cap(next.data), flushThresholdBytes/8)
	addRows(t, &next, flushThresholdBytes/8)
	require.GreaterOrEqual(t, cap(next.data), len(full.data))
	require.GreaterOrEqual(t, cap(next.writes), len(full.writes))
}

func TestRequestStartsWithTheCapacityOfItsPredecessor(t *testing.T) {
	var full writeBuffer
	addRows(t, &full, flushThresholdBytes)
	view := &metaclient.View{Ranges: rangemap.Map{}.Apply([]rangemap.Edit{{Start: rangemap.GetIndexStart(1), GroupID: 1}})}
	requests, err := (&flush{transaction: &Transaction{}, buffer: full}).buildRequests(view)
	require.NoError(t, err)
	previous, last := requests[len(requests)-2].writes, requests[len(requests)-1].writes
	require.Less(t, len(last), len(previous)*2/3)
	require.GreaterOrEqual(t, cap(last), len(previous))
}
