package layout

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// keysPerWord gives a full level 16 bits per key, and 0.5% false positives.
	keysPerWord     = 4
	firstLevelWords = 256
	levelGrowth     = 4
)

var filterSeed = maphash.MakeSeed()

// Summary describes the delta versions of one extent. It lives only in memory. The zero value is
// incomplete: it counts new versions, but answers "maybe" until a survey has added the stored ones, so
// it has no false negative (I20). It is safe for concurrent use.
type Summary struct {
	isComplete atomic.Bool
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
	words    []atomic.Uint64
	previous *filterLevel
	keyCount int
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

// IsEmpty is true only if the extent has no version.
func (s *Summary) IsEmpty() bool { return s.IsComplete() && s.filter.Load() == nil }

// MayContain is false only if no version has that key, or that index ID and first column.
func (s *Summary) MayContain(keyOrPrefix []byte) bool {
	if !s.IsComplete() {
		return true
	}
	level := s.filter.Load()
	return level != nil && level.mayContain(maphash.Bytes(filterSeed, keyOrPrefix))
}

// Add records a version. It must precede the publication of that version to readers.
func (s *Summary) Add(version Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics, size := &s.statistics, int64(version.Size())
	s.addToFilter(version.Key)
	if prefixLength := encoding.GetPrefixLength(version.Key); prefixLength < len(version.Key) {
		s.addToFilter(version.Key[:prefixLength])
	}
	if statistics.VersionCount == 0 || version.Timestamp < statistics.OldestTimestamp {
		statistics.OldestTimestamp = version.Timestamp
	}
	statistics.NewestTimestamp = max(statistics.NewestTimestamp, version.Timestamp)
	statistics.VersionCount++
	statistics.Bytes += size
	if !version.IsLive {
		statistics.TombstoneCount++
	}
}

func (s *Summary) addToFilter(key []byte) {
	hash, level := maphash.Bytes(filterSeed, key), s.filter.Load()
	switch {
	case level == nil:
		level = &filterLevel{words: make([]atomic.Uint64, firstLevelWords)}
		s.filter.Store(level)
	case level.mayContain(hash):
		return
	case level.keyCount == len(level.words)*keysPerWord:
		level = &filterLevel{words: make([]atomic.Uint64, len(level.words)*levelGrowth), previous: level}
		s.filter.Store(level)
	}
	level.getWord(hash).Or(getMask(hash))
	level.keyCount++
}

// GetStatistics returns the totals of the versions that were added.
func (s *Summary) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics
}
