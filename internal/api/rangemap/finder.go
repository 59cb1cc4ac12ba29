package rangemap

import "math"

// Finder is Index.FindGroup for many keys, which is faster if they ascend within each hash bucket.
type Finder struct {
	index *Index
	// recent is indexed by the second byte after the index ID, which is the bucket if there is one.
	recent [256]recentRange
}

// recentRange contains all keys whose abbreviations are strictly between start and end.
type recentRange struct {
	start, end uint64
	groupID    uint32
}

// NewFinder returns a finder for the keys of x.
func (x *Index) NewFinder() *Finder { return &Finder{index: x} }

// FindGroup returns the owner of key.
func (f *Finder) FindGroup(key []byte) uint32 {
	abbreviation := abbreviateKey(key)
	recent := &f.recent[byte(abbreviation>>48)]
	if abbreviation <= recent.start || abbreviation >= recent.end {
		f.loadRange(key, recent)
	}
	return recent.groupID
}

func (f *Finder) loadRange(key []byte, recent *recentRange) {
	chunkIndex, offset := f.index.locate(key)
	current := f.index.chunks[chunkIndex]
	recent.start = current.starts.abbreviations[offset]
	recent.groupID = current.groupIDs[offset]
	switch {
	case offset+1 < len(current.groupIDs):
		recent.end = current.starts.abbreviations[offset+1]
	case chunkIndex+1 < len(f.index.chunks):
		recent.end = f.index.firstKeys.abbreviations[chunkIndex+1]
	default:
		recent.end = math.MaxUint64
	}
}
