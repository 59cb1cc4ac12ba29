package mvcc

import (
	"slices"

	"ordex/internal/store/rowcache"
	"ordex/internal/store/storepb"
)

const (
	// generationWords is the size of one Bloom filter, and generationKeys gives it 16 bits per key.
	generationWords = 128 << 10
	generationKeys  = generationWords * 64 / 16
	// probeBatchKeys keys are hashed before their words are accessed, so that the cache misses overlap.
	probeBatchKeys = 64
)

// recentWrites proves, for most keys, that they have no version newer than a snapshot and no intent in a
// run. That spares a prepare the search of the disk and of every run. It only ever saves work, so
// replicas may differ in it.
//
// Small transactions rarely overlap a resolution in their group, so the newest timestamp is enough.
// The transactions of a parallel load always do, so large ones add their keys to filters.
type recentWrites struct {
	// newest is the highest timestamp of any version.
	newest uint64
	// The filters hold the key of every version above floor.
	floor             uint64
	current, previous *generation
	generationCount   uint64
}

// generation is a Bloom filter in which a key sets 4 bits of one word.
type generation struct {
	words    [generationWords]uint64
	number   uint64
	keyCount int
	// newest is the highest timestamp at which one of the keys has committed.
	newest uint64
}

// probe locates the bits of a key.
type probe struct{ word, mask uint64 }

func newProbe(key []byte) probe {
	hash := rowcache.HashBytes(key)
	return probe{hash >> 24 % generationWords, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)}
}

func appendProbes(probes []probe, writes []storepb.Write) []probe {
	for index := range writes {
		probes = append(probes, newProbe(writes[index].Key))
	}
	return probes
}

func (g *generation) mayHave(p probe) bool { return g != nil && g.words[p.word]&p.mask == p.mask }

// findGeneration returns the filter with a number, or nil if it was dropped.
func (r *recentWrites) findGeneration(number uint64) *generation {
	for _, candidate := range [...]*generation{r.current, r.previous} {
		if candidate != nil && candidate.number == number {
			return candidate
		}
	}
	return nil
}

// addKeys adds the keys of writes to one filter, and returns its number.
func (r *recentWrites) addKeys(writes ...storepb.Write) uint64 {
	if r.current == nil || r.current.keyCount+len(writes) > generationKeys {
		if r.previous != nil {
			r.floor = max(r.floor, r.previous.newest)
		}
		r.generationCount++
		r.current, r.previous = &generation{number: r.generationCount}, r.current
	}
	var buffer [probeBatchKeys]probe
	for chunk := range slices.Chunk(writes, probeBatchKeys) {
		for _, p := range appendProbes(buffer[:0], chunk) {
			r.current.words[p.word] |= p.mask
		}
	}
	r.current.keyCount += len(writes)
	return r.current.number
}

// addCommit notes versions whose keys were added to the filter with a number.
func (r *recentWrites) addCommit(number, timestamp uint64) {
	if filter := r.findGeneration(number); filter != nil {
		filter.newest, r.newest = max(filter.newest, timestamp), max(r.newest, timestamp)
	} else {
		r.addUnfiltered(timestamp)
	}
}

// addUnfiltered notes a version without its key.
func (r *recentWrites) addUnfiltered(timestamp uint64) {
	r.newest, r.floor = max(r.newest, timestamp), max(r.floor, timestamp)
}

// addSmall notes a version of a small transaction, which allocates no filter.
func (r *recentWrites) addSmall(write storepb.Write, timestamp uint64) {
	if r.current == nil {
		r.addUnfiltered(timestamp)
	} else {
		r.addCommit(r.addKeys(write), timestamp)
	}
}

// releaseFilters frees the memory of the filters.
func (r *recentWrites) releaseFilters() { r.floor, r.current, r.previous = r.newest, nil, nil }

// listCandidates returns the indexes of the writes whose keys the filters may hold.
func (r *recentWrites) listCandidates(writes []storepb.Write) (indexes []int) {
	var buffer [probeBatchKeys]probe
	for start := 0; start < len(writes); start += probeBatchKeys {
		for offset, p := range appendProbes(buffer[:0], writes[start:min(start+probeBatchKeys, len(writes))]) {
			if r.current.mayHave(p) || r.previous.mayHave(p) {
				indexes = append(indexes, start+offset)
			}
		}
	}
	return indexes
}

// mayHaveNewer is false only if key has no version above snapshot.
func (r *recentWrites) mayHaveNewer(key []byte, snapshot uint64) bool {
	if snapshot >= r.newest || snapshot < r.floor {
		return snapshot < r.newest
	}
	p := newProbe(key)
	return r.current.mayHave(p) && r.current.newest > snapshot || r.previous.mayHave(p) && r.previous.newest > snapshot
}
