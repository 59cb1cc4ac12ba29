package sortedrun

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"ordex.invalid/ordex.git/internal/base/radix"
)

const (
	wordBytes = 8
	// An item's prefix has prefixKeyBytes of the key, padded with zeros. Its last byte is the length
	// of the rest of the key, up to wordBytes, so that a key sorts before its extensions.
	prefixKeyBytes = wordBytes - 1
	// duplicatePrefix marks a sorted item whose key equals that of its predecessor.
	duplicatePrefix = math.MaxUint64

	// The records of chunkItemCount items fit the first-level cache.
	chunkItemCount = 128
	pauseItemCount = 1024
)

// sortPass visits the entries of a buffer in key order. Entries with equal keys keep their order.
//
// It is a radix sort from the most significant bit, on seven bytes of each key at a time. So it reads
// a key about twice, where a comparison sort would take a cache miss in each of 20 comparisons. It visits
// entries as soon as their order is final, while the second read still has them in the cache.
type sortPass struct {
	*Buffer
	visit func(*Entry) error
	// err is the first error of visit.
	err     error
	entry   Entry
	scratch []item
	// visitedCount items have been visited, and workCount processed since the last pause.
	visitedCount, workCount int
	// prefetched keeps the compiler from dropping the loads of a prefetch.
	prefetched byte
}

func (b *Buffer) visitSorted(visit func(*Entry) error) error {
	s := &sortPass{Buffer: b, visit: visit, scratch: b.getScratch()}
	if len(b.items) > 1 {
		s.sortByKey(0, len(b.items), 0)
	}
	s.visitUpTo(len(b.items))
	return s.err
}

func (s *sortPass) visitUpTo(end int) {
	for chunk := range s.iterateChunks(s.items[s.visitedCount:end]) {
		s.prefetch(chunk)
		for i := 0; i < len(chunk) && s.err == nil; i++ {
			s.loadEntry(&chunk[i], &s.entry)
			if err := s.visit(&s.entry); err != nil {
				s.err = err
			}
		}
	}
	s.visitedCount = end
}

// iterateChunks divides a pass over items into chunks, between which it may pause.
func (s *sortPass) iterateChunks(items []item) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		for start := 0; start < len(items); start += chunkItemCount {
			chunk := items[start:min(start+chunkItemCount, len(items))]
			s.recordWork(len(chunk))
			if !yield(chunk) {
				return
			}
		}
	}
}

func (s *sortPass) recordWork(itemCount int) {
	s.workCount += itemCount
	if s.workCount >= pauseItemCount && s.Pause != nil {
		s.workCount = 0
		s.Pause()
	}
}

// prefetch touches the records of a chunk, which are scattered once they are sorted, so that their cache misses overlap.
func (s *sortPass) prefetch(chunk []item) {
	const cacheLineBytes = 64
	records := s.records
	meanBytes := len(records) / len(s.items)
	secondOffset, thirdOffset := min(meanBytes, cacheLineBytes), min(meanBytes, 2*cacheLineBytes)
	var sum byte
	for i := range chunk {
		offset := min(int(chunk[i].Offset), len(records)-thirdOffset)
		sum += records[offset] + records[offset+secondOffset-1] + records[offset+thirdOffset-1]
	}
	s.prefetched = sum
}

// sortByKey sorts the items from start up to end, whose keys are equal before depth.
func (s *sortPass) sortByKey(start, end, depth int) {
	items := s.items[start:end]
	common := s.getKey(items[0].Offset)[depth:]
	// A guess from a few keys saves a pass over all of them. It is corrected if it was too long.
	for _, index := range [...]int{len(items) / 3, len(items) / 2, len(items) - 1} {
		common = common[:countCommonBytes(common, s.getKey(items[index].Offset)[depth:])]
	}
	if commonLength := s.loadPrefixes(items, depth, common); commonLength < len(common) {
		common = common[:commonLength]
		s.loadPrefixes(items, depth, common)
	}
	depth += len(common)
	radix.Sort(items, s.scratch, s.recordWork)
	for i := 1; i < len(items) && s.err == nil; i++ {
		if items[i].Prefix != items[i-1].Prefix {
			continue
		}
		equalStart := i - 1
		i = equalStart + countLeadingEquals(items[equalStart:], 0)
		if byte(items[equalStart].Prefix) < wordBytes {
			markDuplicates(items[equalStart+1 : i])
			continue
		}
		s.sortByKey(start+equalStart, start+i, depth+prefixKeyBytes)
		if start+i-s.visitedCount >= chunkItemCount {
			s.visitUpTo(start + i)
		}
	}
}

func markDuplicates(items []item) {
	for i := range items {
		items[i].Prefix = duplicatePrefix
	}
}

// loadPrefixes sets each prefix to the bytes that follow common, which starts at depth. It returns the
// length of the part of common that all keys have. Unless that is all of it, the prefixes are invalid.
func (s *sortPass) loadPrefixes(items []item, depth int, common []byte) int {
	commonWord := binary.LittleEndian.Uint64(common[:wordBytes])
	for chunk := range s.iterateChunks(items) {
		if depth > 0 {
			s.prefetch(chunk)
		}
		for i := range chunk {
			rest := s.getKey(chunk[i].Offset)[depth:]
			equalBits := bits.TrailingZeros64(binary.LittleEndian.Uint64(rest[:wordBytes]) ^ commonWord)
			if min(equalBits>>3, len(rest)) < len(common) {
				common = common[:countCommonBytes(common, rest)]
			}
			restLength := len(rest) - len(common)
			paddingMask := ^uint64(0) >> (8 * min(restLength, prefixKeyBytes) & 63)
			word := binary.BigEndian.Uint64(rest[len(common) : len(common)+wordBytes])
			chunk[i].Prefix = word&^paddingMask | uint64(min(restLength, wordBytes))
		}
	}
	return len(common)
}

// countLeadingEquals returns how many items at the start have the same prefix, without its lowest ignoredBits.
func countLeadingEquals(items []item, ignoredBits int) int {
	count := 1
	for count < len(items) && (items[count].Prefix^items[0].Prefix)>>ignoredBits == 0 {
		count++
	}
	return count
}

func countCommonBytes(left, right []byte) int {
	limit, count := min(len(left), len(right)), 0
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := binary.LittleEndian.Uint64(left[count:]) ^ binary.LittleEndian.Uint64(right[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}
