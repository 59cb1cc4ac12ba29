package encoding

import (
	"bytes"
	"encoding/binary"
)

// The key of an old row in the change log is the row's primary key and one more column: oldRowMarker and a number.
const (
	oldRowMarker = string(rune(tagFixed)) + "old row:"
	// OldRowSuffixLength is the length of that column.
	OldRowSuffixLength = 1 + fixedLength
)

// AppendOldRowSuffix turns a primary key into one that no row has, and that sorts just after it, by number.
func AppendOldRowSuffix(key []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, oldRowMarker...), number)
}

// HasOldRowSuffix reports whether key can be a result of AppendOldRowSuffix.
func HasOldRowSuffix(key []byte) bool {
	return len(key) > OldRowSuffixLength && bytes.HasPrefix(key[len(key)-OldRowSuffixLength:], []byte(oldRowMarker))
}
