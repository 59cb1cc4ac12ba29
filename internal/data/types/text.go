package types

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// CheckText returns an error unless data is valid UTF-8 without NUL. The key encoding of text
// relies on that.
func CheckText(data []byte) error {
	if isPlainASCII(data) || utf8.Valid(data) && bytes.IndexByte(data, 0) < 0 {
		return nil
	}
	for {
		character, size := utf8.DecodeRune(data)
		if character == 0 || character == utf8.RuneError && size == 1 {
			return sqlerror.Newf(pgerrcode.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`, data[0])
		}
		data = data[size:]
	}
}

// isPlainASCII reports whether all bytes are from 1 to 127.
func isPlainASCII(data []byte) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	var flags uint64
	if len(data) < 8 {
		for _, octet := range data {
			flags |= uint64(octet | (octet - 1))
		}
		return flags&highBits == 0
	}
	word := binary.LittleEndian.Uint64(data[len(data)-8:])
	for flags = word | (word - lowBits); len(data) > 8; data = data[8:] {
		word = binary.LittleEndian.Uint64(data)
		flags |= word | (word - lowBits)
	}
	return flags&highBits == 0
}

func parseText(data []byte, _ *Environment) (Datum, error) { return NewBytes(data), CheckText(data) }

// TrimPadding returns a char(n) value without its trailing spaces, which comparisons and casts ignore.
func (d Datum) TrimPadding() Datum { return NewText(strings.TrimRight(d.Text(), " ")) }

func parseName(data []byte, _ *Environment) (Datum, error) {
	return NewBytes(TruncateName(data)), CheckText(data)
}

// TruncateName returns the characters of name that fit the 63 bytes of an identifier.
func TruncateName[Text string | []byte](name Text) Text {
	const maxNameLength = 63
	length := min(len(name), maxNameLength)
	for length > 0 && length < len(name) && !utf8.RuneStart(name[length]) {
		length--
	}
	return name[:length]
}

// GetCharacterOffset returns the byte offset after count characters of text, or len(text).
func GetCharacterOffset(text string, count int64) int {
	if count >= int64(len(text)) {
		return len(text)
	}
	for offset := range text {
		count--
		if count < 0 {
			return offset
		}
	}
	return len(text)
}

func (t Type) limitLength(value Datum, isExplicit bool) (Datum, error) {
	text := value.Text()
	end := GetCharacterOffset(text, int64(t.Modifier()-modifierOffset))
	if !isExplicit && strings.TrimLeft(text[end:], " ") != "" {
		return Null, sqlerror.Newf(pgerrcode.StringDataRightTruncationDataException, "value too long for type %s", t)
	}
	if t.Kind == KindBpchar {
		padded := bytes.Repeat([]byte(" "), end+t.GetMaxLength()-utf8.RuneCountInString(text[:end]))
		copy(padded, text[:end])
		return NewBytes(padded), nil
	}
	return NewText(text[:end]), nil
}

func appendBoolText(buffer []byte, value Datum, _ *Environment) []byte {
	return append(buffer, "ft"[value.bits&1])
}

func appendBoolBinary(buffer []byte, value Datum, _ *Environment) []byte {
	return append(buffer, byte(value.bits))
}

func parseBoolText(data []byte, _ *Environment) (Datum, error) {
	switch strings.ToLower(trimSpace(data)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return NewBool(true), nil
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return NewBool(false), nil
	}
	return Null, newSyntaxError(Bool, data)
}

func parseBoolBinary(data []byte, _ *Environment) (Datum, error) {
	if len(data) != 1 {
		return Null, errBinaryFormat
	}
	return NewBool(data[0] != 0), nil
}

func appendByteaText(buffer []byte, value Datum, _ *Environment) []byte {
	return hex.AppendEncode(append(buffer, `\x`...), value.Bytes())
}

func parseByteaBinary(data []byte, _ *Environment) (Datum, error) { return NewBytes(data), nil }

// DecodeHex decodes pairs of hexadecimal digits, which spaces may separate.
func DecodeHex(data []byte) (Datum, error) {
	result := make([]byte, 0, len(data)/2)
	for group := range bytes.FieldsSeq(data) {
		var err error
		result, err = hex.AppendDecode(result, group)
		if err != nil {
			return Null, newInputError(pgerrcode.InvalidParameterValue, "invalid hexadecimal data: %s", data)
		}
	}
	return NewBytes(result), nil
}

func parseByteaText(data []byte, _ *Environment) (Datum, error) {
	if digits, ok := bytes.CutPrefix(data, []byte(`\x`)); ok {
		return DecodeHex(digits)
	}
	result := make([]byte, 0, len(data))
	for rest := data; len(rest) > 0; {
		switch {
		case rest[0] != '\\':
			result, rest = append(result, rest[0]), rest[1:]
		case len(rest) >= 2 && rest[1] == '\\':
			result, rest = append(result, '\\'), rest[2:]
		case len(rest) >= 4 && rest[1]-'0' <= 3 && rest[2]-'0' <= 7 && rest[3]-'0' <= 7:
			result, rest = append(result, (rest[1]-'0')<<6|(rest[2]-'0')<<3|(rest[3]-'0')), rest[4:]
		default:
			return Null, newSyntaxError(Bytea, data)
		}
	}
	return NewBytes(result), CheckText(data)
}

const uuidLength = 16

func appendUUIDText(buffer []byte, value Datum, _ *Environment) []byte {
	data := value.Bytes()
	buffer = hex.AppendEncode(buffer, data[:4])
	for _, group := range [...][]byte{data[4:6], data[6:8], data[8:10], data[10:]} {
		buffer = hex.AppendEncode(append(buffer, '-'), group)
	}
	return buffer
}

// parseUUIDText accepts optional braces, and a hyphen after any group of four digits.
func parseUUIDText(data []byte, _ *Environment) (Datum, error) {
	rest := data
	if len(rest) >= 2 && rest[0] == '{' && rest[len(rest)-1] == '}' {
		rest = rest[1 : len(rest)-1]
	}
	result := make([]byte, 0, uuidLength)
	for len(result) < uuidLength && len(rest) >= 4 {
		var err error
		result, err = hex.AppendDecode(result, rest[:4])
		if err != nil {
			break
		}
		rest = rest[4:]
		if len(result) < uuidLength {
			rest = bytes.TrimPrefix(rest, []byte("-"))
		}
	}
	if len(result) != uuidLength || len(rest) > 0 {
		return Null, newSyntaxError(UUID, data)
	}
	return NewBytes(result), nil
}

// parseSixteenBytes parses the binary format of uuid and interval.
func parseSixteenBytes(data []byte, _ *Environment) (Datum, error) {
	if len(data) != 16 {
		return Null, errBinaryFormat
	}
	return NewBytes(data), nil
}

// QuoteText returns text as an SQL literal.
func QuoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
