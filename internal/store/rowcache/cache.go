// Package rowcache is a bounded, pointer-free cache of rows and short spans.
//
// Records lie back to back in an arena outside the Go heap, on huge pages where available. The
// index is a table of cache-line-sized buckets, so a hit touches one bucket and the record. A clock
// hand reclaims the arena: it slides the records that were used since its last pass, and drops the
// others. The index grows by linear hashing, so memory becomes resident only as it is filled.
//
// The package takes no lock. Get, Prefetch and the methods of Record may run concurrently with each
// other, and Prefetch with anything. The owner keeps the contents exact; see package mvcc.
package rowcache

import (
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const (
	// MaxKeyBytes and MaxBodyBytes bound a record.
	MaxKeyBytes  = 1 << 10
	MaxBodyBytes = 32 << 10
	minBytes     = 256 << 10

	cacheLineBytes = 64
	hugePageBytes  = 2 << 20
	pageShift      = 12
	slotsPerBucket = 8
	// The index has a power of two of buckets, one for minBytesPerBucket to twice that of the cache.
	// Until it has them all, it grows so as to keep bucketsPerThreeRecords.
	minBytesPerBucket      = 512
	bucketsPerThreeRecords = 2
	alignment              = 8
	// A slot is the low half of the hash, which is its tag, above the record's offset in units of
	// alignment, plus one. 0 is empty.
	offsetBits = 32
	offsetMask = 1<<offsetBits - 1
	// maxRetainedPerAllocation bounds the time for which one Put moves the clock hand.
	maxRetainedPerAllocation = 64
	// Populate keeps populateSteps steps of memory ahead of the records.
	populateSteps = 4
	// purgedBuckets bounds the time of one Purge.
	purgedBuckets = 256
	// prefetchedLines is the number of cache lines of a record that Prefetch loads.
	prefetchedLines = 3
)

// Kind says whether a record describes one key or all keys under a prefix.
type Kind uint8

// The kinds of records.
const (
	KindPoint Kind = iota
	KindSpan
)

// Key names a record.
type Key struct {
	// Hash is GetHash(Kind, HashBytes(Bytes)).
	Hash uint64
	// Namespace partitions the cache. Abandoning a namespace invalidates all its records at once.
	Namespace uint32
	Kind      Kind
	Bytes     []byte
}

// BuildKey returns the key of a record, with its hash.
func BuildKey(namespace uint32, kind Kind, name []byte) Key {
	return Key{Hash: GetHash(kind, HashBytes(name)), Namespace: namespace, Kind: kind, Bytes: name}
}

// HashBytes hashes a key or a prefix.
func HashBytes(key []byte) uint64 { return xxhash.Sum64(key) }

// GetHash returns the hash of a record from the hash of its key's bytes.
func GetHash(kind Kind, bytesHash uint64) uint64 { return bytesHash ^ -uint64(kind) }

// Record is a header in the arena, followed by the key and the body. A pointer to it is valid until
// the cache is next modified.
type Record struct {
	// Timestamp is the owner's: the record is valid for readers at or above it.
	Timestamp uint64
	namespace uint32
	size      uint32
	bodyBytes uint16
	keyBytes  uint16
	kind      Kind
	isLive    bool
	// isUsed is written by concurrent readers, which all store true.
	isUsed bool
}

const headerBytes = int(unsafe.Sizeof(Record{}))

func (r *Record) getBytes(offset, length int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), headerBytes+offset)), length)
}

func (r *Record) getKey() []byte { return r.getBytes(0, int(r.keyBytes)) }

// GetBody returns the record's contents.
func (r *Record) GetBody() []byte { return r.getBytes(int(r.keyBytes), int(r.bodyBytes)) }

// GetCapacity returns the size of the largest body that Put can store without moving the record.
func (r *Record) GetCapacity() int {
	return min(int(r.size)-headerBytes-int(r.keyBytes), MaxBodyBytes)
}

// MarkUsed protects the record from the next pass of the clock hand.
func (r *Record) MarkUsed() {
	if !r.isUsed {
		r.isUsed = true
	}
}

type bucket [slotsPerBucket]uint64

// Cache maps keys to records.
type Cache struct {
	mapping []byte
	// populateStep is a huge page, or 0 without huge pages.
	populateStep int64
	// The first bucketCount buckets are in use.
	buckets     []bucket
	bucketCount atomic.Uint32
	arena       []byte
	// The arena has records in [0, free) and [hand, end), where free <= hand <= end.
	free, hand, end        int
	liveBytes, recordCount int
	// usedBytes is the highest end so far, and populatedBytes how much of the arena Populate has claimed.
	usedBytes, populatedBytes atomic.Int64
}

// New returns a cache that uses at most sizeBytes, or 256 KiB if that is more.
func New(sizeBytes int64) (*Cache, error) {
	size := int(min(max(sizeBytes, minBytes), offsetMask*alignment))
	// The padding lets Prefetch read past the last record.
	mapping, err := unix.Mmap(-1, 0, size+prefetchedLines*cacheLineBytes, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the row cache: %w", size, err)
	}
	// The first touch of a huge page can take 10 ms on a virtual machine, which would stall an only core.
	hasHugePages := size >= 8*hugePageBytes && runtime.NumCPU() > 1
	if hasHugePages {
		// Kernels without transparent huge pages refuse the advice.
		if err := unix.Madvise(mapping, unix.MADV_HUGEPAGE); err != nil && !errors.Is(err, unix.EINVAL) {
			return nil, errors.Join(fmt.Errorf("request huge pages for the row cache: %w", err), unix.Munmap(mapping))
		}
	}
	maxBucketCount := 1 << (bits.Len(uint(size/minBytesPerBucket)) - 1)
	cache := &Cache{
		mapping: mapping,
		buckets: unsafe.Slice((*bucket)(unsafe.Pointer(&mapping[0])), maxBucketCount),
		arena:   mapping[maxBucketCount*cacheLineBytes : size],
	}
	if hasHugePages {
		cache.populateStep = hugePageBytes
	}
	cache.bucketCount.Store(1)
	return cache, nil
}

// Close releases the memory. Nothing may use the cache afterwards.
func (c *Cache) Close() error { return unix.Munmap(c.mapping) }

// Populate makes the next huge page of the arena resident if Put will soon need it, so that Put does
// not wait for the page fault under its owner's lock. It may run concurrently with anything but Close.
func (c *Cache) Populate() {
	claimed, used := c.populatedBytes.Load(), c.usedBytes.Load()
	start := max(claimed, used) &^ (1<<pageShift - 1)
	end := min(start+c.populateStep, int64(len(c.arena)))
	if start < min(end, used+populateSteps*c.populateStep) && c.populatedBytes.CompareAndSwap(claimed, end) {
		// Kernels before 5.14 refuse the advice. Put then takes the fault.
		_ = unix.Madvise(c.arena[start:end], unix.MADV_POPULATE_WRITE)
	}
}

// GetLiveBytes returns the total size of the records.
func (c *Cache) GetLiveBytes() int { return c.liveBytes }

// HasUnusedRoom reports whether records can be added without evicting any.
func (c *Cache) HasUnusedRoom() bool {
	return c.liveBytes < len(c.arena)/4*3 && c.recordCount < len(c.buckets)*slotsPerBucket/2
}

func (c *Cache) getBucket(hash uint64) *bucket {
	count := c.bucketCount.Load()
	mask := uint32(1)<<bits.Len32(count-1) - 1
	index := uint32(hash) & mask
	if index >= count {
		index &= mask >> 1
	}
	return &c.buckets[index]
}

// addBucket splits the one bucket whose slots may belong in a new one. Tags suffice for that.
func (c *Cache) addBucket() {
	added := c.bucketCount.Add(1) - 1
	splitBit := uint32(1) << (bits.Len32(added) - 1)
	source := &c.buckets[added-splitBit]
	for index, slot := range source {
		if uint32(slot>>offsetBits)&splitBit != 0 {
			c.buckets[added][index], source[index] = slot, 0
		}
	}
}

func buildSlot(hash uint64, offset int) uint64 { return hash<<offsetBits | uint64(offset/alignment+1) }

func hasTag(slot, hash uint64) bool { return uint32(slot>>offsetBits) == uint32(hash) && slot != 0 }

func getOffset(slot uint64) int { return int(slot&offsetMask-1) * alignment }

func (c *Cache) getRecord(offset int) *Record { return (*Record)(unsafe.Pointer(&c.arena[offset])) }

// find returns the record of key and its slot, or nil.
func (c *Cache) find(key *Key) (*Record, *uint64) {
	slots := c.getBucket(key.Hash)
	for index := range slots {
		if slot := slots[index]; hasTag(slot, key.Hash) {
			record := c.getRecord(getOffset(slot))
			if record.namespace == key.Namespace && record.kind == key.Kind && string(record.getKey()) == string(key.Bytes) {
				return record, &slots[index]
			}
		}
	}
	return nil, nil
}

// Get returns the record of key, or nil.
func (c *Cache) Get(key *Key) *Record {
	record, _ := c.find(key)
	return record
}

// Prefetch loads the buckets and then the records of hashes into the processor's cache, and overwrites
// hashes. The loops that load are short and have no dependencies, so many misses overlap. The result
// only keeps them from being optimized away.
func (c *Cache) Prefetch(hashes []uint64) (sum uint64) {
	for _, hash := range hashes {
		sum += c.getBucket(hash)[0]
	}
	for index, hash := range hashes {
		offset := 0
		for _, slot := range c.getBucket(hash) {
			if hasTag(slot, hash) {
				offset = getOffset(slot)
				break
			}
		}
		hashes[index] = uint64(offset)
	}
	lines := c.arena[:cap(c.arena)]
	for _, offset := range hashes {
		record := lines[offset:][:prefetchedLines*cacheLineBytes]
		sum += uint64(record[0]) + uint64(record[cacheLineBytes]) + uint64(record[2*cacheLineBytes])
	}
	return sum
}

// Put stores body under key, in place if the old record has room. A new record gets spareBytes of
// room to grow. A key or a body above the limits only removes the old record. body must not point
// into the cache.
func (c *Cache) Put(key *Key, timestamp uint64, body []byte, spareBytes int) {
	record, slot := c.find(key)
	if record == nil || len(body) > record.GetCapacity() {
		isUsed := record != nil && record.isUsed
		if record != nil {
			c.remove(slot)
		}
		if len(key.Bytes) > MaxKeyBytes || len(body) > MaxBodyBytes {
			return
		}
		size := (headerBytes + len(key.Bytes) + min(len(body)+spareBytes, MaxBodyBytes) + alignment - 1) &^ (alignment - 1)
		offset := c.allocate(size)
		record = c.getRecord(offset)
		*record = Record{namespace: key.Namespace, size: uint32(size), keyBytes: uint16(len(key.Bytes)), kind: key.Kind, isLive: true, isUsed: isUsed}
		copy(record.getKey(), key.Bytes)
		for c.recordCount++; int(c.bucketCount.Load()) < min(c.recordCount*bucketsPerThreeRecords/3, len(c.buckets)); {
			c.addBucket()
		}
		*c.takeSlot(key.Hash) = buildSlot(key.Hash, offset)
		c.liveBytes += size
	}
	record.Timestamp, record.bodyBytes = timestamp, uint16(len(body))
	copy(record.GetBody(), body)
}

// takeSlot returns an empty slot for hash. In a full bucket it evicts a record, an unused one if it can.
func (c *Cache) takeSlot(hash uint64) *uint64 {
	slots := c.getBucket(hash)
	for index := range slots {
		if slots[index] == 0 {
			return &slots[index]
		}
	}
	var victim *uint64
	for step := range uint64(slotsPerBucket) {
		if victim = &slots[(hash>>32+step)%slotsPerBucket]; !c.getRecord(getOffset(*victim)).isUsed {
			break
		}
	}
	c.remove(victim)
	return victim
}

func (c *Cache) remove(slot *uint64) {
	record := c.getRecord(getOffset(*slot))
	record.isLive, *slot = false, 0
	c.liveBytes -= int(record.size)
	c.recordCount--
}

// Invalidate removes the records with hash in all namespaces, and rarely another one.
func (c *Cache) Invalidate(hash uint64) {
	slots := c.getBucket(hash)
	for index := range slots {
		if hasTag(slots[index], hash) {
			c.remove(&slots[index])
		}
	}
}

// Purge removes the records for which isStale is true from some buckets, beginning at start. It
// returns the start of the next call, or 0 at the end.
func (c *Cache) Purge(start int, isStale func(namespace uint32, key []byte) bool) (next int) {
	count := int(c.bucketCount.Load())
	next = min(start+purgedBuckets, count)
	for index := start; index < next; index++ {
		for position, slot := range c.buckets[index] {
			if slot == 0 {
				continue
			}
			if record := c.getRecord(getOffset(slot)); isStale(record.namespace, record.getKey()) {
				c.remove(&c.buckets[index][position])
			}
		}
	}
	return next % count
}

// allocate returns the offset of size free bytes.
func (c *Cache) allocate(size int) int {
	for retainedCount := 0; c.hand-c.free < size; {
		switch {
		case c.hand < c.end:
			if c.advanceHand(retainedCount < maxRetainedPerAllocation) {
				retainedCount++
			}
		case c.free+size <= len(c.arena):
			c.hand, c.end = c.free+size, c.free+size
			if end := int64(c.end); end>>pageShift > c.usedBytes.Load()>>pageShift {
				c.usedBytes.Store(end)
			}
		default:
			c.free, c.hand, c.end = 0, 0, c.free
		}
	}
	c.free += size
	return c.free - size
}

// advanceHand passes one record, and reports whether it was retained. Unused records are retained
// too while the cache has unused room.
func (c *Cache) advanceHand(mayRetain bool) bool {
	offset := c.hand
	record := c.getRecord(offset)
	size := int(record.size)
	c.hand += size
	if !record.isLive {
		return false
	}
	hash := GetHash(record.kind, HashBytes(record.getKey()))
	slots, index := c.getBucket(hash), 0
	for slots[index] != buildSlot(hash, offset) {
		index++
	}
	if !mayRetain || !record.isUsed && !c.HasUnusedRoom() {
		c.remove(&slots[index])
		return false
	}
	record.isUsed = false
	copy(c.arena[c.free:c.free+size], c.arena[offset:])
	slots[index] = buildSlot(hash, c.free)
	c.free += size
	return true
}
