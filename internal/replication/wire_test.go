package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/replication/logstore"
)

func FuzzRaftMessageRoundTrip(f *testing.F) {
	message := newMessage(messageFields{messageType: raftpb.MsgApp, to: 1, from: 2, term: 3 << epochShift, logTerm: 4, index: 5, commit: 6, hint: 7, reject: true})
	message.Context = []byte("context")
	message.Entries = []*raftpb.Entry{
		logstore.NewEntry(8, 6, raftpb.EntryNormal, []byte("data")),
		logstore.NewEntry(9, 7, raftpb.EntryConfChangeV2, []byte{}),
	}
	encoded := slices.Concat(encodeRaftMessage(nil, 10, message))
	groupID, decoded, err := decodeRaftMessage(encoded)
	require.NoError(f, err)
	require.EqualValues(f, 10, groupID)
	require.True(f, proto.Equal(message, decoded), "decoded %v", decoded)

	for length := range len(encoded) + 1 {
		f.Add(encoded[:length])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		groupID, first, err := decodeRaftMessage(payload)
		if err != nil {
			return
		}
		_, second, err := decodeRaftMessage(slices.Concat(encodeRaftMessage(nil, groupID, first)))
		require.NoError(t, err)
		require.True(t, proto.Equal(first, second))
	})
}
