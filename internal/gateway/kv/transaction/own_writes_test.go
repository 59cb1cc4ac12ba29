package transaction_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/kv/transaction"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

// A member that answers MethodGetStatuses may not have applied an abort.
func TestReadsOfOwnWritesAreValidatedByTheLeader(t *testing.T) {
	t.Parallel()
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, kvtest.StartCluster(t, 3), proxy, kv.Config{})
	key := kvtest.CreateIndex(t, client).MakeKey(1)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == metapb.MethodGetStatuses}
	})
	reader := kvtest.BeginReader(t, client)
	writes := client.BeginTransaction(reader)
	writes.Insert(key, []byte("value"))
	require.NoError(t, writes.EndStatement(t.Context()))
	require.NoError(t, writes.LogDeferredWrites(t.Context()))
	kvtest.RequireValues(t, reader, []string{"value"}, key)

	transaction.AbortAndRemoveIntents(t, writes)
	_, err := kvtest.ReadValues(t.Context(), reader, key)
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, err)
}
