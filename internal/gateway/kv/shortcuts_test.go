package kv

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
)

// TestShortcuts checks that the hot cache and tentative reads keep P1.
func TestShortcuts(t *testing.T) {
	t.Parallel()
	f := writeFixture{cluster: startCluster(t, 3)}
	f.client = openClient(t, f.cluster, nil, Config{})
	t.Run("CacheFollowsCommits", f.testCacheFollowsCommits)
	t.Run("TentativeReadsAreChecked", f.testTentativeReadsAreChecked)
	t.Run("ReadsSeeAcknowledgedWrites", f.testReadsSeeAcknowledgedWrites)
}

func (f writeFixture) put(t *testing.T, value string, keys ...[]byte) {
	require.NoError(t, commitWrites(t.Context(), f.client, func(writes *Transaction) {
		for _, key := range keys {
			writes.Put(key, []byte(value))
		}
	}))
}

func scanPrefix(ctx context.Context, reader *Reader, prefix []byte) ([]string, error) {
	return scanValues(ctx, reader, prefix, append(prefix[:len(prefix):len(prefix)], 0xff), 2, ReadOptions{MaxBytes: 1000})
}

func (f writeFixture) testCacheFollowsCommits(t *testing.T) {
	index, client := createIndex(t, f.client), openClient(t, f.cluster, nil, Config{})
	requireCached := func(reader *Reader, expected ...string) {
		t.Helper()
		for range 4 {
			reader.cacheMissCount = 0
			requireValues(t, reader, expected[:1], index.makeKey(1, 1))
			values, err := scanPrefix(t.Context(), reader, index.makeKey(1))
			require.NoError(t, err)
			require.Equal(t, expected, values)
		}
		require.Zero(t, reader.cacheMissCount)
	}
	f.put(t, "a", index.makeKey(1, 1))
	earlier := beginReader(t, client)
	requireCached(earlier, "a")
	f.put(t, "b", index.makeKey(1, 2), index.makeKey(1, 3))
	requireCached(beginReader(t, client), "a", "b", "b")

	// This commit is too large to list its prefixes.
	keys := [][]byte{index.makeKey(1, 1)}
	for row := range 2 * maxFootprintHashCount {
		keys = append(keys, index.makeKey(2+row))
	}
	f.put(t, "c", keys...)
	latest := beginReader(t, client)
	requireCached(latest, "c", "b", "b")
	requireValues(t, earlier, []string{"a"}, index.makeKey(1, 1))

	writes := latest.BeginTransaction()
	writes.Put(index.makeKey(1, 1), []byte("own"))
	require.NoError(t, writes.EndStatement(t.Context()))
	for range 4 {
		requireValues(t, latest, []string{"own"}, index.makeKey(1, 1))
	}
	requireCached(beginReader(t, client), "c", "b", "b")
}

func (f writeFixture) testTentativeReadsAreChecked(t *testing.T) {
	index, client := createIndex(t, f.client), openClient(t, f.cluster, nil, Config{})
	read, other := index.makeKey(1), index.makeKey(2)
	reader := beginReader(t, client)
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
		_, err := readValues(t.Context(), reader, read)
		return err
	}

	_, err := runAfter(func() { f.put(t, "other", other) }, readPoint)
	require.NoError(t, err, "a write to another prefix does not restart the query")
	for _, change := range []func(){func() { f.put(t, "new", read) }, func() { createIndex(t, f.client) }} {
		if wasStale, err := runAfter(change, readPoint); wasStale {
			require.ErrorIs(t, err, ErrTentativeReadsInvalid)
		}
		requireValues(t, reader, []string{"new"}, read)
	}
	_, err = runAfter(func() { f.put(t, "newer", other) }, func() error {
		values, err := scanValues(t.Context(), reader, index.makeKey(), (index + 1).makeKey(), 0, ReadOptions{MaxBytes: 1000})
		require.Equal(t, []string{"new", "newer"}, values, "a span over several prefixes waits for the snapshot")
		return err
	})
	require.NoError(t, err)
}

// readTentatively reads each key in a stage of its own, as a session would.
func readTentatively(ctx context.Context, reader *Reader, keys [][]byte) (values []string, err error) {
	if err := reader.BeginTentative(ctx); err != nil {
		return nil, err
	}
	defer reader.End()
	for {
		values = nil
		for i := 0; i < len(keys) && err == nil; i++ {
			var stage []string
			stage, err = readValues(ctx, reader, keys[i])
			values = append(values, stage...)
		}
		confirmError := reader.Confirm(ctx)
		if !errors.Is(confirmError, ErrTentativeReadsInvalid) {
			return values, errors.Join(err, confirmError)
		}
		err = nil
	}
}

func (f writeFixture) testReadsSeeAcknowledgedWrites(t *testing.T) {
	const writeCount = 100
	index, client := createIndex(t, f.client, 2), openClient(t, f.cluster, nil, Config{})
	keys := [][]byte{index.makeKey(1), index.makeKey(2)}
	f.put(t, "0", keys...)
	var acknowledged atomic.Int64
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer acknowledged.Store(writeCount)
	for range 4 {
		sessions.Go(func() {
			for reader, minimum := client.NewReader(), int64(0); minimum < writeCount; minimum = acknowledged.Load() {
				values, err := readTentatively(t.Context(), reader, keys)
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
