package rowcache

import (
	"bytes"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/prefetch"
)

const (
	// A bucket is one CPU cache line.
	bucketSize  = 16
	bucketBytes = 4 * bucketSize
	// The index doubles at maxBucketLoad entries per bucket, when full buckets have lost 0.1% of them.
	maxBucketLoad = 8
	offsetBits    = 24
)

// bucket has entries of a nonzero tag, which is part of a record's hash, and the record's offset. A free entry is 0.
// Entries are atomic so that prefetching needs no lock.
type bucket [bucketSize]atomic.Uint32

func getTag(hash uint64) uint32 { return uint32(max(uint8(hash>>32), 1)) }

func encodeEntry(hash uint64, offset int) uint32 { return getTag(hash)<<offsetBits | uint32(offset) }

func getOffset(entry *atomic.Uint32) int { return int(entry.Load() % (1 << offsetBits)) }

// findTag returns the index of the first entry from startIndex on that has the tag of hash, or bucketSize.
func (b *bucket) findTag(hash uint64, startIndex int) int {
	index, tag := startIndex, getTag(hash)
	for index < bucketSize && b[index].Load()>>offsetBits != tag {
		index++
	}
	return index
}

// getBucketCount returns the size of an index for chunkCount chunks.
func getBucketCount(chunkCount int) int {
	return chunkCount * chunkBytes / recordBytesPerIndexByte / bucketBytes
}

// roundBucketCount returns the smallest size of the index, out of maxBucketCount and its halvings, with minCount buckets.
func (s *shard) roundBucketCount(minCount int) int {
	count := s.maxBucketCount
	for count/2 >= minCount {
		count /= 2
	}
	return count
}

func (s *shard) getBucket(hash uint64) *bucket {
	return &s.buckets[int(uint64(uint32(hash))*s.bucketCount.Load()>>32)*s.stride]
}

func (s *shard) prefetchBuckets(chunkIndex int) {
	s.visitRecords(chunkIndex, func(_ record, hash uint64, _ int) { prefetch.Value(s.getBucket(hash)) })
}

// findRecord returns a nil entry if there is no record with the bytes of key.
func (s *shard) findRecord(key *Key) (entry *atomic.Uint32, stored record, payload []byte) {
	entries := s.getBucket(key.Hash)
	for index := entries.findTag(key.Hash, 0); index < bucketSize; index = entries.findTag(key.Hash, index+1) {
		stored, storedKey, payload := decodeRecord(s.getRest(getOffset(&entries[index])))
		if bytes.Equal(storedKey, key.Bytes) {
			return &entries[index], stored, payload
		}
	}
	return nil, nil, nil
}

// findEntry returns the entry of the record at offset, which must have one.
func (s *shard) findEntry(hash uint64, offset int) *atomic.Uint32 {
	return s.getBucket(hash).findValue(encodeEntry(hash, offset))
}

// findValue returns the first entry that equals value, or nil.
func (b *bucket) findValue(value uint32) *atomic.Uint32 {
	for index := range b {
		if b[index].Load() == value {
			return &b[index]
		}
	}
	return nil
}

// addEntry evicts the least used record of a full bucket.
func (s *shard) addEntry(hash uint64, offset int) {
	entries := s.getBucket(hash)
	entry := entries.findValue(0)
	if entry == nil {
		entry = &entries[hash%bucketSize]
		for index := range entries {
			if s.getRecord(&entries[index]).getUseCount() < s.getRecord(entry).getUseCount() {
				entry = &entries[index]
			}
		}
		s.removeRecord(entry)
	}
	entry.Store(encodeEntry(hash, offset))
	s.entryCount++
}

// getRecord returns the record of entry, with the rest of its chunk.
func (s *shard) getRecord(entry *atomic.Uint32) record { return s.getRest(getOffset(entry)) }

// removeRecord leaves the record's bytes to the next compaction.
func (s *shard) removeRecord(entry *atomic.Uint32) {
	s.getRecord(entry).setUseCount(0)
	entry.Store(0)
	s.entryCount--
}

// growIndex doubles a loaded index if the limit allows. Entries have too little of their hashes, so it reads the records.
func (s *shard) growIndex() {
	oldCount := int(s.bucketCount.Load())
	if s.entryCount < maxBucketLoad*oldCount || oldCount == s.bucketLimit {
		return
	}
	for index := range oldCount {
		entries := &s.buckets[index*s.stride]
		for entryIndex := range entries {
			entries[entryIndex].Store(0)
		}
	}
	newCount := s.roundBucketCount(oldCount + 1)
	s.bucketCount.Store(uint64(newCount))
	s.usedBytes.Add(int64((newCount - oldCount) * bucketBytes))
	s.entryCount = 0
	for chunkIndex := range s.chunkCount {
		s.visitRecords(chunkIndex, func(_ record, hash uint64, offset int) { s.addEntry(hash, offset) })
	}
}
