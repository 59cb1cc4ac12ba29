// Package pagecache keeps the 4 KiB units of segment files in memory, outside the Go heap.
//
// Files never change and their IDs are never reused, so nothing is invalidated: the units of a deleted
// file age out. Units are copied in and out, so no reader pins anything. The copy costs less than the
// scattered CPU cache misses that decoding in place would incur.
//
// The cache is set-associative, and each set evicts by re-reference interval prediction (RRIP): a new
// unit is older than one that has been read again, and a unit of a scan is the oldest of all. A full set
// admits the unit of a lookup only at its second recent miss, since most are never read again.
package pagecache

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	wayCount   = 32
	ghostCount = 25
	// A tag is the file ID, and the unit's index in its low unitIndexBits.
	unitIndexBits = 26

	// A lookup replaces a unit of at least evictableAge, and ages the set if there is none. A scan
	// replaces only a unit of scannedAge.
	reusedAge    = 0
	insertedAge  = 2
	evictableAge = 3
	scannedAge   = 4
	// A set also ages once for this many scanned units. So a scan must be over 30 times larger than
	// the cache to displace what nobody reads meanwhile, and still reclaims the units of deleted files.
	scanAgingInterval = 32 * wayCount
)

// set is the part of the cache in which a unit can be. Its first usedCount ways have a frame.
type set struct {
	setHeader
	ways [wayCount]way
}

// setHeader is all that a miss touches, in two CPU cache lines.
type setHeader struct {
	mutex        sync.Mutex
	usedCount    uint8
	hand         uint8
	scannedCount uint16
	// hashes has one byte of each tag's hash, so that a search reads one CPU cache line.
	hashes [wayCount]uint8
	ages   [wayCount]uint8
	// ghosts has the hashes of recent units that were not admitted.
	ghosts    [ghostCount]uint16
	ghostSeed uint16
}

type way struct {
	tag   uint64
	frame uint32
}

// Cache is safe for concurrent use.
type Cache struct {
	// sets is a view of setMemory.
	sets      []set
	setMemory []byte
	// Frames are taken from memory in order, so that only the used part of it is resident.
	memory []byte
	// The first frameCount frames are in use or spare. No frame at or above frameLimit is taken.
	frameCount, frameLimit atomic.Uint32
	// A set takes frames up to wayLimit, so that a reduced capacity is divided evenly. spareCount is the length of spareFrames.
	wayLimit, spareCount atomic.Uint32
	// frameMutex orders the taking of frames with changes of frameLimit, and guards spareFrames.
	frameMutex  sync.Mutex
	spareFrames []uint32
	// capacityMutex orders changes of frameLimit with population, and guards populatedPageCount.
	capacityMutex      sync.Mutex
	populatedPageCount int
	// growth is nil if there are several cores or the cache is small.
	growth *growthPacer
}

// New returns a cache of about size bytes.
func New(size int64) (*Cache, error) {
	setCount := int(max(size/(wayCount*segment.UnitSize), 1))
	frameBytes := setCount * wayCount * segment.UnitSize
	memory, err := machine.MapMemory(frameBytes)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the page cache: %w", size, err)
	}
	// On the heap, the sets of a large and mostly unused cache would permit as much garbage as live objects do.
	setMemory, err := machine.MapSparseMemory(setCount * int(unsafe.Sizeof(set{})))
	if err != nil {
		return nil, errors.Join(err, machine.UnmapMemory(memory))
	}
	c := &Cache{sets: unsafe.Slice((*set)(unsafe.Pointer(&setMemory[0])), setCount), setMemory: setMemory, memory: memory}
	c.frameLimit.Store(uint32(setCount * wayCount))
	c.wayLimit.Store(wayCount)
	if machine.GetCoreCount() == 1 && size > maxUnpacedBytes {
		c.growth = &growthPacer{}
	}
	return c, nil
}

// Close releases the memory. The cache must not be in use.
func (c *Cache) Close() error {
	return errors.Join(machine.UnmapMemory(c.memory), machine.UnmapMemory(c.setMemory))
}

// GetUsedBytes returns the size of the cached units.
func (c *Cache) GetUsedBytes() int64 { return int64(c.frameCount.Load()) * segment.UnitSize }

// IsFull reports whether most of the capacity is in use, so that sets evict.
func (c *Cache) IsFull() bool { return c.frameCount.Load() >= c.frameLimit.Load()/8*7 }

// key locates one unit.
type key struct {
	set       *set
	tag       uint64
	hash      uint8
	ghostHash uint16
}

func (c *Cache) getKey(fileID uint64, offset int64) key {
	tag := fileID<<unitIndexBits | uint64(offset/segment.UnitSize)
	// Fibonacci hashing spreads the consecutive units of a file evenly over the sets.
	index, fraction := bits.Mul64(tag*0x9e3779b97f4a7c15, uint64(len(c.sets)))
	return key{set: &c.sets[index], tag: tag, hash: uint8(fraction >> 56), ghostHash: uint16(fraction >> 40)}
}

func (k key) findWayLocked() int {
	for index := 0; ; index++ {
		skippedCount := bytes.IndexByte(k.set.hashes[index:k.set.usedCount], k.hash)
		if skippedCount < 0 {
			return -1
		}
		index += skippedCount
		if k.set.ways[index].tag == k.tag {
			return index
		}
	}
}

func (c *Cache) getFrame(w *way) []byte {
	return c.memory[int(w.frame)*segment.UnitSize:][:segment.UnitSize]
}

// Prefetch loads the set of the unit at offset into the CPU's cache.
func (c *Cache) Prefetch(fileID uint64, offset int64) {
	// Selecting the field would load it, to check for nil.
	prefetch.Value((*setHeader)(unsafe.Pointer(c.getKey(fileID, offset).set)))
}

// Contains reports whether the unit at offset is cached. It does not count as a use.
func (c *Cache) Contains(fileID uint64, offset int64) bool {
	k := c.getKey(fileID, offset)
	k.set.mutex.Lock()
	defer k.set.mutex.Unlock()
	return k.findWayLocked() >= 0
}

// Get fills buffer with whole units from offset on, and reports whether all were cached.
func (c *Cache) Get(fileID uint64, offset int64, buffer []byte) bool {
	for start := 0; start < len(buffer); start += segment.UnitSize {
		if !c.getUnit(c.getKey(fileID, offset+int64(start)), buffer[start:]) {
			return false
		}
	}
	return true
}

func (c *Cache) getUnit(k key, buffer []byte) bool {
	k.set.mutex.Lock()
	defer k.set.mutex.Unlock()
	index := k.findWayLocked()
	if index < 0 {
		return false
	}
	k.set.ages[index] = reusedAge
	copy(buffer, c.getFrame(&k.set.ways[index]))
	return true
}

// Access says why units were read.
type Access uint8

const (
	// Lookup units are admitted if they have been offered recently.
	Lookup Access = iota
	// Retry units are always admitted, because their reader may start over.
	Retry
	// Scan units displace only others of their kind.
	Scan
)

// Put offers the whole units of data, which are at offset.
func (c *Cache) Put(fileID uint64, offset int64, data []byte, access Access) {
	for start := 0; start < len(data); start += segment.UnitSize {
		c.putUnit(c.getKey(fileID, offset+int64(start)), data[start:], access)
	}
}

func (c *Cache) putUnit(k key, data []byte, access Access) {
	s, isScan := k.set, access == Scan
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if k.findWayLocked() >= 0 {
		return
	}
	if s.usedCount == 0 || uint32(s.usedCount) < c.wayLimit.Load() && (c.frameCount.Load() < c.frameLimit.Load() || c.spareCount.Load() > 0) {
		c.addWayLocked(k, data, isScan)
		return
	}
	if access == Lookup && !slices.Contains(s.ghosts[:], k.ghostHash) {
		s.addGhost(k.ghostHash)
		return
	}
	victim := s.chooseVictim(isScan)
	if victim >= 0 {
		c.fillWayLocked(k, victim, data, isScan)
	}
}

func (c *Cache) addWayLocked(k key, data []byte, isScan bool) {
	if c.growth != nil {
		start := monotonic.Now()
		if !c.growth.mayGrow(start) {
			return
		}
		defer func() { c.growth.recordGrowth(start, monotonic.Now()) }()
	}
	frame, isTaken := c.takeFrame()
	if !isTaken {
		return
	}
	index := int(k.set.usedCount)
	k.set.usedCount++
	k.set.ways[index].frame = frame
	c.fillWayLocked(k, index, data, isScan)
}

func (c *Cache) fillWayLocked(k key, index int, data []byte, isScan bool) {
	s := k.set
	s.hashes[index], s.ways[index].tag = k.hash, k.tag
	s.ages[index] = insertedAge
	if isScan {
		s.ages[index] = scannedAge
	}
	copy(c.getFrame(&s.ways[index]), data)
}

// chooseVictim returns the index of the oldest way, or -1 if a scan may not replace it. Equal ways take turns.
func (s *set) chooseVictim(isScan bool) int {
	victim := (s.hand + 1) % s.usedCount
	for step := range uint8(wayCount) {
		if index := (s.hand + 1 + step) % wayCount; s.ages[index] > s.ages[victim] && index < s.usedCount {
			victim = index
		}
	}
	if !isScan {
		s.addAge(evictableAge - min(s.ages[victim], evictableAge))
		s.hand = victim
		return int(victim)
	}
	s.scannedCount = (s.scannedCount + 1) % scanAgingInterval
	if s.scannedCount == 0 {
		s.addAge(1)
	}
	if s.ages[victim] < scannedAge {
		return -1
	}
	s.hand = victim
	return int(victim)
}

// addGhost replaces a pseudorandom ghost. In FIFO order, no unit of a loop longer than the ghosts would be admitted.
func (s *set) addGhost(hash uint16) {
	s.ghostSeed = s.ghostSeed*25173 + 13849
	s.ghosts[int(s.ghostSeed)*ghostCount>>16] = hash
}

func (s *set) addAge(increment uint8) {
	for index := 0; index < wayCount && increment > 0; index++ {
		s.ages[index] = min(s.ages[index]+increment, scannedAge)
	}
}
