package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestRemovingLargeWritesKeepsOtherFieldsAndErrors(t *testing.T) {
	request := &storepb.PrepareRequest{Transaction: &storepb.Transaction{Id: 7}, Writes: make([]byte, yieldingWriteBytes), ChecksDeletions: true}
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	request.Writes = nil
	header := &storepb.PrepareRequest{}
	require.NoError(t, proto.Unmarshal(removeLargeWrites(encoded), header))
	require.True(t, proto.Equal(request, header))
	require.Error(t, proto.Unmarshal(removeLargeWrites(encoded[:len(encoded)-1]), header))
}
