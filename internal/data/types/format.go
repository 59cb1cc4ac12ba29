package types

import (
	"encoding/binary"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// Environment is the session state on which conversions depend. The zero
// value is UTC.
type Environment struct {
	// Location is the TimeZone setting, from LoadTimeZone. nil means UTC.
	Location *time.Location
	// TransactionTime is the timestamptz that now() returns; see ConvertFromTime.
	TransactionTime int64
	// HasISOIntervals reports that the IntervalStyle setting is iso_8601.
	HasISOIntervals bool
	// DateOrder is the DATE_ORDER option of COPY. Elsewhere the month comes first.
	DateOrder datetime.DateOrder
	// TextSearchConfiguration is the setting default_text_search_config, or 0 for its default.
	TextSearchConfiguration textsearch.Configuration
	// Identifiers is set for a query that reads the catalogs.
	Identifiers IdentifierResolver
}

// Format is a wire format code.
type Format int16

// The wire formats.
const (
	TextFormat   Format = 0
	BinaryFormat Format = 1
)

// OutputFunc appends the wire form of a non-NULL value to buffer, without a length prefix.
type OutputFunc func(buffer []byte, value Datum, environment *Environment) []byte

// InputFunc parses and validates a wire form, and enforces the type's modifier as an assignment
// does. The result may point into data.
type InputFunc func(data []byte, environment *Environment) (Datum, error)

// AppendWithLength appends a value, which may be NULL, as a field of a DataRow or binary COPY row.
func (f OutputFunc) AppendWithLength(buffer []byte, value Datum, environment *Environment) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, math.MaxUint32)
	if value.IsNull() {
		return buffer
	}
	start := len(buffer)
	buffer = f(buffer, value, environment)
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

// codec holds a kind's functions, indexed by Format.
type codec struct {
	output [2]OutputFunc
	input  [2]InputFunc
}

func newCodec(textOutput, binaryOutput OutputFunc, textInput, binaryInput InputFunc) codec {
	return codec{[2]OutputFunc{textOutput, binaryOutput}, [2]InputFunc{textInput, binaryInput}}
}

var textCodec = newCodec(appendBytes, appendBytes, parseText, parseText)

var codecs = [kindCount]codec{
	KindUnknown:     textCodec,
	KindBool:        newCodec(appendBoolText, appendBoolBinary, parseBoolText, parseBoolBinary),
	KindInt2:        newCodec(appendIntText, appendInt2Binary, newIntTextInput(Int2), parseInt2Binary),
	KindInt4:        newCodec(appendIntText, appendInt4Binary, newIntTextInput(Int4), parseInt4Binary),
	KindInt8:        newCodec(appendIntText, appendInt8Binary, newIntTextInput(Int8), parseInt8Binary),
	KindOID:         newCodec(appendIntText, appendInt4Binary, newIntTextInput(OID), parseOIDBinary),
	KindNumeric:     newCodec(appendNumericText, appendBytes, parseNumericText, parseNumericBinary),
	KindFloat4:      newCodec(newFloatTextOutput(32), appendFloat4Binary, newFloatTextInput(Float4), parseFloat4Binary),
	KindFloat8:      newCodec(newFloatTextOutput(64), appendFloat8Binary, newFloatTextInput(Float8), parseInt8Binary),
	KindBpchar:      textCodec,
	KindChar:        newCodec(appendBytes, appendBytes, parseChar, parseChar),
	KindName:        newCodec(appendBytes, appendBytes, parseName, parseName),
	KindVarchar:     textCodec,
	KindText:        textCodec,
	KindBytea:       newCodec(appendByteaText, appendBytes, parseByteaText, parseByteaBinary),
	KindDate:        newCodec(appendDateText, appendInt4Binary, parseDateText, parseDateBinary),
	KindTimestamp:   newCodec(appendTimestampText, appendInt8Binary, newTimestampTextInput(Timestamp), parseTimestampBinary),
	KindTimestampTZ: newCodec(appendTimestampTZText, appendInt8Binary, newTimestampTextInput(TimestampTZ), parseTimestampBinary),
	KindTime:        newCodec(appendTimeText, appendInt8Binary, parseTimeText, parseTimeBinary),
	KindInterval:    newCodec(appendIntervalText, appendBytes, newIntervalTextInput(datetime.UnitSecond), parseSixteenBytes),
	KindUUID:        newCodec(appendUUIDText, appendBytes, parseUUIDText, parseSixteenBytes),
	KindJSON:        newCodec(appendBytes, appendBytes, parseJSON, parseJSON),
	KindJSONB:       newCodec(appendBytes, appendJSONBBinary, parseJSONBText, parseJSONBBinary),
	KindRegConfig:   newCodec(appendRegConfigText, appendInt4Binary, parseRegConfigText, parseRegConfigBinary),
	KindTSVector:    newCodec(appendTSVectorText, appendBytes, parseTSVectorText, parseTSVectorBinary),
	KindTSQuery:     newCodec(appendTSQueryText, appendBytes, parseTSQueryText, parseTSQueryBinary),
	KindLSN:         newCodec(appendLSNText, appendBytes, parseLSNText, parseLSNBinary),
	KindVoid:        textCodec,
}

// GetOutputFunc returns the function that prints values of t in format.
func GetOutputFunc(t Type, format Format) OutputFunc {
	switch {
	case !t.IsArray && t.enum != nil:
		return t.enum.appendLabel
	case !t.IsArray && t.HasIdentifier() && format == TextFormat:
		return t.Identifier.appendName
	case !t.IsArray:
		return codecs[t.Kind].output[format]
	case format == TextFormat && t.IsVector:
		return appendVectorText
	case format == TextFormat:
		return newArrayTextOutput(GetOutputFunc(t.Element(), TextFormat))
	default:
		return newArrayBinaryOutput(t)
	}
}

// OutputCopy says which part of a Datum an OutputFunc copies unchanged, so that a loop over many values need not call it.
type OutputCopy uint8

// The scalars are big-endian.
const (
	CopiesNothing OutputCopy = iota
	CopiesBytes
	CopiesScalar32
	CopiesScalar64
)

// GetOutputCopy describes the result of GetOutputFunc for the most common types.
func GetOutputCopy(t Type, format Format) OutputCopy {
	switch {
	case t.IsArray || t.enum != nil:
	case t.Kind == KindText || t.Kind == KindVarchar:
		return CopiesBytes
	case format == TextFormat:
	case t.Kind == KindInt4 || t.Kind == KindDate:
		return CopiesScalar32
	case t.Kind == KindInt8 || t.Kind == KindTimestamp || t.Kind == KindTimestampTZ:
		return CopiesScalar64
	}
	return CopiesNothing
}

// GetInputFunc returns the function that parses values of t in format.
func GetInputFunc(t Type, format Format) InputFunc {
	switch {
	case t.IsArray && format == TextFormat:
		return newArrayTextInput(t.Element())
	case t.IsArray:
		return newArrayBinaryInput(t.Element())
	case t.enum != nil:
		return t.enum.parseLabel
	case t.HasIdentifier() && format == TextFormat:
		return t.Identifier.parseName
	case t.modifier == 0:
		return codecs[t.Kind].input[format]
	}
	parse := codecs[t.Kind].input[format]
	if t.Kind == KindInterval && format == TextFormat {
		parse = newIntervalTextInput(datetime.ParseUnit(t.getIntervalField()))
	}
	return func(data []byte, environment *Environment) (Datum, error) {
		value, err := parse(data, environment)
		if err != nil {
			return Null, err
		}
		return t.ApplyModifier(value, false)
	}
}

// ParseText parses the text form of a value of t.
func ParseText(t Type, text string, environment *Environment) (Datum, error) {
	if environment == nil {
		environment = &Environment{}
	}
	return GetInputFunc(t, TextFormat)(NewText(text).Bytes(), environment)
}

// FormatText returns the text form of value in UTC, or "null", for messages and EXPLAIN.
func FormatText(t Type, value Datum) string {
	if value.IsNull() {
		return "null"
	}
	format := GetOutputFunc(t, TextFormat)
	if t.Kind == KindNumeric {
		// Nothing reserves this text, and the usual form can be 10,000 times as large as the value.
		format = func(buffer []byte, number Datum, _ *Environment) []byte {
			return number.Numeric().AppendCompactText(buffer)
		}
		if t.IsArray {
			format = newArrayTextOutput(format)
		}
	}
	return string(format(nil, value, &Environment{}))
}

// ApplyModifier rounds a non-NULL value to the precision of t, which is not an array type, or
// checks its length. An explicit cast truncates text that is too long.
func (t Type) ApplyModifier(value Datum, isExplicit bool) (Datum, error) {
	switch {
	case t.modifier == 0:
		return value, nil
	case t.Kind == KindNumeric:
		return NewNumericResult(value.Numeric().Constrain(t.GetPrecisionAndScale()))
	case t.hasLength():
		return t.limitLength(value, isExplicit)
	case t.Kind == KindInterval:
		return NewIntervalResult(value.Interval().Truncate(datetime.ParseUnit(t.getIntervalField())), nil)
	default:
		return t.roundTimestamp(value)
	}
}

// spaceCharacters are those that input functions ignore around a value.
const spaceCharacters = " \t\n\r\v\f"

var errBinaryFormat = sqlerror.New(pgerrcode.InvalidBinaryRepresentation, "incorrect binary data format")

func trimSpace(data []byte) string {
	if len(data) > 0 && data[0] > ' ' && data[len(data)-1] > ' ' {
		return viewString(data)
	}
	return strings.Trim(viewString(data), spaceCharacters)
}

// QuoteInput returns rejected input for an error message, which must be short and valid UTF-8.
func QuoteInput(data []byte) string {
	const maxLength = 200
	text := string(data[:min(len(data), maxLength)])
	if len(data) > maxLength {
		text += "..."
	}
	return `"` + strings.ReplaceAll(strings.ToValidUTF8(text, "?"), "\x00", "?") + `"`
}

// newInputError returns an error for data that format describes with one %s. If data is not valid
// text, that is the cause that it reports.
func newInputError(code, format string, data []byte) error {
	if err := CheckText(data); err != nil {
		return err
	}
	return sqlerror.Newf(code, format, QuoteInput(data))
}

func newSyntaxError(t Type, data []byte) error {
	return newInputError(pgerrcode.InvalidTextRepresentation, "invalid input syntax for type "+t.String()+": %s", data)
}

func appendBytes(buffer []byte, value Datum, _ *Environment) []byte {
	return append(buffer, value.Bytes()...)
}

func parseChar(data []byte, environment *Environment) (Datum, error) {
	return parseText(data[:min(len(data), 1)], environment)
}
