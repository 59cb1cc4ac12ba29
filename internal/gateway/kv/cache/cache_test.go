package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func makeKey(row int) *Key {
	start := binary.BigEndian.AppendUint64(nil, uint64(row))
	return &Key{Hash: Hash{PrefixHash: xxhash.Sum64(start)}, IndexID: uint32(row % 3), Start: start}
}

// TestHitsMatchHistory fills and reads at arbitrary past timestamps while commits arrive.
func TestHitsMatchHistory(t *testing.T) {
	const rowCount, commitCount = 200, 20000
	// Commit t writes row t%rowCount, so the version of a row at any timestamp is computable.
	getValue := func(row int, timestamp uint64) string {
		version := timestamp - (timestamp+rowCount-uint64(row))%rowCount
		return fmt.Sprint(row, "@", version, strings.Repeat(".", row*5))
	}
	cache := New(MinSizeBytes)
	var latest, hitCount atomic.Uint64
	latest.Store(2 * rowCount)
	cache.ObserveGap(latest.Load())
	readRandomRow := func(random *rand.Rand) bool {
		row, timestamp := random.IntN(rowCount), latest.Load()-uint64(random.IntN(1<<random.IntN(8)))
		value := cache.findValue(makeKey(row), timestamp)
		if value == nil {
			cache.Put(makeKey(row), timestamp, []byte(getValue(row, timestamp)))
			return true
		}
		hitCount.Add(1)
		return assert.Equal(t, getValue(row, timestamp), string(value))
	}
	var readers sync.WaitGroup
	for seed := range uint64(2) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); latest.Load() < commitCount && readRandomRow(random); {
			}
		})
	}
	random := rand.New(rand.NewPCG(9, 0))
	for timestamp := latest.Load() + 1; timestamp <= commitCount; timestamp++ {
		switch key := makeKey(int(timestamp % rowCount)); random.IntN(200) {
		case 0:
			cache.ObserveGap(timestamp)
		case 1:
			cache.ObserveCommit(timestamp, []uint32{key.IndexID}, nil)
		default:
			cache.ObserveCommit(timestamp, nil, []uint64{key.PrefixHash})
		}
		latest.Store(timestamp)
		for range 4 {
			readRandomRow(random)
		}
	}
	readers.Wait()
	require.Greater(t, hitCount.Load(), uint64(commitCount/2))
	require.Greater(t, cache.nextPosition.Load(), uint64(2*MinSizeBytes), "segments were evicted")
}

func TestKeysOfOnePrefixStayDistinct(t *testing.T) {
	cache := New(MinSizeBytes)
	keys := []*Key{
		{Start: []byte("ab")}, {Start: []byte("a"), End: []byte("b")}, {Start: []byte("ab"), Hash: Hash{Variant: 1}}, {Start: []byte("ac")},
	}
	for i, key := range keys {
		require.Nil(t, cache.findValue(key, 1))
		cache.Put(key, 1, []byte("value"), []byte{byte(i)})
	}
	for i, key := range keys {
		require.Equal(t, append([]byte("value"), byte(i)), cache.findValue(key, 1))
	}
	cache.Put(makeKey(1), 1, make([]byte, MaxEntryBytes))
	require.Nil(t, cache.findValue(makeKey(1), 1))
}

func TestFullCacheAdmitsOnlyHotKeys(t *testing.T) {
	const missCount, hotKeyCount = 100000, 50
	cache := New(MinSizeBytes)
	filledBytes := 0
	for row := -1; cache.RecordMiss(makeKey(row)); row-- {
		cache.Put(makeKey(row), 1, make([]byte, 1000))
		filledBytes += 1000
	}
	require.InDelta(t, MinSizeBytes*5/8, filledBytes, MinSizeBytes/4)
	coldAdmissions, hotAdmissions := 0, map[int]bool{}
	for i := range missCount {
		// The cold keys repeat too, but at a distance of several windows.
		if cache.RecordMiss(makeKey(hotKeyCount + i%(missCount/4))) {
			coldAdmissions++
		}
		if cache.RecordMiss(makeKey(i % hotKeyCount)) {
			hotAdmissions[i%hotKeyCount] = true
		}
	}
	require.Len(t, hotAdmissions, hotKeyCount)
	require.Less(t, coldAdmissions, missCount/100)
}

func TestIsUnchangedSeparatesPrefixesOfOneBucket(t *testing.T) {
	const first, second, third = 1 << positionBits, 2 << positionBits, 3 << positionBits
	cache := New(MinSizeBytes)
	cache.ObserveCommit(10, nil, []uint64{first})
	require.False(t, cache.IsUnchanged(1, first, 9))
	require.True(t, cache.IsUnchanged(1, second, 9))
	cache.ObserveCommit(11, nil, []uint64{second})
	cache.ObserveCommit(12, nil, []uint64{second})
	require.False(t, cache.IsUnchanged(1, first, 9))
	require.False(t, cache.IsUnchanged(1, second, 11))
	require.True(t, cache.IsUnchanged(1, third, 10))
}

func (c *Cache) findValue(key *Key, timestamp uint64) []byte {
	return c.Get(c.Locate(key.Hash), key, timestamp)
}

func TestKeysWithOnePrefixHaveSeparateEntries(t *testing.T) {
	cache := New(MinSizeBytes)
	makeSibling := func(suffix byte) *Key {
		key := makeKey(1)
		key.Start = append(key.Start, suffix)
		return key
	}
	require.Nil(t, cache.Locate(Hash{}), "an empty slot has the pattern of the zero hash")
	for suffix := range byte(3) {
		cache.Put(makeSibling(suffix), 1, []byte{suffix})
	}
	for suffix := range byte(3) {
		require.Equal(t, []byte{suffix}, cache.findValue(makeSibling(suffix), 1))
	}
	require.Nil(t, cache.findValue(makeSibling(3), 1))
}
