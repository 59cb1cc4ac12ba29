package rowcache

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	chunkBytes    = 32 << 10
	minChunkCount = 2
	maxChunkCount = 1 << offsetBits / chunkBytes
)

// shard holds the records of a part of the hashes. An offset counts bytes in the concatenation of its chunks. A zero
// byte follows the last record of each chunk.
type shard struct {
	// chunks and buckets start with the shard's first element, and have its next one stride elements later.
	chunks  []byte
	buckets []bucket
	stride  int
	// bucketCount changes under mutex.
	bucketCount atomic.Uint64
	// Prefetching reads the fields above without the mutex.
	_ cpu.CacheLinePad

	mutex sync.Mutex
	// isFull is set from the first compaction until the limit rises.
	isFull                 bool
	chunkCount, chunkLimit int
	// head is the offset of the next record, and clockHand the index of the next chunk to compact.
	head, clockHand int
	// entryCount is the number of records in the index, which can grow to bucketLimit buckets.
	entryCount, bucketLimit, maxBucketCount int
	usedBytes                               *atomic.Int64
	_                                       cpu.CacheLinePad
}

// getRest returns the bytes from offset to the end of its chunk.
func (s *shard) getRest(offset int) []byte {
	return s.chunks[offset/chunkBytes*s.stride*chunkBytes:][offset%chunkBytes : chunkBytes]
}

// visitRecords visits the records of a chunk that are in the index. visit may move its record to a lower offset.
func (s *shard) visitRecords(chunkIndex int, visit func(stored record, hash uint64, offset int)) {
	for offset := chunkIndex * chunkBytes; s.getRest(offset)[0] != 0; {
		stored, key, _ := decodeRecord(s.getRest(offset))
		if stored.getUseCount() > 0 {
			visit(stored, Hash(key), offset)
		}
		offset += len(stored)
	}
}

// makeSpace reports whether a record of size bytes fits at head, after moving that to another chunk if necessary.
func (s *shard) makeSpace(size int) bool {
	switch {
	case s.chunkCount > 0 && size < len(s.getRest(s.head)):
		return true
	case s.chunkCount < s.chunkLimit:
		s.head = s.chunkCount * chunkBytes
		s.chunkCount++
		s.usedBytes.Add(chunkBytes)
		s.getRest(s.head)[0] = 0
	default:
		s.compactNextChunk()
	}
	return size < len(s.getRest(s.head))
}

func (s *shard) allocateRecord(size int) (offset int) {
	s.head += size
	s.getRest(s.head)[0] = 0
	return s.head - size
}

// compactNextChunk evicts the records of one chunk that have no hit left, and puts head after the others.
func (s *shard) compactNextChunk() {
	chunkIndex := s.clockHand % s.chunkCount
	s.clockHand = chunkIndex + 1
	s.isFull = true
	s.head = chunkIndex * chunkBytes
	s.prefetchBuckets(chunkIndex)
	s.visitRecords(chunkIndex, func(stored record, hash uint64, offset int) {
		entry := s.findEntry(hash, offset)
		if stored.getUseCount() == 1 {
			s.removeRecord(entry)
			return
		}
		stored.setUseCount(stored.getUseCount() - 1)
		entry.Store(encodeEntry(hash, s.head))
		s.head += copy(s.getRest(s.head), stored)
	})
	s.getRest(s.head)[0] = 0
}

// setChunkLimit evicts the records of the chunks from chunkLimit on, and returns the memory that the shard can now use.
func (s *shard) setChunkLimit(chunkLimit int) (capacityBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull = s.isFull && chunkLimit <= s.chunkLimit
	s.chunkLimit = chunkLimit
	for s.chunkCount > chunkLimit {
		s.chunkCount--
		s.usedBytes.Add(-chunkBytes)
		s.prefetchBuckets(s.chunkCount)
		s.visitRecords(s.chunkCount, func(_ record, hash uint64, offset int) { s.removeRecord(s.findEntry(hash, offset)) })
	}
	if s.head >= chunkLimit*chunkBytes {
		s.compactNextChunk()
	}
	s.bucketLimit = max(s.bucketLimit, s.roundBucketCount(getBucketCount(chunkLimit)))
	return int64(chunkLimit*chunkBytes + s.bucketLimit*bucketBytes)
}
