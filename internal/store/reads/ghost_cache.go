package reads

import (
	"math"
	"sync"
)

const (
	// A ghost cache samples at most about maxGhostCount of the entries that would fit it.
	maxGhostCount = 8 << 10
	// The hits of a cache that is not yet full are scaled to those of a full one, by at most maxHitScale.
	maxHitScale = 16
)

// ghostCache estimates the hits of a FIFO cache of sizeBytes from a sample of the hashes, without storing any data.
// It is safe for concurrent use.
type ghostCache struct {
	sizeBytes int64
	// One in sampleInterval hashes is sampled: those up to maxSampledHash.
	sampleInterval int64
	maxSampledHash uint64

	mutex sync.Mutex
	// entries is direct-mapped.
	entries []ghostEntry
	// Both counts are estimates for all hashes.
	insertedBytes, hitCount int64
}

type ghostEntry struct {
	hash uint64
	// The entry is evicted when insertedBytes reaches evictionBytes.
	evictionBytes int64
}

func newGhostCache(sizeBytes, typicalEntryBytes int64) *ghostCache {
	const slotsPerEntry = 4
	entryCount := sizeBytes/typicalEntryBytes + 1
	interval := entryCount/maxGhostCount + 1
	return &ghostCache{
		sizeBytes: sizeBytes, sampleInterval: interval, maxSampledHash: math.MaxUint64 / uint64(interval),
		entries: make([]ghostEntry, slotsPerEntry*entryCount/interval),
	}
}

// recordAccess counts a hit, or inserts an entry of entryBytes unless that is 0.
func (g *ghostCache) recordAccess(hash uint64, entryBytes int) {
	if hash > g.maxSampledHash {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	entry := &g.entries[hash%uint64(len(g.entries))]
	if entry.hash == hash && g.insertedBytes < entry.evictionBytes {
		g.hitCount += g.sampleInterval * g.sizeBytes / g.getFilledBytes()
	} else if entryBytes > 0 {
		g.insertedBytes += g.sampleInterval * int64(entryBytes)
		*entry = ghostEntry{hash: hash, evictionBytes: g.insertedBytes + g.sizeBytes}
	}
}

func (g *ghostCache) getFilledBytes() int64 {
	return min(max(g.insertedBytes, g.sizeBytes/maxHitScale), g.sizeBytes)
}

// decayHitCount returns the hit count, and halves it.
func (g *ghostCache) decayHitCount() float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hitCount := g.hitCount
	g.hitCount /= 2
	return float64(hitCount)
}
