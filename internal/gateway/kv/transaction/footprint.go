package transaction

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// maxFootprintHashCount bounds the size of a commit record.
const maxFootprintHashCount = 128

// footprint summarizes the keys that a transaction changes, for the caches of all gateways. It lists
// the hashes of their prefixes while those are few, and otherwise only their indexes.
type footprint struct {
	indexIDs     []uint32
	prefixHashes []uint64
}

func (f *footprint) add(key []byte) {
	if len(key) < encoding.IndexIDLength {
		return
	}
	if indexID := encoding.GetIndexID(key); !f.hasIndex(indexID) {
		f.indexIDs = append(f.indexIDs, indexID)
	}
	if len(f.prefixHashes) <= maxFootprintHashCount {
		if hash := encoding.HashPrefix(key); !slices.Contains(f.prefixHashes, hash) {
			f.prefixHashes = append(f.prefixHashes, hash)
		}
	}
}

func (f *footprint) hasIndex(indexID uint32) bool { return slices.Contains(f.indexIDs, indexID) }

// mayHavePrefix is true for the hash 0, which stands for any prefix.
func (f *footprint) mayHavePrefix(hash uint64) bool {
	return hash == 0 || len(f.prefixHashes) > maxFootprintHashCount || slices.Contains(f.prefixHashes, hash)
}

// getSample returns the first few prefix hashes, which later writes do not modify.
func (f *footprint) getSample() []uint64 { return f.prefixHashes[:min(len(f.prefixHashes), 8)] }

// summarize returns the indexes that count as wholly changed, and the changed prefixes of the others.
func (f *footprint) summarize() (indexIDs []uint32, prefixHashes []uint64) {
	if len(f.prefixHashes) > maxFootprintHashCount {
		return f.indexIDs, nil
	}
	return nil, f.prefixHashes
}
