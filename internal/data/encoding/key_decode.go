package encoding

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// DecodeKeyColumns sets row[column.Column] for those of columns that are not lossy. key starts with their encodings.
func DecodeKeyColumns(row []types.Datum, columns []KeyColumn, key []byte, scratch *[]byte) {
	start := 0
	for i := range columns {
		column := &columns[i]
		end := findTypedColumnEnd(key, start, column.getRawLength())
		if !column.IsLossy() {
			row[column.Column] = decodeColumn(key, start, end, column.isEscaped(), scratch)
		}
		start = end
	}
}

// decodeColumn decodes the column key[start:end], as findColumnEnd delimits it. isEscaped is set
// for bytea. The result points into key, or into *scratch if the bytes must be transformed.
func decodeColumn(key []byte, start, end int, isEscaped bool, scratch *[]byte) types.Datum {
	mask := getDirectionMask(key[start])
	tag := key[start] ^ mask
	switch {
	case tag == tagNullFirst:
		return types.Null
	case tag > tagGreatestInteger:
		if tag == tagTerminated {
			end--
		}
		return decodeBytes(key[start+1:end], mask, isEscaped, scratch)
	case end == start+1:
		return types.NewInt(int64(tag - tagSmallInteger))
	}
	var word uint64
	if end >= 8 {
		// One load that ends at the integer's last byte replaces a loop over its bytes.
		word = binary.BigEndian.Uint64(key[end-8:])
	} else {
		for _, octet := range key[start+1 : end] {
			word = word<<8 | uint64(octet)
		}
	}
	word ^= uint64(int8(mask))
	highBits := ^uint64(0) << (8 * uint(end-start-1))
	if tag < tagSmallInteger {
		return types.NewInt(int64(word | highBits))
	}
	return types.NewInt(int64(word &^ highBits))
}

func decodeBytes(data []byte, mask byte, isEscaped bool, scratch *[]byte) types.Datum {
	if mask == 0 && (!isEscaped || bytes.IndexByte(data, escapeByte) < 0) {
		return types.NewBytes(data)
	}
	result, start := *scratch, len(*scratch)
	for index := 0; index < len(data); index++ {
		octet := data[index] ^ mask
		if isEscaped && octet == escapeByte && index+1 < len(data) {
			index++
			octet = data[index] ^ mask - 1
		}
		result = append(result, octet)
	}
	*scratch = result
	return types.NewBytes(result[start:])
}

// FormatKey returns a readable form of any key or bound, for logs and tools. Without the schema,
// dates and floats appear as integers.
func FormatKey(key []byte) string {
	if len(key) < IndexIDLength {
		return fmt.Sprintf("/0x%x", key)
	}
	var text strings.Builder
	var scratch []byte
	fmt.Fprintf(&text, "/%d", GetIndexID(key))
	if bucket, found := GetBucket(key); found {
		fmt.Fprintf(&text, "/#%d", bucket)
	}
	for start := skipBucketHeader(key); start < len(key); {
		end := findColumnEnd(key, start)
		if end < 0 {
			fmt.Fprintf(&text, "/0x%x", key[start:])
			break
		}
		switch value := decodeColumn(key, start, end, false, &scratch); {
		case value.IsNull():
			text.WriteString("/NULL")
		case value.IsScalar():
			fmt.Fprintf(&text, "/%d", value.Int())
		default:
			fmt.Fprintf(&text, "/%q", value.Bytes())
		}
		start = end
	}
	return text.String()
}
