// Package rowcache keeps the results of lookups in segment files, outside the Go heap.
//
// A record names the immutable file that it was read from, and is a hit only for that file. So nothing is
// invalidated, and writes never touch the cache. A key has at most one record.
//
// Records lie unaligned in the chunks of a shard, and a hash index of 4 bytes per entry locates them. A full shard
// compacts its chunks in turn (CLOCK): records that have had a hit stay, and the others make space for new ones.
package rowcache

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/prefetch"
)

const (
	// MaxRecordBytes limits the sum of the lengths of a key and its value.
	MaxRecordBytes  = 8 << 10
	prefetchedBytes = 65
	// The index has at most one byte for recordBytesPerIndexByte of chunks, which suffices for records of 48 bytes.
	recordBytesPerIndexByte = 9
	// Up to preferredShardCount shards have preferredChunkCount chunks each, so that the capacity changes in small steps.
	// More shards shorten the rebuilding of one index, but each takes a chunk for its first record.
	preferredShardCount, preferredChunkCount = 255, 64
)

// Cache is safe for concurrent use.
type Cache struct {
	shards []shard
	// The chunks of all shards are interleaved, and so are their buckets, so that both mappings fill from their start.
	chunkMemory, indexMemory []byte
	usedBytes                atomic.Int64
}

// New returns a cache of about size bytes, its index included.
func New(size int64) (*Cache, error) {
	totalChunkCount := max(int(size/(recordBytesPerIndexByte+1)*recordBytesPerIndexByte/chunkBytes), minChunkCount)
	shardCount := max(min(totalChunkCount/preferredChunkCount, preferredShardCount), (totalChunkCount-1)/maxChunkCount+1)
	chunkCount := totalChunkCount / shardCount
	bucketCount := getBucketCount(chunkCount)
	chunkMemory, err := machine.MapSlowlyFilledMemory(shardCount * chunkCount * chunkBytes)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the row cache: %w", size, err)
	}
	indexMemory, err := machine.MapSlowlyFilledMemory(shardCount * bucketCount * bucketBytes)
	if err != nil {
		return nil, errors.Join(err, machine.UnmapMemory(chunkMemory))
	}
	c := &Cache{shards: make([]shard, shardCount), chunkMemory: chunkMemory, indexMemory: indexMemory}
	buckets := unsafe.Slice((*bucket)(unsafe.Pointer(&indexMemory[0])), shardCount*bucketCount)
	for index := range c.shards {
		c.shards[index] = shard{
			chunks: chunkMemory[index*chunkBytes:], buckets: buckets[index:], stride: shardCount,
			maxBucketCount: bucketCount, usedBytes: &c.usedBytes,
		}
	}
	c.SetCapacity(0)
	return c, nil
}

// Close releases the memory. The cache must not be in use.
func (c *Cache) Close() error {
	return errors.Join(machine.UnmapMemory(c.chunkMemory), machine.UnmapMemory(c.indexMemory))
}

// SetCapacity limits the records to fraction, from 0 to 1, of the cache's size, and returns the memory beyond that to
// the operating system. The initial fraction is 0, which leaves minChunkCount chunks per shard. The index never shrinks.
// The result is the highest value that GetUsedBytes can now reach. Calls must not be concurrent.
func (c *Cache) SetCapacity(fraction float64) (capacityBytes int64) {
	layerBytes := len(c.shards) * chunkBytes
	chunkLimit := max(int(fraction*float64(len(c.chunkMemory)/layerBytes)), minChunkCount)
	for index := range c.shards {
		capacityBytes += c.shards[index].setChunkLimit(chunkLimit)
	}
	machine.ReleaseMemory(c.chunkMemory[chunkLimit*layerBytes:])
	return capacityBytes
}

// GetUsedBytes returns the size of the index and of the chunks in use.
func (c *Cache) GetUsedBytes() int64 { return c.usedBytes.Load() }

// GetFreeFraction returns the part of the cache's size that is within its capacity and not yet in use.
func (c *Cache) GetFreeFraction() float64 {
	freeCount := c.sumShards(func(s *shard) int { return s.chunkLimit - s.chunkCount })
	return float64(freeCount*chunkBytes) / float64(len(c.chunkMemory))
}

// CountRecords returns the number of records.
func (c *Cache) CountRecords() int { return c.sumShards(func(s *shard) int { return s.entryCount }) }

func (c *Cache) sumShards(getCount func(*shard) int) (sum int) {
	for index := range c.shards {
		s := &c.shards[index]
		s.mutex.Lock()
		sum += getCount(s)
		s.mutex.Unlock()
	}
	return sum
}

// VisitRecords visits each record that is not added or replaced meanwhile. visit runs under a lock of the cache, and must not retain
// its arguments. pace runs without the lock after each chunk, and stops the call with an error.
func (c *Cache) VisitRecords(pace func(byteCount int) error, visit func(keyBytes []byte, fileID uint64, value []byte)) error {
	for index := range c.shards {
		for chunkIndex := 0; c.shards[index].tryVisitChunk(chunkIndex, visit); chunkIndex++ {
			if err := pace(chunkBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shard) tryVisitChunk(chunkIndex int, visit func(keyBytes []byte, fileID uint64, value []byte)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chunkIndex >= s.chunkCount {
		return false
	}
	s.visitRecords(chunkIndex, func(stored record, _ uint64, _ int) {
		_, keyBytes, payload := decodeRecord(stored)
		fileID, value := splitPayload(payload)
		visit(keyBytes, fileID, value)
	})
	return true
}

// Hash returns the Key.Hash of a key with those bytes.
func Hash(data []byte) uint64 { return xxhash.Sum64(data) }

// Key identifies a record.
type Key struct {
	// Bytes must not be empty.
	Bytes        []byte
	Hash, FileID uint64
}

func (c *Cache) getShard(hash uint64) *shard { return &c.shards[hash>>40*uint64(len(c.shards))>>24] }

// PrefetchShard loads what PrefetchBucket reads, and the mutex that a lookup takes.
func (c *Cache) PrefetchShard(hash uint64) {
	s := c.getShard(hash)
	prefetch.Value(&s.buckets)
	prefetch.Value(&s.mutex)
}

// PrefetchBucket loads what a miss of hash reads into the CPU's cache.
func (c *Cache) PrefetchBucket(hash uint64) { prefetch.Value(c.getShard(hash).getBucket(hash)) }

// Prefetch loads the records of hashes into the CPU's cache.
func (c *Cache) Prefetch(hashes []uint64) {
	for _, hash := range hashes {
		c.PrefetchBucket(hash)
	}
	for _, hash := range hashes {
		c.PrefetchRecord(hash)
	}
}

// PrefetchRecord follows PrefetchBucket, and returns the hint of MayContain.
func (c *Cache) PrefetchRecord(hash uint64) (mayContain bool) {
	s := c.getShard(hash)
	entries := s.getBucket(hash)
	index := entries.findTag(hash, 0)
	if index < bucketSize {
		data := s.getRest(getOffset(&entries[index]))
		prefetch.Slice(data[:min(len(data), prefetchedBytes)])
	}
	return index < bucketSize
}

// MayContain is a hint that takes no lock. It can be wrong either way.
func (c *Cache) MayContain(hash uint64) bool {
	return c.getShard(hash).getBucket(hash).findTag(hash, 0) < bucketSize
}

// Outcome is the result of a lookup.
type Outcome uint8

const (
	// Miss means that the key has no record, and that a new one would displace others.
	Miss Outcome = iota
	// MissWithSpace means that the key has no record, and that its shard is not full.
	MissWithSpace
	// Outdated means that the key's record is from another file.
	Outdated
	// Hit means that the key's record is from the same file.
	Hit
)

// AppendValue appends the last value that was put for the bytes of key, if any. With countsHit, a Hit delays its eviction.
func (c *Cache) AppendValue(buffer []byte, key *Key, countsHit bool) ([]byte, Outcome) {
	s := c.getShard(key.Hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, stored, payload := s.findRecord(key)
	switch {
	case entry == nil && s.isFull:
		return buffer, Miss
	case entry == nil:
		return buffer, MissWithSpace
	}
	fileID, value := splitPayload(payload)
	if fileID != key.FileID {
		return append(buffer, value...), Outdated
	}
	if useCount := stored.getUseCount(); countsHit && useCount < maxUseCount {
		stored.setUseCount(useCount + 1)
	}
	return append(buffer, value...), Hit
}

// Put replaces the record of key. It stores none that exceeds MaxRecordBytes, or for which compacting one chunk makes no space.
func (c *Cache) Put(key *Key, value []byte) {
	s := c.getShard(key.Hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size, useCount := getRecordSize(key, value), uint8(1)
	if entry, stored, _ := s.findRecord(key); entry != nil {
		useCount = stored.getUseCount()
		if len(stored) == size {
			stored.encode(key, value, useCount)
			return
		}
		s.removeRecord(entry)
	}
	if len(key.Bytes)+len(value) > MaxRecordBytes || !s.makeSpace(size) {
		return
	}
	s.growIndex()
	offset := s.allocateRecord(size)
	record(s.getRest(offset)[:size]).encode(key, value, useCount)
	s.addEntry(key.Hash, offset)
}
