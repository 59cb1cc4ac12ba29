package reads

import (
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// The bits of a set of record kinds.
const (
	pointRecords uint32 = 1 << iota
	forwardSpanRecords
	reverseSpanRecords
	allRecords = pointRecords | forwardSpanRecords | reverseSpanRecords
)

// recordKinds has the kinds of records that the row cache has ever taken, by index ID modulo its length. Most indexes are read
// in one way, so a recordScan can skip most of its lookups.
type recordKinds [1024]atomic.Uint32

func (k *recordKinds) getKinds(key []byte) *atomic.Uint32 {
	return &k[encoding.GetIndexID(key)%uint32(len(k))]
}

func (k *recordKinds) addItem(item *readwire.Item, isReverse bool) {
	kind := forwardSpanRecords
	if item.End == nil {
		kind = pointRecords
	} else if isReverse {
		kind = reverseSpanRecords
	}
	if kinds := k.getKinds(item.Start); kinds.Load()&kind == 0 {
		kinds.Or(kind)
	}
}
