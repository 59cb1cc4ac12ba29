package kv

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
	index   testIndex
}

func newReadFixture(t testing.TB) readFixture {
	f := readFixture{cluster: startCluster(t, 6)}
	client := openClient(t, f.cluster, nil, Config{})
	f.index = createIndex(t, client, 1, 2, 40, 41, 70, 100, 130, 160, 190, 220, 250, 299, 300)
	require.NoError(t, commitWrites(t.Context(), client, func(writes *Transaction) {
		for row := range rowCount {
			if value := getExpectedValue(row); value != "" {
				writes.Insert(f.index.makeKey(row), []byte(value))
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
	t.Run("LateRepliesAreDropped", f.testLateRepliesAreDropped)
}

func (f readFixture) checkRandomPoints(ctx context.Context, reader *Reader, random *rand.Rand) error {
	keys, expected := make([][]byte, 1+random.IntN(60)), []string{}
	for i := range keys {
		row := random.IntN(rowCount + 5)
		keys[i], expected = f.index.makeKey(row), append(expected, getExpectedValue(row))
	}
	values, err := readValues(ctx, reader, keys...)
	if err == nil && !slices.Equal(values, expected) {
		return fmt.Errorf("points returned %q, expected %q", values, expected)
	}
	return err
}

func (f readFixture) checkRandomSpan(ctx context.Context, reader *Reader, random *rand.Rand) error {
	first := random.IntN(rowCount)
	limit := first + random.IntN(70)
	var expected []string
	for row := first; row < limit; row++ {
		if value := getExpectedValue(row); value != "" {
			expected = append(expected, value)
		}
	}
	options := ReadOptions{Reverse: random.IntN(2) == 0, Bulk: random.IntN(8) == 0, MaxBytes: 1 + random.IntN(2000)}
	if options.Reverse {
		slices.Reverse(expected)
	}
	values, err := scanValues(ctx, reader, f.index.makeKey(first), f.index.makeKey(limit), random.IntN(20), options)
	if err == nil && !slices.Equal(values, expected) {
		return fmt.Errorf("span [%d, %d) with %+v returned %q, expected %q", first, limit, options, values, expected)
	}
	return err
}

func (f readFixture) testResultsDoNotDependOnFaults(t *testing.T) {
	proxy := startFaultProxy(t)
	client := openClient(t, f.cluster, proxy, Config{HedgeDelay: time.Millisecond, DisableHotCache: true})
	var mutex sync.Mutex
	faultSource := rand.New(rand.NewPCG(1, 1))
	faults := []fault{
		{delay: time.Millisecond}, {delay: 30 * time.Millisecond}, {isBroken: true},
		{refusal: readwire.Unavailable}, {refusal: readwire.StaleRoute}, 39: {},
	}
	proxy.injectIntoReads(func(string) fault {
		mutex.Lock()
		defer mutex.Unlock()
		return faults[faultSource.IntN(len(faults))]
	})
	var sessions sync.WaitGroup
	for seed := range uint64(8) {
		reader, random := beginReader(t, client), rand.New(rand.NewPCG(seed, 0))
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
func (f readFixture) startAllPoints(reader *Reader, maxBytes int) *Batch {
	batch := reader.NewBatch(rowCount)
	for row := range rowCount {
		batch.AddPoint(f.index.makeKey(row))
	}
	batch.Start(ReadOptions{MaxBytes: maxBytes})
	return batch
}

func (f readFixture) testReadsStayInZone(t *testing.T) {
	client := openClient(t, f.cluster, nil, Config{HedgeDelay: time.Minute})
	batch := f.startAllPoints(beginReader(t, client), 1<<20)
	defer batch.Release()
	require.Len(t, batch.requests, 2, "one request for each store of the zone")
	for _, sent := range batch.requests {
		index := slices.IndexFunc(f.cluster.Stores, func(store *cluster.Process) bool { return store.Address == sent.store.writePeer.Address() })
		require.Equal(t, f.cluster.Stores[0].Zone, f.cluster.Stores[index].Zone)
	}
}

func (f readFixture) testByteCapHolds(t *testing.T) {
	reader := beginReader(t, openClient(t, f.cluster, nil, Config{}))
	for maxBytes := 1; maxBytes < 20000; maxBytes += 1 + maxBytes/3 {
		batch := f.startAllPoints(reader, maxBytes)
		require.NoError(t, batch.Wait(t.Context()))
		dataBytes := 0
		for row := range rowCount {
			result := batch.GetResult(row)
			if dataBytes += len(result.Data); result.Status == Complete {
				require.Equal(t, getExpectedValue(row), string(result.Data))
			}
		}
		require.LessOrEqual(t, dataBytes, maxBytes)
		require.True(t, dataBytes > 0 || maxBytes < 1000)
		batch.Release()
	}
}

func (f readFixture) testSilentStoreIsAvoidedAndRestored(t *testing.T) {
	client := openClient(t, f.cluster, nil, Config{DisableHotCache: true})
	reader, paused := beginReader(t, client), f.cluster.Stores[0]
	isUsed := func() bool {
		batch := f.startAllPoints(reader, 1<<20)
		defer batch.Release()
		usesPausedStore := slices.ContainsFunc(batch.requests, func(r request) bool { return r.store.writePeer.Address() == paused.Address })
		assert.NoError(t, batch.Wait(t.Context()))
		return usesPausedStore
	}
	require.Eventually(t, isUsed, waitTimeout, time.Millisecond)

	paused.Pause()
	defer paused.Resume()
	require.Eventually(t, func() bool { return !isUsed() }, waitTimeout, time.Millisecond)
	paused.Resume()
	require.Eventually(t, isUsed, waitTimeout, time.Millisecond)
}

func (f readFixture) testNoReplicaIsAnError(t *testing.T) {
	for name, injected := range map[string]fault{
		"refused": {refusal: readwire.Unavailable}, "broken": {isBroken: true}, "dropped": {isDropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			proxy := startFaultProxy(t)
			reader := beginReader(t, openClient(t, f.cluster, proxy, Config{UnavailableTimeout: 300 * time.Millisecond}))
			proxy.injectIntoReads(func(string) fault { return injected })
			_, err := readValues(t.Context(), reader, f.index.makeKey(1), f.index.makeKey(200))
			requireCode(t, pgerrcode.SystemError, err)
		})
	}
}

func (f readFixture) testLateRepliesAreDropped(t *testing.T) {
	proxy := startFaultProxy(t)
	reader := beginReader(t, openClient(t, f.cluster, proxy, Config{DisableHotCache: true}))
	proxy.injectIntoReads(func(string) fault { return fault{delay: 5 * time.Millisecond} })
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
	require.Empty(t, reader.activeBatches)
}

// FuzzHandleReply checks that no reply can crash a batch, exceed its cap or settle an item twice.
func FuzzHandleReply(f *testing.F) {
	for code := readwire.Complete; code <= readwire.Failed; code++ {
		result := &readwire.Result{Code: code, Data: []byte("data"), ResumeKey: []byte("key")}
		f.Add(readwire.AppendResult(readwire.AppendResult(readwire.AppendReplyHeader(nil, 1), result), result))
	}
	routes := &routeTable{groups: []*groupRoute{{replicas: make([]replica, 1)}}}
	f.Fuzz(func(t *testing.T, reply []byte) {
		b := &Batch{batchFields: batchFields{
			options: ReadOptions{MaxBytes: 6}, unsettledCount: 2,
			items:   []item{{inFlightCount: 2}, {inFlightCount: 2, isSpan: true}},
			members: []member{{next: 1, boundaryIndex: -1}, {itemIndex: 1, next: -1, boundaryIndex: -1}},
		}}
		for range 2 {
			_ = b.handleReply(&request{routes: routes}, reply)
		}
		require.GreaterOrEqual(t, b.unsettledCount, 0)
		require.LessOrEqual(t, len(b.GetResult(0).Data)+len(b.GetResult(1).Data), b.options.MaxBytes)
	})
}

func BenchmarkPoints(b *testing.B) {
	f := newReadFixture(b)
	var keys [][]byte
	for row := range 50 {
		keys = append(keys, f.index.makeKey(row*7%rowCount+1))
	}
	for name, config := range map[string]Config{"stores": {DisableHotCache: true}, "cache": {}} {
		b.Run(name, func(b *testing.B) {
			client := openClient(b, f.cluster, nil, config)
			b.ReportAllocs()
			b.SetParallelism(32)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for reader := beginReader(b, client); iterations.Next(); {
					batch := reader.NewBatch(len(keys))
					for _, key := range keys {
						batch.AddPoint(key)
					}
					batch.Start(ReadOptions{MaxBytes: 1 << 20})
					if err := batch.Wait(b.Context()); err != nil {
						b.Error(err)
					}
					batch.Release()
				}
			})
		})
	}
}
