// Package sortedrun sorts index entries with bounded memory, and encodes sorted entries as compressed blocks.
//
// A bulk job uses it at both ends of its shuffle. A sender fills a Buffer, sorts it, and cuts it into one
// block per partition. A store passes the blocks of a partition to a Sorter, which yields them in key order.
package sortedrun

import (
	"encoding/binary"
	"slices"
)

const (
	// recordHeaderBytes covers the lengths of a key (2 bytes) and of a value (4 bytes).
	recordHeaderBytes = 6
	// itemBytes covers an item and its copy during a sort.
	itemBytes = 32
	// EntryOverheadBytes is the memory that an entry takes in a Buffer, besides its key and value.
	EntryOverheadBytes = recordHeaderBytes + itemBytes
)

// Entry is an index entry.
type Entry struct {
	Key, Value []byte
	// Line identifies the input row in the error about a duplicate key. It is 0 if the key cannot have one.
	Line uint32
}

// item is what a sort moves.
type item struct {
	// prefix is the part of the key that the sort currently compares.
	prefix       uint64
	offset, line uint32
}

// Buffer holds entries in memory that has no pointers for the garbage collector to scan.
type Buffer struct {
	limitBytes     int
	records        []byte
	items, scratch []item
}

// Reset empties b, and makes it full at limitBytes, which is at most 2 GiB.
func (b *Buffer) Reset(limitBytes int) {
	b.limitBytes = limitBytes
	b.Clear()
}

// Clear empties b.
func (b *Buffer) Clear() { b.records, b.items = b.records[:0], b.items[:0] }

// Len returns the number of entries.
func (b *Buffer) Len() int { return len(b.items) }

func (b *Buffer) getSizeBytes() int { return len(b.records) + itemBytes*len(b.items) }

// IsFull reports whether b has reached its limit.
func (b *Buffer) IsFull() bool { return b.getSizeBytes() >= b.limitBytes }

// Add copies an entry, whose key is shorter than 64 KiB.
func (b *Buffer) Add(key, value []byte, line uint32) {
	offset := len(b.records)
	end := offset + recordHeaderBytes + len(key) + len(value)
	// The sort reads whole words, which may end after a key.
	if end+wordBytes > cap(b.records) {
		b.records = slices.Grow(b.records, end+wordBytes-offset+b.chooseGrowth(offset))
	}
	if len(b.items) == cap(b.items) {
		b.items = slices.Grow(b.items, 1+b.chooseGrowth(len(b.items)))
	}
	b.records = b.records[:end]
	record := b.records[offset:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint32(record[2:], uint32(len(value)))
	copy(record[recordHeaderBytes:], key)
	copy(record[recordHeaderBytes+len(key):], value)
	b.items = append(b.items, item{offset: uint32(offset), line: line})
}

// chooseGrowth returns how many elements a full slice gains: many, but no more than its share of the limit.
func (b *Buffer) chooseGrowth(length int) int {
	sizeBytes := max(b.getSizeBytes(), 1)
	return min(7*length, length*max(b.limitBytes-sizeBytes, 0)/sizeBytes)
}

// Get returns the entry at index. It is valid until Reset.
func (b *Buffer) Get(index int) Entry {
	current := b.items[index]
	record := b.records[current.offset:]
	keyEnd := recordHeaderBytes + int(binary.LittleEndian.Uint16(record))
	return Entry{record[recordHeaderBytes:keyEnd], record[keyEnd : keyEnd+int(binary.LittleEndian.Uint32(record[2:]))], current.line}
}

func (b *Buffer) getKey(offset uint32) []byte {
	record := b.records[offset:]
	return record[recordHeaderBytes : recordHeaderBytes+int(binary.LittleEndian.Uint16(record))]
}
