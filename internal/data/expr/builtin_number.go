package expr

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// integerRange checks results against an integer type.
type integerRange struct {
	least, greatest int64
	err             error
}

func newIntegerRange(t types.Type) integerRange {
	least, greatest := t.GetIntegerRange()
	return integerRange{least, greatest, sqlerror.Newf(pgerrcode.NumericValueOutOfRange, "%s out of range", t)}
}

// check returns value if it is in range. isExact is false if computing it overflowed 64 bits.
func (r integerRange) check(value int64, isExact bool) (types.Datum, error) {
	if !isExact || value < r.least || value > r.greatest {
		return types.Null, r.err
	}
	return types.NewInt(value), nil
}

func addIntegers(left, right int64) (sum int64, isExact bool) {
	return left + right, (left+right < left) == (right < 0)
}

func subtractIntegers(left, right int64) (difference int64, isExact bool) {
	return left - right, (left-right > left) == (right < 0)
}

func multiplyIntegers(left, right int64) (product int64, isExact bool) {
	product = left * right
	return product, left == 0 || product/left == right && (left != -1 || right != math.MinInt64)
}

func (r registry) addIntegerFunctions() {
	for _, t := range []types.Type{types.Int2, types.Int4, types.Int8} {
		bounds := newIntegerRange(t)
		addBinary := func(names string, isDivision bool, compute func(left, right int64) (int64, bool)) {
			r.add(names, t, func(_ *Context, values arguments) (types.Datum, error) {
				if isDivision && values[1].Int() == 0 {
					return types.Null, decimal.ErrDivisionByZero
				}
				return bounds.check(compute(values[0].Int(), values[1].Int()))
			}, t, t)
		}
		addBinary("+", false, addIntegers)
		addBinary("-", false, subtractIntegers)
		addBinary("*", false, multiplyIntegers)
		addBinary("/", true, func(left, right int64) (int64, bool) { return left / right, left != math.MinInt64 || right != -1 })
		addBinary("% mod", true, func(left, right int64) (int64, bool) { return left % right, true })
		addBinary("&", false, func(left, right int64) (int64, bool) { return left & right, true })
		addBinary("|", false, func(left, right int64) (int64, bool) { return left | right, true })
		addBinary("#", false, func(left, right int64) (int64, bool) { return left ^ right, true })

		addUnary := func(names string, compute func(value int64) (int64, bool)) {
			r.add(names, t, func(_ *Context, values arguments) (types.Datum, error) { return bounds.check(compute(values[0].Int())) }, t)
		}
		r.add("+", t, returnArgument, t)
		addUnary("-", func(value int64) (int64, bool) { return -value, value != math.MinInt64 })
		addUnary("abs", func(value int64) (int64, bool) { return max(value, -value), value != math.MinInt64 })
		addUnary("~", func(value int64) (int64, bool) { return ^value, true })

		// As in C on common processors, the count is taken modulo the register width, and bits that
		// leave the type are lost.
		countMask, unusedBits := int64(max(t.Size(), 4))*8-1, 64-8*t.Size()
		r.add("<<", t, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewInt(values[0].Int() << (values[1].Int() & countMask) << unusedBits >> unusedBits), nil
		}, t, types.Int4)
		r.add(">>", t, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewInt(values[0].Int() >> (values[1].Int() & countMask)), nil
		}, t, types.Int4)
	}
}

var (
	errFloatOverflow  = sqlerror.New(pgerrcode.NumericValueOutOfRange, "value out of range: overflow")
	errFloatUnderflow = sqlerror.New(pgerrcode.NumericValueOutOfRange, "value out of range: underflow")
)

// checkFloat refuses an infinite or zero result that the operands do not explain.
func checkFloat(result float64, allowsInfinity, allowsZero bool) (types.Datum, error) {
	switch {
	case math.IsInf(result, 0) && !allowsInfinity:
		return types.Null, errFloatOverflow
	case result == 0 && !allowsZero:
		return types.Null, errFloatUnderflow
	}
	return types.NewFloat(result), nil
}

// newFloatOperator returns +, -, * or / with a result of type t.
func newFloatOperator(operator byte, t types.Type) evaluator {
	return func(_ *Context, values arguments) (types.Datum, error) {
		left, right := values[0].Float(), values[1].Float()
		result, allowsZero := 0.0, true
		switch operator {
		case '+':
			result = left + right
		case '-':
			result = left - right
		case '*':
			result, allowsZero = left*right, left == 0 || right == 0
		default:
			if right == 0 && !math.IsNaN(left) {
				return types.Null, decimal.ErrDivisionByZero
			}
			result, allowsZero = left/right, left == 0 || math.IsInf(right, 0)
		}
		if t == types.Float4 {
			result = float64(float32(result))
		}
		return checkFloat(result, math.IsInf(left, 0) || math.IsInf(right, 0), allowsZero)
	}
}

func (r registry) addFloatFunctions() {
	addUnary := func(names string, t types.Type, compute func(float64) float64) {
		r.add(names, t, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewFloat(compute(values[0].Float())), nil
		}, t)
	}
	floatTypes := []types.Type{types.Float4, types.Float8}
	for _, left := range floatTypes {
		for _, right := range floatTypes {
			result := types.Type{Kind: max(left.Kind, right.Kind)}
			for _, operator := range []byte("+-*/") {
				r.add(string(operator), result, newFloatOperator(operator, result), left, right)
			}
		}
		r.add("+", left, returnArgument, left)
		addUnary("-", left, func(value float64) float64 { return -value })
		addUnary("abs", left, math.Abs)
	}
	t := types.Float8
	addUnary("ceil ceiling", t, math.Ceil)
	addUnary("floor", t, math.Floor)
	addUnary("round", t, math.RoundToEven)
	addUnary("trunc", t, math.Trunc)
	addUnary("sign", t, func(value float64) float64 {
		if math.IsNaN(value) {
			return 0
		}
		return float64(cmp.Compare(value, 0))
	})
	r.add("sqrt", t, func(_ *Context, values arguments) (types.Datum, error) {
		if values[0].Float() < 0 {
			return types.Null, decimal.ErrNegativeRoot
		}
		return types.NewFloat(math.Sqrt(values[0].Float())), nil
	}, t)
	r.add("exp", t, func(_ *Context, values arguments) (types.Datum, error) {
		isInfinite := math.IsInf(values[0].Float(), 0)
		return checkFloat(math.Exp(values[0].Float()), isInfinite, isInfinite)
	}, t)
	r.add("ln", t, newLogarithm(computeLn), t)
	r.add("log log10", t, newLogarithm(computeLog10), t)
	r.add("^ power pow", t, newFloatPower(raiseToPower), t, t)
	r.addLegacyVariant("^ power pow", newFloatPower(math.Pow))
	r.add("pi", t, func(*Context, arguments) (types.Datum, error) { return types.NewFloat(math.Pi), nil })
	r.addVolatile("random", t, func(*Context, arguments) (types.Datum, error) { return types.NewFloat(rand.Float64()), nil })
}

// computeLn also handles subnormal numbers, for which math.Log is wrong on amd64.
func computeLn(value float64) float64 {
	const scale = 1 << 60
	if value < 1e-300 {
		return math.Log(value*scale) - math.Log(scale)
	}
	return math.Log(value)
}

// computeLog10 is exact for powers of ten, unlike math.Log10.
func computeLog10(value float64) float64 {
	result := computeLn(value) / math.Ln10
	if rounded := math.Round(result); math.Abs(rounded) <= 308 && math.Pow10(int(rounded)) == value {
		return rounded
	}
	return result
}

func newLogarithm(compute func(float64) float64) evaluator {
	return func(_ *Context, values arguments) (types.Datum, error) {
		if values[0].Float() <= 0 {
			return types.Null, sqlerror.New(pgerrcode.InvalidArgumentForLogarithm, "cannot take logarithm of zero or a negative number")
		}
		return types.NewFloat(compute(values[0].Float())), nil
	}
}

func newFloatPower(compute func(base, exponent float64) float64) evaluator {
	return func(_ *Context, values arguments) (types.Datum, error) {
		base, exponent := values[0].Float(), values[1].Float()
		switch {
		case base == 0 && exponent < 0:
			return types.Null, decimal.ErrZeroToNegativePower
		case base < 0 && math.Floor(exponent) < exponent:
			return types.Null, sqlerror.New(pgerrcode.InvalidArgumentForPowerFunction,
				"a negative number raised to a non-integer power yields a complex result")
		}
		hasInfinity := math.IsInf(base, 0) || math.IsInf(exponent, 0)
		return checkFloat(compute(base, exponent), hasInfinity, hasInfinity || base == 0)
	}
}

func (r registry) addNumericFunctions() {
	t := types.Numeric
	for names, compute := range map[string]func(left, right decimal.Number) (decimal.Number, error){
		"+": decimal.Add, "-": decimal.Subtract, "*": decimal.Multiply, "/": decimal.Divide,
		"% mod": decimal.Modulo, "div": decimal.DivideToInteger, "^ power pow": decimal.Power,
	} {
		r.add(names, t, func(ctx *Context, values arguments) (types.Datum, error) {
			result, err := types.NewNumericResult(compute(values[0].Numeric(), values[1].Numeric()))
			return result, cmp.Or(err, ctx.countNumericWork(values[0]), ctx.countNumericWork(values[1]), ctx.countNumericWork(result))
		}, t, t)
	}
	for name, compute := range map[string]func(decimal.Number) decimal.Number{
		"-": decimal.Number.Negate, "abs": decimal.Number.Abs, "sign": getNumericSign,
	} {
		r.add(name, t, func(_ *Context, values arguments) (types.Datum, error) {
			return types.NewBytes(compute(values[0].Numeric())), nil
		}, t)
	}
	for names, mode := range map[string]decimal.RoundingMode{
		"round": decimal.HalfAwayFromZero, "trunc": decimal.TowardZero, "floor": decimal.Floor, "ceil ceiling": decimal.Ceiling,
	} {
		// Without a second argument, values[1] reads as the scale zero.
		round := func(ctx *Context, values arguments) (types.Datum, error) {
			result, err := types.NewNumericResult(values[0].Numeric().Round(int(values[1].Int()), mode))
			return result, cmp.Or(err, ctx.countNumericWork(values[0]), ctx.countNumericWork(result))
		}
		r.add(names, t, round, t)
		if mode == decimal.HalfAwayFromZero || mode == decimal.TowardZero {
			r.add(names, t, round, t, types.Int4)
		}
	}
	r.add("+", t, returnArgument, t)
	r.add("sqrt", t, func(ctx *Context, values arguments) (types.Datum, error) {
		result, err := types.NewNumericResult(values[0].Numeric().Sqrt())
		return result, cmp.Or(err, ctx.countNumericWork(values[0]))
	}, t)
	// Without these entries the double precision overloads would silently give another result type.
	r.add("exp ln log log10", t, nil, t)
	r.add("log", t, nil, t, t)
}

func getNumericSign(value decimal.Number) decimal.Number {
	if value.IsNaN() {
		return value
	}
	return decimal.FromInt(int64(value.Sign()), 0)
}
