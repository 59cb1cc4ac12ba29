package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// FuzzHandleReply checks that no reply can crash a batch, exceed its cap or settle an item twice.
func FuzzHandleReply(f *testing.F) {
	for code := readwire.Complete; code <= readwire.Failed; code++ {
		result := &readwire.Result{Code: code, Data: []byte("data"), ResumeKey: []byte("key")}
		f.Add(readwire.AppendResult(readwire.AppendResult(readwire.AppendReplyHeader(nil, 1), result), result))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		b := &Batch{batchFields: batchFields{
			options: Options{MaxBytes: 6}, unsettledCount: 2,
			items:   []item{{inFlightCount: 2}, {inFlightCount: 2, isSpan: true}},
			members: []member{{next: 1, boundaryIndex: -1, replica: &route.Replica{}}, {itemIndex: 1, next: -1, boundaryIndex: -1, replica: &route.Replica{}}},
		}}
		for range 2 {
			_ = b.handleReply(&request{}, reply)
		}
		require.GreaterOrEqual(t, b.unsettledCount, 0)
		require.LessOrEqual(t, len(b.GetResult(0).Data)+len(b.GetResult(1).Data), b.options.MaxBytes)
	})
}
