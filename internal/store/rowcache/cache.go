// Package rowcache keeps decoded results of lookups in segment files, outside the Go heap.
//
// A hit costs a fifth of decoding a cached page. A record's key names an immutable file, so nothing is
// invalidated and writes never touch the cache. Each shard is a ring that overwrites its oldest records.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/prefetch"
)

const (
	// MaxRecordBytes limits the sum of the lengths of a key and its value.
	MaxRecordBytes  = 8 << 10
	prefetchedBytes = 128
	// A record starts with its hash and the lengths of its key and value.
	headerBytes     = 4 + 2 + 2
	recordAlignment = 4
	// A record is padded to minRecordBytes, so that its index entry takes at most 1/indexShare of the memory.
	minRecordBytes = 96
	indexShare     = 4

	// A shard is a ring of chunks. The chunks of all shards are interleaved, so that memory fills from its start.
	chunkBytes    = 64 << 10
	minChunkCount = 4
	// Many shards keep the doubling of one table short.
	maxShardCount = 64
)

type shard struct {
	offsets atomic.Pointer[table]
	// memory starts with the shard's first chunk, and has the next one chunkStride bytes later.
	memory                  []byte
	chunkStride, chunkCount int

	mutex sync.Mutex
	// head is the offset of the next record in the concatenated chunks.
	head, recordCount int
	hasWrapped        bool
}

// getRest returns the bytes from offset to the end of its chunk.
func (s *shard) getRest(offset uint32) []byte {
	return s.memory[int(offset/chunkBytes)*s.chunkStride:][offset%chunkBytes : chunkBytes]
}

// Cache is safe for concurrent use.
type Cache struct {
	shards []shard
	memory []byte
	isFull atomic.Bool
}

// New returns a cache of about size bytes.
func New(size int64) (*Cache, error) {
	totalChunkCount := int((size - size/indexShare) / chunkBytes)
	shardCount := min(max(totalChunkCount/(4*minChunkCount), 1), maxShardCount)
	chunkCount := min(max(totalChunkCount/shardCount, minChunkCount), math.MaxInt32/chunkBytes)
	memory, err := machine.MapMemory(shardCount * chunkCount * chunkBytes)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the row cache: %w", size, err)
	}
	c := &Cache{shards: make([]shard, shardCount), memory: memory}
	for index := range c.shards {
		c.shards[index] = shard{memory: memory[index*chunkBytes:], chunkStride: shardCount * chunkBytes, chunkCount: chunkCount}
		c.shards[index].offsets.Store(new(make(table, 1)))
	}
	return c, nil
}

// Close releases the memory. The cache must not be in use.
func (c *Cache) Close() error { return machine.UnmapMemory(c.memory) }

// GetUsedBytes returns the size of the records.
func (c *Cache) GetUsedBytes() (size int64) {
	for index := range c.shards {
		s := &c.shards[index]
		s.mutex.Lock()
		if s.hasWrapped {
			size += int64(s.chunkCount * chunkBytes)
		} else {
			size += int64(s.head)
		}
		s.mutex.Unlock()
	}
	return size
}

// IsFull reports whether new records displace old ones.
func (c *Cache) IsFull() bool { return c.isFull.Load() }

var hashSeed = maphash.MakeSeed()

// Hash combines seed, which may be another hash, with data. Equal keys must be given equal hashes.
func Hash(seed uint64, data []byte) uint64 {
	return maphash.Bytes(hashSeed, data) + seed*0x9e3779b97f4a7c15
}

func (c *Cache) findShard(keyHash uint64) (s *shard, hash uint32) {
	return &c.shards[keyHash>>32*uint64(len(c.shards))>>32], uint32(keyHash) | 1
}

// PrefetchBucket loads what a miss of keyHash reads into the CPU's cache.
func (c *Cache) PrefetchBucket(keyHash uint64) {
	s, hash := c.findShard(keyHash)
	prefetch.Value(s.offsets.Load().getBucket(hash))
}

// Prefetch loads the records of keyHashes into the CPU's cache.
func (c *Cache) Prefetch(keyHashes []uint64) {
	for _, keyHash := range keyHashes {
		c.PrefetchBucket(keyHash)
	}
	for _, keyHash := range keyHashes {
		s, hash := c.findShard(keyHash)
		if entry := s.offsets.Load().findEntry(hash); entry != nil {
			record := s.getRest(uint32(entry.Load()))
			prefetch.Slice(record[:min(len(record), prefetchedBytes)])
		}
	}
}

func decodeRecord(record []byte) (key, value []byte) {
	keyEnd := headerBytes + int(binary.LittleEndian.Uint16(record[4:]))
	return record[headerBytes:keyEnd], record[keyEnd:][:binary.LittleEndian.Uint16(record[6:])]
}

func getRecordSize(key, value []byte) int {
	return max((headerBytes+len(key)+len(value)+recordAlignment-1)&^(recordAlignment-1), minRecordBytes)
}

// AppendValue appends the last value that was put for key, if it is still cached.
func (c *Cache) AppendValue(buffer []byte, keyHash uint64, key []byte) (result []byte, found bool) {
	s, hash := c.findShard(keyHash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.offsets.Load().findEntry(hash)
	if entry == nil {
		return buffer, false
	}
	storedKey, value := decodeRecord(s.getRest(uint32(entry.Load())))
	if !bytes.Equal(storedKey, key) {
		return buffer, false
	}
	return append(buffer, value...), true
}

// Put copies a record into the cache, unless it exceeds MaxRecordBytes. It replaces any record with an equal hash.
func (c *Cache) Put(keyHash uint64, key, value []byte) {
	if len(key)+len(value) > MaxRecordBytes {
		return
	}
	s, hash := c.findShard(keyHash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset := s.allocateRecord(getRecordSize(key, value))
	record := s.getRest(uint32(offset))
	binary.LittleEndian.PutUint32(record, hash)
	binary.LittleEndian.PutUint16(record[4:], uint16(len(key)))
	binary.LittleEndian.PutUint16(record[6:], uint16(len(value)))
	copy(record[headerBytes:], key)
	copy(record[headerBytes+len(key):], value)
	s.addEntry(hash, offset)
	if offset == 0 && s.hasWrapped {
		c.isFull.Store(true)
	}
}

func (s *shard) addEntry(hash uint32, offset int) {
	s.recordCount++
	if offsets := *s.offsets.Load(); s.recordCount > maxBucketLoad*len(offsets) {
		s.offsets.Store(new(offsets.buildDoubled()))
	}
	s.offsets.Load().setEntry(hash, uint32(offset))
}

func (s *shard) allocateRecord(size int) (offset int) {
	if len(s.getRest(uint32(s.head))) <= size {
		s.head = (s.head/chunkBytes + 1) % s.chunkCount * chunkBytes
		s.hasWrapped = s.hasWrapped || s.head == 0
		if s.hasWrapped {
			s.evictChunk()
		}
	}
	s.head += size
	return s.head - size
}

// evictChunk removes the records from head to the end of its chunk. A zero hash follows the last one.
func (s *shard) evictChunk() {
	chunk := s.getRest(uint32(s.head))
	for offset := 0; offset+minRecordBytes <= len(chunk); offset += getRecordSize(decodeRecord(chunk[offset:])) {
		hash := binary.LittleEndian.Uint32(chunk[offset:])
		if hash == 0 {
			break
		}
		entry := s.offsets.Load().findEntry(hash)
		if entry != nil && uint32(entry.Load()) == uint32(s.head+offset) {
			entry.Store(0)
		}
		s.recordCount--
	}
	clear(chunk)
}
