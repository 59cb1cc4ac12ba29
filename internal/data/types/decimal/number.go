// Package decimal implements PostgreSQL's numeric type: its formats, order and arithmetic,
// including the scale that PostgreSQL chooses for each result.
//
// A Number is kept in PostgreSQL's binary format, so that output and comparison need no decoding.
// Arithmetic converts to a big integer with a scale, and back.
package decimal

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Number is four big-endian 16-bit fields (digit count, weight of the first digit, sign, display
// scale) followed by base-10000 digits. The first and last digits are not zero. It is immutable.
type Number []byte

const (
	headerLength = 8
	base         = 10000
	// digitWidth is the number of decimal digits in one base-10000 digit.
	digitWidth = 4
	maxWeight  = 1<<15 - 1
	maxScale   = 1<<14 - 1

	signPositive         = 0x0000
	signNegative         = 0x4000
	signNaN              = 0xc000
	signPositiveInfinity = 0xd000
	signNegativeInfinity = 0xf000
)

// The special values. PostgreSQL sends infinities with a display scale of 32.
var (
	nan              = Number{0, 0, 0, 0, signNaN >> 8, 0, 0, 0}
	positiveInfinity = Number{0, 0, 0, 0, signPositiveInfinity >> 8, 0, 0, 32}
	negativeInfinity = Number{0, 0, 0, 0, signNegativeInfinity >> 8, 0, 0, 32}
	zero             = make(Number, headerLength)

	errOverflow = sqlerror.New(pgerrcode.NumericValueOutOfRange, "value overflows numeric format")
)

func getInfinity(sign int) Number {
	if sign < 0 {
		return negativeInfinity
	}
	return positiveInfinity
}

func (n Number) getField(index int) uint16 { return binary.BigEndian.Uint16(n[2*index:]) }
func (n Number) getDigitCount() int        { return (len(n) - headerLength) / 2 }
func (n Number) getWeight() int            { return int(int16(n.getField(1))) }
func (n Number) getSignField() uint16      { return n.getField(2) }

// getDigit returns the base-10000 digit at index, and zero outside the stored digits.
func (n Number) getDigit(index int) int {
	if index < 0 || index >= n.getDigitCount() {
		return 0
	}
	return int(n.getField(headerLength/2 + index))
}

// HasHeader reports whether n, which came from an unchecked source, is long enough for its methods.
func (n Number) HasHeader() bool { return len(n) >= headerLength }

// Scale returns the number of decimal digits that a finite n shows after the point.
func (n Number) Scale() int { return int(n.getField(3)) }

// IsNaN reports whether n is NaN.
func (n Number) IsNaN() bool { return n.getSignField() == signNaN }

// IsFinite reports whether n is neither NaN nor an infinity.
func (n Number) IsFinite() bool { return n.getSignField() < signNaN }

// class orders the numbers coarsely. NaN is greater than all others.
type class int8

const (
	classNegativeInfinity class = iota - 2
	classNegative
	classZero
	classPositive
	classPositiveInfinity
	classNaN
)

func (n Number) getClass() class {
	switch n.getSignField() {
	case signNaN:
		return classNaN
	case signPositiveInfinity:
		return classPositiveInfinity
	case signNegativeInfinity:
		return classNegativeInfinity
	case signNegative:
		return classNegative
	}
	if len(n) == headerLength {
		return classZero
	}
	return classPositive
}

// Sign returns -1, 0 or 1. It is 1 for NaN.
func (n Number) Sign() int { return cmp.Compare(n.getClass(), classZero) }

// Compare orders two numbers, ignoring their scales.
func Compare(left, right Number) int {
	leftClass := left.getClass()
	if order := cmp.Compare(leftClass, right.getClass()); order != 0 || len(left) == headerLength {
		return order
	}
	order := cmp.Compare(left.getWeight(), right.getWeight())
	if order == 0 {
		order = bytes.Compare(left[headerLength:], right[headerLength:])
	}
	return order * int(leftClass)
}

// AppendSortKey appends nonzero bytes whose lexicographic order is that of Compare.
func (n Number) AppendSortKey(key []byte) []byte {
	numberClass := n.getClass()
	key = append(key, byte(numberClass-classNegativeInfinity+1))
	if len(n) == headerLength {
		return key
	}
	// Every byte is between 1 and 254, so its complement is too.
	start := len(key)
	weight := n.getWeight() + maxWeight + 1
	key = append(key, byte(weight>>14)+1, byte(weight>>7&0x7f)+1, byte(weight&0x7f)+1)
	for index := range n.getDigitCount() {
		digit := n.getDigit(index)
		key = append(key, byte(digit/100)+1, byte(digit%100)+1)
	}
	if numberClass == classPositive {
		return key
	}
	for index := start; index < len(key); index++ {
		key[index] = ^key[index]
	}
	// A negative number is greater than those that extend its digits.
	return append(key, 0xff)
}

// packDigits returns the number whose decimal digits (ASCII) are multiplied by 10^exponent.
func packDigits(digits []byte, exponent, scale int, isNegative bool) (Number, error) {
	significant := bytes.TrimRight(digits, "0")
	exponent += len(digits) - len(significant)
	significant = bytes.TrimLeft(significant, "0")
	highestPower := exponent + len(significant) - 1
	weight, digitCount := 0, 0
	if len(significant) > 0 {
		weight = highestPower >> 2
		digitCount = weight - exponent>>2 + 1
	}
	if weight > maxWeight || scale > maxScale {
		return nil, errOverflow
	}
	result := make(Number, headerLength, headerLength+2*digitCount)
	binary.BigEndian.PutUint16(result, uint16(digitCount))
	binary.BigEndian.PutUint16(result[2:], uint16(weight))
	if isNegative && digitCount > 0 {
		binary.BigEndian.PutUint16(result[4:], signNegative)
	}
	binary.BigEndian.PutUint16(result[6:], uint16(scale))
	index := highestPower&3 - 3
	for range digitCount {
		digit := uint16(0)
		for range digitWidth {
			digit *= 10
			if index >= 0 && index < len(significant) {
				digit += uint16(significant[index] - '0')
			}
			index++
		}
		result = binary.BigEndian.AppendUint16(result, digit)
	}
	return result, nil
}
