package read_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

type shortcutFixture struct {
	cluster *cluster.Cluster
	client  *kv.Client
}

// TestShortcuts checks that the hot cache and tentative reads keep P1.
func TestShortcuts(t *testing.T) {
	t.Parallel()
	f := shortcutFixture{cluster: kvtest.StartCluster(t, 3)}
	f.client = kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	t.Run("CacheFollowsCommits", f.testCacheFollowsCommits)
	t.Run("TentativeReadsAreChecked", f.testTentativeReadsAreChecked)
	t.Run("CachedQueriesWaitForTheSnapshotFirst", f.testCachedQueriesWaitForTheSnapshotFirst)
	t.Run("ReadsSeeAcknowledgedWrites", f.testReadsSeeAcknowledgedWrites)
}

func (f shortcutFixture) put(t *testing.T, value string, keys ...[]byte) {
	require.NoError(t, kvtest.CommitWrites(t.Context(), f.client, func(writes *kv.Transaction) {
		for _, key := range keys {
			writes.Put(key, []byte(value))
		}
	}))
}

func scanPrefix(ctx context.Context, reader *kv.Reader, prefix []byte) ([]string, error) {
	return kvtest.ScanValues(ctx, reader, prefix, append(prefix[:len(prefix):len(prefix)], 0xff), 2, kv.ReadOptions{MaxBytes: 1000})
}

func (f shortcutFixture) testCacheFollowsCommits(t *testing.T) {
	index, client := kvtest.CreateIndex(t, f.client), kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	requireCached := func(reader *kv.Reader, expected ...string) {
		t.Helper()
		var missCount int
		for range 4 {
			missCount = reader.GetCacheMissCount()
			kvtest.RequireValues(t, reader, expected[:1], index.MakeKey(1, 1))
			values, err := scanPrefix(t.Context(), reader, index.MakeKey(1))
			require.NoError(t, err)
			require.Equal(t, expected, values)
		}
		require.Equal(t, missCount, reader.GetCacheMissCount())
	}
	f.put(t, "a", index.MakeKey(1, 1))
	earlier := kvtest.BeginReader(t, client)
	requireCached(earlier, "a")
	f.put(t, "b", index.MakeKey(1, 2), index.MakeKey(1, 3))
	requireCached(kvtest.BeginReader(t, client), "a", "b", "b")

	// This commit is too large to list its prefixes.
	keys := [][]byte{index.MakeKey(1, 1)}
	for row := range 1000 {
		keys = append(keys, index.MakeKey(2+row))
	}
	f.put(t, "c", keys...)
	latest := kvtest.BeginReader(t, client)
	requireCached(latest, "c", "b", "b")
	kvtest.RequireValues(t, earlier, []string{"a"}, index.MakeKey(1, 1))

	writes := client.BeginTransaction(latest)
	writes.Put(index.MakeKey(1, 1), []byte("own"))
	require.NoError(t, writes.EndStatement(t.Context()))
	for range 4 {
		kvtest.RequireValues(t, latest, []string{"own"}, index.MakeKey(1, 1))
	}
	requireCached(kvtest.BeginReader(t, client), "c", "b", "b")
}

func (f shortcutFixture) testTentativeReadsAreChecked(t *testing.T) {
	index, client := kvtest.CreateIndex(t, f.client), kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	read, other := index.MakeKey(1), index.MakeKey(2)
	reader := kvtest.BeginReader(t, client)
	// runAfter starts a tentative query whose timestamp predates change, unless a heartbeat intervenes.
	runAfter := func(change func(), query func() error) (wasStale bool, err error) {
		require.NoError(t, reader.Begin(t.Context()))
		before := reader.Snapshot().Timestamp
		change()
		require.NoError(t, reader.BeginTentative(t.Context()))
		wasStale = reader.Snapshot().Timestamp == before
		return wasStale, errors.Join(query(), reader.Confirm(t.Context()))
	}
	readPoint := func() error {
		_, err := kvtest.ReadValues(t.Context(), reader, read)
		return err
	}

	_, err := runAfter(func() { f.put(t, "other", other) }, readPoint)
	require.NoError(t, err, "a write to another prefix does not restart the query")
	for _, change := range []func(){func() { f.put(t, "new", read) }, func() { kvtest.CreateIndex(t, f.client) }} {
		if wasStale, err := runAfter(change, readPoint); wasStale {
			require.ErrorIs(t, err, kv.ErrTentativeReadsInvalid)
		}
		kvtest.RequireValues(t, reader, []string{"new"}, read)
	}
	_, err = runAfter(func() { f.put(t, "newer", other) }, func() error {
		values, err := kvtest.ScanValues(t.Context(), reader, index.MakeKey(), (index + 1).MakeKey(), 0, kv.ReadOptions{MaxBytes: 1000})
		require.Equal(t, []string{"new", "newer"}, values, "a span over several prefixes waits for the snapshot")
		return err
	})
	require.NoError(t, err)
}

func (f shortcutFixture) testCachedQueriesWaitForTheSnapshotFirst(t *testing.T) {
	index := kvtest.CreateIndex(t, f.client)
	reader := kvtest.BeginReader(t, f.client)
	runQueries := func(getRow func(number int) int) (wasTentative bool) {
		for number := range 40 {
			require.NoError(t, reader.BeginTentative(t.Context()))
			wasTentative = reader.IsTentative()
			require.NoError(t, reader.Confirm(t.Context()))
			_, err := kvtest.ReadValues(t.Context(), reader, index.MakeKey(getRow(number)))
			require.NoError(t, err)
		}
		return wasTentative
	}
	require.False(t, runQueries(func(int) int { return 0 }))
	require.True(t, runQueries(func(number int) int { return number % 2 * number }), "half of the queries miss")
}

func (f shortcutFixture) testReadsSeeAcknowledgedWrites(t *testing.T) {
	const writeCount = 100
	index, client := kvtest.CreateIndex(t, f.client, 2), kvtest.OpenClient(t, f.cluster, nil, kv.Config{})
	keys := [][]byte{index.MakeKey(1), index.MakeKey(2)}
	f.put(t, "0", keys...)
	var acknowledged atomic.Int64
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer acknowledged.Store(writeCount)
	for range 4 {
		sessions.Go(func() {
			for reader, minimum := client.NewReader(), int64(0); minimum < writeCount; minimum = acknowledged.Load() {
				values, err := kvtest.ReadTentatively(t.Context(), reader, keys, 1)
				reader.End()
				if !assert.NoError(t, err) {
					return
				}
				value, _ := strconv.ParseInt(values[0], 10, 64)
				assert.GreaterOrEqual(t, value, minimum)
				assert.Equal(t, values[0], values[1])
			}
		})
	}
	for value := int64(1); value < writeCount; value++ {
		f.put(t, fmt.Sprint(value), keys...)
		acknowledged.Store(value)
	}
}
