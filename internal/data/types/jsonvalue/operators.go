package jsonvalue

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const maxReadBytes = 256 << 20

// CheckReadBytes bounds the text that one operator reads, where that is the product of the sizes of its operands.
func CheckReadBytes(byteCount int) error {
	if byteCount > maxReadBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a jsonb operator would compare more than %d bytes", maxReadBytes)
	}
	return nil
}

// Contains implements @>.
func (v Value) Contains(other Value) (bool, error) {
	if v.GetKind() == Array && other.GetKind() < Array {
		other = other.wrapInArray()
	}
	var test containmentTest
	result := test.contains(v, other)
	return result, CheckReadBytes(test.readBytes)
}

type containmentTest struct{ readBytes int }

func (t *containmentTest) contains(whole, part Value) bool {
	t.readBytes += len(whole) + len(part)
	switch kind := whole.GetKind(); {
	case kind != part.GetKind() || t.readBytes > maxReadBytes:
		return false
	case kind < Array:
		return bytes.Equal(whole.GetCanonicalScalar(), part.GetCanonicalScalar())
	}
	for key, value := range part.Members() {
		if !t.containsMember(whole, key, value) {
			return false
		}
	}
	return true
}

// GetCanonicalScalar returns the same text for all equal scalars of jsonb.
func (v Value) GetCanonicalScalar() []byte {
	if v.GetKind() == Number {
		return trimFraction(v)
	}
	return v
}

// trimFraction removes the trailing zeros, in which alone equal normalized numbers differ.
func trimFraction(number []byte) []byte {
	if !bytes.ContainsRune(number, '.') {
		return number
	}
	return bytes.TrimSuffix(bytes.TrimRight(number, "0"), []byte("."))
}

func (t *containmentTest) containsMember(whole, partKey, partValue Value) bool {
	for key, value := range whole.Members() {
		t.readBytes += len(key) + len(value)
		if bytes.Equal(key, partKey) && t.contains(value, partValue) {
			return true
		}
	}
	return false
}

// HasKey implements ?, which also finds a string among the elements of an array.
func (v Value) HasKey(name []byte) bool {
	for key, value := range v.Members() {
		if key.hasText(name) || key == nil && value.hasText(name) {
			return true
		}
	}
	return v.hasText(name)
}

func (v Value) wrapInArray() Value {
	if v.GetKind() == Array {
		return v
	}
	return slices.Concat(Value("["), v, Value("]"))
}

// appendMember adds a member, unless value is absent, to the container that is open in buffer.
func appendMember(buffer []byte, key, value Value) []byte {
	if value == nil {
		return buffer
	}
	buffer = appendSeparator(buffer)
	if key != nil {
		buffer = append(append(buffer, key...), ": "...)
	}
	return append(buffer, value...)
}

// Concatenate implements ||.
func Concatenate(left, right Value) (Value, error) {
	if left.GetKind() != Object || right.GetKind() != Object {
		left, right = left.wrapInArray(), right.wrapInArray()
	}
	result := []byte{left[0]}
	for _, operand := range []Value{left, right} {
		for key, value := range operand.Members() {
			result = appendMember(result, key, value)
		}
	}
	return Normalize(append(result, left[len(left)-1]))
}

// replaceMembers gives the selected members the value replacement, or removes them if it is nil.
func (v Value) replaceMembers(replacement Value, isSelected func(index int, key, value Value) bool) (Value, error) {
	if v.GetKind() < Array {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "cannot change a member of a scalar")
	}
	result, index := []byte{v[0]}, 0
	for key, value := range v.Members() {
		if isSelected(index, key, value) {
			value = replacement
		}
		result = appendMember(result, key, value)
		index++
	}
	return Normalize(append(result, v[len(v)-1]))
}

// DeleteKey implements - with a key.
func (v Value) DeleteKey(name []byte) (Value, error) {
	return v.replaceMembers(nil, func(_ int, key, value Value) bool { return key.hasText(name) || key == nil && value.hasText(name) })
}

// DeleteElement implements - with an index.
func (v Value) DeleteElement(index int) (Value, error) {
	if v.GetKind() == Object {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "cannot delete from object using integer index")
	}
	return v.replaceElement(v.resolveIndex(index), nil)
}

func (v Value) replaceElement(index int, replacement Value) (Value, error) {
	return v.replaceMembers(replacement, func(current int, _, _ Value) bool { return current == index })
}

// SetPath implements jsonb_set, and #- if replacement is nil. mayCreate lets it add the last step of path.
// Each step rebuilds its container, whose size it first passes to countWork, which can end the operation.
// A nil element of path is an error if the path reaches it.
func (v Value) SetPath(path [][]byte, replacement Value, mayCreate bool, countWork func(byteCount int) error) (_ Value, err error) {
	if len(path) > 0 && path[0] == nil && v != nil {
		return nil, sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "path element is null")
	}
	if len(path) == 0 || v.GetKind() < Array {
		return v, nil
	}
	index, indexError := strconv.Atoi(string(path[0]))
	if v.GetKind() == Array && indexError != nil {
		return nil, sqlerror.New(pgerrcode.InvalidTextRepresentation, "path element for an array is not an integer")
	}
	child := v.GetChild(path[0])
	if len(path) > 1 {
		replacement, err = child.SetPath(path[1:], replacement, mayCreate, countWork)
	}
	if err == nil {
		err = countWork(len(v))
	}
	switch {
	case err != nil || child == nil && (!mayCreate || len(path) > 1):
		return v, err
	case v.GetKind() == Object && replacement == nil:
		return v.DeleteKey(path[0])
	case v.GetKind() == Object:
		return Concatenate(v, append(appendMember([]byte("{"), AppendString(nil, path[0]), replacement), '}'))
	case child != nil:
		return v.replaceElement(v.resolveIndex(index), replacement)
	}
	addition := slices.Concat(Value("["), replacement, Value("]"))
	if index < 0 {
		return Concatenate(addition, v)
	}
	return Concatenate(v, addition)
}
