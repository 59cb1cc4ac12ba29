// Package rangemap maps keys to the groups that own them.
//
// A Map is immutable: Apply returns a new map that shares all untouched chunks with the old one, so
// meta and the gateways publish versions without locks. A chunk holds a few hundred range starts in
// pointer-free arrays, about 30 bytes a range. A range ends where the next begins, or with its index.
package rangemap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Range is the key interval [Start, End) and its owner. The keys must not be modified.
type Range struct {
	Start, End []byte
	GroupID    uint32
}

// Contains reports whether key lies in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Map holds the ranges of every index. The zero value is empty.
type Map struct {
	indexes map[uint32]*Index
}

// Edit makes a range of GroupID begin at Start. With GroupID 0 it removes the boundary at Start, which
// merges two ranges, or removes the whole index if Start is the first key of the index.
type Edit struct {
	Start   []byte
	GroupID uint32
}

// GetIndexStart returns the first key of an index.
func GetIndexStart(indexID uint32) []byte { return binary.BigEndian.AppendUint32(nil, indexID) }

// GetIndex returns the ranges of an index, or nil if it has none.
func (m Map) GetIndex(indexID uint32) *Index { return m.indexes[indexID] }

// Find returns the range that contains key.
func (m Map) Find(key []byte) (Range, bool) {
	if len(key) < encoding.IndexIDLength {
		return Range{}, false
	}
	index := m.indexes[encoding.GetIndexID(key)]
	if index == nil {
		return Range{}, false
	}
	return index.Find(key), true
}

// ListIndexIDs returns the IDs of all indexes in ascending order.
func (m Map) ListIndexIDs() []uint32 { return slices.Sorted(maps.Keys(m.indexes)) }

// Len returns the number of ranges.
func (m Map) Len() int {
	count := 0
	for _, index := range m.indexes {
		count += index.Len()
	}
	return count
}

// All yields every range in key order.
func (m Map) All() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for _, indexID := range m.ListIndexIDs() {
			for current := range m.indexes[indexID].All() {
				if !yield(current) {
					return
				}
			}
		}
	}
}

// Clip yields the parts of ranges within [start, end), up to the end of the index of start.
func (m Map) Clip(start, end []byte) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		if _, found := m.Find(start); !found || bytes.Compare(start, end) >= 0 {
			return
		}
		for part := range m.indexes[encoding.GetIndexID(start)].From(start) {
			if bytes.Compare(part.Start, start) < 0 {
				part.Start = start
			}
			isLast := bytes.Compare(part.End, end) >= 0
			if isLast {
				part.End = end
			}
			if !yield(part) || isLast {
				return
			}
		}
	}
}

// Apply returns the map after edits, which are in strictly ascending key order. The edits of a new
// index begin with its first key; other edits of an unknown index are ignored.
func (m Map) Apply(edits []Edit) Map {
	if len(edits) == 0 {
		return m
	}
	indexes := make(map[uint32]*Index, len(m.indexes)+1)
	maps.Copy(indexes, m.indexes)
	for len(edits) > 0 {
		indexID := encoding.GetIndexID(edits[0].Start)
		count := 1
		for count < len(edits) && encoding.GetIndexID(edits[count].Start) == indexID {
			count++
		}
		isFirstKey := len(edits[0].Start) == encoding.IndexIDLength
		switch index := indexes[indexID]; {
		case isFirstKey && edits[0].GroupID == 0:
			delete(indexes, indexID)
		case index != nil:
			indexes[indexID] = index.apply(edits[:count])
		case isFirstKey:
			indexes[indexID] = newIndex(indexID, buildChunks(nil, mergeEdits(&chunk{}, edits[:count])))
		}
		edits = edits[count:]
	}
	return Map{indexes: indexes}
}

// SortEdits puts edits in the order that Apply requires.
func SortEdits(edits []Edit) {
	slices.SortFunc(edits, func(a, b Edit) int { return bytes.Compare(a.Start, b.Start) })
}
