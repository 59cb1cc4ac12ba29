package readwire

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/base/varint"
)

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
	tagCommit
)

// Header holds what the items of a request share.
type Header struct {
	// ID is opaque to the store, which copies it to the reply.
	ID           uint64
	Timestamp    uint64
	RouteVersion uint64
	// MaxBytes caps the total length of the Data of all results.
	MaxBytes int
	// SpanKeyLimit, unless 0, caps the keys that each span examines, whether or not it returns them.
	SpanKeyLimit int
	Reverse      bool
	// Bulk makes the request yield to all others, and keeps it from displacing cached pages.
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

// Commit tells the store when the transaction that logged one prepare of a group has committed.
// PrepareIndex is at most the request's required index.
type Commit struct {
	GroupID                 uint32
	PrepareIndex, Timestamp uint64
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
	buffer = appendCount(buffer, header.SpanKeyLimit)
	if header.TransactionID != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, header.TransactionID)
		buffer = binary.AppendUvarint(buffer, uint64(header.Sequence))
	}
	return varint.AppendBytes(buffer, header.Program)
}

// AppendCommit names a commit. It follows the header or another commit.
func AppendCommit(buffer []byte, commit Commit) []byte {
	return varint.Append(append(buffer, tagCommit), uint64(commit.GroupID), commit.Timestamp, commit.PrepareIndex)
}

// AppendGroup sets the group of the items that follow. A group may be set more than once.
func AppendGroup(buffer []byte, group Group) []byte {
	return varint.Append(append(buffer, tagGroup), uint64(group.ID), group.RequiredTerm, group.RequiredIndex)
}

// AppendPoint adds a read of one key.
func AppendPoint(buffer, key []byte) []byte {
	return varint.AppendBytes(append(buffer, tagPoint), key)
}

// AppendSpan adds a scan of [start, end).
func AppendSpan(buffer, start, end []byte, rowLimit int) []byte {
	return appendCount(varint.AppendBytes(varint.AppendBytes(append(buffer, tagSpan), start), end), rowLimit)
}

// RequestReader iterates over the items of a request.
type RequestReader struct {
	// Group is the group of the item that Next returned last.
	Group    Group
	input    varint.Reader
	hasGroup bool
	// commits are the commit records.
	commits []byte
}

// Reset decodes the header of message and positions the reader before the first item.
func (r *RequestReader) Reset(message []byte, header *Header) error {
	r.input, r.hasGroup = varint.NewReader(message), false
	input := &r.input
	header.ID = input.ReadFixed64()
	header.Timestamp = input.ReadUint64()
	header.RouteVersion = input.ReadUint64()
	flags := input.ReadFixed8()
	header.Reverse, header.Bulk = flags&flagReverse != 0, flags&flagBulk != 0
	header.MaxBytes = readCount(input)
	header.SpanKeyLimit = readCount(input)
	header.TransactionID, header.Sequence = 0, 0
	if flags&flagTransaction != 0 {
		header.TransactionID = input.ReadFixed64()
		header.Sequence = uint32(input.ReadUint64())
	}
	header.Program = input.ReadBytes()
	records := input.GetRest()
	for skipTag(input, tagCommit) {
		readCommit(input)
	}
	r.commits = records[:len(records)-input.Len()]
	if flags&^allFlags != 0 {
		input.Fail()
	}
	return r.Err()
}

// skipTag consumes the next byte of input if it is tag.
func skipTag(input *varint.Reader, tag byte) bool {
	if input.Len() == 0 || input.GetRest()[0] != tag {
		return false
	}
	input.ReadFixed8()
	return true
}

func readCommit(input *varint.Reader) Commit {
	return Commit{GroupID: input.ReadUint32(), Timestamp: input.ReadUint64(), PrepareIndex: input.ReadUint64()}
}

// FindCommitTimestamp returns the timestamp that the request names for a prepare of the current group, or 0.
func (r *RequestReader) FindCommitTimestamp(prepareIndex uint64) uint64 {
	for input := varint.NewReader(r.commits); skipTag(&input, tagCommit); {
		commit := readCommit(&input)
		if commit.GroupID == r.Group.ID && commit.PrepareIndex == prepareIndex {
			return commit.Timestamp
		}
	}
	return 0
}

// Next decodes the next item. It returns false at the end of the request and on an error.
func (r *RequestReader) Next(item *Item) bool {
	input := &r.input
	for skipTag(input, tagGroup) {
		r.Group = Group{ID: input.ReadUint32(), RequiredTerm: input.ReadUint64(), RequiredIndex: input.ReadUint64()}
		r.hasGroup = true
	}
	if input.Len() == 0 {
		return false
	}
	tag := input.ReadFixed8()
	*item = Item{Start: input.ReadBytes()}
	if tag == tagSpan {
		item.End = input.ReadBytes()
		item.RowLimit = readCount(input)
	}
	if !r.hasGroup || (tag != tagPoint && tag != tagSpan) {
		input.Fail()
	}
	return input.Err() == nil
}

// Err returns ErrMalformed if decoding has failed.
func (r *RequestReader) Err() error {
	if r.input.Err() != nil {
		return ErrMalformed
	}
	return nil
}
