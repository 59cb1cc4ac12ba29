package layout

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// keysPerWord gives a full level 16 bits per key, and 0.5% false positives.
	keysPerWord     = 4
	firstLevelWords = 256
	// A level has levelGrowth times the size of the previous one up to largeLevelWords, and then four times.
	levelGrowth     = 8
	largeLevelWords = 16 << 10
	maxLevelWords   = 128 << 10
	// A filter that outgrows maxLevelCount levels is saturated, and answers "maybe". They hold the 2.9 million keys that
	// a busy table can get before the GC watermark permits a merge.
	maxLevelCount = 9
	// MaxSurveyedVersionCount is the size above which the parts of an extent keep its summary.
	MaxSurveyedVersionCount = 64 << 10
)

var hashSeed = maphash.MakeSeed()

// Summary describes the delta versions of one extent. It lives only in memory. The zero value is
// incomplete: it counts new versions, but answers "maybe" until a survey has added the stored ones, so
// it has no false negative (I20). It is safe for concurrent use.
type Summary struct {
	isComplete, isSaturated atomic.Bool
	// filter has each key, and its index ID and first column.
	filter atomic.Pointer[filterLevel]

	mutex      sync.Mutex
	statistics Statistics
}

// Statistics count the versions of a Summary.
type Statistics struct {
	Bytes, VersionCount, TombstoneCount int64
	OldestTimestamp, NewestTimestamp    uint64
}

// Add counts a version.
func (s *Statistics) Add(version Entry) {
	if s.NewestTimestamp == 0 || version.Timestamp < s.OldestTimestamp {
		s.OldestTimestamp = version.Timestamp
	}
	s.NewestTimestamp = max(s.NewestTimestamp, version.Timestamp)
	s.VersionCount++
	s.Bytes += int64(version.Size())
	if !version.IsLive {
		s.TombstoneCount++
	}
}

// EstimateShareThrough returns the fraction of the versions at or below timestamp, supposing that they arrived evenly.
func (s *Statistics) EstimateShareThrough(timestamp uint64) float64 {
	if s.VersionCount == 0 || timestamp < s.OldestTimestamp {
		return 0
	}
	return min(float64(timestamp-s.OldestTimestamp+1)/float64(s.NewestTimestamp-s.OldestTimestamp+1), 1)
}

// filterLevel is a Bloom filter in which a key sets 4 bits of one word. A full level gets a larger successor.
type filterLevel struct {
	// The number of words is a power of two.
	words                        []atomic.Uint64
	previous                     *filterLevel
	keyCount, previousLevelCount int
}

func getMask(hash uint64) uint64 {
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (l *filterLevel) getWord(hash uint64) *atomic.Uint64 {
	return &l.words[hash>>24&uint64(len(l.words)-1)]
}

func (l *filterLevel) mayContain(hash uint64) bool {
	for mask := getMask(hash); l != nil; l = l.previous {
		if l.getWord(hash).Load()&mask == mask {
			return true
		}
	}
	return false
}

// NewEmptySummary returns the complete summary of an extent without versions.
func NewEmptySummary() *Summary {
	summary := &Summary{}
	summary.MarkComplete()
	return summary
}

// MarkComplete declares that every version of the extent has been added.
func (s *Summary) MarkComplete() { s.isComplete.Store(true) }

// IsComplete reports whether every version of the extent has been added.
func (s *Summary) IsComplete() bool { return s.isComplete.Load() }

func (s *Summary) isLarge() bool {
	return s.IsComplete() && s.GetStatistics().VersionCount > MaxSurveyedVersionCount
}

// IsEmpty is true only if the extent has no version.
func (s *Summary) IsEmpty() bool { return s.IsComplete() && s.filter.Load() == nil }

// MayContain is false only if no version has that key, or that index ID and first column.
func (s *Summary) MayContain(keyOrPrefix []byte) bool {
	if !s.IsComplete() || s.isSaturated.Load() {
		return true
	}
	level := s.filter.Load()
	return level != nil && level.mayContain(maphash.Bytes(hashSeed, keyOrPrefix))
}

// PrefetchFilter loads the header of the filter into the CPU's cache.
func (s *Summary) PrefetchFilter() {
	if level := s.filter.Load(); level != nil {
		prefetch.Value(level)
	}
}

// PrefetchKey loads what MayContain reads into the CPU's cache.
func (s *Summary) PrefetchKey(keyOrPrefix []byte) {
	level := s.filter.Load()
	if level == nil {
		return
	}
	for hash := maphash.Bytes(hashSeed, keyOrPrefix); level != nil; level = level.previous {
		prefetch.Value(level.getWord(hash))
	}
}

// Add records a version. It must precede the publication of that version to readers.
func (s *Summary) Add(version Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statistics.Add(version)
	if s.isSaturated.Load() {
		return
	}
	s.addToFilter(version.Key)
	if prefixLength := encoding.GetPrefixLength(version.Key); prefixLength < len(version.Key) {
		s.addToFilter(version.Key[:prefixLength])
	}
}

// addToFilter probes only the newest level, since each costs a cache miss.
func (s *Summary) addToFilter(key []byte) {
	hash, level := maphash.Bytes(hashSeed, key), s.filter.Load()
	switch {
	case level == nil:
		level = &filterLevel{words: make([]atomic.Uint64, firstLevelWords)}
		s.filter.Store(level)
	case level.keyCount < len(level.words)*keysPerWord:
	case level.previousLevelCount == maxLevelCount-1:
		s.isSaturated.Store(true)
		return
	default:
		words := make([]atomic.Uint64, min(len(level.words)*levelGrowth, max(4*len(level.words), largeLevelWords), maxLevelWords))
		level = &filterLevel{words: words, previous: level, previousLevelCount: level.previousLevelCount + 1}
		s.filter.Store(level)
	}
	if word, mask := level.getWord(hash), getMask(hash); word.Load()&mask != mask {
		word.Or(mask)
		level.keyCount++
	}
}

// Subtract discounts versions that are no longer in the extent, and returns the number of the others.
func (s *Summary) Subtract(removed Statistics) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statistics.Bytes -= removed.Bytes
	s.statistics.VersionCount -= removed.VersionCount
	s.statistics.TombstoneCount -= removed.TombstoneCount
	return s.statistics.VersionCount
}

// GetStatistics returns the totals of the versions that were added.
func (s *Summary) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics
}
