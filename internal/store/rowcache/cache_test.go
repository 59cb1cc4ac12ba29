package rowcache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestCache(t *testing.T) *Cache {
	cache, err := New(0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func buildKey(namespace uint32, kind Kind, number int) *Key {
	key := BuildKey(namespace, kind, fmt.Append(nil, "key", number))
	return &key
}

func TestCacheReturnsLastBodyOrNothing(t *testing.T) {
	type name struct {
		namespace uint32
		kind      Kind
		number    int
	}
	cache, random := newTestCache(t), rand.New(rand.NewPCG(1, 1))
	expected, hitCount := map[name][]byte{}, 0
	for step := range 200_000 {
		id := name{random.Uint32N(2), Kind(random.IntN(2)), random.IntN(1 << random.IntN(13))}
		key := buildKey(id.namespace, id.kind, id.number)
		switch random.IntN(10) {
		case 0:
			cache.Invalidate(key.Hash)
			delete(expected, id)
		case 1, 2, 3:
			size := random.IntN(200)
			if random.IntN(500) == 0 {
				size = random.IntN(MaxBodyBytes + 5000)
			}
			expected[id] = bytes.Repeat([]byte{byte(step)}, size)
			cache.Put(key, uint64(size), expected[id], random.IntN(2)*50)
			require.LessOrEqual(t, cache.GetLiveBytes(), len(cache.arena))
		default:
			cache.Prefetch([]uint64{key.Hash})
			if record := cache.Get(key); record != nil {
				body, isPresent := expected[id]
				require.True(t, isPresent && bytes.Equal(body, record.GetBody()) && record.Timestamp == uint64(len(body)), "step %d", step)
				record.MarkUsed()
				hitCount++
			}
		}
	}
	require.Greater(t, hitCount, 30_000)
}

func TestUsedRecordsSurviveAScan(t *testing.T) {
	const hotCount = 200
	cache, body := newTestCache(t), make([]byte, 120)
	missCount := 0
	for number := range 100_000 {
		cache.Put(buildKey(1, KindPoint, number), 0, body, 0)
		hotKey := buildKey(0, KindPoint, number%hotCount)
		if record := cache.Get(hotKey); record != nil {
			record.MarkUsed()
		} else {
			cache.Put(hotKey, 0, body, 0)
			missCount++
		}
	}
	require.Less(t, missCount, 5*hotCount)
}

func TestRewritesRarelyEvictFromAHalfEmptyCache(t *testing.T) {
	const recordCount = 300
	cache := newTestCache(t)
	for number := range recordCount {
		cache.Put(buildKey(0, KindPoint, number), 0, make([]byte, 120), 0)
		cache.Put(buildKey(0, KindSpan, number), 0, make([]byte, 120), 0)
		cache.Invalidate(buildKey(0, KindSpan, number).Hash)
	}
	for range 10_000 {
		cache.Put(buildKey(0, KindSpan, 0), 0, make([]byte, 120), 0)
		cache.Invalidate(buildKey(0, KindSpan, 0).Hash)
	}
	lostCount := 0
	for number := range recordCount {
		if cache.Get(buildKey(0, KindPoint, number)) == nil {
			lostCount++
		}
	}
	// The hand has passed 6 times, and each pass may evict one record per maxRetainedPerAllocation.
	require.LessOrEqual(t, lostCount, 6*recordCount/maxRetainedPerAllocation)
}

func TestWindowFollowsChanges(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var builder WindowBuilder
		entries, window := map[string]string{}, Window(builder.AppendWindow(nil, IsWhole, false))
		for step := 0; step < 300 && len(window) > 0; step++ {
			key, value, exists := fmt.Sprint(100+random.IntN(60)), fmt.Sprint(random.IntN(1<<random.IntN(40))), random.IntN(3) != 0
			if entries[key] = value; !exists {
				delete(entries, key)
			}
			if !window.Covers([]byte(key)) {
				continue
			}
			maxBytes := 200 + 10*int(seed)
			if window = window.AppendChanged(nil, []byte(key), []byte(value), exists, maxBytes); len(window) == 0 {
				break
			}
			require.LessOrEqual(t, len(window), maxBytes)
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(key string) bool { return !window.Covers([]byte(key)) })
			require.Equal(t, len(keys), window.Len())
			for index, key := range keys {
				storedKey, storedValue := window.GetEntry(index)
				require.Equal(t, key+entries[key], string(storedKey)+string(storedValue))
				require.Equal(t, index, window.Search(storedKey))
			}
		}
	}
}
