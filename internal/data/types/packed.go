package types

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// The packed form of a Datum is compact and self-delimiting without a type. Row values, arrays
// and pushed-down operands use it, so it is a stored format. It starts with one tag byte:
const (
	packedNull = 0x00
	// Tags 0x01 to 0x08 precede a scalar of that many little-endian bytes, to be sign-extended.
	packedWidestScalar = 0x08
	// packedLongBytes precedes a varint length and the bytes.
	packedLongBytes = 0x09
	// Tags from packedSmallScalar are the scalars 0 to 53.
	packedSmallScalar = 0x0a
	// Tags from packedShortBytes precede 0 to 191 bytes.
	packedShortBytes = 0x40
)

// AppendPacked appends the packed form of d.
func (d Datum) AppendPacked(buffer []byte) []byte {
	switch {
	case d.IsNull():
		return append(buffer, packedNull)
	case d.IsBytes():
		return append(AppendPackedLength(buffer, int(d.bits)), d.Bytes()...)
	}
	return AppendPackedScalar(buffer, d.Int())
}

// AppendPackedLength appends the part of the packed form that precedes a string of length bytes.
func AppendPackedLength(buffer []byte, length int) []byte {
	if length <= 0xff-packedShortBytes {
		return append(buffer, packedShortBytes+byte(length))
	}
	return binary.AppendUvarint(append(buffer, packedLongBytes), uint64(length))
}

// AppendPackedScalar appends the packed form of the scalar with the bits of value.
func AppendPackedScalar(buffer []byte, value int64) []byte {
	if uint64(value) < packedShortBytes-packedSmallScalar {
		return append(buffer, packedSmallScalar+byte(value))
	}
	width := bits.Len64(uint64(value^value>>63))/8 + 1
	end := len(buffer) + 1 + width
	return binary.LittleEndian.AppendUint64(append(buffer, byte(width)), uint64(value))[:end]
}

// GetPackedScalarLength returns the number of bytes that AppendPackedScalar appends.
func GetPackedScalarLength(value int64) int {
	if uint64(value) < packedShortBytes-packedSmallScalar {
		return 1
	}
	return bits.Len64(uint64(value^value>>63))>>3 + 2
}

// ReadPacked decodes the packed value at data[offset:] and returns the offset after it, or a
// negative offset if the value is truncated. The result points into data.
func ReadPacked(data []byte, offset int) (value Datum, next int) {
	if uint(offset) >= uint(len(data)) {
		return Null, -1
	}
	tag := int(data[offset])
	offset++
	switch {
	case tag >= packedShortBytes:
		return readBytes(data, offset, uint64(tag-packedShortBytes))
	case tag >= packedSmallScalar:
		return NewInt(int64(tag - packedSmallScalar)), offset
	case tag == packedNull:
		return Null, offset
	case tag <= packedWidestScalar:
		next = offset + tag
		if next > len(data) {
			return Null, -1
		}
		var word uint64
		if next >= 8 {
			// One load that ends at the scalar's last byte replaces a loop over its bytes.
			word = binary.LittleEndian.Uint64(data[next-8:])
		} else {
			for _, octet := range data[offset:next] {
				word = word>>8 | uint64(octet)<<56
			}
		}
		return NewInt(int64(word) >> (uint(64-8*tag) & 63)), next
	}
	length, lengthWidth := binary.Uvarint(data[offset:])
	if lengthWidth <= 0 {
		return Null, -1
	}
	return readBytes(data, offset+lengthWidth, length)
}

// UnpackInto decodes consecutive packed values from data[offset:] into row[slots[0]], row[slots[1]]
// and so on, skipping those with a negative slot. It returns how many values data has, up to
// len(slots), or -1 if one is truncated.
//
// It is the inner loop of every scan, so it repeats the common cases of ReadPacked without a call.
func UnpackInto(row []Datum, slots []int, data []byte, offset int) int {
	for index, slot := range slots {
		if uint(offset) >= uint(len(data)) {
			return index
		}
		var value Datum
		tag := int(data[offset])
		if length := tag - packedShortBytes; length > 0 && offset+length < len(data) {
			value, offset = Datum{pointer: &data[offset+1], bits: uint64(length)}, offset+1+length
		} else if uint(tag-1) < packedWidestScalar && offset+9 <= len(data) {
			shift := uint(64-8*tag) & 63
			value, offset = NewInt(int64(binary.LittleEndian.Uint64(data[offset+1:offset+9]))<<shift>>shift), offset+1+tag
		} else {
			value, offset = ReadPacked(data, offset)
			if offset < 0 {
				return -1
			}
		}
		if slot >= 0 {
			row[slot] = value
		}
	}
	return len(slots)
}

func readBytes(data []byte, offset int, length uint64) (value Datum, next int) {
	if length > uint64(len(data)-offset) {
		return Null, -1
	}
	return NewBytes(data[offset : offset+int(length)]), offset + int(length)
}

// viewString returns data as a string without copying. The string must not outlive the call.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
