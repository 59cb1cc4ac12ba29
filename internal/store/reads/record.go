package reads

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// maxWholeRowBytes is the packed size up to which a record has all fields, whichever the request needs.
const maxWholeRowBytes = 192

// record is the row cache's value for a point or a span of one file, which all programs share. It is empty if the file lacks
// the point's key. Otherwise it has a varint of its field mask plus 1, which is 0 for all fields, and then its body: the packed
// value of the point, or a segment.Excerpt of the span.
type record []byte

// appendRecord appends a record with all fields if its rows are narrow, and otherwise with fields.
func appendRecord(buffer []byte, fields segment.FieldMask, appendBody func(buffer []byte, fields segment.FieldMask, maxValueBytes int) ([]byte, bool)) ([]byte, bool) {
	result, isValid := appendBody(append(buffer, 0), segment.AllFields, maxWholeRowBytes)
	if isValid {
		return result, true
	}
	return appendBody(binary.AppendUvarint(result[:len(buffer)], uint64(fields+1)), fields, rowcache.MaxRecordBytes)
}

// appendPointRecord appends a record of a row that has at least fields, unless that is too large to cache.
func appendPointRecord(buffer []byte, index *segment.Index, page *segment.Page, row int, fields segment.FieldMask) (result []byte, isValid bool) {
	result, isValid = appendRecord(buffer, fields, func(buffer []byte, fields segment.FieldMask, maxValueBytes int) ([]byte, bool) {
		return page.AppendPackedValue(buffer, index, row, fields, maxValueBytes)
	})
	return result, isValid && page.Err() == nil
}

// split returns no fields for an empty record.
func (r record) split() (fields segment.FieldMask, body []byte) {
	if len(r) == 0 {
		return 0, nil
	}
	header, length := binary.Uvarint(r)
	return segment.FieldMask(header - 1), r[length:]
}

// hasFields reports whether the record answers a request for fields.
func (r record) hasFields(fields segment.FieldMask) bool {
	storedFields, _ := r.split()
	return len(r) == 0 || fields&^storedFields == 0
}
