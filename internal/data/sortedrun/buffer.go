// Package sortedrun sorts index entries with bounded memory, and encodes sorted entries as compressed blocks.
//
// A bulk job uses it at both ends of its shuffle. A sender fills a Buffer, sorts it, and cuts it into one
// block per partition. A store passes the blocks of a partition to a Sorter, which yields them in key order.
package sortedrun

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	// recordHeaderBytes covers the lengths of a key (2 bytes) and of a value (4 bytes).
	recordHeaderBytes = 6
	// itemBytes covers an item and its copy during a sort.
	itemBytes = 32
	// EntryOverheadBytes is the memory that an entry takes in a Buffer, besides its key and value.
	EntryOverheadBytes = recordHeaderBytes + itemBytes

	// The records of chunkItemCount items fit the first-level cache.
	chunkItemCount = 128
	pauseItemCount = 1024
)

// Entry is an index entry.
type Entry struct {
	Key, Value []byte
	// Line identifies the input row in the error about a duplicate key. It is 0 if the key need not be checked.
	Line uint32
}

// item is what a sort moves.
type item struct {
	// prefix is the part of the key that the sort currently compares.
	prefix       uint64
	offset, line uint32
}

// Buffer holds entries outside the Go heap, where they cause neither collections nor copies as they grow.
type Buffer struct {
	// Pause, unless nil, is called after every thousand steps of Sort and All, so that higher-priority work can run.
	Pause func()

	limitBytes     int
	mapping        []byte
	records        []byte
	items, scratch []item
	// workCount is the number of items visited since the last pause.
	workCount int
	// prefetched keeps the compiler from dropping the loads of a prefetch.
	prefetched byte
}

// NewBuffer returns a buffer that is full at limitBytes, which is at most 1 GiB. The caller must close it.
func NewBuffer(limitBytes int) (*Buffer, error) {
	// Only touched pages take memory. If the last row overshoots the limit by more than the slack, it moves to the heap.
	const slackBytes = 8 << 20
	itemCount := (limitBytes + slackBytes) / itemBytes
	mapping, err := machine.MapMemory(itemCount*itemBytes + limitBytes + slackBytes)
	if err != nil {
		return nil, fmt.Errorf("allocate a sort buffer of %d bytes: %w", limitBytes, err)
	}
	items := unsafe.Slice((*item)(unsafe.Pointer(&mapping[0])), 2*itemCount)
	return &Buffer{
		limitBytes: limitBytes, mapping: mapping, records: mapping[itemCount*itemBytes:][:0],
		items: items[:0:itemCount], scratch: items[itemCount:],
	}, nil
}

// Close frees the memory.
func (b *Buffer) Close() {
	// It fails only for memory that is not mapped.
	_ = machine.UnmapMemory(b.mapping)
	*b = Buffer{}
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
	b.records = slices.Grow(b.records, end+wordBytes-offset)[:end]
	record := b.records[offset:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint32(record[2:], uint32(len(value)))
	copy(record[recordHeaderBytes:], key)
	copy(record[recordHeaderBytes+len(key):], value)
	b.items = append(b.items, item{offset: uint32(offset), line: line})
}

// All yields the entries from index start up to end.
func (b *Buffer) All(start, end int) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for chunk := range b.iterateChunks(b.items[start:end]) {
			b.prefetch(chunk)
			for _, current := range chunk {
				if !yield(b.getEntry(current)) {
					return
				}
			}
		}
	}
}

// iterateChunks divides a pass over items into chunks, between which it may pause.
func (b *Buffer) iterateChunks(items []item) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		for start := 0; start < len(items); start += chunkItemCount {
			chunk := items[start:min(start+chunkItemCount, len(items))]
			b.recordWork(len(chunk))
			if !yield(chunk) {
				return
			}
		}
	}
}

func (b *Buffer) recordWork(itemCount int) {
	b.workCount += itemCount
	if b.workCount >= pauseItemCount && b.Pause != nil {
		b.workCount = 0
		b.Pause()
	}
}

// prefetch touches the records of a chunk, which are scattered once they are sorted, so that their cache misses overlap.
func (b *Buffer) prefetch(chunk []item) {
	const cacheLineBytes = 64
	var sum byte
	for _, current := range chunk {
		sum += b.records[current.offset] + b.records[min(int(current.offset)+cacheLineBytes, len(b.records)-1)]
	}
	b.prefetched = sum
}

// GetKey returns the key at index.
func (b *Buffer) GetKey(index int) []byte { return b.getKey(b.items[index].offset) }

func (b *Buffer) getEntry(current item) Entry {
	record := b.records[current.offset:]
	keyEnd := recordHeaderBytes + int(binary.LittleEndian.Uint16(record))
	return Entry{record[recordHeaderBytes:keyEnd], record[keyEnd : keyEnd+int(binary.LittleEndian.Uint32(record[2:]))], current.line}
}

func (b *Buffer) getKey(offset uint32) []byte {
	record := b.records[offset:]
	return record[recordHeaderBytes : recordHeaderBytes+int(binary.LittleEndian.Uint16(record))]
}
