package types

import (
	"bytes"
	"slices"
	"strconv"

	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

// jsonbWireVersion precedes the text in the binary format of jsonb.
const jsonbWireVersion = 1

// IsJSON reports whether t is json or jsonb.
func (t Type) IsJSON() bool { return t.isBetween(KindJSON, KindJSONB) }

// JSON returns the value of a json or jsonb.
func (d Datum) JSON() jsonvalue.Value { return jsonvalue.Trim(d.Bytes()) }

// NewJSONResult wraps the result of a JSON operation. An absent value is NULL.
func NewJSONResult(value jsonvalue.Value, err error) (Datum, error) {
	if value == nil {
		return Null, err
	}
	return NewBytes(value), err
}

func parseJSON(data []byte, _ *Environment) (Datum, error) {
	if err := CheckText(data); err != nil {
		return Null, err
	}
	return NewBytes(data), jsonvalue.Validate(data)
}

func parseJSONBText(data []byte, _ *Environment) (Datum, error) {
	if err := CheckText(data); err != nil {
		return Null, err
	}
	return NewJSONResult(jsonvalue.Normalize(data))
}

func parseJSONBBinary(data []byte, environment *Environment) (Datum, error) {
	if len(data) == 0 || data[0] != jsonbWireVersion {
		return Null, errBinaryFormat
	}
	return parseJSONBText(data[1:], environment)
}

func appendJSONBBinary(buffer []byte, value Datum, _ *Environment) []byte {
	return append(append(buffer, jsonbWireVersion), value.Bytes()...)
}

// AppendJSON appends a value of t, which may be NULL, as to_json converts it.
func AppendJSON(buffer []byte, t Type, value Datum, environment *Environment) []byte {
	switch {
	case value.IsNull():
		return append(buffer, "null"...)
	case t == Bool:
		return strconv.AppendBool(buffer, value.Bool())
	case t.IsJSON():
		return append(buffer, value.Bytes()...)
	case t.IsText():
		return jsonvalue.AppendString(buffer, value.Bytes())
	case t.IsArray:
		buffer = append(buffer, '[')
		for element := range value.Elements() {
			buffer = append(AppendJSON(buffer, t.Element(), element, environment), ',')
		}
		return append(bytes.TrimSuffix(buffer, []byte(",")), ']')
	}
	text := GetOutputFunc(t, TextFormat)(nil, value, environment)
	switch {
	case t.IsNumber() && t.Kind != KindOID && !bytes.ContainsAny(text, "NI"): // NaN and Infinity become strings.
		return append(buffer, text...)
	case t.IsDateTime() && t != Date:
		text = convertToXSD(text, t.Kind == KindTimestampTZ)
	}
	return jsonvalue.AppendString(buffer, text)
}

// AppendJSONB is AppendJSON with a normalized result.
func AppendJSONB(buffer []byte, t Type, value Datum, environment *Environment) (_ []byte, err error) {
	switch {
	case t.IsArray && !value.IsNull():
		buffer = append(buffer, '[')
		separator := ""
		for element := range value.Elements() {
			buffer, err = AppendJSONB(append(buffer, separator...), t.Element(), element, environment)
			if err != nil {
				return nil, err
			}
			separator = ", "
		}
		return append(buffer, ']'), nil
	case t == JSON || t.IsFloat():
		normalized, err := jsonvalue.Normalize(AppendJSON(nil, t, value, environment))
		return append(buffer, normalized...), err
	}
	return AppendJSON(buffer, t, value, environment), nil
}

// convertToXSD puts a T before the time of a printed timestamp, and minutes in its offset.
func convertToXSD(text []byte, hasOffset bool) []byte {
	text = bytes.Replace(text, []byte(" "), []byte("T"), 1)
	end := len(bytes.TrimSuffix(text, []byte(" BC")))
	if sign := text[end-len("+00")]; hasOffset && (sign == '+' || sign == '-') {
		return slices.Insert(text, end, ':', '0', '0')
	}
	return text
}
