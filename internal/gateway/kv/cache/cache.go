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
	slotPatternMask = math.MaxUint64&^positionMask | alignmentMask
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

// getSlotPattern returns the bits of slotPatternMask in the slot of an entry. With those of the variant, a lookup
// rarely loads another variant.
func (h Hash) getSlotPattern() uint64 {
	return h.PrefixHash&^positionMask | h.Variant*hashMultiplier>>(64-alignmentBits)
}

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

// LoadBuckets loads the buckets of later Locates into the CPU cache. Nearly each misses the TLB, and such misses
// overlap only if few instructions separate them. The result keeps the loads from being removed.
//
//go:noinline
func (c *Cache) LoadBuckets(prefixHashes []uint64) (checksum uint64) {
	for _, prefixHash := range prefixHashes {
		checksum += c.getBucket(prefixHash).slots[0].Load()
	}
	return checksum
}

// Candidate is the log from the first entry that may answer a read on, or nil. It was valid when it was found.
type Candidate []byte

// Locate returns the candidate for a read with hash, and starts loading it. Locating a run of keys before
// reading any overlaps their misses.
func (c *Cache) Locate(hash Hash) Candidate {
	b, pattern := c.getBucket(hash.PrefixHash), hash.getSlotPattern()
	for i := range b.slots {
		if slot := b.slots[i].Load(); slot&slotPatternMask == pattern {
			if entry := c.findEntry(slot); entry != nil {
				prefetch.Slice(entry[:min(len(entry), prefetchedEntryBytes)])
				return entry
			}
		}
	}
	return nil
}

// findEntry returns the log from the position in slot on, or nil if the slot is empty or the entry was evicted.
func (c *Cache) findEntry(slot uint64) []byte {
	position := slot &^ slotPatternMask
	holder := c.segments[position/segmentBytes%uint64(len(c.segments))].Load()
	if slot == 0 || holder.number != position/segmentBytes {
		return nil
	}
	return holder.data[position%segmentBytes:]
}

// Get returns the value that a read of key at timestamp would give, or nil. timestamp belongs to a snapshot that
// was handed out before Locate returned candidate. The value must not be modified, and should be copied, since a
// reference to it retains a whole segment.
func (c *Cache) Get(candidate Candidate, key *Key, timestamp uint64) []byte {
	if value := c.readEntry(candidate, key, timestamp); value != nil || candidate == nil {
		return value
	}
	// Keys with a common prefix have the same pattern.
	b, pattern := c.getBucket(key.PrefixHash), key.getSlotPattern()
	for i := range b.slots {
		if slot := b.slots[i].Load(); slot&slotPatternMask == pattern {
			if value := c.readEntry(c.findEntry(slot), key, timestamp); value != nil {
				return value
			}
		}
	}
	return nil
}

// readEntry returns the value of entry, which may be nil, if that is valid for key at timestamp.
func (c *Cache) readEntry(entry []byte, key *Key, timestamp uint64) []byte {
	if len(entry) < entryHeaderBytes {
		return nil
	}
	entryTimestamp := binary.LittleEndian.Uint64(entry)
	startLimit := entryHeaderBytes + int(binary.LittleEndian.Uint16(entry[16:]))
	endLimit := startLimit + int(binary.LittleEndian.Uint16(entry[18:]))
	if entryTimestamp > timestamp || binary.LittleEndian.Uint64(entry[8:]) != key.Variant || !c.IsIndexUnchanged(key.IndexID, entryTimestamp) ||
		!bytes.Equal(entry[entryHeaderBytes:startLimit], key.Start) || !bytes.Equal(entry[startLimit:endLimit], key.End) {
		return nil
	}
	return entry[endLimit:][:binary.LittleEndian.Uint16(entry[20:])]
}

// IsUnchanged reports true only if no observed commit after timestamp has written the prefix.
func (c *Cache) IsUnchanged(indexID uint32, prefixHash, timestamp uint64) bool {
	return c.IsPrefixUnchanged(prefixHash, timestamp) && c.IsIndexUnchanged(indexID, timestamp)
}

// IsIndexUnchanged is IsUnchanged for the commits that name whole indexes.
func (c *Cache) IsIndexUnchanged(indexID uint32, timestamp uint64) bool {
	return c.indexWrites[indexID%indexClockCount].Load() <= timestamp
}

// IsPrefixUnchanged is IsUnchanged for the commits that name prefixes.
func (c *Cache) IsPrefixUnchanged(prefixHash, timestamp uint64) bool {
	b := c.getBucket(prefixHash)
	// ObserveCommit stores these two words in the opposite order.
	if last := b.lastWrite.Load(); hasTag(last, prefixHash) && last&positionMask > timestamp {
		return false
	}
	return b.otherWrite.Load() <= timestamp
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
	if c.Get(c.Locate(key.Hash), key, math.MaxUint64) != nil || !c.IsUnchanged(key.IndexID, key.PrefixHash, timestamp) {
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
	oldest.Store(key.getSlotPattern() | position)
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
