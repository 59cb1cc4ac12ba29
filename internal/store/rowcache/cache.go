// Package rowcache keeps decoded results of lookups in segment files, outside the Go heap.
//
// A hit costs a tenth of decoding a cached page. A record's key names an immutable file, so nothing is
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
)

const (
	// MaxRecordBytes limits the sum of the lengths of a key and its value.
	MaxRecordBytes = 8 << 10
	// A record starts with its hash and the lengths of its key and value.
	headerBytes = 4 + 2 + 2
	// A record is padded to minRecordBytes, so that its index entry takes at most 1/indexShare of the memory.
	minRecordBytes = 64
	indexShare     = 5

	minShardBytes = 64 << 10
	maxShardCount = 16
)

// shard has its records in ring[tail:end], the oldest, and in ring[:head].
type shard struct {
	mutex           sync.Mutex
	offsetsByHash   map[uint32]uint32
	ring            []byte
	head, tail, end int
}

// Cache is safe for concurrent use.
type Cache struct {
	seed   maphash.Seed
	shards []shard
	memory []byte
	isFull atomic.Bool
}

// New returns a cache of about size bytes.
func New(size int64) (*Cache, error) {
	size -= size / indexShare
	shardCount := int(min(max(size/(16*minShardBytes), 1), maxShardCount))
	ringBytes := int(min(max(size/int64(shardCount), minShardBytes), math.MaxInt32))
	memory, err := machine.MapMemory(shardCount * ringBytes)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the row cache: %w", size, err)
	}
	c := &Cache{seed: maphash.MakeSeed(), shards: make([]shard, shardCount), memory: memory}
	for index := range c.shards {
		c.shards[index] = shard{offsetsByHash: map[uint32]uint32{}, ring: memory[index*ringBytes:][:ringBytes]}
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
		size += int64(s.head + s.end - s.tail)
		s.mutex.Unlock()
	}
	return size
}

// IsFull reports whether new records displace old ones.
func (c *Cache) IsFull() bool { return c.isFull.Load() }

func (c *Cache) findShard(key []byte) (s *shard, hash uint32) {
	fullHash := maphash.Bytes(c.seed, key)
	return &c.shards[fullHash>>32*uint64(len(c.shards))>>32], uint32(fullHash)
}

func decodeRecord(record []byte) (key, value []byte) {
	keyEnd := headerBytes + int(binary.LittleEndian.Uint16(record[4:]))
	return record[headerBytes:keyEnd], record[keyEnd:][:binary.LittleEndian.Uint16(record[6:])]
}

func getRecordSize(key, value []byte) int {
	return max(headerBytes+len(key)+len(value), minRecordBytes)
}

// AppendValue appends the last value that was put for key, if it is still cached.
func (c *Cache) AppendValue(buffer, key []byte) (result []byte, found bool) {
	s, hash := c.findShard(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset, found := s.offsetsByHash[hash]
	if !found {
		return buffer, false
	}
	storedKey, value := decodeRecord(s.ring[offset:])
	if !bytes.Equal(storedKey, key) {
		return buffer, false
	}
	return append(buffer, value...), true
}

// Put copies a record into the cache, unless it exceeds MaxRecordBytes.
func (c *Cache) Put(key, value []byte) {
	if len(key)+len(value) > MaxRecordBytes {
		return
	}
	s, hash := c.findShard(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset := s.allocateRecord(getRecordSize(key, value))
	record := s.ring[offset:]
	binary.LittleEndian.PutUint32(record, hash)
	binary.LittleEndian.PutUint16(record[4:], uint16(len(key)))
	binary.LittleEndian.PutUint16(record[6:], uint16(len(value)))
	copy(record[headerBytes:], key)
	copy(record[headerBytes+len(key):], value)
	s.offsetsByHash[hash] = uint32(offset)
	if offset == 0 && s.end > 0 {
		c.isFull.Store(true)
	}
}

func (s *shard) allocateRecord(size int) (offset int) {
	if s.head+size > len(s.ring) {
		s.evictBefore(s.end)
		s.end = s.head
		s.head, s.tail = 0, 0
	}
	s.head += size
	s.evictBefore(s.head)
	return s.head - size
}

func (s *shard) evictBefore(offset int) {
	for s.tail < min(offset, s.end) {
		record := s.ring[s.tail:]
		if hash := binary.LittleEndian.Uint32(record); s.offsetsByHash[hash] == uint32(s.tail) {
			delete(s.offsetsByHash, hash)
		}
		s.tail += getRecordSize(decodeRecord(record))
	}
}
