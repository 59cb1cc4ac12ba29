package disk

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Space is the part of the key space that one group uses for one kind of data.
type Space struct {
	GroupID uint32
	Kind    byte
}

// MaxTimestamp sorts before every other version of a key.
const MaxTimestamp = math.MaxUint64

const (
	spaceBytes = 4 + 1
	// trailerBytes is the inverted timestamp and the suffix length that end a versioned key.
	trailerBytes = 8 + 2
	// suffixMarker keeps the last byte of a versioned key distinct from the sentinel.
	suffixMarker = 0x8000
)

// MaxKeyBytes is the length of the longest key or bound whose suffix length can be encoded.
const MaxKeyBytes = suffixMarker - 1 - trailerBytes

func (s Space) appendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, s.GroupID), s.Kind)
}

// appendRecordKey appends the Pebble key of an unversioned record.
func (s Space) appendRecordKey(buffer, name []byte) []byte {
	return append(append(s.appendTo(buffer), name...), 0)
}

// appendVersionKey appends the Pebble key of one version of key.
func (s Space) appendVersionKey(buffer, key []byte, timestamp uint64) []byte {
	prefixLength := encoding.GetPrefixLength(key)
	buffer = append(s.appendRecordKey(buffer, key[:prefixLength]), key[prefixLength:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, ^timestamp)
	return binary.LittleEndian.AppendUint16(buffer, suffixMarker|uint16(len(key)-prefixLength+trailerBytes))
}

// appendBound appends a Pebble key below all versions of key and above those of smaller keys.
func (s Space) appendBound(buffer, key []byte) []byte {
	return s.appendVersionKey(buffer, key, MaxTimestamp)
}

// appendEnd appends the bound of end, or the end of the space if end is nil.
func (s Space) appendEnd(buffer, end []byte) []byte {
	if end == nil {
		return Space{s.GroupID, s.Kind + 1}.appendRecordKey(buffer, nil)
	}
	return s.appendBound(buffer, end)
}

// getGroupSpan returns the bounds of all spaces of a group.
func getGroupSpan(groupID uint32) pebble.KeyRange {
	return pebble.KeyRange{
		Start: Space{groupID, 0}.appendRecordKey(nil, nil),
		End:   Space{groupID, math.MaxUint8}.appendRecordKey(nil, nil),
	}
}

// appendUserKey appends the key that a versioned Pebble key encodes.
func appendUserKey(buffer, encoded []byte) []byte {
	split := splitKey(encoded)
	return append(append(buffer, encoded[spaceBytes:split-1]...), encoded[split:len(encoded)-trailerBytes]...)
}

func getTimestamp(encoded []byte) uint64 {
	return ^binary.BigEndian.Uint64(encoded[len(encoded)-trailerBytes:])
}

// isSameUserKey reports whether two versioned Pebble keys differ at most in their timestamps.
func isSameUserKey(a, b []byte) bool {
	length := len(a)
	return length == len(b) && bytes.Equal(a[:length-trailerBytes], b[:length-trailerBytes])
}

// isVersionOf reports whether a versioned Pebble key encodes key. Consecutive keys of a scan nearly
// always differ in their last byte, so that is compared first.
func isVersionOf(encoded, key []byte) bool {
	if len(encoded) != spaceBytes+len(key)+1+trailerBytes {
		return false
	}
	split, end := splitKey(encoded), len(encoded)-trailerBytes
	last := end - 1
	if split == end {
		last--
	}
	prefixLength := split - 1 - spaceBytes
	return encoded[last] == key[len(key)-1] && bytes.Equal(encoded[spaceBytes:split-1], key[:prefixLength]) && bytes.Equal(encoded[split:end], key[prefixLength:])
}

// splitKey returns the length of the Pebble prefix, which includes the sentinel.
func splitKey(key []byte) int {
	length := len(key)
	if length == 0 || key[length-1] == 0 {
		return length
	}
	if key[length-1] == chunkMarker {
		if length -= chunkTrailerBytes; key[length-1] == 0 {
			return length
		}
	}
	return length - int(binary.LittleEndian.Uint16(key[length-2:])&^suffixMarker)
}

// isValidKey reports whether the comparer can order key, which comes from another process.
func isValidKey(key []byte) bool {
	if len(key) > spaceBytes {
		key, _ = cutChunkTrailer(key)
	}
	if len(key) <= spaceBytes || key[spaceBytes-1] == math.MaxUint8 || isChunkKey(key) {
		return false
	}
	split := splitKey(key)
	return split > spaceBytes && key[split-1] == 0 && (split == len(key) || split <= len(key)-trailerBytes)
}

func compareSuffixes(a, b []byte) int {
	if isChunkKey(a) || isChunkKey(b) {
		return compareChunkSuffixes(a, b)
	}
	if len(a) == len(b) || len(a) == 0 || len(b) == 0 {
		return bytes.Compare(a, b)
	}
	return bytes.Compare(a[:len(a)-trailerBytes], b[:len(b)-trailerBytes])
}

func compareKeys(a, b []byte) int {
	splitA, splitB := splitKey(a), splitKey(b)
	if splitA == splitB && len(a) == len(b) && isChunkKey(a) == isChunkKey(b) {
		return bytes.Compare(a, b)
	}
	if order := bytes.Compare(a[:splitA], b[:splitB]); order != 0 {
		return order
	}
	return compareSuffixes(a[splitA:], b[splitB:])
}

// appendSeparator appends a key in [a, b), without a suffix where one exists.
func appendSeparator(buffer, a, b []byte) []byte {
	prefixA, prefixB := a[:splitKey(a)], b[:splitKey(b)]
	if !bytes.Equal(prefixA, prefixB) {
		separator := append(append(buffer, prefixA...), 0)
		if bytes.Compare(separator[len(buffer):], prefixB) < 0 {
			return separator
		}
	}
	return append(buffer, a...)
}

var comparer = &pebble.Comparer{
	// Pebble refuses to open a directory that was written under another name.
	Name:                 "ordex.keys.v1",
	Split:                splitKey,
	Compare:              compareKeys,
	ComparePointSuffixes: compareSuffixes,
	CompareRangeSuffixes: compareSuffixes,
	Equal:                bytes.Equal,
	Separator:            appendSeparator,
	AbbreviatedKey: func(key []byte) uint64 {
		return pebble.DefaultComparer.AbbreviatedKey(key[:splitKey(key)])
	},
	Successor: func(buffer, key []byte) []byte {
		return append(append(buffer, key[:splitKey(key)]...), 0)
	},
	ImmediateSuccessor: func(buffer, prefix []byte) []byte { return append(append(buffer, prefix...), 0) },
	FormatKey:          pebble.DefaultComparer.FormatKey,
}
