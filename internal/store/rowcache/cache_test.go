package rowcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestCache(t *testing.T, size int64) *Cache {
	cache, err := New(size)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func TestHitReturnsLastValueWhileRingWraps(t *testing.T) {
	const size = 512 << 10
	cache := newTestCache(t, size)
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			expected := map[string][]byte{}
			hitCount := 0
			for step := range 30_000 {
				key := fmt.Appendf(nil, "%d/%d", worker, random.IntN(3000))
				cache.Prefetch([]uint64{Hash(0, key)})
				if value, found := cache.AppendValue(nil, Hash(0, key), key); found {
					hitCount++
					if !bytes.Equal(value, expected[string(key)]) {
						t.Errorf("key %s has a stale or foreign value", key)
					}
				}
				expected[string(key)] = bytes.Repeat([]byte{byte(step)}, random.IntN(8000)>>random.IntN(30))
				cache.Put(Hash(0, key), key, expected[string(key)])
			}
			if hitCount == 0 {
				t.Error("no lookup was a hit")
			}
		})
	}
	workers.Wait()
	require.InEpsilon(t, size-size/indexShare, cache.GetUsedBytes(), 0.1)
	require.LessOrEqual(t, len(*cache.shards[0].offsets.Load())*bucketSize*8, size/indexShare)
}

func TestOversizedRecordIsNotCached(t *testing.T) {
	cache := newTestCache(t, 1)
	cache.Put(Hash(0, []byte("a")), []byte("a"), make([]byte, MaxRecordBytes))
	cache.Put(Hash(0, []byte("b")), []byte("b"), make([]byte, MaxRecordBytes-1))
	_, found := cache.AppendValue(nil, Hash(0, []byte("a")), []byte("a"))
	require.False(t, found)
	_, found = cache.AppendValue(nil, Hash(0, []byte("b")), []byte("b"))
	require.True(t, found)
}

func TestKeysWithEqualHashesAreNotConfused(t *testing.T) {
	cache := newTestCache(t, 1)
	cache.Put(7, []byte("a"), []byte("value"))
	_, found := cache.AppendValue(nil, 7, []byte("b"))
	require.False(t, found)
}
