package decimal

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/apd/v3"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// minSignificantDigits and maxResultScale bound the scale of inexact results.
	minSignificantDigits = 16
	maxResultScale       = 1000
)

// ErrDivisionByZero is the error of every division by zero in SQL.
var ErrDivisionByZero = sqlerror.New(pgerrcode.DivisionByZero, "division by zero")

// RoundingMode says in which direction dropped digits move a number.
type RoundingMode uint8

// The rounding modes.
const (
	HalfAwayFromZero RoundingMode = iota
	TowardZero
	Floor
	Ceiling
)

// scaledInteger is the finite number coefficient / 10^scale.
type scaledInteger struct {
	coefficient apd.BigInt
	scale       int
}

func setPowerOfTen(result *apd.BigInt, exponent int) *apd.BigInt {
	const maxInt64Exponent = 18
	if exponent <= maxInt64Exponent {
		return result.SetInt64(int64(math.Pow10(exponent)))
	}
	return result.Exp(apd.NewBigInt(10), apd.NewBigInt(int64(exponent)), nil)
}

func (s *scaledInteger) set(n Number) {
	var operand apd.BigInt
	s.coefficient.SetInt64(0)
	for index := 0; index < n.getDigitCount(); {
		chunk, multiplier := int64(0), int64(1)
		for end := min(index+4, n.getDigitCount()); index < end; index++ {
			chunk, multiplier = chunk*base+int64(n.getDigit(index)), multiplier*base
		}
		s.coefficient.Mul(&s.coefficient, operand.SetInt64(multiplier))
		s.coefficient.Add(&s.coefficient, operand.SetInt64(chunk))
	}
	if n.Sign() < 0 {
		s.coefficient.Neg(&s.coefficient)
	}
	s.scale = (n.getDigitCount() - 1 - n.getWeight()) * digitWidth
	s.round(n.Scale(), TowardZero)
}

// round changes the scale, which may be negative.
func (s *scaledInteger) round(scale int, mode RoundingMode) {
	var power apd.BigInt
	if scale > s.scale {
		s.coefficient.Mul(&s.coefficient, setPowerOfTen(&power, scale-s.scale))
	} else if scale < s.scale {
		s.divideCoefficient(setPowerOfTen(&power, s.scale-scale), mode)
	}
	s.scale = scale
}

func (s *scaledInteger) divideCoefficient(divisor *apd.BigInt, mode RoundingMode) {
	var remainder apd.BigInt
	s.coefficient.QuoRem(&s.coefficient, divisor, &remainder)
	direction := remainder.Sign() * divisor.Sign()
	if mode == Floor && direction < 0 || mode == Ceiling && direction > 0 ||
		mode == HalfAwayFromZero && remainder.Add(&remainder, &remainder).CmpAbs(divisor) >= 0 {
		s.coefficient.Add(&s.coefficient, remainder.SetInt64(int64(direction)))
	}
}

// divide sets s to s / divisor at scale. It modifies divisor.
func (s *scaledInteger) divide(divisor *scaledInteger, scale int, mode RoundingMode) {
	s.round(max(s.scale, scale+divisor.scale), TowardZero)
	divisor.round(s.scale-scale, TowardZero)
	s.divideCoefficient(&divisor.coefficient, mode)
	s.scale = scale
}

// align gives s and other the greater of their scales.
func (s *scaledInteger) align(other *scaledInteger) {
	s.round(max(s.scale, other.scale), TowardZero)
	other.round(s.scale, TowardZero)
}

func (s *scaledInteger) pack() (Number, error) {
	digits, isNegative := bytes.CutPrefix(s.coefficient.Append(make([]byte, 0, 40), 10), []byte("-"))
	return packDigits(digits, -s.scale, max(s.scale, 0), isNegative)
}

// Sum adds many numbers without packing the intermediate results. The zero value is zero.
type Sum struct {
	total scaledInteger
	// special is the result if a NaN or an infinity was added.
	special Number
	// smallTotal, at smallScale, is a further part of the sum, which needs no big integer.
	smallTotal int64
	smallScale int
}

// maxSmallDigits is the number of decimal digits that an int64 holds.
const maxSmallDigits = 18

// IsSmall reports whether n is finite and has at most maxSmallDigits digits before and after the point.
func (n Number) IsSmall() bool {
	return n.IsFinite() && max(n.getWeight()+1, 0)*digitWidth+n.Scale() <= maxSmallDigits
}

// getSmallCoefficient returns n * 10^n.Scale() for a small n.
func (n Number) getSmallCoefficient() (coefficient int64) {
	wholeCount, partialWidth := n.getWeight()+1+n.Scale()/digitWidth, n.Scale()%digitWidth
	for index := range wholeCount {
		coefficient = coefficient*base + int64(n.getDigit(index))
	}
	multiplier := [digitWidth]int64{1, 10, 100, 1000}[partialWidth]
	coefficient = coefficient*multiplier + int64(n.getDigit(wholeCount))*multiplier/base
	if n.getSignField() == signNegative {
		return -coefficient
	}
	return coefficient
}

// Add adds n to the sum.
func (s *Sum) Add(n Number) {
	switch {
	case n.IsSmall():
		const maxSmallTotal = math.MaxInt64 / 2
		if n.Scale() != s.smallScale || max(s.smallTotal, -s.smallTotal) > maxSmallTotal {
			s.flushSmallTotal()
		}
		s.smallTotal, s.smallScale = s.smallTotal+n.getSmallCoefficient(), n.Scale()
	case n.IsFinite():
		var addend scaledInteger
		addend.set(n)
		s.addScaled(&addend)
	case n.IsNaN() || s.special != nil && Compare(s.special, n) != 0:
		s.special = nan
	default:
		s.special = getInfinity(n.Sign())
	}
}

// AddInt adds an integer to the sum.
func (s *Sum) AddInt(value int64) {
	var addend scaledInteger
	addend.coefficient.SetInt64(value)
	s.addScaled(&addend)
}

func (s *Sum) flushSmallTotal() {
	if s.smallTotal != 0 || s.smallScale > s.total.scale {
		addend := scaledInteger{scale: s.smallScale}
		addend.coefficient.SetInt64(s.smallTotal)
		s.addScaled(&addend)
		s.smallTotal = 0
	}
}

func (s *Sum) addScaled(addend *scaledInteger) {
	s.total.align(addend)
	s.total.coefficient.Add(&s.total.coefficient, &addend.coefficient)
}

// GetResult returns the sum.
func (s *Sum) GetResult() (Number, error) {
	if s.special != nil {
		return s.special, nil
	}
	s.flushSmallTotal()
	return s.total.pack()
}

// GetHeapSize returns an estimate of the bytes that the sum points to.
func (s *Sum) GetHeapSize() int { return s.total.coefficient.BitLen() / 8 }

// Negate returns -n.
func (n Number) Negate() Number {
	switch {
	case n.IsNaN() || n.Sign() == 0:
		return n
	case !n.IsFinite():
		return getInfinity(-n.Sign())
	}
	result := bytes.Clone(n)
	binary.BigEndian.PutUint16(result[4:], n.getSignField()^signNegative)
	return result
}

// Abs returns the absolute value of n.
func (n Number) Abs() Number {
	if n.Sign() < 0 {
		return n.Negate()
	}
	return n
}

// Add returns left + right.
func Add(left, right Number) (Number, error) {
	var sum Sum
	sum.Add(left)
	sum.Add(right)
	return sum.GetResult()
}

// Subtract returns left - right.
func Subtract(left, right Number) (Number, error) { return Add(left, right.Negate()) }

// Multiply returns left * right.
func Multiply(left, right Number) (Number, error) {
	if !left.IsFinite() || !right.IsFinite() {
		sign := left.Sign() * right.Sign()
		if left.IsNaN() || right.IsNaN() || sign == 0 {
			return nan, nil
		}
		return getInfinity(sign), nil
	}
	var product, factor scaledInteger
	product.set(left)
	factor.set(right)
	product.coefficient.Mul(&product.coefficient, &factor.coefficient)
	product.scale += factor.scale
	product.round(min(product.scale, maxScale), HalfAwayFromZero)
	return product.pack()
}

// Divide returns left / right with at least 16 significant digits.
func Divide(left, right Number) (Number, error) {
	weight := left.getWeight() - right.getWeight()
	if left.getDigit(0) <= right.getDigit(0) {
		weight--
	}
	scale := max(minSignificantDigits-weight*digitWidth, left.Scale(), right.Scale())
	return divide(left, right, min(scale, maxResultScale), HalfAwayFromZero)
}

// DivideToInteger returns left / right truncated to an integer.
func DivideToInteger(left, right Number) (Number, error) { return divide(left, right, 0, TowardZero) }

func divide(left, right Number, scale int, mode RoundingMode) (Number, error) {
	switch {
	case left.IsNaN() || right.IsNaN() || !left.IsFinite() && !right.IsFinite():
		return nan, nil
	case right.Sign() == 0:
		return nil, ErrDivisionByZero
	case !left.IsFinite():
		return getInfinity(left.Sign() * right.Sign()), nil
	case !right.IsFinite():
		return zero, nil
	}
	var quotient, divisor scaledInteger
	quotient.set(left)
	divisor.set(right)
	quotient.divide(&divisor, scale, mode)
	return quotient.pack()
}

// Modulo returns the remainder of left / right, which has the sign of left.
func Modulo(left, right Number) (Number, error) {
	switch {
	case right.Sign() == 0 && !left.IsNaN():
		return nil, ErrDivisionByZero
	case right.IsNaN() || !left.IsFinite():
		return nan, nil
	case !right.IsFinite():
		return left, nil
	}
	var remainder, divisor scaledInteger
	remainder.set(left)
	divisor.set(right)
	remainder.align(&divisor)
	remainder.coefficient.Rem(&remainder.coefficient, &divisor.coefficient)
	return remainder.pack()
}

// Round returns n with scale digits after the point. A negative scale rounds before the point.
func (n Number) Round(scale int, mode RoundingMode) (Number, error) {
	if !n.IsFinite() || scale == n.Scale() {
		return n, nil
	}
	var result scaledInteger
	result.set(n)
	result.round(min(max(scale, -(maxWeight+1)*digitWidth-1), maxScale), mode)
	return result.pack()
}

// Constrain converts n to numeric(precision, scale).
func (n Number) Constrain(precision, scale int) (Number, error) {
	result, err := n.Round(scale, HalfAwayFromZero)
	if err != nil || result.IsNaN() || result.Sign() == 0 {
		return result, err
	}
	integerDigitCount := result.getWeight() * digitWidth
	for digit := result.getDigit(0); digit > 0; digit /= 10 {
		integerDigitCount++
	}
	if !result.IsFinite() || integerDigitCount > precision-scale {
		overflow := sqlerror.Newf(pgerrcode.NumericValueOutOfRange,
			"A field with precision %d, scale %d must round to an absolute value less than 10^%d.",
			precision, scale, precision-scale)
		overflow.Message, overflow.Detail = "numeric field overflow", overflow.Message
		return nil, overflow
	}
	return result, nil
}

// ErrNegativeRoot is the error of the square root of a negative number.
var ErrNegativeRoot = sqlerror.New(pgerrcode.InvalidArgumentForPowerFunction, "cannot take square root of a negative number")

// Sqrt returns the square root of n with at least 16 significant digits.
func (n Number) Sqrt() (Number, error) {
	return n.SqrtWithScale(min(max(minSignificantDigits-(n.getWeight()*digitWidth/2+1), n.Scale()), maxResultScale))
}

// SqrtWithScale returns the square root with scale decimal places.
func (n Number) SqrtWithScale(scale int) (Number, error) {
	if n.Sign() < 0 {
		return nil, ErrNegativeRoot
	}
	if !n.IsFinite() {
		return n, nil
	}
	var root scaledInteger
	root.set(n)
	root.round(2*(scale+1), TowardZero)
	root.coefficient.Sqrt(&root.coefficient)
	root.scale = scale + 1
	root.round(scale, HalfAwayFromZero)
	return root.pack()
}

// ErrZeroToNegativePower is the error of a negative power of zero.
var ErrZeroToNegativePower = sqlerror.New(pgerrcode.InvalidArgumentForPowerFunction, "zero raised to a negative power is undefined")

// Power returns n ^ exponent, for a finite n and a small integral exponent.
func Power(n, exponent Number) (Number, error) {
	// The result is computed exactly and then rounded, so its length must be bounded.
	const maxExactDigitCount = 200_000
	count, ok := exponent.ToInt(TowardZero)
	magnitude := max(count, -count)
	if !ok || !n.IsFinite() || Compare(FromInt(count, 0), exponent) != 0 || magnitude < 0 ||
		magnitude > int64(maxExactDigitCount/((max(n.getWeight(), 0)+1)*digitWidth+n.Scale())) {
		return nil, sqlerror.NewUnsupported("a numeric power with a fractional, very large or non-finite argument").
			WithHint("Cast the arguments to double precision.")
	}
	if n.Sign() == 0 && count < 0 {
		return nil, ErrZeroToNegativePower
	}
	resultWeight := 0.0
	if n.Sign() != 0 {
		leading, weight := 0.0, n.getWeight()+1
		for index := range min(n.getDigitCount(), 4) {
			leading, weight = leading*base+float64(n.getDigit(index)), weight-1
		}
		resultWeight = float64(count) * (math.Log10(leading) + float64(weight*digitWidth))
	}
	scale := min(max(minSignificantDigits-int(resultWeight), n.Scale(), exponent.Scale()), maxResultScale)

	var power, result scaledInteger
	power.set(n)
	power.coefficient.Exp(&power.coefficient, apd.NewBigInt(magnitude), nil)
	power.scale *= int(magnitude)
	if count >= 0 {
		power.round(scale, HalfAwayFromZero)
		return power.pack()
	}
	result.coefficient.SetInt64(1)
	result.divide(&power, scale, HalfAwayFromZero)
	return result.pack()
}
