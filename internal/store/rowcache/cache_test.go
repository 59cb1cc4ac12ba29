package rowcache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestCache(t *testing.T, size int64) *Cache {
	cache, err := New(size)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	cache.SetCapacity(1)
	return cache
}

func buildKey(id int, fileID uint64) *Key {
	data := binary.BigEndian.AppendUint32(nil, uint32(id))
	return &Key{Bytes: data, Hash: Hash(data), FileID: fileID}
}

func countHits(cache *Cache, firstID, endID int) (hitCount int) {
	for id := firstID; id < endID; id++ {
		if _, outcome := cache.AppendValue(nil, buildKey(id, 1), true); outcome == Hit {
			hitCount++
		}
	}
	return hitCount
}

func putRecords(cache *Cache, firstID, endID, valueBytes int) {
	for id := firstID; id < endID; id++ {
		cache.Put(buildKey(id, 1), make([]byte, valueBytes))
	}
}

func TestLookupReturnsLastRecordDuringEvictionAndResizing(t *testing.T) {
	const size, workerCount = 5 << 20, 4
	cache := newTestCache(t, size)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			values, fileIDs, outcomeCounts := map[int][]byte{}, map[int]uint64{}, map[Outcome]int{}
			for step := range 60_000 {
				id := random.IntN(6000)*workerCount + worker
				key := buildKey(id, 1<<(7*random.IntN(2)))
				cache.Prefetch([]uint64{key.Hash})
				value, outcome := cache.AppendValue(nil, key, true)
				outcomeCounts[outcome]++
				if outcome >= Outdated && (!bytes.Equal(value, values[id]) || (outcome == Hit) != (fileIDs[id] == key.FileID)) {
					t.Errorf("key %d has a stale or foreign record with outcome %d", id, outcome)
				}
				if outcome != Hit || random.IntN(4) == 0 {
					values[id], fileIDs[id] = bytes.Repeat([]byte{byte(step)}, random.IntN(9000)>>random.IntN(20)), key.FileID
					cache.Put(key, values[id])
				}
				if worker == 0 && step%5000 == 0 {
					if capacityBytes := cache.SetCapacity(random.Float64()); cache.GetUsedBytes() > capacityBytes || capacityBytes > size {
						t.Errorf("%d bytes are used at a capacity of %d", cache.GetUsedBytes(), capacityBytes)
					}
				}
			}
			if outcomeCounts[Hit] == 0 || outcomeCounts[Outdated] == 0 {
				t.Errorf("the counts by outcome are %v, expected hits and outdated records", outcomeCounts)
			}
		})
	}
	workers.Wait()
}

func TestRecordTakesNineBytesBeyondKeyAndValue(t *testing.T) {
	const size, valueBytes = 8 << 20, 40
	const recordCount = size / (4 + valueBytes + 9)
	cache := newTestCache(t, size)
	putRecords(cache, 0, recordCount, valueBytes)
	require.Greater(t, countHits(cache, 0, recordCount), recordCount*96/100)
	require.LessOrEqual(t, cache.GetUsedBytes(), int64(size))
}

func TestRecordsWithHitsOutliveOthers(t *testing.T) {
	// The smallest records fill the index before the chunks.
	for _, valueBytes := range []int{0, 100} {
		const hotCount = 2000
		cache := newTestCache(t, 1<<20)
		for round := range 100 {
			putRecords(cache, round*hotCount, (round+1)*hotCount, valueBytes)
			require.Greater(t, countHits(cache, 0, hotCount), hotCount*99/100)
		}
		require.Less(t, countHits(cache, hotCount, 2*hotCount), hotCount/100)
	}
}

func TestOversizedRecordIsNotCached(t *testing.T) {
	cache := newTestCache(t, 1)
	putRecords(cache, 0, 2, MaxRecordBytes-4)
	putRecords(cache, 1, 2, MaxRecordBytes-3)
	require.Equal(t, 1, countHits(cache, 0, 1))
	require.Zero(t, countHits(cache, 1, 2))
}

func TestKeysWithEqualHashesAreNotConfused(t *testing.T) {
	cache := newTestCache(t, 1)
	cache.Put(buildKey(1, 1), []byte("value"))
	_, outcome := cache.AppendValue(nil, &Key{Bytes: buildKey(2, 1).Bytes, Hash: buildKey(1, 1).Hash, FileID: 1}, true)
	require.Equal(t, MissWithSpace, outcome)
}
