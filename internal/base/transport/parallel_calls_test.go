package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParallelCallsAndMessagesKeepTheOrderOfTheirPartition(t *testing.T) {
	const usedPartitionCount = 3
	runWithAndWithoutTLS(t, func(t *testing.T, client, server *Node) {
		// The race detector reports two workers of one partition.
		var servedCounts, sentCounts [usedPartitionCount]int
		getPartition := func(request []byte) uint32 { return uint32(request[0]) }
		server.HandleParallelMessages(methodTest, getPartition, func(payload []byte) { servedCounts[payload[0]]++ })
		server.HandleParallelCall(methodAsyncEcho, getPartition, func(request []byte, responder Responder) {
			servedCounts[request[0]]++
			responder.AppendReply(fmt.Append(nil, servedCounts[request[0]], len(request)))
		})
		peer, expected := client.GetPeer(server.Address(), ClassControl), map[*PendingCall]string{}
		for _, burstCount := range []int{1, minParallelCallCount, 10_000, 1} {
			for index := range burstCount {
				request := []byte{byte(index % usedPartitionCount)}
				require.NoError(t, peer.Append(methodTest, request))
				if index%3000 == 2999 {
					request = append(request, make([]byte, maxQueuedCallBytes)...)
				}
				call, err := peer.AppendCall(methodAsyncEcho, request)
				require.NoError(t, err)
				sentCounts[request[0]] += 2
				expected[call] = fmt.Sprint(sentCounts[request[0]], len(request))
			}
			peer.Flush()
		}
		for call, payload := range expected {
			reply, err := call.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, payload, string(reply))
		}
	})
}
