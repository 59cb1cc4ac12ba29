package jsonvalue

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// These bound the digits that exponents add to a value. The factor admits any double precision number.
const (
	maxExpansionBytes  = 256 << 10
	maxExpansionFactor = 64
)

// Normalize returns the jsonb of text: without duplicate keys, with keys in order of length and bytes, and with uniform
// space, escapes and numbers.
func Normalize(text []byte) (Value, error) {
	if err := Validate(text); err != nil {
		return nil, err
	}
	return Trim(text).appendNormalized(make([]byte, 0, len(text)), min(2*len(text)+maxExpansionBytes, maxExpansionFactor*len(text)))
}

func (v Value) appendNormalized(buffer []byte, maxBytes int) (_ []byte, err error) {
	switch v.GetKind() {
	case String:
		text, err := v.GetText()
		return AppendString(buffer, text), err
	case Number:
		number, err := decimal.Parse(string(v))
		if err != nil {
			return nil, err
		}
		buffer = number.AppendText(buffer)
		if len(buffer) > maxBytes {
			return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "exponents expand the jsonb value to more than %d bytes", maxBytes)
		}
		return buffer, nil
	case Object:
		return v.appendNormalizedObject(buffer, maxBytes)
	case Array:
		buffer = append(buffer, '[')
		for _, element := range v.Members() {
			buffer, err = element.appendNormalized(appendSeparator(buffer), maxBytes)
			if err != nil {
				return nil, err
			}
		}
		return append(buffer, ']'), nil
	}
	return append(buffer, v...), nil
}

// appendSeparator precedes a member of the container that is open in buffer.
func appendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ", "...)
}

// CompareKeys gives the order of the keys of a normalized object.
func CompareKeys(left, right []byte) int {
	return cmp.Or(len(left)-len(right), bytes.Compare(left, right))
}

// field is a member of an object that is being normalized.
type field struct {
	name  []byte
	value Value
}

// EstimateNormalizationBytes returns about the greatest memory that Normalize takes for text.
func EstimateNormalizationBytes(text []byte) int {
	return len(text) + int(unsafe.Sizeof(field{}))*countMaxFields(text)
}

// countMaxFields returns the greatest number of members that the objects around one position of text have before it.
func countMaxFields(text []byte) (maxCount int) {
	var outerCounts []int
	count, isInString := 0, false
	for index := 0; index < len(text) && len(outerCounts) <= maxDepth; index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == ':':
			count++
			maxCount = max(maxCount, count)
		case character == '{':
			outerCounts = append(outerCounts, count)
		case character == '}' && len(outerCounts) > 0:
			count, outerCounts = outerCounts[len(outerCounts)-1], outerCounts[:len(outerCounts)-1]
		}
	}
	return maxCount
}

func (v Value) appendNormalizedObject(buffer []byte, maxBytes int) (_ []byte, err error) {
	// Growing a long list by append would take several times its size.
	const maxAppendedCount = 1024
	var fields []field
	for key, value := range v.Members() {
		if len(fields) == maxAppendedCount {
			fields = slices.Grow(fields, v.CountMembers()-len(fields))
		}
		name, err := key.GetText()
		if err != nil {
			return nil, err
		}
		fields = append(fields, field{name, value})
	}
	slices.SortStableFunc(fields, func(a, b field) int { return CompareKeys(a.name, b.name) })
	buffer = append(buffer, '{')
	for i, current := range fields {
		if i+1 < len(fields) && bytes.Equal(current.name, fields[i+1].name) {
			continue
		}
		buffer, err = current.value.appendNormalized(append(AppendString(appendSeparator(buffer), current.name), ": "...), maxBytes)
		if err != nil {
			return nil, err
		}
	}
	return append(buffer, '}'), nil
}

// AppendSortKey appends bytes that order normalized values as PostgreSQL does, and are equal for equal ones.
func (v Value) AppendSortKey(key []byte) []byte {
	if string(v) == "[]" {
		return append(key, byte(Absent)) // At the top level, an empty array precedes null.
	}
	return v.appendNestedKey(key)
}

func (v Value) appendNestedKey(key []byte) []byte {
	switch kind := v.GetKind(); kind {
	case Absent:
	case Array, Object:
		key = binary.BigEndian.AppendUint32(append(key, byte(kind)), uint32(v.CountMembers()))
		for name, value := range v.Members() {
			key = value.appendNestedKey(name.appendNestedKey(key))
		}
	case Number:
		if number, err := decimal.Parse(string(v)); err == nil {
			key = append(number.AppendSortKey(append(key, byte(kind))), 0)
		}
	default:
		text, _ := v.GetText() // Normalize has checked the escapes.
		key = append(append(append(key, byte(kind)), text...), 0)
	}
	return key
}

// Compare orders two normalized values.
func Compare(left, right Value) int {
	if bytes.Equal(left, right) {
		return 0
	}
	return bytes.Compare(left.AppendSortKey(nil), right.AppendSortKey(nil))
}
