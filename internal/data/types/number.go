package types

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// GetIntegerRange returns the least and greatest values of the integer type t.
func (t Type) GetIntegerRange() (least, greatest int64) {
	switch t.Kind {
	case KindInt2:
		return math.MinInt16, math.MaxInt16
	case KindInt4:
		return math.MinInt32, math.MaxInt32
	case KindOID:
		return 0, math.MaxUint32
	default:
		return math.MinInt64, math.MaxInt64
	}
}

// GetBitSize returns the width of the floating-point type t.
func (t Type) GetBitSize() int {
	if t.Kind == KindFloat4 {
		return 32
	}
	return 64
}

func appendIntText(buffer []byte, value Datum, _ *Environment) []byte {
	return appendDecimal(buffer, value.Int())
}

func appendInt2Binary(buffer []byte, value Datum, _ *Environment) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(value.bits))
}

func appendInt4Binary(buffer []byte, value Datum, _ *Environment) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(value.bits))
}

func appendInt8Binary(buffer []byte, value Datum, _ *Environment) []byte {
	return binary.BigEndian.AppendUint64(buffer, value.bits)
}

func newIntTextInput(t Type) InputFunc {
	least, greatest := t.GetIntegerRange()
	return func(data []byte, _ *Environment) (Datum, error) {
		value, ok := parseShortDigits(data)
		var err error
		if !ok {
			value, err = parseInteger(trimSpace(data))
		}
		if errors.Is(err, strconv.ErrSyntax) {
			// PostgreSQL reads from the left, so it reports an overflow before a later invalid character.
			text := trimSpace(data)
			value, err = strconv.ParseInt(text[:len(text)-len(strings.TrimLeft(strings.TrimLeft(text, "+-"), "0123456789"))], 10, 64)
			if !errors.Is(err, strconv.ErrRange) && value/10 >= least/10 && value/10 <= greatest/10 {
				return Null, newSyntaxError(t, data)
			}
		}
		if err != nil || value < least || value > greatest {
			return Null, newInputError(pgerrcode.NumericValueOutOfRange, "value %s is out of range for type "+t.String(), data)
		}
		return NewInt(value), nil
	}
}

// parseShortDigits parses the common case of 1 to 18 decimal digits, which cannot overflow.
func parseShortDigits(data []byte) (value int64, ok bool) {
	for _, character := range data {
		if character-'0' > 9 {
			return 0, false
		}
		value = value*10 + int64(character-'0')
	}
	return value, len(data) >= 1 && len(data) <= 18
}

// parseInteger accepts Go's integer syntax, except that a leading zero does not mean octal.
func parseInteger(text string) (int64, error) {
	sign, digits := "", text
	if text != "" && (text[0] == '-' || text[0] == '+') {
		sign, digits = text[:1], text[1:]
	}
	if len(digits) < 2 || digits[0] != '0' || strings.IndexByte("xXoObB", digits[1]) >= 0 {
		return strconv.ParseInt(text, 0, 64)
	}
	if strings.Contains(digits, "__") || strings.HasSuffix(digits, "_") {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseInt(sign+strings.ReplaceAll(digits, "_", ""), 10, 64)
}

func parseInt2Binary(data []byte, _ *Environment) (Datum, error) {
	if len(data) != 2 {
		return Null, errBinaryFormat
	}
	return NewInt(int64(int16(binary.BigEndian.Uint16(data)))), nil
}

func parseInt4Binary(data []byte, _ *Environment) (Datum, error) {
	if len(data) != 4 {
		return Null, errBinaryFormat
	}
	return NewInt(int64(int32(binary.BigEndian.Uint32(data)))), nil
}

func parseOIDBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt4Binary(data, environment)
	return NewInt(int64(uint32(value.bits))), err
}

func parseInt8Binary(data []byte, _ *Environment) (Datum, error) {
	if len(data) != 8 {
		return Null, errBinaryFormat
	}
	return NewInt(int64(binary.BigEndian.Uint64(data))), nil
}

// newFloatTextOutput prints the shortest text that reads back exactly, with an exponent where C's
// %g would use one at the type's decimal precision.
func newFloatTextOutput(bitSize int) OutputFunc {
	least, end := 1e-4, 1e15
	if bitSize == 32 {
		least, end = float64(float32(least)), 1e6
	}
	return func(buffer []byte, value Datum, _ *Environment) []byte {
		number := value.Float()
		switch magnitude := math.Abs(number); {
		case math.IsInf(number, 1):
			return append(buffer, "Infinity"...)
		case math.IsInf(number, -1):
			return append(buffer, "-Infinity"...)
		case magnitude == 0 || magnitude >= least && magnitude < end:
			return strconv.AppendFloat(buffer, number, 'f', -1, bitSize)
		default:
			return appendScientific(buffer, number, bitSize)
		}
	}
}

// appendScientific differs from strconv's shortest form in one case, as PostgreSQL does: it avoids
// text that lies exactly halfway between two floats, such as 1e+23.
func appendScientific(buffer []byte, number float64, bitSize int) []byte {
	result := strconv.AppendFloat(buffer, number, 'e', -1, bitSize)
	// Outside this range no halfway point has few enough digits.
	if magnitude := math.Abs(number); !(magnitude >= 1<<24 && magnitude < 1e40) {
		return result
	}
	exact := new(big.Rat).SetFloat64(number)
	for {
		text := string(result[len(buffer):])
		// The text is halfway if the mirror image of number about it is a float too.
		mirror, _ := new(big.Rat).SetString(text)
		mirror.Sub(mirror.Add(mirror, mirror), exact)
		neighbor, isFloat := mirror.Float64()
		if neighbor == number || !isFloat || bitSize == 32 && float64(float32(neighbor)) != neighbor {
			return result
		}
		digitCount := max(strings.IndexByte(strings.TrimPrefix(text, "-"), 'e')-1, 1)
		result = strconv.AppendFloat(buffer, number, 'e', digitCount, bitSize)
	}
}

func newFloatTextInput(t Type) InputFunc {
	return func(data []byte, _ *Environment) (Datum, error) {
		text := trimSpace(data)
		if strings.EqualFold(text, "-nan") || strings.EqualFold(text, "+nan") {
			text = text[1:]
		}
		value, err := strconv.ParseFloat(text, t.GetBitSize())
		if errors.Is(err, strconv.ErrSyntax) || strings.IndexByte(text, '_') >= 0 {
			return Null, newSyntaxError(t, data)
		}
		isUnderflow := false
		if value == 0 {
			rest := strings.TrimLeft(text, "+-0.")
			isUnderflow = rest != "" && rest[0]-'0' <= 9
		}
		if err != nil || isUnderflow {
			return Null, newInputError(pgerrcode.NumericValueOutOfRange, "%s is out of range for type "+t.String(), data)
		}
		return convertNaN(NewFloat(value)), nil
	}
}

// convertNaN replaces Go's NaN with C's, which differs in the lowest bit.
func convertNaN(value Datum) Datum {
	if value.bits == math.Float64bits(math.NaN()) {
		value.bits--
	}
	return value
}

func appendFloat8Binary(buffer []byte, value Datum, _ *Environment) []byte {
	return binary.BigEndian.AppendUint64(buffer, convertNaN(value).bits)
}

func appendFloat4Binary(buffer []byte, value Datum, _ *Environment) []byte {
	return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(value.Float())))
}

func parseFloat4Binary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseInt4Binary(data, environment)
	return NewFloat(float64(math.Float32frombits(uint32(value.bits)))), err
}

// Numeric returns the value of a numeric.
func (d Datum) Numeric() decimal.Number { return d.Bytes() }

// NewNumericResult wraps the result of a decimal operation.
func NewNumericResult(value decimal.Number, err error) (Datum, error) { return NewBytes(value), err }

func appendNumericText(buffer []byte, value Datum, _ *Environment) []byte {
	return value.Numeric().AppendText(buffer)
}

func parseNumericText(data []byte, _ *Environment) (Datum, error) {
	value, err := decimal.Parse(trimSpace(data))
	if errors.Is(err, decimal.ErrSyntax) {
		return Null, newSyntaxError(Numeric, data)
	}
	return NewBytes(value), err
}

func parseNumericBinary(data []byte, _ *Environment) (Datum, error) {
	return NewNumericResult(decimal.ParseBinary(data))
}
