package readwire

import "encoding/binary"

const (
	flagReverse = 1 << iota
	flagBulk
	flagTransaction
	allFlags = flagReverse | flagBulk | flagTransaction
)

const (
	tagGroup = iota
	tagPoint
	tagSpan
)

const groupRecordBytes = 1 + 4 + 8 + 8

// Header holds what the items of a request share.
type Header struct {
	// ID is opaque to the store, which copies it to the reply.
	ID           uint64
	Timestamp    uint64
	RouteVersion uint64
	// MaxBytes caps the total length of the Data of all results.
	MaxBytes int
	Reverse  bool
	// Bulk keeps the request off the reader goroutine, where it would delay pages.
	Bulk bool
	// TransactionID, unless 0, makes that transaction's intents up to Sequence visible.
	TransactionID uint64
	Sequence      uint32
	// Program is a pushdown program, or empty.
	Program []byte
}

// Group names the group that owns some items, and the log position that the replica must have
// applied: at least the snapshot's required position and the transaction's own last prepare.
type Group struct {
	ID                          uint32
	RequiredTerm, RequiredIndex uint64
}

// Item is a point, or the span [Start, End) within one range.
type Item struct {
	Start []byte
	// End is nil for a point.
	End []byte
	// RowLimit caps the entries that a span returns after filtering. 0 means no cap.
	RowLimit int
}

// AppendHeader begins a request.
func AppendHeader(buffer []byte, header *Header) []byte {
	var flags byte
	if header.Reverse {
		flags |= flagReverse
	}
	if header.Bulk {
		flags |= flagBulk
	}
	if header.TransactionID != 0 {
		flags |= flagTransaction
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, header.ID)
	buffer = binary.AppendUvarint(buffer, header.Timestamp)
	buffer = binary.AppendUvarint(buffer, header.RouteVersion)
	buffer = appendCount(append(buffer, flags), header.MaxBytes)
	if header.TransactionID != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, header.TransactionID)
		buffer = binary.AppendUvarint(buffer, uint64(header.Sequence))
	}
	return appendBytes(buffer, header.Program)
}

// AppendGroup sets the group of the items that follow. A group may be set more than once.
func AppendGroup(buffer []byte, group Group) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, tagGroup), group.ID)
	buffer = binary.LittleEndian.AppendUint64(buffer, group.RequiredTerm)
	return binary.LittleEndian.AppendUint64(buffer, group.RequiredIndex)
}

// AppendPoint adds a read of one key.
func AppendPoint(buffer, key []byte) []byte {
	return appendBytes(append(buffer, tagPoint), key)
}

// AppendSpan adds a scan of [start, end).
func AppendSpan(buffer, start, end []byte, rowLimit int) []byte {
	return appendCount(appendBytes(appendBytes(append(buffer, tagSpan), start), end), rowLimit)
}

// RequestReader iterates over the items of a request.
type RequestReader struct {
	// Group is the group of the item that Next returned last.
	Group    Group
	cursor   cursor
	hasGroup bool
}

// Reset decodes the header of message and positions the reader before the first item.
func (r *RequestReader) Reset(message []byte, header *Header) error {
	r.cursor, r.hasGroup = cursor{data: message}, false
	c := &r.cursor
	header.ID = c.readUint64()
	header.Timestamp = c.readUvarint()
	header.RouteVersion = c.readUvarint()
	flags := c.readByte()
	header.Reverse, header.Bulk = flags&flagReverse != 0, flags&flagBulk != 0
	header.MaxBytes = c.readCount()
	header.TransactionID, header.Sequence = 0, 0
	if flags&flagTransaction != 0 {
		header.TransactionID = c.readUint64()
		header.Sequence = uint32(c.readUvarint())
	}
	header.Program = c.readBytes()
	if flags&^allFlags != 0 {
		c.fail()
	}
	return r.Err()
}

// Next decodes the next item. It returns false at the end of the request and on an error.
func (r *RequestReader) Next(item *Item) bool {
	c := &r.cursor
	for len(c.data) >= groupRecordBytes && c.data[0] == tagGroup {
		r.Group.ID = binary.LittleEndian.Uint32(c.data[1:])
		r.Group.RequiredTerm = binary.LittleEndian.Uint64(c.data[5:])
		r.Group.RequiredIndex = binary.LittleEndian.Uint64(c.data[13:])
		c.data, r.hasGroup = c.data[groupRecordBytes:], true
	}
	if len(c.data) == 0 {
		return false
	}
	tag := c.readByte()
	item.Start, item.End, item.RowLimit = c.readBytes(), nil, 0
	if tag == tagSpan {
		item.End = c.readBytes()
		item.RowLimit = c.readCount()
	}
	if !r.hasGroup || (tag != tagPoint && tag != tagSpan) {
		c.fail()
	}
	return !c.failed
}

// Err returns ErrMalformed if decoding has failed.
func (r *RequestReader) Err() error {
	if r.cursor.failed {
		return ErrMalformed
	}
	return nil
}

// IsBulk reports whether request has Header.Bulk set.
func IsBulk(request []byte) bool {
	c := cursor{data: request}
	c.readUint64()
	c.readUvarint()
	c.readUvarint()
	return c.readByte()&flagBulk != 0
}
