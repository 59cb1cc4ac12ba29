package read_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const rowCount = 300

// getExpectedValue returns the value of a row. Every seventh is absent, and the sizes are uneven.
func getExpectedValue(row int) string {
	if row%7 == 0 || row >= rowCount {
		return ""
	}
	return fmt.Sprint(row, strings.Repeat(".", row*row%97))
}

type readFixture struct {
	cluster *cluster.Cluster
	index   kvtest.Index
}

func newReadFixture(t testing.TB) readFixture {
	f := readFixture{cluster: kvtest.StartCluster(t, 6)}
	client := kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	f.index = kvtest.CreateIndex(t, client, 1, 2, 40, 41, 70, 100, 130, 160, 190, 220, 250, 299, 300)
	require.NoError(t, kvtest.CommitWrites(t.Context(), client, func(writes *kv.Transaction) {
		for row := range rowCount {
			if value := getExpectedValue(row); value != "" {
				writes.Insert(f.index.MakeKey(row), []byte(value))
			}
		}
	}))
	return f
}

func TestReads(t *testing.T) {
	t.Parallel()
	f := newReadFixture(t)
	t.Run("ResultsDoNotDependOnFaults", f.testResultsDoNotDependOnFaults)
	t.Run("ReadsStayInZone", f.testReadsStayInZone)
	t.Run("ByteCapHolds", f.testByteCapHolds)
	t.Run("SilentStoreIsAvoidedAndRestored", f.testSilentStoreIsAvoidedAndRestored)
	t.Run("NoReplicaIsAnError", f.testNoReplicaIsAnError)
	t.Run("QueuedRequestTimesOut", f.testQueuedRequestTimesOut)
	t.Run("OverloadIsPushedBack", f.testOverloadIsPushedBack)
	t.Run("BusyStoreIsNotAskedTwice", f.testBusyStoreIsNotAskedTwice)
	t.Run("AbandonedRequestsAreCancelled", f.testAbandonedRequestsAreCancelled)
	t.Run("BackgroundSends", f.testBackgroundSends)
	t.Run("LateRepliesAreDropped", f.testLateRepliesAreDropped)
}

func (f readFixture) checkRandomPoints(ctx context.Context, reader *kv.Reader, random *rand.Rand) error {
	keys, expected := make([][]byte, 1+random.IntN(60)), []string{}
	for i := range keys {
		row := random.IntN(rowCount + 5)
		keys[i], expected = f.index.MakeKey(row), append(expected, getExpectedValue(row))
	}
	values, err := kvtest.ReadValues(ctx, reader, keys...)
	if err == nil && !slices.Equal(values, expected) {
		return fmt.Errorf("points returned %q, expected %q", values, expected)
	}
	return err
}

func (f readFixture) checkRandomSpan(ctx context.Context, reader *kv.Reader, random *rand.Rand) error {
	first := random.IntN(rowCount)
	limit := first + random.IntN(70)
	var expected []string
	for row := first; row < limit; row++ {
		if value := getExpectedValue(row); value != "" {
			expected = append(expected, value)
		}
	}
	options := kv.ReadOptions{Reverse: random.IntN(2) == 0, Bulk: random.IntN(8) == 0, MaxBytes: 1 + random.IntN(2000)}
	if options.Reverse {
		slices.Reverse(expected)
	}
	values, err := kvtest.ScanValues(ctx, reader, f.index.MakeKey(first), f.index.MakeKey(limit), random.IntN(20), options)
	if err == nil && !slices.Equal(values, expected) {
		return fmt.Errorf("span [%d, %d) with %+v returned %q, expected %q", first, limit, options, values, expected)
	}
	return err
}

func (f readFixture) testResultsDoNotDependOnFaults(t *testing.T) {
	proxy := kvtest.StartFaultProxy(t)
	client := kvtest.OpenClient(t, f.cluster, proxy, kv.Config{HedgeDelay: time.Millisecond, DisableHotCache: true})
	var mutex sync.Mutex
	faultSource := rand.New(rand.NewPCG(1, 1))
	faults := []kvtest.Fault{
		{Delay: time.Millisecond}, {Delay: 30 * time.Millisecond}, {IsBroken: true},
		{Refusal: readwire.Unavailable}, {Refusal: readwire.StaleRoute}, {Refusal: readwire.Overloaded}, 39: {},
	}
	proxy.InjectIntoReads(func(string) kvtest.Fault {
		mutex.Lock()
		defer mutex.Unlock()
		return faults[faultSource.IntN(len(faults))]
	})
	var sessions sync.WaitGroup
	for seed := range uint64(8) {
		reader, random := kvtest.BeginReader(t, client), rand.New(rand.NewPCG(seed, 0))
		sessions.Go(func() {
			for range 40 {
				assert.NoError(t, f.checkRandomPoints(t.Context(), reader, random))
				assert.NoError(t, f.checkRandomSpan(t.Context(), reader, random))
			}
		})
	}
	sessions.Wait()
}

// startAllPoints starts a batch with every row.
func (f readFixture) startAllPoints(reader *kv.Reader, maxBytes int) *kv.Batch {
	batch := reader.NewBatch(rowCount)
	for row := range rowCount {
		batch.AddPoint(f.index.MakeKey(row))
	}
	batch.Start(kv.ReadOptions{MaxBytes: maxBytes})
	return batch
}

func (f readFixture) testReadsStayInZone(t *testing.T) {
	client := kvtest.OpenClient(t, f.cluster, nil, kv.Config{HedgeDelay: time.Minute})
	batch := f.startAllPoints(kvtest.BeginReader(t, client), 1<<20)
	defer batch.Release()
	require.Len(t, batch.ListAddresses(), 2, "one request for each store of the zone")
	for _, address := range batch.ListAddresses() {
		index := slices.IndexFunc(f.cluster.Stores, func(store *cluster.Process) bool { return store.Address == address })
		require.Equal(t, f.cluster.Stores[0].Zone, f.cluster.Stores[index].Zone)
	}
}

func (f readFixture) testByteCapHolds(t *testing.T) {
	reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, nil, kv.Config{}))
	for maxBytes := 1; maxBytes < 20000; maxBytes += 1 + maxBytes/3 {
		batch := f.startAllPoints(reader, maxBytes)
		require.NoError(t, batch.Wait(t.Context()))
		dataBytes := 0
		for row := range rowCount {
			result := batch.GetResult(row)
			dataBytes += len(result.Data)
			if result.Status == kv.Complete {
				require.Equal(t, getExpectedValue(row), string(result.Data))
			}
		}
		require.LessOrEqual(t, dataBytes, maxBytes)
		require.True(t, dataBytes > 0 || maxBytes < 1000)
		batch.Release()
	}
}

func (f readFixture) testSilentStoreIsAvoidedAndRestored(t *testing.T) {
	client := kvtest.OpenClient(t, f.cluster, nil, kv.Config{DisableHotCache: true})
	reader, paused := kvtest.BeginReader(t, client), f.cluster.Stores[0]
	isUsed := func() bool {
		batch := f.startAllPoints(reader, 1<<20)
		defer batch.Release()
		usesPausedStore := slices.Contains(batch.ListAddresses(), paused.Address)
		assert.NoError(t, batch.Wait(t.Context()))
		return usesPausedStore
	}
	require.Eventually(t, isUsed, kvtest.WaitTimeout, time.Millisecond)

	paused.Pause()
	defer paused.Resume()
	require.Eventually(t, func() bool { return !isUsed() }, kvtest.WaitTimeout, time.Millisecond)
	paused.Resume()
	require.Eventually(t, isUsed, kvtest.WaitTimeout, time.Millisecond)
}

func (f readFixture) testNoReplicaIsAnError(t *testing.T) {
	for name, injected := range map[string]kvtest.Fault{
		"refused": {Refusal: readwire.Unavailable}, "broken": {IsBroken: true}, "dropped": {IsDropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			proxy := kvtest.StartFaultProxy(t)
			reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, proxy, kv.Config{UnavailableTimeout: 300 * time.Millisecond}))
			proxy.InjectIntoReads(func(string) kvtest.Fault { return injected })
			_, err := kvtest.ReadValues(t.Context(), reader, f.index.MakeKey(1), f.index.MakeKey(200))
			kvtest.RequireCode(t, pgerrcode.SystemError, err)
		})
	}
}

func (f readFixture) testLateRepliesAreDropped(t *testing.T) {
	proxy := kvtest.StartFaultProxy(t)
	reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, proxy, kv.Config{DisableHotCache: true}))
	proxy.InjectIntoReads(func(string) kvtest.Fault { return kvtest.Fault{Delay: 5 * time.Millisecond} })
	errCanceled := errors.New("canceled by the test")
	canceled, cancel := context.WithCancelCause(t.Context())
	cancel(errCanceled)
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		batch := f.startAllPoints(reader, 1<<20)
		if err := batch.Wait(canceled); err != nil {
			require.ErrorIs(t, err, errCanceled)
		}
		batch.Release()
		require.NoError(t, f.checkRandomPoints(t.Context(), reader, random))
	}
	require.Zero(t, reader.CountActiveBatches())
}

func BenchmarkPoints(b *testing.B) {
	f := newReadFixture(b)
	var keys [][]byte
	for row := range 50 {
		keys = append(keys, f.index.MakeKey(row*7%rowCount+1))
	}
	for name, config := range map[string]kv.Config{"stores": {DisableHotCache: true}, "cache": {}} {
		b.Run(name, func(b *testing.B) {
			client := kvtest.OpenClient(b, f.cluster, nil, config)
			b.ReportAllocs()
			b.SetParallelism(32)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for reader := kvtest.BeginReader(b, client); iterations.Next(); {
					batch := reader.NewBatch(len(keys))
					for _, key := range keys {
						batch.AddPoint(key)
					}
					batch.Start(kv.ReadOptions{MaxBytes: 1 << 20})
					if err := batch.Wait(b.Context()); err != nil {
						b.Error(err)
					}
					batch.Release()
				}
			})
		})
	}
}
