package transaction_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func TestDuplicateIsReportedOnlyFromTheCurrentEpoch(t *testing.T) {
	t.Parallel()
	c, proxy := kvtest.StartCluster(t, 3), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, c, nil, kv.Config{})
	key := kvtest.CreateIndex(t, client).MakeKey(1)
	insert := func(w *kv.Transaction) { w.Insert(key, []byte("a")) }
	require.NoError(t, kvtest.CommitWrites(t.Context(), client, insert))
	require.ErrorAs(t, kvtest.CommitWrites(t.Context(), client, insert), new(*kv.KeyExistsError))

	require.Eventually(t, func() bool {
		view, err := client.RefreshView(t.Context())
		return err == nil && view.Topology.GetGroup(1).Epoch > 0
	}, time.Minute, 10*time.Millisecond, "the group is formed")
	// Term 1 belongs to epoch 0.
	writes := client.BeginTransaction(kvtest.BeginReader(t, client))
	kvtest.RequireCode(t, pgerrcode.SerializationFailure, writes.ConfirmDuplicate(1, &storepb.Outcome{Code: storepb.Code_CODE_DUPLICATE_KEY, Term: 1}))

	// A client that loses meta after its prepare cannot know whether the epoch was replaced.
	isolated := kvtest.OpenClient(t, c, proxy, kv.Config{UnavailableTimeout: 2 * time.Second})
	var hasPrepared atomic.Bool
	proxy.Inject(func(address string, method transport.Method) kvtest.Fault {
		hasPrepared.CompareAndSwap(false, method == storepb.MethodPrepare)
		return kvtest.Fault{IsDropped: hasPrepared.Load() && address == c.Metas[0].Address}
	})
	kvtest.RequireCode(t, pgerrcode.SystemError, kvtest.CommitWrites(t.Context(), isolated, insert))
}
