package rangemap

import "math"

// Finder is Index.FindGroup for many keys. It is not safe for concurrent use.
type Finder struct {
	index *Index
	// starts has the abbreviation of each range, and a last one for the end of the index.
	starts   []uint64
	groupIDs []uint32
	// recent is indexed by the second byte after the index ID, which is the bucket if there is one.
	recent   [256]recentRange
	searches []search
}

type search struct {
	abbreviation uint64
	last         int
}

// recentRange contains all keys whose abbreviations are among the innerCount that follow start.
type recentRange struct {
	start, innerCount uint64
	groupID           uint32
}

// NewFinder returns a finder for the keys of x.
func (x *Index) NewFinder() *Finder {
	f := &Finder{index: x, starts: make([]uint64, 0, x.rangeCount+1), groupIDs: make([]uint32, 0, x.rangeCount)}
	for _, current := range x.chunks {
		f.starts = append(f.starts, current.starts.abbreviations...)
		f.groupIDs = append(f.groupIDs, current.groupIDs...)
	}
	f.starts = append(f.starts, math.MaxUint64)
	return f
}

// FindRecentGroup finds nearly all keys that ascend within their hash bucket.
func (f *Finder) FindRecentGroup(key []byte) (groupID uint32, found bool) {
	abbreviation := abbreviateKey(key)
	recent := f.getRecentRange(abbreviation)
	return recent.groupID, abbreviation-recent.start-1 < recent.innerCount
}

func (f *Finder) getRecentRange(abbreviation uint64) *recentRange {
	return &f.recent[byte(abbreviation>>48)]
}

// FindGroups sets the owner of each key. The binary searches advance together, so that their cache misses overlap.
func (f *Finder) FindGroups(keys [][]byte, groupIDs []uint32) {
	searches, starts := f.searches[:0], f.starts
	for _, key := range keys {
		searches = append(searches, search{abbreviation: abbreviateKey(key)})
	}
	f.searches = searches
	for length := len(f.groupIDs); length > 1; length -= length >> 1 {
		for i := range searches {
			searches[i].last = advanceSearch(starts, searches[i].abbreviation, searches[i].last, length>>1)
		}
	}
	for i, finished := range searches {
		start, end := starts[finished.last], starts[finished.last+1]
		if start == finished.abbreviation {
			groupIDs[i] = f.index.FindGroup(keys[i])
			continue
		}
		groupIDs[i] = f.groupIDs[finished.last]
		*f.getRecentRange(finished.abbreviation) = recentRange{start, end - start - 1, groupIDs[i]}
	}
}
