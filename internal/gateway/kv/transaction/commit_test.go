package transaction_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func TestRollbackOutlastsAnOutageOfMeta(t *testing.T) {
	t.Parallel()
	const unavailableTimeout = 5 * time.Second
	c, proxy := kvtest.StartCluster(t, 3), kvtest.StartFaultProxy(t)
	client, other := kvtest.OpenClient(t, c, proxy, kv.Config{UnavailableTimeout: unavailableTimeout}), kvtest.OpenClient(t, c, nil, kv.Config{})
	key := kvtest.CreateIndex(t, other).MakeKey(1)
	// The reader's pin keeps the transaction from counting as abandoned.
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	writes.Put(key, []byte("rolled back"))
	require.NoError(t, writes.EndStatement(t.Context()))

	outageEnd := time.Now().Add(unavailableTimeout + time.Second)
	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == metapb.MethodAbort && time.Now().Before(outageEnd)}
	})
	writes.Rollback()
	ctx, cancel := context.WithTimeout(t.Context(), kvtest.WaitTimeout)
	defer cancel()
	require.NoError(t, kvtest.CommitWrites(ctx, other, func(w *kv.Transaction) { w.Put(key, []byte("committed")) }))
}
