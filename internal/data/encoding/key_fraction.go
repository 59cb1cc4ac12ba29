package encoding

import (
	"bytes"
	"encoding/binary"
	"math"

	"ordex.invalid/ordex.git/internal/data/types"
)

// InterpolateKey returns how far key lies on the way from first to last, between 0 and 1, by the first column in
// which those two differ. All three are keys of one index.
func InterpolateKey(first, last, key []byte) float64 {
	start := skipBucketHeader(first)
	for {
		end := findColumnEnd(first, start)
		if end < 0 || !bytes.HasPrefix(last, first[:end]) {
			break
		}
		start = end
	}
	var scratch []byte
	var values [3]types.Datum
	for i, source := range [][]byte{first, last, key} {
		end := findColumnEnd(source, start)
		if end < 0 {
			return 1
		}
		values[i] = decodeColumn(source, start, end, false, &scratch)
	}
	sharedLength := 0
	for left, right := values[0].Bytes(), values[1].Bytes(); sharedLength < min(len(left), len(right)) && left[sharedLength] == right[sharedLength]; {
		sharedLength++
	}
	origin := convertToNumber(values[0], sharedLength)
	// The key is assumed to be in the middle of those with its value.
	return min((math.Abs(convertToNumber(values[2], sharedLength)-origin)+0.5)/(math.Abs(convertToNumber(values[1], sharedLength)-origin)+1), 1)
}

// convertToNumber returns a scalar, or the 4 bytes of a string from offset on.
func convertToNumber(value types.Datum, offset int) float64 {
	if !value.IsBytes() {
		return float64(value.Int())
	}
	var digits [4]byte
	copy(digits[:], value.Bytes()[min(offset, len(value.Bytes())):])
	return float64(binary.BigEndian.Uint32(digits[:]))
}
