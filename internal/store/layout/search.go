package layout

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"ordex.invalid/ordex.git/internal/base/prefetch"
)

// blockHeadCount heads load together in about the time of one miss in the CPU's caches.
const blockHeadCount = 16

// keyHead is the first 16 bytes of a key, zero-padded. Keys with different heads have the order of those.
type keyHead struct{ high, low uint64 }

func getKeyHead(key []byte) keyHead {
	if len(key) < 8 {
		var padded [8]byte
		copy(padded[:], key)
		return keyHead{high: binary.BigEndian.Uint64(padded[:])}
	}
	// The second load ends at the head's last byte.
	length := min(len(key), 16)
	return keyHead{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[length-8:]) << (8 * (16 - length))}
}

func buildList(extents []Extent) *List {
	list := &List{extents: extents, endHeads: make([]keyHead, len(extents)-1)}
	for index := range list.endHeads {
		list.endHeads[index] = getKeyHead(extents[index].End)
		if index%blockHeadCount == blockHeadCount-1 {
			list.blockHeads = append(list.blockHeads, list.endHeads[index])
		}
	}
	return list
}

// Prefetch loads what every search reads into the CPU's cache.
func (l *List) Prefetch() { prefetch.Slice(l.blockHeads) }

// PrefetchKey loads the rest of what a search for key reads.
func (l *List) PrefetchKey(key []byte) { l.findBlock(getKeyHead(key)) }

// findBlock returns and prefetches the block of endHeads in which head belongs, and the index of its start.
func (l *List) findBlock(head keyHead) (start int, block []keyHead) {
	start = countHeadsBelow(l.blockHeads, head) * blockHeadCount
	block = l.endHeads[start:min(start+blockHeadCount, len(l.endHeads))]
	prefetch.Slice(block)
	return start, block
}

// countHeadsBelow has no branch on head, because scattered keys would mispredict every other one.
func countHeadsBelow(heads []keyHead, head keyHead) (first int) {
	for count := len(heads); count > 0; count /= 2 {
		middle := heads[first+count/2]
		_, borrow := bits.Sub64(middle.low, head.low, 0)
		_, isBelow := bits.Sub64(middle.high, head.high, borrow)
		first += (count - count/2) & -int(isBelow)
	}
	return first
}

// findIndex returns the index of the extent that contains key.
func (l *List) findIndex(key []byte) int {
	head, heads := getKeyHead(key), l.endHeads
	first, block := l.findBlock(head)
	first += countHeadsBelow(block, head)
	if first == len(heads) || heads[first] != head {
		return first
	}
	return first + sort.Search(len(heads)-first, func(index int) bool {
		return heads[first+index] != head || bytes.Compare(key, l.extents[first+index].End) < 0
	})
}
