package rangemap

import (
	"bytes"
	"encoding/binary"
	"errors"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

var errMalformedEdits = errors.New("malformed range edits")

// AppendEdits appends sorted edits to buffer. Each key omits the prefix that it shares with the previous one.
func AppendEdits(buffer []byte, edits []Edit) []byte {
	var previous []byte
	for _, edit := range edits {
		buffer = appendEdit(buffer, previous, edit)
		previous = edit.Start
	}
	return buffer
}

// AppendTo appends the encoded edits that build m from an empty map.
func (m Map) AppendTo(buffer []byte) []byte {
	var previous []byte
	for current := range m.All() {
		buffer = appendEdit(buffer, previous, Edit{Start: current.Start, GroupID: current.GroupID})
		previous = current.Start
	}
	return buffer
}

func appendEdit(buffer, previous []byte, edit Edit) []byte {
	shared := 0
	for shared < min(len(previous), len(edit.Start)) && previous[shared] == edit.Start[shared] {
		shared++
	}
	buffer = binary.AppendUvarint(buffer, uint64(edit.GroupID))
	buffer = binary.AppendUvarint(buffer, uint64(shared))
	buffer = binary.AppendUvarint(buffer, uint64(len(edit.Start)-shared))
	return append(buffer, edit.Start[shared:]...)
}

// DecodeEdits returns the edits in data, after checking that they are valid input for Apply.
func DecodeEdits(data []byte) ([]Edit, error) {
	var edits []Edit
	var previous, keys []byte
	for input := varint.NewReader(data); input.Len() > 0; {
		groupID, shared, suffix := input.ReadUint32(), input.ReadAtMost(uint64(len(previous))), input.ReadBytes()
		if input.Err() != nil {
			return nil, errMalformedEdits
		}
		offset := len(keys)
		keys = append(append(keys, previous[:shared]...), suffix...)
		key := keys[offset:len(keys):len(keys)]
		if len(key) < encoding.IndexIDLength || bytes.Compare(previous, key) >= 0 {
			return nil, errMalformedEdits
		}
		edits = append(edits, Edit{Start: key, GroupID: groupID})
		previous = key
	}
	return edits, nil
}
