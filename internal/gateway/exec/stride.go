package exec

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

// keyStride is the distance that one reply has advanced a span, with the keys read as numbers. Keys that are
// IDs or times continue at about that rate, so the rest of the span can be divided without knowing its keys.
type keyStride struct {
	// offset is that of the 8 bytes of a key that are read as the number.
	offset int
	// distance is 0 if the keys cannot be compared as numbers.
	distance uint64
	// keyCount is the number of keys that the reply examined, or 0 if there is no stride.
	keyCount, replyBytes int
	// wasLong is set if any reply of the span has had a stride. The last one has none if a range boundary cut it short.
	wasLong bool
}

// strideCarryBytes is the number of bytes before the first difference of two keys into which a multiple of it may carry.
const strideCarryBytes = 2

// measureStride returns the stride of a reply that moved a bound from one key to another.
func measureStride(from, to []byte, keyCount, replyBytes int) keyStride {
	offset := 0
	for offset < min(len(from), len(to)) && from[offset] == to[offset] {
		offset++
	}
	// Numbers of different widths have different tags.
	if offset == min(len(from), len(to)) || encoding.GetPrefixLength(from) != encoding.GetPrefixLength(to) {
		return keyStride{keyCount: keyCount}
	}
	offset = max(offset-strideCarryBytes, 0)
	first, second := readKeyNumber(from, offset), readKeyNumber(to, offset)
	return keyStride{offset: offset, distance: max(first, second) - min(first, second), keyCount: keyCount, replyBytes: replyBytes}
}

func readKeyNumber(key []byte, offset int) uint64 {
	var number [8]byte
	copy(number[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(number[:])
}

// listBoundaries returns, in scan order, at most maxCount keys strictly inside a span that are about partKeyCount keys apart.
func (s keyStride) listBoundaries(start, end []byte, isReverse bool, partKeyCount, maxCount int) (boundaries [][]byte) {
	origin, advance := start, bits.Add64
	if isReverse {
		origin, advance = end, bits.Sub64
	}
	overflow, step := bits.Mul64(s.distance/uint64(s.keyCount), uint64(partKeyCount))
	for number := readKeyNumber(origin, s.offset); overflow == 0 && len(boundaries) < maxCount && s.offset < len(origin); {
		number, overflow = advance(number, step, 0)
		boundary := bytes.Clone(origin)
		copy(boundary[s.offset:], binary.BigEndian.AppendUint64(nil, number))
		if overflow != 0 || bytes.Compare(start, boundary) >= 0 || bytes.Compare(boundary, end) >= 0 || !encoding.HasWholePrefix(boundary) {
			break
		}
		boundaries = append(boundaries, boundary)
		if isReverse {
			end = boundary
		} else {
			start = boundary
		}
	}
	return boundaries
}
