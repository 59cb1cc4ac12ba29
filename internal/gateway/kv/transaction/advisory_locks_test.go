package transaction_test

import (
	"context"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func TestAdvisoryLocksSurviveMetaAndEndWithASilentGateway(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*kvtest.WaitTimeout)
	defer cancel()
	c, proxy := kvtest.StartCluster(t, 3), kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, c, proxy, kv.Config{})
	holder, waiter := client.NewAdvisoryLocks(), kvtest.OpenClient(t, c, nil, kv.Config{}).NewAdvisoryLocks()
	acquireLock := func(locks *kv.AdvisoryLocks, waits bool) bool {
		key := metapb.AdvisoryKey{Value: 1, PartCount: 1, Mode: storepb.LockMode_LOCK_MODE_UPDATE}
		isGranted, err := locks.Acquire(ctx, kv.AdvisoryRequest{Key: key, Waits: waits})
		require.NoError(t, err)
		return isGranted
	}
	index := kvtest.CreateIndex(t, client)
	commitWrite := func() error {
		return kvtest.CommitWrites(ctx, client, func(writes *kv.Transaction) {
			writes.UseAdvisoryLocks(holder)
			writes.Put(index.MakeKey(1), []byte("value"))
		})
	}

	require.True(t, acquireLock(holder, false))
	c.Metas[0].Kill()
	require.NoError(t, c.Metas[0].Start())
	require.False(t, acquireLock(waiter, false))
	require.NoError(t, commitWrite())

	proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
		return kvtest.Fault{IsDropped: method == metapb.MethodPin}
	})
	require.True(t, acquireLock(waiter, true))
	proxy.Inject(func(string, transport.Method) kvtest.Fault { return kvtest.Fault{} })
	kvtest.RequireCode(t, pgerrcode.ObjectNotInPrerequisiteState, commitWrite())

	holder.RollBackTo(0)
	require.NoError(t, commitWrite())
	waiter.Close()
	require.True(t, acquireLock(holder, true))
}
