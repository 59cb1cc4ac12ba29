package read_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func (f readFixture) startOnePoint(reader *kv.Reader, isBulk bool) *kv.Batch {
	batch := reader.NewBatch(1)
	batch.AddPoint(f.index.MakeKey(1))
	batch.Start(kv.ReadOptions{MaxBytes: 1000, Bulk: isBulk})
	return batch
}

func (f readFixture) testOverloadIsPushedBack(t *testing.T) {
	proxy := kvtest.StartFaultProxy(t)
	reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: 1500 * time.Millisecond}))
	proxy.InjectIntoReads(func(string) kvtest.Fault { return kvtest.Fault{Refusal: readwire.Overloaded} })
	batch := f.startOnePoint(reader, true)
	defer batch.Release()
	kvtest.RequireCode(t, pgerrcode.InsufficientResources, batch.Wait(t.Context()))
	require.Less(t, batch.Stats().Retries, 30, "without a budget, every retry follows a backoff")
}

func (f readFixture) testBusyStoreIsNotAskedTwice(t *testing.T) {
	const unavailableTimeout = 3 * time.Second
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: unavailableTimeout, HedgeDelay: time.Second})
	var requestCount atomic.Int32
	proxy.InjectIntoReads(func(string) kvtest.Fault {
		if requestCount.Add(1) == 1 {
			return kvtest.Fault{Delay: unavailableTimeout}
		}
		return kvtest.Fault{Delay: 5 * time.Millisecond}
	})
	queued, otherReader := f.startOnePoint(kvtest.BeginReader(t, client), true), kvtest.BeginReader(t, client)
	defer queued.Release()
	for isDone := false; !isDone; isDone, _ = queued.Poll() {
		other := f.startOnePoint(otherReader, true)
		require.NoError(t, other.Wait(t.Context()))
		other.Release()
	}
	require.NoError(t, queued.Wait(t.Context()))
	require.Equal(t, 1, queued.Stats().Requests)
}

func (f readFixture) testQueuedRequestTimesOut(t *testing.T) {
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: time.Second, HedgeDelay: time.Minute, DisableHotCache: true})
	reader, otherReader := kvtest.BeginReader(t, client), kvtest.BeginReader(t, client)
	var requestCount atomic.Int32
	proxy.InjectIntoReads(func(string) kvtest.Fault {
		return kvtest.Fault{IsDropped: requestCount.Add(1) == 1, Delay: 5 * time.Millisecond}
	})
	queued := f.startOnePoint(reader, false)
	defer queued.Release()
	deadline := time.Now().Add(kvtest.WaitTimeout)
	for isDone := false; !isDone; isDone, _ = queued.Poll() {
		require.True(t, time.Now().Before(deadline), "the request that the store never answers was not repeated")
		// These replies keep the store from being silent. An error here only ends the test's request sooner.
		other := f.startOnePoint(otherReader, false)
		_ = other.Wait(t.Context())
		other.Release()
	}
	if err := queued.Wait(t.Context()); err != nil {
		kvtest.RequireCode(t, pgerrcode.SystemError, err)
	}
}

func (f readFixture) testAbandonedRequestsAreCancelled(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		proxy := kvtest.StartFaultProxy(t)
		reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, proxy, kv.Config{}))
		var isCancelled atomic.Bool
		proxy.Inject(func(_ string, method transport.Method) kvtest.Fault {
			isCancelled.CompareAndSwap(false, method == readwire.MethodCancel)
			return kvtest.Fault{IsDropped: method == readwire.MethodRequest}
		})
		f.startOnePoint(reader, isBulk).Release()
		require.Eventually(t, isCancelled.Load, kvtest.WaitTimeout, time.Millisecond)
	}
}
