// Package cache is a gateway's cache of hot rows and short spans.
//
// # Exactness
//
// An entry is the result of a read at some timestamp, filed under the hash of its key prefix. The
// cache observes every commit before any snapshot that includes the commit is handed out. A commit
// removes the entries of the prefixes that it wrote, and leaves its timestamp behind, so that the
// result of an older read that is still in flight is refused. An entry that is present was therefore
// not overwritten between its timestamp and the newest snapshot, and is right for every reader in
// that interval. Hash collisions only remove or refuse more than necessary.
//
// # Layout
//
// Entries are appended to a ring of byte segments, and evicted a segment at a time. A bucket is one
// cache line of tagged log positions. The garbage collector sees one pointer per segment. Written
// bytes never change, so lookups take no lock.
//
// # Admission
//
// Until the ring is full, an entry displaces nothing, so every miss is admitted. From then on, each
// bucket counts the misses of its last few distinct keys. A key is admitted at its third miss within
// that window, which spans about as many misses as the cache has entries.
package cache

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/prefetch"
)

const (
	// MaxEntryBytes is the size limit of an entry: its key, its value and a header.
	MaxEntryBytes = 4 << 10
	// MinSizeBytes is the size of the smallest cache.
	MinSizeBytes = 4 * segmentBytes

	segmentBytes = 256 << 10
	// bytesPerBucket is the cache size per bucket: the bucket and about three typical entries.
	bytesPerBucket = 512
	slotCount      = 5
	// positionBits hold a log position or a timestamp. Timestamps count meta's log entries, so they fit.
	positionBits = 48
	positionMask = 1<<positionBits - 1
	// An entry is its timestamp, its variant, three uint16 lengths, the start key, the end key and the value.
	entryHeaderBytes = 8 + 8 + 3*2
	// prefetchedEntryBytes covers a typical entry, whose size a prefetch does not know.
	prefetchedEntryBytes = 144
	stripeCount          = 256
	cacheLineBytes       = 64
	// Entries are aligned, which frees the low bits of a position.
	alignmentBits   = 4
	alignmentMask   = 1<<alignmentBits - 1
	hashMultiplier  = 0x9e3779b97f4a7c15
	indexClockCount = 1024
)

// Hash is the part of a Key that locates its entry.
type Hash struct {
	// PrefixHash is the hash under which commits report writes to any key that the read covers.
	PrefixHash uint64
	// Variant distinguishes reads of the same bounds, such as by their filters.
	Variant uint64
}

// getVariantBits returns what a slot holds of the variant, so that a lookup rarely loads another variant.
func (h Hash) getVariantBits() uint64 { return h.Variant * hashMultiplier >> (64 - alignmentBits) }

// Key identifies a read.
type Key struct {
	Hash
	IndexID    uint32
	Start, End []byte
}

type bucket struct {
	// lastWrite is the tag of the prefix that was written last, above the timestamp of that commit.
	// otherWrite is the latest timestamp at which any other prefix was written.
	lastWrite, otherWrite atomic.Uint64
	misses                missCounters
	// A slot is 0, or a tag above a log position whose low bits come from the variant.
	slots [slotCount]atomic.Uint64
}

type segment struct {
	number uint64
	data   []byte
}

// Cache is safe for concurrent use.
type Cache struct {
	buckets  []bucket
	segments []atomic.Pointer[segment]
	// indexWrites has the last commit that reported a whole index, by index ID modulo its length.
	indexWrites [indexClockCount]atomic.Uint64

	isFull atomic.Bool
	// segmentMutex orders the replacement of segments.
	segmentMutex sync.Mutex
	// stripes order the insertions and the commits of a bucket.
	stripes [stripeCount]stripe
	// nextPosition follows the padding of the last stripe.
	nextPosition atomic.Uint64
}

type stripe struct {
	sync.Mutex
	_ [cacheLineBytes - 8]byte
}

// New returns a cache that takes at most sizeBytes, which is at least MinSizeBytes.
func New(sizeBytes int) *Cache {
	bucketCount := sizeBytes / bytesPerBucket
	c := &Cache{
		buckets:  make([]bucket, bucketCount),
		segments: make([]atomic.Pointer[segment], (sizeBytes-cacheLineBytes*bucketCount)/segmentBytes),
	}
	// Position 0 would look like an empty slot.
	c.nextPosition.Store(segmentBytes)
	return c
}

// getBucketIndex uses the low half of the hash. The high 16 bits are the tag.
func (c *Cache) getBucketIndex(prefixHash uint64) uint64 {
	index, _ := bits.Mul64(prefixHash<<32, uint64(len(c.buckets)))
	return index
}

func (c *Cache) getBucket(prefixHash uint64) *bucket { return &c.buckets[c.getBucketIndex(prefixHash)] }

func (c *Cache) getStripe(prefixHash uint64) *stripe {
	return &c.stripes[c.getBucketIndex(prefixHash)%stripeCount]
}

func hasTag(slot, prefixHash uint64) bool { return slot != 0 && (slot^prefixHash)>>positionBits == 0 }

// PrefetchCount is the number of lookups that Prefetch overlaps.
const PrefetchCount = 32

// Prefetch loads the buckets and entries of later Gets into the CPU cache, so that their misses overlap.
func (c *Cache) Prefetch(hashes []Hash) {
	for _, hash := range hashes {
		prefetch.Value(c.getBucket(hash.PrefixHash))
	}
	for _, hash := range hashes {
		b := c.getBucket(hash.PrefixHash)
		for i := range b.slots {
			if entry := c.findEntry(b.slots[i].Load(), hash); entry != nil {
				prefetch.Slice(entry[:min(len(entry), prefetchedEntryBytes)])
				break
			}
		}
	}
}

// findEntry returns the log from the position in slot on, or nil if the slot is of another hash or the entry was evicted.
func (c *Cache) findEntry(slot uint64, hash Hash) []byte {
	if !hasTag(slot, hash.PrefixHash) || slot&alignmentMask != hash.getVariantBits() {
		return nil
	}
	position := slot & positionMask &^ alignmentMask
	holder := c.segments[position/segmentBytes%uint64(len(c.segments))].Load()
	if holder.number != position/segmentBytes {
		return nil
	}
	return holder.data[position%segmentBytes:]
}

// Get returns the value that a read of key at timestamp would give, or nil. timestamp belongs to a
// snapshot that was handed out. The value must not be modified, and should be copied, since a
// reference to it retains a whole segment.
func (c *Cache) Get(key *Key, timestamp uint64) []byte {
	b := c.getBucket(key.PrefixHash)
	for i := range b.slots {
		if entryTimestamp, value := c.readSlot(b.slots[i].Load(), key); value != nil && entryTimestamp <= timestamp {
			return value
		}
	}
	return nil
}

// readSlot returns the entry of slot if that is a valid entry for key.
func (c *Cache) readSlot(slot uint64, key *Key) (timestamp uint64, value []byte) {
	entry := c.findEntry(slot, key.Hash)
	if entry == nil {
		return 0, nil
	}
	timestamp = binary.LittleEndian.Uint64(entry)
	startLimit := entryHeaderBytes + int(binary.LittleEndian.Uint16(entry[16:]))
	endLimit := startLimit + int(binary.LittleEndian.Uint16(entry[18:]))
	if binary.LittleEndian.Uint64(entry[8:]) != key.Variant || c.indexWrites[key.IndexID%indexClockCount].Load() > timestamp ||
		!bytes.Equal(entry[entryHeaderBytes:startLimit], key.Start) || !bytes.Equal(entry[startLimit:endLimit], key.End) {
		return 0, nil
	}
	return timestamp, entry[endLimit:][:binary.LittleEndian.Uint16(entry[20:])]
}

// IsUnchanged reports true only if no observed commit after timestamp has written the prefix.
func (c *Cache) IsUnchanged(indexID uint32, prefixHash, timestamp uint64) bool {
	b := c.getBucket(prefixHash)
	// ObserveCommit stores these two words in the opposite order.
	if last := b.lastWrite.Load(); hasTag(last, prefixHash) && last&positionMask > timestamp {
		return false
	}
	return max(b.otherWrite.Load(), c.indexWrites[indexID%indexClockCount].Load()) <= timestamp
}

// RecordMiss counts a miss of key, and reports whether the key should be given to Put.
func (c *Cache) RecordMiss(key *Key) bool {
	if !c.isFull.Load() {
		return true
	}
	fingerprint := key.PrefixHash ^ key.Variant
	// Reads of one prefix differ in their last bytes.
	for _, value := range key.Start[max(len(key.Start)-8, 0):] {
		fingerprint = fingerprint*31 + uint64(value)
	}
	return c.getBucket(key.PrefixHash).misses.add(fingerprint)
}

// Put stores the result of a read of key at timestamp, the concatenation of valueParts, unless it is
// too large or may have been overwritten since.
func (c *Cache) Put(key *Key, timestamp uint64, valueParts ...[]byte) {
	valueBytes := 0
	for _, part := range valueParts {
		valueBytes += len(part)
	}
	entryBytes := entryHeaderBytes + len(key.Start) + len(key.End) + valueBytes
	if entryBytes > MaxEntryBytes {
		return
	}
	if c.Get(key, math.MaxUint64) != nil || !c.IsUnchanged(key.IndexID, key.PrefixHash, timestamp) {
		return
	}
	position, entry := c.allocate((entryBytes + alignmentMask) &^ alignmentMask)
	entry = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(entry, timestamp), key.Variant)
	for _, length := range [...]int{len(key.Start), len(key.End), valueBytes} {
		entry = binary.LittleEndian.AppendUint16(entry, uint16(length))
	}
	entry = append(append(entry, key.Start...), key.End...)
	for _, part := range valueParts {
		entry = append(entry, part...)
	}
	c.publish(key, timestamp, position)
}

// publish points the oldest slot of the key's bucket at position, unless a commit has intervened.
func (c *Cache) publish(key *Key, timestamp, position uint64) {
	b, lock := c.getBucket(key.PrefixHash), c.getStripe(key.PrefixHash)
	lock.Lock()
	defer lock.Unlock()
	if !c.IsUnchanged(key.IndexID, key.PrefixHash, timestamp) {
		return
	}
	oldest := &b.slots[0]
	for i := range b.slots {
		if b.slots[i].Load()&positionMask < oldest.Load()&positionMask {
			oldest = &b.slots[i]
		}
	}
	oldest.Store(key.PrefixHash&^positionMask | position | key.getVariantBits())
}

// allocate returns the position of a new entry and an empty slice with capacity for it.
func (c *Cache) allocate(entryBytes int) (position uint64, entry []byte) {
	for {
		position = c.nextPosition.Add(uint64(entryBytes)) - uint64(entryBytes)
		if offset := position % segmentBytes; offset+uint64(entryBytes) <= segmentBytes {
			if holder := c.openSegment(position / segmentBytes); holder.number == position/segmentBytes {
				return position, holder.data[offset:offset]
			}
		}
	}
}

// openSegment returns the segment with the given number, or the later one that has replaced it.
// A segment is replaced instead of reused, because a lookup may still be reading it.
func (c *Cache) openSegment(number uint64) *segment {
	holder := &c.segments[number%uint64(len(c.segments))]
	if current := holder.Load(); current != nil && current.number >= number {
		return current
	}
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	if current := holder.Load(); current == nil || current.number < number {
		holder.Store(&segment{number: number, data: make([]byte, segmentBytes)})
		if number >= uint64(len(c.segments)) {
			c.isFull.Store(true)
		}
	}
	return holder.Load()
}

// ObserveCommit invalidates what a commit wrote: whole indexes, and single prefixes.
func (c *Cache) ObserveCommit(timestamp uint64, indexIDs []uint32, prefixHashes []uint64) {
	for _, indexID := range indexIDs {
		c.indexWrites[indexID%indexClockCount].Store(timestamp)
	}
	for _, prefixHash := range prefixHashes {
		b, lock := c.getBucket(prefixHash), c.getStripe(prefixHash)
		lock.Lock()
		if last := b.lastWrite.Load(); !hasTag(last, prefixHash) {
			b.otherWrite.Store(last & positionMask)
		}
		b.lastWrite.Store(prefixHash&^positionMask | timestamp)
		for i := range b.slots {
			if hasTag(b.slots[i].Load(), prefixHash) {
				b.slots[i].Store(0)
			}
		}
		lock.Unlock()
	}
}

// ObserveGap invalidates everything that was read before timestamp.
func (c *Cache) ObserveGap(timestamp uint64) {
	for i := range c.indexWrites {
		c.indexWrites[i].Store(timestamp)
	}
}
