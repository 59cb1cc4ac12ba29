package transaction

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// minRadixWrites is the number of writes below which comparisons are cheaper than a radix pass.
const minRadixWrites = 48

// compareWrites orders writes by key, and then by the order of their calls.
func (b *writeBuffer) compareWrites(x, y *bufferedWrite) int {
	if x.keyPrefix[0] != y.keyPrefix[0] {
		return cmp.Compare(x.keyPrefix[0], y.keyPrefix[0])
	}
	if x.keyPrefix[1] != y.keyPrefix[1] {
		return cmp.Compare(x.keyPrefix[1], y.keyPrefix[1])
	}
	return cmp.Or(bytes.Compare(b.getKey(x), b.getKey(y)), cmp.Compare(x.offset, y.offset))
}

// sortWrites is a most-significant-byte radix sort on the key prefixes. Each pass is stable, so the keys of a
// load, which often ascend within an index or a hash bucket, need no work beyond that separation. scratch is
// nil, or has at least the length of writes.
func (b *writeBuffer) sortWrites(writes, scratch []bufferedWrite) {
	sortedCount := 1
	for sortedCount < len(writes) && b.compareWrites(&writes[sortedCount-1], &writes[sortedCount]) < 0 {
		sortedCount++
	}
	if sortedCount >= len(writes) {
		return
	}
	word, shift, isFound := findFirstDifference(writes)
	if !isFound || len(writes) < minRadixWrites {
		slices.SortFunc(writes, func(x, y bufferedWrite) int { return b.compareWrites(&x, &y) })
		return
	}
	if scratch == nil {
		scratch = make([]bufferedWrite, len(writes))
	}
	var offsets [256]int32
	for i := range writes {
		offsets[byte(writes[i].keyPrefix[word]>>shift)]++
	}
	total := int32(0)
	for digit, count := range offsets {
		offsets[digit], total = total, total+count
	}
	for i := range writes {
		offset := &offsets[byte(writes[i].keyPrefix[word]>>shift)]
		scratch[*offset] = writes[i]
		*offset++
	}
	copy(writes, scratch)
	start := int32(0)
	for _, end := range offsets {
		if end-start > 1 {
			b.sortWrites(writes[start:end], scratch)
		}
		start = end
	}
}

// findFirstDifference locates the 8 bits that begin with the first in which the key prefixes differ.
func findFirstDifference(writes []bufferedWrite) (word, shift int, isFound bool) {
	var differences [2]uint64
	for i := range writes {
		differences[0] |= writes[i].keyPrefix[0] ^ writes[0].keyPrefix[0]
		differences[1] |= writes[i].keyPrefix[1] ^ writes[0].keyPrefix[1]
	}
	if differences[0] == 0 {
		word = 1
	}
	return word, max(bits.Len64(differences[word])-8, 0), differences[word] != 0
}
