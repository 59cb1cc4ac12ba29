package decimal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// ErrSyntax reports text that is not a number.
var ErrSyntax = errors.New("invalid numeric syntax")

var errBinary = sqlerror.New(pgerrcode.InvalidBinaryRepresentation, `invalid external "numeric" value`)

// Parse parses the text format without surrounding spaces.
func Parse(text string) (Number, error) {
	unsigned, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		unsigned = strings.TrimPrefix(text, "+")
	}
	switch {
	case strings.EqualFold(text, "nan"):
		return nan, nil
	case strings.EqualFold(unsigned, "infinity"), strings.EqualFold(unsigned, "inf"):
		if isNegative {
			return negativeInfinity, nil
		}
		return positiveInfinity, nil
	case len(unsigned) > 2 && unsigned[0] == '0' && strings.IndexByte("xXoObB", unsigned[1]) >= 0:
		if len(unsigned) > maxWeight*digitWidth {
			return nil, errOverflow
		}
		integer, ok := new(big.Int).SetString(unsigned, 0)
		if !ok {
			return nil, ErrSyntax
		}
		return packDigits(integer.Append(nil, 10), 0, 0, isNegative)
	}

	digits, rest := appendDigits(make([]byte, 0, 40), unsigned)
	integerLength := len(digits)
	if fraction, ok := strings.CutPrefix(rest, "."); ok {
		digits, rest = appendDigits(digits, fraction)
	}
	if len(digits) == 0 {
		return nil, ErrSyntax
	}
	exponent := integerLength - len(digits)
	if rest != "" {
		explicit, err := strconv.ParseInt(rest[1:], 10, 31)
		if rest[0]|0x20 != 'e' || errors.Is(err, strconv.ErrSyntax) {
			return nil, ErrSyntax
		}
		if err != nil {
			return nil, errOverflow
		}
		exponent += int(explicit)
	}
	return packDigits(digits, exponent, max(0, -exponent), isNegative)
}

// appendDigits consumes the leading digits of text, which single underscores may separate.
func appendDigits(digits []byte, text string) (result []byte, rest string) {
	isDigit := func(index int) bool { return index < len(text) && text[index]-'0' <= 9 }
	index := 0
	for isDigit(index) {
		digits = append(digits, text[index])
		index++
		if isDigit(index+1) && text[index] == '_' {
			index++
		}
	}
	return digits, text[index:]
}

// ParseBinary validates and normalizes the binary format.
func ParseBinary(data []byte) (Number, error) {
	raw := Number(data)
	if !raw.HasHeader() || len(raw) != headerLength+2*int(raw.getField(0)) || raw.Scale() > maxScale {
		return nil, errBinary
	}
	switch raw.getSignField() {
	case signNaN:
		return nan, nil
	case signPositiveInfinity, signNegativeInfinity:
		return getInfinity(raw.Sign()), nil
	case signPositive, signNegative:
	default:
		return nil, errBinary
	}
	digits := make([]byte, 0, 40)
	for index := range raw.getDigitCount() {
		if raw.getDigit(index) >= base {
			return nil, errBinary
		}
		digits = appendDigit(digits, raw.getDigit(index))
	}
	exponent := (raw.getWeight() + 1 - raw.getDigitCount()) * digitWidth
	// Digits beyond the display scale are truncated, as PostgreSQL does.
	if hiddenCount := -raw.Scale() - exponent; hiddenCount > 0 {
		digits, exponent = digits[:max(0, len(digits)-hiddenCount)], -raw.Scale()
	}
	return packDigits(digits, exponent, raw.Scale(), raw.getSignField() == signNegative)
}

func appendDigit(buffer []byte, digit int) []byte {
	return append(buffer, byte('0'+digit/1000), byte('0'+digit/100%10), byte('0'+digit/10%10), byte('0'+digit%10))
}

// AppendText appends the text format.
func (n Number) AppendText(buffer []byte) []byte {
	switch n.getSignField() {
	case signNaN:
		return append(buffer, "NaN"...)
	case signPositiveInfinity:
		return append(buffer, "Infinity"...)
	case signNegativeInfinity:
		return append(buffer, "-Infinity"...)
	case signNegative:
		buffer = append(buffer, '-')
	}
	weight := n.getWeight()
	if weight < 0 {
		buffer = append(buffer, '0')
	} else {
		buffer = strconv.AppendInt(buffer, int64(n.getDigit(0)), 10)
	}
	for index := 1; index <= weight; index++ {
		buffer = appendDigit(buffer, n.getDigit(index))
	}
	if n.Scale() == 0 {
		return buffer
	}
	buffer = append(buffer, '.')
	end := len(buffer) + n.Scale()
	for index := weight + 1; len(buffer) < end; index++ {
		buffer = appendDigit(buffer, n.getDigit(index))
	}
	return buffer[:end]
}

// GetMaxTextBytes returns a bound on the length of the text format.
func (n Number) GetMaxTextBytes() int {
	if !n.IsFinite() {
		return len("-Infinity")
	}
	return len("-.") + max(n.getWeight()+1, 1)*digitWidth + n.Scale()
}

// AppendCompactText is AppendText, but writes a number with more than 1,000 leading or trailing zeros with an exponent.
// Parse gives the same value and scale for both.
func (n Number) AppendCompactText(buffer []byte) []byte {
	const maxZeroCount = 1000
	if !n.IsFinite() || n.GetMaxTextBytes() <= n.getDigitCount()*digitWidth+maxZeroCount {
		return n.AppendText(buffer)
	}
	if n.Sign() == 0 {
		return fmt.Appendf(buffer, "0e-%d", n.Scale())
	}
	var digits []byte
	for index := range n.getDigitCount() {
		digits = appendDigit(digits, n.getDigit(index))
	}
	significant := bytes.TrimRight(digits, "0")
	exponent := (n.getWeight()+1)*digitWidth - len(significant)
	if n.Scale() > 0 {
		significant, exponent = append(significant, strings.Repeat("0", exponent+n.Scale())...), -n.Scale()
	}
	if n.Sign() < 0 {
		buffer = append(buffer, '-')
	}
	return fmt.Appendf(buffer, "%se%d", bytes.TrimLeft(significant, "0"), exponent)
}

func (n Number) String() string { return string(n.AppendText(nil)) }

// FromInt returns value / 10^scale, for a small non-negative scale.
func FromInt(value int64, scale int) Number {
	if scale == 0 && value > 0 && value < 10_000 {
		// A year, a month or a small count has one digit, and zeros for its weight, sign and scale.
		return Number{0, 1, 0, 0, 0, 0, 0, 0, byte(value >> 8), byte(value)}
	}
	magnitude := uint64(value)
	if value < 0 {
		magnitude = -magnitude
	}
	result, _ := packDigits(strconv.AppendUint(make([]byte, 0, 20), magnitude, 10), -scale, scale, value < 0)
	return result
}

// FromFloat returns value rounded to digitCount significant digits.
func FromFloat(value float64, digitCount int) Number {
	// The text of every float64 is a valid numeric.
	result, _ := Parse(strconv.FormatFloat(value, 'g', digitCount, 64))
	return result
}

// ToFloat returns the nearest float of bitSize bits. ok is false on overflow and underflow.
func (n Number) ToFloat(bitSize int) (value float64, ok bool) {
	value, err := strconv.ParseFloat(string(n.AppendText(make([]byte, 0, 32))), bitSize)
	return value, err == nil && (value != 0 || n.Sign() == 0)
}

// ToInt returns n rounded to an integer. ok is false if the result is not an int64.
func (n Number) ToInt(mode RoundingMode) (value int64, ok bool) {
	const maxInt64Weight = 4
	if !n.IsFinite() || n.getWeight() > maxInt64Weight {
		return math.MaxInt64, false
	}
	var rounded scaledInteger
	rounded.set(n)
	rounded.round(0, mode)
	return rounded.coefficient.Int64(), rounded.coefficient.IsInt64()
}
