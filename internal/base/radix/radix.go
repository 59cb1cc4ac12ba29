// Package radix is a stable sort of references to records by 64 bits of their keys, from the most significant bit.
package radix

import (
	"math/bits"
	"slices"
)

const (
	// maxDigitBits keeps the counters of a pass in the first-level cache.
	maxDigitBits          = 10
	maxInsertionSortCount = 24
	chunkItemCount        = 128
)

// Item refers to a record. Sort reads only Prefix.
type Item struct {
	Prefix      uint64
	Offset, Tag uint32
}

// Sort orders items by Prefix. scratch is at least as long. recordWork receives the number of items of each step.
func Sort(items, scratch []Item, recordWork func(itemCount int)) {
	sortInto(items, items, scratch[:len(items)], recordWork)
}

// sortInto sorts source by prefix into result. spare is as long, and result is one of the two.
func sortInto(result, source, spare []Item, recordWork func(int)) {
	recordWork(len(source))
	var differingBits, hasInversion uint64
	if len(source) > maxInsertionSortCount {
		previous := source[0].Prefix
		for i := range source {
			_, borrow := bits.Sub64(source[i].Prefix, previous, 0)
			hasInversion |= borrow
			differingBits |= source[i].Prefix ^ previous
			previous = source[i].Prefix
		}
	}
	if hasInversion == 0 {
		sortByInsertion(result, source)
		return
	}
	digitBits := min(bits.Len(uint(len(source))), maxDigitBits)
	var ends [1 << maxDigitBits]uint32
	distribute(spare, source, &ends, max(bits.Len64(differingBits)-digitBits, 0), digitBits, recordWork)
	// One insertion sort covers all small buckets between two large ones.
	var smallStart, start uint32
	for _, end := range ends[:1<<digitBits] {
		if end-start > maxInsertionSortCount {
			sortByInsertion(result[smallStart:start], spare[smallStart:start])
			sortInto(result[start:end], spare[start:end], source[start:end], recordWork)
			smallStart = end
		}
		start = end
	}
	sortByInsertion(result[smallStart:], spare[smallStart:])
}

// distribute orders source by one digit into destination, and sets the end of each digit's bucket.
func distribute(destination, source []Item, ends *[1 << maxDigitBits]uint32, shift, digitBits int, recordWork func(int)) {
	shift &= 63
	mask := uint64(1<<digitBits-1) % uint64(len(ends))
	for i := range source {
		ends[source[i].Prefix>>shift&mask]++
	}
	var start uint32
	for digit, count := range ends[:mask+1] {
		ends[digit] = start
		start += count
	}
	for chunk := range slices.Chunk(source, chunkItemCount) {
		recordWork(len(chunk))
		for _, current := range chunk {
			next := &ends[current.Prefix>>shift&mask]
			destination[*next] = current
			*next++
		}
	}
}

// sortByInsertion accepts the same slice as result and source.
func sortByInsertion(result, source []Item) {
	for target, current := range source {
		for ; target > 0 && result[target-1].Prefix > current.Prefix; target-- {
			result[target] = result[target-1]
		}
		result[target] = current
	}
}
