package layout

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"ordex.invalid/ordex.git/internal/base/prefetch"
)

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
	}
	return list
}

// maxPrefetchedHeadCount heads load together in about the time of the dependent misses of one search.
const maxPrefetchedHeadCount = 512

// Prefetch loads what searches read into the CPU's cache, unless the list is long.
func (l *List) Prefetch() {
	if len(l.endHeads) <= maxPrefetchedHeadCount {
		prefetch.Slice(l.endHeads)
	}
}

// findIndex returns the index of the extent that contains key.
func (l *List) findIndex(key []byte) int {
	head, heads := getKeyHead(key), l.endHeads
	// The search has no branch on the key, because scattered keys would mispredict every other one.
	first := 0
	for count := len(heads); count > 0; count /= 2 {
		middle := heads[first+count/2]
		_, borrow := bits.Sub64(middle.low, head.low, 0)
		_, isBelow := bits.Sub64(middle.high, head.high, borrow)
		first += (count - count/2) & -int(isBelow)
	}
	if first == len(heads) || heads[first] != head {
		return first
	}
	return first + sort.Search(len(heads)-first, func(index int) bool {
		return heads[first+index] != head || bytes.Compare(key, l.extents[first+index].End) < 0
	})
}
