package read

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv/cache"
)

// maxWrittenPrefixCount bounds the size of a commit record.
const maxWrittenPrefixCount = 128

// Footprint is a set of keys that were read or written, in the terms in which meta reports commits: their indexes
// and the hashes of their prefixes. Two footprints are disjoint if either their indexes or their prefixes are.
type Footprint struct {
	indexIDs     []uint32
	prefixHashes []uint64
	// coversWholeIndexes reports that prefixHashes is incomplete.
	coversWholeIndexes bool
}

// AddKey adds a written key. Above maxWrittenPrefixCount prefixes, the footprint covers whole indexes.
func (f *Footprint) AddKey(key []byte) {
	if len(key) < encoding.IndexIDLength {
		return
	}
	f.addIndex(encoding.GetIndexID(key))
	if f.coversWholeIndexes {
		return
	}
	if hash := encoding.HashPrefix(key); !slices.Contains(f.prefixHashes, hash) {
		f.prefixHashes = append(f.prefixHashes, hash)
		f.coversWholeIndexes = len(f.prefixHashes) > maxWrittenPrefixCount
	}
}

// addRead adds a prefix without looking for a duplicate. The caller bounds their number.
func (f *Footprint) addRead(indexID uint32, prefixHash uint64) {
	f.addIndex(indexID)
	f.prefixHashes = append(f.prefixHashes, prefixHash)
}

func (f *Footprint) addIndex(indexID uint32) {
	if !slices.Contains(f.indexIDs, indexID) {
		f.indexIDs = append(f.indexIDs, indexID)
	}
}

func (f *Footprint) reset() {
	*f = Footprint{indexIDs: f.indexIDs[:0], prefixHashes: f.prefixHashes[:0]}
}

// MayContain reports whether the footprint may have a key of the index, under the prefix unless prefixHash is 0.
func (f *Footprint) MayContain(indexID uint32, prefixHash uint64) bool {
	return slices.Contains(f.indexIDs, indexID) && (prefixHash == 0 || f.coversWholeIndexes || slices.Contains(f.prefixHashes, prefixHash))
}

// Summarize returns either the whole indexes or the prefixes that the footprint covers.
func (f *Footprint) Summarize() (indexIDs []uint32, prefixHashes []uint64) {
	if f.coversWholeIndexes {
		return f.indexIDs, nil
	}
	return nil, f.prefixHashes
}

// isUnchanged reports true only if no commit after timestamp that commits has observed overlaps a footprint of reads.
func (f *Footprint) isUnchanged(commits *cache.Cache, timestamp uint64) bool {
	return !slices.ContainsFunc(f.indexIDs, func(indexID uint32) bool { return !commits.IsIndexUnchanged(indexID, timestamp) }) &&
		!slices.ContainsFunc(f.prefixHashes, func(hash uint64) bool { return !commits.IsPrefixUnchanged(hash, timestamp) })
}
