package sortedrun

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	wordBytes = 8
	// An item's prefix has prefixKeyBytes of the key, padded with zeros. Its last byte is the length
	// of the rest of the key, up to wordBytes, so that a key sorts before its extensions.
	prefixKeyBytes = wordBytes - 1
	// maxDigitBits keeps the counters of a radix pass in the first-level cache.
	maxDigitBits          = 10
	maxInsertionSortCount = 24
)

// Sort orders the entries by key. Entries with equal keys keep their order.
//
// It is a radix sort from the most significant bit, on seven bytes of each key at a time. So it reads
// a key about twice, where a comparison sort would take a cache miss in each of 20 comparisons.
func (b *Buffer) Sort() {
	if len(b.items) > 1 {
		b.scratch = slices.Grow(b.scratch[:0], len(b.items))[:len(b.items)]
		b.sortByKey(b.items, 0)
	}
}

// sortByKey sorts items whose keys are equal before depth.
func (b *Buffer) sortByKey(items []item, depth int) {
	common := b.getKey(items[0].offset)[depth:]
	// A guess from a few keys saves a pass over all of them. It is corrected if it was too long.
	for _, index := range [...]int{len(items) / 3, len(items) / 2, len(items) - 1} {
		common = common[:countCommonBytes(common, b.getKey(items[index].offset)[depth:])]
	}
	if commonLength := b.loadPrefixes(items, depth, common); commonLength < len(common) {
		common = common[:commonLength]
		b.loadPrefixes(items, depth, common)
	}
	depth += len(common)
	b.sortByPrefix(items)
	for len(items) > 1 {
		count := countLeadingEquals(items, 0)
		if count > 1 && byte(items[0].prefix) == wordBytes {
			b.sortByKey(items[:count], depth+prefixKeyBytes)
		}
		items = items[count:]
	}
}

// loadPrefixes sets each prefix to the bytes that follow common, which starts at depth. It returns the
// length of the part of common that all keys have. Unless that is all of it, the prefixes are invalid.
func (b *Buffer) loadPrefixes(items []item, depth int, common []byte) int {
	for chunk := range b.iterateChunks(items) {
		b.prefetch(chunk)
		for i := range chunk {
			rest := b.getKey(chunk[i].offset)[depth:]
			if !bytes.HasPrefix(rest, common) {
				common = common[:countCommonBytes(common, rest)]
			}
			rest = rest[len(common):]
			paddingMask := ^uint64(0) >> (8 * min(len(rest), prefixKeyBytes))
			chunk[i].prefix = binary.BigEndian.Uint64(rest[:wordBytes])&^paddingMask | uint64(min(len(rest), wordBytes))
		}
	}
	return len(common)
}

// countLeadingEquals returns how many items at the start have the same prefix, without its lowest ignoredBits.
func countLeadingEquals(items []item, ignoredBits int) int {
	count := 1
	for count < len(items) && (items[count].prefix^items[0].prefix)>>ignoredBits == 0 {
		count++
	}
	return count
}

func (b *Buffer) sortByPrefix(items []item) {
	b.recordWork(len(items))
	if len(items) <= maxInsertionSortCount {
		sortByInsertion(items)
		return
	}
	var differingBits, hasInversion uint64
	for i := 1; i < len(items); i++ {
		_, borrow := bits.Sub64(items[i].prefix, items[i-1].prefix, 0)
		hasInversion |= borrow
		differingBits |= items[i].prefix ^ items[i-1].prefix
	}
	if hasInversion == 0 {
		return
	}
	digitBits := min(bits.Len(uint(len(items))), maxDigitBits)
	shift := max(bits.Len64(differingBits)-digitBits, 0)
	b.sortByDigit(items, shift, digitBits)
	for shift > 0 && len(items) > 1 {
		count := countLeadingEquals(items, shift)
		if count > 1 {
			b.sortByPrefix(items[:count])
		}
		items = items[count:]
	}
}

func (b *Buffer) sortByDigit(items []item, shift, digitBits int) {
	var counters [1 << maxDigitBits]uint32
	shift &= 63
	mask := uint64(1<<digitBits-1) % uint64(len(counters))
	for _, current := range items {
		counters[current.prefix>>shift&mask]++
	}
	var start uint32
	for digit, count := range counters[:mask+1] {
		counters[digit] = start
		start += count
	}
	scratch := b.scratch
	for chunk := range b.iterateChunks(items) {
		for _, current := range chunk {
			next := &counters[current.prefix>>shift&mask]
			scratch[*next] = current
			*next++
		}
	}
	for chunk := range b.iterateChunks(items) {
		scratch = scratch[copy(chunk, scratch):]
	}
}

func sortByInsertion(items []item) {
	for i := 1; i < len(items); i++ {
		current, target := items[i], i
		for ; target > 0 && items[target-1].prefix > current.prefix; target-- {
			items[target] = items[target-1]
		}
		items[target] = current
	}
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
