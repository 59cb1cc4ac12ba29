package types

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

var errArrayShape = sqlerror.NewUnsupported("an array with several dimensions or a lower bound other than 1")

// NewArray returns a one-dimensional array that holds copies of elements. Its bytes are the packed
// forms of the elements, so the concatenation of two such arrays' bytes is an array too. Its lower bound is 1.
func NewArray(elements []Datum) Datum {
	// Large arrays would otherwise leave several times their size as garbage.
	const usualHeaderBytes = 3
	sizeBytes := usualHeaderBytes * len(elements)
	for _, element := range elements {
		sizeBytes += len(element.Bytes())
	}
	data := make([]byte, 0, sizeBytes)
	for _, element := range elements {
		data = element.AppendPacked(data)
	}
	return NewBytes(data)
}

// Elements iterates over the elements of the array d. They point into d.
func (d Datum) Elements() iter.Seq[Datum] {
	return func(yield func(Datum) bool) {
		for element, offset := ReadPacked(d.Bytes(), 0); offset >= 0 && yield(element); {
			element, offset = ReadPacked(d.Bytes(), offset)
		}
	}
}

// AppendElements appends the elements of a non-NULL array to elements. They point into array.
func AppendElements(elements []Datum, array Datum) []Datum {
	for element := range array.Elements() {
		elements = append(elements, element)
	}
	return elements
}

func newArrayTextOutput(appendElement OutputFunc) OutputFunc {
	return func(buffer []byte, value Datum, environment *Environment) []byte {
		if value.GetLowerBound() == 0 {
			buffer = fmt.Appendf(buffer, "[0:%d]=", len(AppendElements(nil, value))-1)
		}
		buffer = append(buffer, '{')
		start := len(buffer)
		for element := range value.Elements() {
			if len(buffer) > start {
				buffer = append(buffer, ',')
			}
			if element.IsNull() {
				buffer = append(buffer, "NULL"...)
				continue
			}
			elementStart := len(buffer)
			buffer = appendElement(buffer, element, environment)
			text := buffer[elementStart:]
			if len(text) == 0 || bytes.EqualFold(text, []byte("null")) || bytes.ContainsAny(text, `{},"\`+spaceCharacters) {
				quoted := `"` + arrayEscaper.Replace(string(text)) + `"`
				buffer = append(buffer[:elementStart], quoted...)
			}
		}
		return append(buffer, '}')
	}
}

var arrayEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func newArrayTextInput(elementType Type) InputFunc {
	parseElement := GetInputFunc(elementType, TextFormat)
	return func(data []byte, environment *Environment) (Datum, error) {
		text := trimSpace(data)
		if strings.HasPrefix(text, "[") && strings.Contains(text, "=") {
			return Null, errArrayShape
		}
		if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
			return Null, newMalformedArrayError(data)
		}
		rest := strings.TrimLeft(text[1:], spaceCharacters)
		if rest == "}" {
			return NewBytes(nil), nil
		}
		if rest[0] == '{' {
			return Null, errArrayShape
		}
		var packed, elementText []byte
		for rest != "" {
			var isPlain, ok bool
			elementText, rest, isPlain, ok = readArrayElement(elementText[:0], rest)
			if !ok {
				return Null, newMalformedArrayError(data)
			}
			element := Null
			if !isPlain || !bytes.EqualFold(elementText, []byte("null")) {
				var err error
				element, err = parseElement(elementText, environment)
				if err != nil {
					return Null, err
				}
			}
			packed = element.AppendPacked(packed)
			if len(packed) > maxInputArrayBytes {
				return Null, errArrayTooLarge
			}
		}
		return NewBytes(packed), nil
	}
}

func newMalformedArrayError(data []byte) error {
	return sqlerror.Newf(pgerrcode.InvalidTextRepresentation, "malformed array literal: %s", QuoteInput(data))
}

// readArrayElement unescapes the element at the start of text, which ends with the array's closing
// brace, and consumes the delimiter after it. isPlain reports that it had no quotes or escapes.
func readArrayElement(element []byte, text string) (result []byte, rest string, isPlain, ok bool) {
	text = strings.TrimLeft(text, spaceCharacters)
	isQuoted := text[0] == '"'
	if isQuoted {
		text = text[1:]
	}
	isPlain = !isQuoted
	significantLength := 0
	for index := 0; index < len(text); index++ {
		character := text[index]
		switch {
		case character == '\\' && index+1 < len(text):
			index++
			element, isPlain = append(element, text[index]), false
			significantLength = len(element)
		case isQuoted && character == '"':
			rest = strings.TrimLeft(text[index+1:], spaceCharacters)
			return element, rest[1:], false, rest == "}" || rest[0] == ','
		case isQuoted || strings.IndexByte(`{},"`, character) < 0:
			element = append(element, character)
			if strings.IndexByte(spaceCharacters, character) < 0 {
				significantLength = len(element)
			}
		default:
			isDelimiter := character == ',' || text[index:] == "}"
			return element[:significantLength], text[index+1:], isPlain, isDelimiter && significantLength > 0
		}
	}
	return nil, "", false, false
}

func newArrayBinaryOutput(arrayType Type) OutputFunc {
	elementType := arrayType.Element()
	appendElement := GetOutputFunc(elementType, BinaryFormat)
	return func(buffer []byte, value Datum, environment *Environment) []byte {
		var count, hasNull uint32
		for element := range value.Elements() {
			count++
			if element.IsNull() {
				hasNull = 1
			}
		}
		// The header is the dimension count, a NULL flag, the element OID and, for each dimension,
		// its length and lower bound.
		header := []uint32{min(count, 1), hasNull, elementType.OID(), count, uint32(value.GetLowerBound())}
		for _, field := range header[:3+2*header[0]] {
			buffer = binary.BigEndian.AppendUint32(buffer, field)
		}
		for element := range value.Elements() {
			buffer = appendElement.AppendWithLength(buffer, element, environment)
		}
		return buffer
	}
}

func newArrayBinaryInput(elementType Type) InputFunc {
	parseElement := GetInputFunc(elementType, BinaryFormat)
	return func(data []byte, environment *Environment) (Datum, error) {
		isTruncated := false
		readInt := func() int {
			if len(data) < 4 {
				isTruncated = true
				return 0
			}
			value := int32(binary.BigEndian.Uint32(data))
			data = data[4:]
			return int(value)
		}
		dimensionCount, _, oid := readInt(), readInt(), uint32(readInt())
		count, lowerBound := 0, 1
		if dimensionCount == 1 {
			count, lowerBound = readInt(), readInt()
		}
		switch {
		case isTruncated || dimensionCount < 0 || count < 0:
			return Null, errBinaryFormat
		case dimensionCount > 1 || lowerBound != 1 && count > 0:
			return Null, errArrayShape
		case oid != elementType.OID():
			return Null, sqlerror.Newf(pgerrcode.DatatypeMismatch,
				"binary data has array element type %d instead of expected %d (%s)", oid, elementType.OID(), elementType)
		}
		packed := make([]byte, 0, len(data))
		for range count {
			length, element := readInt(), Null
			if isTruncated || length < -1 || length > len(data) {
				return Null, errBinaryFormat
			}
			if length >= 0 {
				var err error
				element, err = parseElement(data[:length], environment)
				if err != nil {
					return Null, err
				}
				data = data[length:]
			}
			packed = element.AppendPacked(packed)
			if len(packed) > maxInputArrayBytes {
				return Null, errArrayTooLarge
			}
		}
		if len(data) > 0 {
			return Null, errBinaryFormat
		}
		return NewBytes(packed), nil
	}
}

func appendVectorText(buffer []byte, vector Datum, environment *Environment) []byte {
	separator := ""
	for element := range vector.Elements() {
		buffer = appendIntText(append(buffer, separator...), element, environment)
		separator = " "
	}
	return buffer
}

// maxInputArrayBytes bounds a parsed array, whose elements can be much larger than their text.
const maxInputArrayBytes = 64 << 20

var errArrayTooLarge = sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "array exceeds the limit of %d bytes", maxInputArrayBytes)
