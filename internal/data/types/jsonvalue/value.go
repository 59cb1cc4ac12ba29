// Package jsonvalue operates on JSON text in place, without building a tree.
//
// A json value is the text as it was given, and a jsonb value is its normalized text, as PostgreSQL prints it. That
// text and the result of AppendSortKey are stored formats.
package jsonvalue

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Value is valid JSON text without surrounding space. nil stands for an absent value.
type Value []byte

// Kind is the type of a value. Kinds are listed in the order of jsonb.
type Kind byte

// The kinds.
const (
	Absent Kind = iota
	Null
	String
	Number
	Boolean
	Array
	Object
)

func (k Kind) String() string {
	return [...]string{"", "null", "string", "number", "boolean", "array", "object"}[k]
}

const (
	spaceCharacters = " \t\r\n"
	// maxDepth bounds the time of the operations that read a value once per level.
	maxDepth = 128
)

// Validate returns an error unless text is one JSON value.
func Validate(text []byte) error {
	if err := CheckDepth(text); err != nil {
		return err
	}
	if !json.Valid(text) {
		return newSyntaxError(json.Unmarshal(text, new(json.RawMessage)).Error())
	}
	return nil
}

// CheckDepth is the part of Validate that text needs which was assembled from valid values.
func CheckDepth(text []byte) error {
	if len(text) <= maxDepth || bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) <= maxDepth {
		return nil
	}
	if _, depth := measureValue(Trim(text)); depth > maxDepth {
		return sqlerror.Newf(pgerrcode.StatementTooComplex, "JSON value is nested more than %d levels deep", maxDepth)
	}
	return nil
}

func newSyntaxError(detail string) error {
	return sqlerror.New(pgerrcode.InvalidTextRepresentation, "invalid input syntax for type json").WithDetail(detail)
}

// Trim returns the value in valid text.
func Trim(text []byte) Value { return bytes.Trim(text, spaceCharacters) }

// GetKind returns the type of v.
func (v Value) GetKind() Kind {
	if len(v) == 0 {
		return Absent
	}
	switch v[0] {
	case 'n':
		return Null
	case '"':
		return String
	case 't', 'f':
		return Boolean
	case '[':
		return Array
	case '{':
		return Object
	}
	return Number
}

// measureValue returns the length and the depth of the value that starts text.
func measureValue(text []byte) (length, greatestDepth int) {
	depth, isInString := 0, false
	for ; length < len(text); length++ {
		switch character := text[length]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			length++
		case isInString:
		case character == '[' || character == '{':
			depth++
			greatestDepth = max(greatestDepth, depth)
		case depth == 0 && strings.IndexByte(",:]}"+spaceCharacters, character) >= 0:
			return length, greatestDepth
		case character == ']' || character == '}':
			depth--
		}
	}
	return len(text), greatestDepth
}

// cutValue returns the next value inside a container, or an empty one at its end.
func cutValue(text []byte) (value Value, rest []byte) {
	for len(text) > 0 && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	length, _ := measureValue(text)
	return text[:length:length], text[length:]
}

// Members yields the keys and values of an object, the elements of an array with nil keys, and nothing of a scalar.
func (v Value) Members() iter.Seq2[Value, Value] {
	return func(yield func(Value, Value) bool) {
		if v.GetKind() < Array {
			return
		}
		var key, value Value
		for rest := []byte(v[1:]); ; {
			if v.GetKind() == Object {
				key, rest = cutValue(rest)
			}
			value, rest = cutValue(rest)
			if len(value) == 0 || !yield(key, value) {
				return
			}
		}
	}
}

// CountMembers returns the number of pairs that Members yields.
func (v Value) CountMembers() (count int) {
	for range v.Members() {
		count++
	}
	return count
}

// GetText returns the content of a string, and the text of any other value.
func (v Value) GetText() ([]byte, error) {
	if v.GetKind() != String || len(v) < 2 {
		return v, nil
	}
	if !bytes.ContainsRune(v, '\\') {
		return v[1 : len(v)-1], nil
	}
	var text string
	err := json.Unmarshal(v, &text)
	// Unmarshal replaces an unpaired surrogate.
	const replacement = string(utf8.RuneError)
	switch count := strings.Count(text, replacement); {
	case strings.ContainsRune(text, 0):
		err = sqlerror.New(pgerrcode.UntranslatableCharacter, `\u0000 cannot be converted to text`)
	case count > 0 && count > bytes.Count(v, []byte(replacement))+bytes.Count(bytes.ToLower(v), []byte(`\ufffd`)):
		err = newSyntaxError("A Unicode surrogate is unpaired.")
	}
	return []byte(text), err
}

func (v Value) hasText(expected []byte) bool {
	text, err := v.GetText()
	return err == nil && v.GetKind() == String && bytes.Equal(text, expected)
}

// AppendString appends text as a JSON string. Unlike encoding/json, it escapes exactly what PostgreSQL does.
func AppendString(buffer, text []byte) []byte {
	buffer = append(buffer, '"')
	for _, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			buffer = append(buffer, character)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			buffer = append(buffer, '\\', `"\bfnrt`[index])
		} else {
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		}
	}
	return append(buffer, '"')
}

// GetField returns the last value of the key name in an object.
func (v Value) GetField(name []byte) (field Value) {
	for key, value := range v.Members() {
		if key.hasText(name) {
			field = value
		}
	}
	return field
}

// resolveIndex makes a negative index count from the end.
func (v Value) resolveIndex(index int) int {
	if index < 0 {
		return index + v.CountMembers()
	}
	return index
}

// GetElement returns the element of an array at index, which counts from the end if it is negative.
func (v Value) GetElement(index int) Value {
	index = v.resolveIndex(index)
	for key, element := range v.Members() {
		if index == 0 && key == nil {
			return element
		}
		index--
	}
	return nil
}

// GetChild follows one step of a path, which is a key or an index.
func (v Value) GetChild(step []byte) Value {
	if index, err := strconv.Atoi(string(step)); err == nil && v.GetKind() == Array {
		return v.GetElement(index)
	}
	return v.GetField(step)
}
