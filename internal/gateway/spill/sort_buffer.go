package spill

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/radix"
)

const (
	// itemBytes covers an item and its copy during a sort.
	itemBytes = 2 * int(unsafe.Sizeof(radix.Item{}))
	// A prefix has prefixKeyBytes of a key, padded with zeros, and then their number, plus 1 if the key goes on.
	prefixKeyBytes = 7
	// Keys that agree in their first maxRadixDepth bytes, and fewer than minRadixCount keys, are sorted by comparisons.
	maxRadixDepth, minRadixCount = 10 * prefixKeyBytes, 4
)

// getPrefix returns a number that orders keys as their first prefixKeyBytes do.
func getPrefix(key []byte) uint64 {
	var word uint64
	if cap(key) >= integerBytes {
		word = binary.BigEndian.Uint64(key[:integerBytes])
	} else {
		var padded [integerBytes]byte
		copy(padded[:], key)
		word = binary.BigEndian.Uint64(padded[:])
	}
	return word&^(^uint64(0)>>(8*min(len(key), prefixKeyBytes)&63)) | uint64(min(len(key), prefixKeyBytes+1))
}

func hasMoreBytes(prefix uint64) bool { return byte(prefix) == prefixKeyBytes+1 }

// sortBuffer holds the records of one run before they are sorted. The Offset of an item is that of its record.
type sortBuffer struct {
	records        []byte
	items, scratch []radix.Item
	maxRecordBytes int
}

func (b *sortBuffer) getCapacityBytes() int { return cap(b.records) + cap(b.items)*itemBytes }
func (b *sortBuffer) getUsedBytes() int     { return len(b.records) + len(b.items)*itemBytes }

func (b *sortBuffer) hasCapacity(recordBytes int) bool {
	return len(b.items) < cap(b.items) && recordBytes <= cap(b.records)-len(b.records)
}

// resize divides capacityBytes, which suffice for one more record of recordBytes, between records and items as they are used so far.
func (b *sortBuffer) resize(capacityBytes, recordBytes int) {
	itemCount := (len(b.items) + 1) * capacityBytes / (b.getUsedBytes() + recordBytes + itemBytes)
	b.records = append(make([]byte, 0, capacityBytes-itemCount*itemBytes), b.records...)
	b.items, b.scratch = append(make([]radix.Item, 0, itemCount), b.items...), nil
}

func (b *sortBuffer) add(key, value []byte) {
	offset := len(b.records)
	b.items = append(b.items, radix.Item{Prefix: getPrefix(key), Offset: uint32(offset)})
	b.records = appendRecord(b.records, key, value)
	b.maxRecordBytes = max(b.maxRecordBytes, len(b.records)-offset)
}

func (b *sortBuffer) getRecord(item radix.Item) (record, key, value []byte) {
	data := b.records[item.Offset:]
	keyStart, valueStart, end := parseHeader(data)
	return data[:end], data[keyStart:valueStart], data[valueStart:end]
}

func (b *sortBuffer) getKey(item radix.Item) []byte {
	_, key, _ := b.getRecord(item)
	return key
}

// sort orders the items by key. Equal ones keep their order.
func (b *sortBuffer) sort() {
	if b.scratch == nil {
		b.scratch = make([]radix.Item, cap(b.items))
	}
	b.sortFrom(b.items, 0)
}

// sortFrom orders items whose keys are equal before depth, and whose prefixes start there.
func (b *sortBuffer) sortFrom(items []radix.Item, depth int) {
	radix.Sort(items, b.scratch, func(int) {})
	depth += prefixKeyBytes
	for len(items) > 1 {
		count := 1
		for count < len(items) && items[count].Prefix == items[0].Prefix {
			count++
		}
		switch tied := items[:count]; {
		case count == 1 || !hasMoreBytes(tied[0].Prefix):
		case count < minRadixCount || depth >= maxRadixDepth:
			slices.SortStableFunc(tied, func(left, right radix.Item) int {
				return bytes.Compare(b.getKey(left)[depth:], b.getKey(right)[depth:])
			})
		default:
			for i, item := range tied {
				tied[i].Prefix = getPrefix(b.getKey(item)[depth:])
			}
			b.sortFrom(tied, depth)
		}
		items = items[count:]
	}
}

func (b *sortBuffer) clear() { b.records, b.items, b.maxRecordBytes = b.records[:0], b.items[:0], 0 }
