package intents

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// keysPerFilterWord gives a full filter 16 bits per key, and 0.5% false positives.
	keysPerFilterWord = 4
	// probeBatchKeys keys are hashed before their words are accessed, so that the cache misses overlap.
	probeBatchKeys = 64
)

// keyFilter is a Bloom filter in which a key sets 4 bits of one word. A nil filter is empty.
type keyFilter struct {
	// The number of words is a power of two.
	words    []uint64
	keyCount int
}

// probe locates the bits of a key.
type probe struct{ position, mask uint64 }

func newProbe(key []byte) probe {
	hash := xxhash.Sum64(key)
	return probe{hash >> 24, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)}
}

func appendProbes(probes []probe, writes []storepb.Write) []probe {
	for index := range writes {
		probes = append(probes, newProbe(writes[index].Key))
	}
	return probes
}

func newKeyFilter(wordCount int) *keyFilter { return &keyFilter{words: make([]uint64, wordCount)} }

func (f *keyFilter) getWord(p probe) *uint64 { return &f.words[p.position&uint64(len(f.words)-1)] }

func (f *keyFilter) mayHave(p probe) bool { return f != nil && *f.getWord(p)&p.mask == p.mask }

func (f *keyFilter) hasCapacity(keyCount int) bool {
	return f != nil && f.keyCount+keyCount <= len(f.words)*keysPerFilterWord
}

func (f *keyFilter) add(writes []storepb.Write) {
	var buffer [probeBatchKeys]probe
	for chunk := range slices.Chunk(writes, probeBatchKeys) {
		for _, p := range appendProbes(buffer[:0], chunk) {
			*f.getWord(p) |= p.mask
		}
	}
	f.keyCount += len(writes)
}

// listCandidates returns the ascending indexes of the writes whose keys one of the filters may hold.
func listCandidates(writes []storepb.Write, filters ...*keyFilter) (indexes []int) {
	var buffer [probeBatchKeys]probe
	for start := 0; start < len(writes); start += probeBatchKeys {
		for offset, p := range appendProbes(buffer[:0], writes[start:min(start+probeBatchKeys, len(writes))]) {
			if slices.ContainsFunc(filters, func(filter *keyFilter) bool { return filter.mayHave(p) }) {
				indexes = append(indexes, start+offset)
			}
		}
	}
	return indexes
}

// listAllIndexes is listCandidates for keys that no filter covers.
func listAllIndexes(writes []storepb.Write) []int {
	indexes := make([]int, len(writes))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
