package rangemap

import (
	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Search is the lookup of one key among those that Index.Locate performs together.
type Search struct {
	Key []byte

	abbreviation uint64
	chunk        *chunk
	offset       int
}

// Locate completes searches, whose keys are set. In a large index, each step of a search misses the CPU's caches. So
// each is taken for all keys in one loop, which prefetches what the next step reads.
func (x *Index) Locate(searches []Search) {
	for i := range searches {
		s := &searches[i]
		s.abbreviation = abbreviateKey(s.Key)
		s.chunk = x.chunks[x.findChunk(s.Key, s.abbreviation)]
		prefetch.Value(s.chunk)
	}
	for i := range searches {
		prefetch.Slice(searches[i].chunk.starts.blockStarts)
	}
	for i := range searches {
		s := &searches[i]
		s.offset = s.chunk.starts.findBlock(s.abbreviation)
		prefetch.Slice(s.chunk.starts.getBlock(s.offset))
		prefetch.Value(&s.chunk.groupIDs[s.offset])
	}
	for i := range searches {
		s := &searches[i]
		s.offset = s.chunk.starts.findLastFromBlock(s.offset, s.Key, s.abbreviation)
	}
}

// GetGroupID returns the owner of the key of a completed search.
func (s *Search) GetGroupID() uint32 { return s.chunk.groupIDs[s.offset] }

// CoversSpan reports true only if the range of a completed search reaches end.
func (s *Search) CoversSpan(end []byte) bool {
	following := s.chunk.starts.abbreviations[s.offset+1:]
	return len(following) > 0 && len(end) >= encoding.IndexIDLength && encoding.GetIndexID(end) == encoding.GetIndexID(s.Key) && abbreviateKey(end) < following[0]
}
