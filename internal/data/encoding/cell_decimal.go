package encoding

import (
	"bytes"
	"encoding/binary"
)

// A numeric field has PostgreSQL's binary format: four 16-bit header words (digit count, weight, sign
// and scale), then base-10000 digits. Its tag is that of text, so it is recognized by content.
const (
	decimalHeaderLength  = 8
	decimalBase          = 10000
	decimalSignNegative  = 0x4000
	maxDecimalScale      = 12
	maxDecimalDigitCount = 4
)

// decimalPadding[scale%4] extends a fraction of scale decimal digits to whole base-10000 digits.
var decimalPadding = [4]uint64{1, 1000, 100, 10}

// parseDecimal returns the arguments for which appendDecimal produces exactly data, if there are any.
// A text or bytea field that matches by coincidence is therefore restored correctly too. data has at
// least decimalHeaderLength bytes.
func parseDecimal(data []byte) (scaled int64, scale int, ok bool) {
	if len(data) != decimalHeaderLength+2*int(data[1]) || data[7] > maxDecimalScale {
		return 0, 0, false
	}
	scale = int(data[7])
	digitCount := int(int16(binary.BigEndian.Uint16(data[2:]))) + 1 + (scale+3)/4
	if digitCount > maxDecimalDigitCount {
		return 0, 0, false
	}
	for index := range digitCount {
		scaled *= decimalBase
		if index < int(data[1]) {
			scaled += int64(binary.BigEndian.Uint16(data[decimalHeaderLength+2*index:]))
		}
	}
	scaled /= int64(decimalPadding[scale%4])
	if data[4] != 0 {
		scaled = -scaled
	}
	var scratch [32]byte
	return scaled, scale, bytes.Equal(appendDecimal(scratch[:0], scaled, scale), data)
}

// appendDecimal appends the numeric with the value scaled / 10^scale.
func appendDecimal(buffer []byte, scaled int64, scale int) []byte {
	var sign, weight, digitCount, trailingZeroCount int
	if scaled < 0 {
		sign, scaled = decimalSignNegative, -scaled
	}
	var digits [5]uint16 // least significant first
	for magnitude := uint64(scaled) * decimalPadding[scale%4]; magnitude > 0; magnitude /= decimalBase {
		digits[digitCount] = uint16(magnitude % decimalBase)
		weight = digitCount - (scale+3)/4
		digitCount++
	}
	for trailingZeroCount < digitCount && digits[trailingZeroCount] == 0 {
		trailingZeroCount++
	}
	for _, word := range [...]int{digitCount - trailingZeroCount, weight, sign, scale} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(word))
	}
	for index := digitCount - 1; index >= trailingZeroCount; index-- {
		buffer = binary.BigEndian.AppendUint16(buffer, digits[index])
	}
	return buffer
}
