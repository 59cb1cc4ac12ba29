package expr

import (
	"cmp"
	"math"
	"strings"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// resolveVariance returns the result type and accumulator of a variance or standard deviation, or a nil function.
func resolveVariance(name string, argument types.Type) (types.Type, func() Accumulator) {
	form := varianceForm{isSample: !strings.HasSuffix(name, "_pop"), isDeviation: strings.HasPrefix(name, "stddev")}
	switch {
	case argument.Kind == types.KindOID || !argument.IsNumber():
		return argument, nil
	case argument.IsFloat():
		return types.Float8, func() Accumulator { return &floatVariance{varianceForm: form} }
	}
	return types.Numeric, func() Accumulator { return &exactVariance{varianceForm: form} }
}

type varianceForm struct{ isSample, isDeviation bool }

// getDivisor returns the degrees of freedom of count values.
func (f varianceForm) getDivisor(count int64) int64 {
	if f.isSample {
		return count - 1
	}
	return count
}

// floatVariance updates the sum of squared deviations with each value, by the method of Youngs and Cramer.
type floatVariance struct {
	varianceForm
	count                  int64
	sum, squaredDeviations float64
}

func (v *floatVariance) Add(value types.Datum) error {
	if value.IsNull() {
		return nil
	}
	v.count++
	v.sum += value.Float()
	count := float64(v.count)
	deviation := v.getScaledDeviation(value)
	v.squaredDeviations += deviation * deviation / (count * max(count-1, 1))
	_, err := checkFloat(v.squaredDeviations, false, true)
	return err
}

// getScaledDeviation returns the distance of value from the mean, times the count.
func (v *floatVariance) getScaledDeviation(value types.Datum) float64 {
	return float64(value.Float()*float64(v.count)) - v.sum
}

func (v *floatVariance) GetResult() (types.Datum, error) {
	divisor := v.getDivisor(v.count)
	switch {
	case divisor <= 0:
		return types.Null, nil
	case math.IsNaN(v.squaredDeviations):
		return types.NewFloat(math.Abs(v.squaredDeviations)), nil
	case v.isDeviation:
		return types.NewFloat(math.Sqrt(v.squaredDeviations / float64(divisor))), nil
	}
	return types.NewFloat(v.squaredDeviations / float64(divisor)), nil
}

func (v *floatVariance) GetSize() int { return int(unsafe.Sizeof(*v)) }
func (v *floatVariance) Reset()       { *v = floatVariance{varianceForm: v.varianceForm} }

// exactVariance sums integers or numerics and their squares.
type exactVariance struct {
	varianceForm
	count          int64
	sum, squareSum decimal.Sum
}

func (v *exactVariance) Add(value types.Datum) error {
	if value.IsNull() {
		return nil
	}
	v.count++
	if value.IsScalar() {
		if square, isExact := multiplyIntegers(value.Int(), value.Int()); isExact {
			v.sum.AddInt(value.Int())
			v.squareSum.AddInt(square)
			return nil
		}
		value = types.NewBytes(decimal.FromInt(value.Int(), 0))
	}
	square, err := decimal.Multiply(value.Numeric(), value.Numeric())
	if err == nil {
		v.sum.Add(value.Numeric())
		v.squareSum.Add(square)
	}
	return err
}

// getNumerator returns the count times the sum of squares, less the square of the sum.
func (v *exactVariance) getNumerator() (decimal.Number, error) {
	sum, sumError := v.sum.GetResult()
	squareSum, err := v.squareSum.GetResult()
	if err := cmp.Or(sumError, err); err != nil {
		return nil, err
	}
	sum, sumError = decimal.Multiply(sum, sum)
	squareSum, err = decimal.Multiply(squareSum, decimal.FromInt(v.count, 0))
	if err := cmp.Or(sumError, err); err != nil {
		return nil, err
	}
	return decimal.Subtract(squareSum, sum)
}

func (v *exactVariance) GetResult() (types.Datum, error) {
	divisor := v.getDivisor(v.count)
	numerator, err := v.getNumerator()
	switch {
	case divisor <= 0 || err != nil:
		return types.Null, err
	case numerator.Sign() <= 0:
		return types.NewBytes(decimal.FromInt(0, 0)), nil
	}
	denominator, _ := decimal.Multiply(decimal.FromInt(v.count, 0), decimal.FromInt(divisor, 0)) // Two integers cannot overflow a numeric.
	variance, err := decimal.Divide(numerator, denominator)
	if err == nil && v.isDeviation {
		variance, err = variance.SqrtWithScale(variance.Scale())
	}
	return types.NewNumericResult(variance, err)
}

func (v *exactVariance) GetSize() int {
	return int(unsafe.Sizeof(*v)) + v.sum.GetHeapSize() + v.squareSum.GetHeapSize()
}

func (v *exactVariance) Reset() { *v = exactVariance{varianceForm: v.varianceForm} }
