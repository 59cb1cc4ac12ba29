// Package sortedrun has both ends of a bulk job's shuffle, each with bounded memory. A sender's Partitioner
// collects entries into compact blocks, by partition. A store passes the blocks of one partition to a
// Sorter, which yields their entries in key order.
package sortedrun

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/radix"
)

const (
	// recordHeaderBytes covers the lengths of a key (2 bytes) and of a value (4 bytes).
	recordHeaderBytes = 6
	// itemBytes covers an item and its copy during a sort.
	itemBytes = 32
	// EntryOverheadBytes is the memory that an entry takes in a Sorter, besides its key and value.
	EntryOverheadBytes = recordHeaderBytes + itemBytes
	// slackBytes follow the limit of a Buffer, for the last entry or block. Only touched pages take memory.
	slackBytes = 8 << 20
)

// Entry is an index entry. Its key is shorter than 64 KiB, and its value than 7 MiB.
type Entry struct {
	Key, Value []byte
	// Line identifies the input row in the error about a duplicate key. It is 0 if the key need not be checked.
	Line uint32
	// IsDuplicate is set by a Sorter if the previous entry has the same key.
	IsDuplicate bool
}

// item is what a sort moves. Its Prefix is the part of the key that the sort currently compares, or duplicatePrefix. Its Tag is Entry.Line.
type item = radix.Item

// recordList holds decoded entries.
type recordList struct {
	records      []byte
	items        []item
	decompressed []byte
}

func (l *recordList) clear() { l.records, l.items = l.records[:0], l.items[:0] }

func (l *recordList) getSizeBytes() int { return len(l.records) + itemBytes*len(l.items) }

func (l *recordList) loadEntry(current *item, entry *Entry) {
	start := int(current.Offset)
	header := binary.LittleEndian.Uint64(l.records[start : start+8 : start+8])
	keyStart := start + recordHeaderBytes
	keyEnd := keyStart + int(uint16(header))
	entry.Key = l.records[keyStart:keyEnd]
	entry.Value = l.records[keyEnd : keyEnd+int(uint32(header>>16))]
	entry.Line = current.Tag
	entry.IsDuplicate = current.Prefix == duplicatePrefix
}

func (l *recordList) getKey(offset uint32) []byte {
	keyStart := offset + recordHeaderBytes
	return l.records[keyStart : keyStart+uint32(binary.LittleEndian.Uint16(l.records[offset:keyStart]))]
}

// Buffer is the memory of one Sorter or Partitioner at a time. It is outside the Go heap, where it causes
// neither collections nor copies as it fills.
type Buffer struct {
	// Pause, unless nil, is called after every thousand steps of a sort, so that higher-priority work can run.
	Pause func()

	limitBytes int
	mapping    []byte
	recordList
}

// NewBuffer returns a buffer that is full at limitBytes, which is at most 1 GiB. The caller must close it.
func NewBuffer(limitBytes int) (*Buffer, error) {
	// The items come first. The rest has the records, followed by the copy of the items during a sort.
	itemCount := (limitBytes + slackBytes) / itemBytes
	recordsStart := itemCount * int(unsafe.Sizeof(item{}))
	mapping, err := machine.MapMemory(recordsStart + limitBytes + slackBytes)
	if err != nil {
		return nil, fmt.Errorf("allocate a sort buffer of %d bytes: %w", limitBytes, err)
	}
	items := unsafe.Slice((*item)(unsafe.Pointer(&mapping[0])), itemCount)
	return &Buffer{limitBytes: limitBytes, mapping: mapping, recordList: recordList{records: mapping[recordsStart:][:0], items: items[:0]}}, nil
}

// GetLimitBytes returns the size at which b is full.
func (b *Buffer) GetLimitBytes() int { return b.limitBytes }

// UseHugePages asks for huge pages also on a machine with one core, where their first touch stalls queries.
func (b *Buffer) UseHugePages() { machine.RequestHugePages(b.mapping) }

// Close frees the memory.
func (b *Buffer) Close() {
	// It fails only for memory that is not mapped.
	_ = machine.UnmapMemory(b.mapping)
	*b = Buffer{}
}

// getScratch returns memory for a copy of the items.
func (b *Buffer) getScratch() []item {
	const alignment = int(unsafe.Sizeof(item{}))
	start := (len(b.records)/alignment + 1) * alignment
	b.records = slices.Grow(b.records, (len(b.items)+2)*alignment)
	return unsafe.Slice((*item)(unsafe.Pointer(&b.records[:start+1][start])), len(b.items))
}
