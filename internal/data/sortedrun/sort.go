package sortedrun

import (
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
		b.scratch = slices.Grow(b.scratch[:0], cap(b.items))[:len(b.items)]
		b.sortByKey(b.items, 0)
	}
}

// sortByKey sorts items whose keys are equal before depth.
func (b *Buffer) sortByKey(items []item, depth int) {
	common := b.getKey(items[0].offset)[depth:]
	for i := len(items) - 1; i > 0 && len(common) > 0; i-- {
		common = common[:countCommonBytes(common, b.getKey(items[i].offset)[depth:])]
	}
	depth += len(common)
	for i := range items {
		rest := b.getKey(items[i].offset)[depth:]
		paddingMask := ^uint64(0) >> (8 * min(len(rest), prefixKeyBytes))
		items[i].prefix = binary.BigEndian.Uint64(rest[:wordBytes])&^paddingMask | uint64(min(len(rest), wordBytes))
	}
	sortByPrefix(items, b.scratch)
	for len(items) > 1 {
		count := countLeadingEquals(items, 0)
		if count > 1 && byte(items[0].prefix) == wordBytes {
			b.sortByKey(items[:count], depth+prefixKeyBytes)
		}
		items = items[count:]
	}
}

// countLeadingEquals returns how many items at the start have the same prefix, without its lowest ignoredBits.
func countLeadingEquals(items []item, ignoredBits int) int {
	count := 1
	for count < len(items) && (items[count].prefix^items[0].prefix)>>ignoredBits == 0 {
		count++
	}
	return count
}

func sortByPrefix(items, scratch []item) {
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
	sortByDigit(items, scratch, shift, digitBits)
	for shift > 0 && len(items) > 1 {
		count := countLeadingEquals(items, shift)
		if count > 1 {
			sortByPrefix(items[:count], scratch)
		}
		items = items[count:]
	}
}

func sortByDigit(items, scratch []item, shift, digitBits int) {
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
	for _, current := range items {
		next := &counters[current.prefix>>shift&mask]
		scratch[*next] = current
		*next++
	}
	copy(items, scratch)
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
