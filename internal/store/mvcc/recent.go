package mvcc

import "ordex/internal/store/rowcache"

const (
	// generationWords is the size of one Bloom filter, and generationKeys gives it 16 bits per key.
	generationWords = 128 << 10
	generationKeys  = generationWords * 64 / 16
)

// recentWrites proves, for most keys, that they have no version newer than a snapshot. That spares
// a prepare the search of the disk. It only ever saves work, so replicas may differ in it.
//
// Small transactions rarely overlap a resolution in their group, so the newest timestamp is enough.
// The transactions of a parallel load always do, so large resolutions add their keys to filters.
type recentWrites struct {
	// newest is the highest timestamp of any version.
	newest uint64
	// The filters hold the key of every version above floor.
	floor             uint64
	current, previous *generation
}

// generation is a Bloom filter in which a key sets 4 bits of one word.
type generation struct {
	words    [generationWords]uint64
	keyCount int
	newest   uint64
}

func locateBits(key []byte) (word, mask uint64) {
	hash := rowcache.HashBytes(key)
	return hash >> 24 % generationWords, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// addUnfiltered notes a version without its key.
func (r *recentWrites) addUnfiltered(timestamp uint64) {
	r.newest, r.floor = max(r.newest, timestamp), max(r.floor, timestamp)
}

// add notes a version. The first one of a large transaction allocates a filter.
func (r *recentWrites) add(key []byte, timestamp uint64, isSmall bool) {
	if r.current == nil && isSmall {
		r.addUnfiltered(timestamp)
		return
	}
	if r.current == nil || r.current.keyCount == generationKeys {
		if r.previous != nil {
			r.floor = max(r.floor, r.previous.newest)
		}
		r.current, r.previous = &generation{}, r.current
	}
	word, mask := locateBits(key)
	r.current.words[word] |= mask
	r.current.keyCount++
	r.current.newest, r.newest = max(r.current.newest, timestamp), max(r.newest, timestamp)
}

// releaseFilters frees the memory of the filters.
func (r *recentWrites) releaseFilters() { *r = recentWrites{newest: r.newest, floor: r.newest} }

// mayHaveNewer is false only if key has no version above snapshot.
func (r *recentWrites) mayHaveNewer(key []byte, snapshot uint64) bool {
	if snapshot >= r.newest || snapshot < r.floor {
		return snapshot < r.newest
	}
	word, mask := locateBits(key)
	return r.current.mayHave(word, mask, snapshot) || r.previous.mayHave(word, mask, snapshot)
}

func (g *generation) mayHave(word, mask, snapshot uint64) bool {
	return g != nil && g.newest > snapshot && g.words[word]&mask == mask
}
