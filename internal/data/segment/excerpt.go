package segment

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// MaxExcerptEntryCount bounds the entries of an Excerpt.
const MaxExcerptEntryCount = 1024

const excerptHeaderLength = 2

// Excerpt holds the first entries of a scan of one file, apart from their pages. It exists only in memory:
//
//	header  u16: the entry count << 1 | 1 if the scan has no further entry
//	entry   the length that its key shares with the previous key or the scan's start, as one byte,
//	        and then the rest of the key and the packed value, each with a varint length
type Excerpt []byte

// CountEntries returns the number of entries, and whether the scan has no others.
func (x Excerpt) CountEntries() (count int, isComplete bool) {
	header := binary.LittleEndian.Uint16(x)
	return int(header >> 1), header&1 != 0
}

// ExcerptLimits bound the result of AppendExcerpt.
type ExcerptLimits struct{ EntryCount, ValueBytes, TotalBytes int }

// AppendExcerpt appends an Excerpt of the first limits.EntryCount entries within the iterator's bounds. It returns false
// if they exceed another limit, or if a page cannot be read.
func (it *Iterator) AppendExcerpt(buffer []byte, isReverse bool, limits ExcerptLimits) (result []byte, isValid bool) {
	fields, start := ^it.options.SkippedFields, len(buffer)
	// Values are packed from the page, so the iterator need not decode them.
	it.options.SkippedFields = AllFields
	seek, step := it.First, it.Next
	if isReverse {
		seek, step = it.Last, it.Prev
	}
	buffer = appendZeros(buffer, excerptHeaderLength)
	it.previousKey = append(it.previousKey[:0], it.options.Start...)
	count, hasEntry := 0, seek()
	for ; hasEntry; hasEntry = step() {
		key := it.Key()
		sharedLength := min(getCommonPrefixLength(key, it.previousKey), 255)
		it.previousKey = append(it.previousKey[:0], key...)
		it.packedValue, isValid = it.page.AppendPackedValue(it.packedValue[:0], it.index, it.row, fields, limits.ValueBytes)
		buffer = varint.AppendBytes(varint.AppendBytes(append(buffer, byte(sharedLength)), key[sharedLength:]), it.packedValue)
		if !isValid || len(buffer)-start > limits.TotalBytes || !it.checkPage() {
			return buffer, false
		}
		if count++; count == limits.EntryCount {
			break
		}
	}
	header := uint16(count << 1)
	if !hasEntry {
		header |= 1
	}
	binary.LittleEndian.PutUint16(buffer[start:], header)
	return buffer, it.err == nil
}

// ExcerptReader iterates over an Excerpt. The zero value is ready for Reset.
type ExcerptReader struct {
	// Key and Value are the current entry, and stay the last one at the end.
	Key, Value []byte
	index      *Index
	unread     []byte
}

// Reset positions r before the first entry of excerpt, which belongs to the file of index and to a scan whose lower bound is start.
func (r *ExcerptReader) Reset(excerpt Excerpt, index *Index, start []byte) {
	r.Key, r.index, r.unread = append(r.Key[:0], start...), index, excerpt[excerptHeaderLength:]
}

// Next moves to the next entry, and reports whether there is one.
func (r *ExcerptReader) Next() bool {
	if len(r.unread) == 0 {
		return false
	}
	suffix, rest := cutBytes(r.unread[1:])
	r.Key = append(r.Key[:r.unread[0]], suffix...)
	packedValue, rest := cutBytes(rest)
	r.Value, r.unread = r.index.AppendUnpackedValue(r.Value[:0], packedValue), rest
	return true
}

// cutBytes splits a result of varint.AppendBytes off data.
func cutBytes(data []byte) (field, rest []byte) {
	length, start := binary.Uvarint(data)
	return data[start:][:length], data[start:][length:]
}
