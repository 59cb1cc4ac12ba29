package expr

import (
	"cmp"
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

func (r registry) addHistogramFunctions() {
	r.addFunction("width_bucket", function{
		result: types.Int4, parameters: []types.Type{types.Float8, types.Float8, types.Float8, types.Int4},
		evaluateList: func(_ *Context, values []types.Datum) (types.Datum, error) {
			operand, low, high := values[0].Float(), values[1].Float(), values[2].Float()
			return findBucket(types.Float8, values, !math.IsNaN(operand+(low-low)+(high-high)), func() (int64, error) {
				if math.IsInf(high-low, 0) {
					operand, low, high = operand/2, low/2, high/2
				}
				return int64(float64(values[3].Int()) * ((operand - low) / (high - low))), nil
			})
		},
	})
	r.addFunction("width_bucket", function{
		result: types.Int4, parameters: []types.Type{types.Numeric, types.Numeric, types.Numeric, types.Int4},
		evaluateList: func(_ *Context, values []types.Datum) (types.Datum, error) {
			operand, low, high := values[0].Numeric(), values[1].Numeric(), values[2].Numeric()
			return findBucket(types.Numeric, values, !operand.IsNaN() && low.IsFinite() && high.IsFinite(), func() (int64, error) {
				return countLowerBuckets(operand, low, high, values[3].Int())
			})
		},
	})
}

// findBucket takes an operand, two bounds and a count. It calls countLower for an operand between the bounds.
func findBucket(t types.Type, values []types.Datum, areFinite bool, countLower func() (int64, error)) (types.Datum, error) {
	compare, count := types.GetComparator(t), values[3].Int()
	direction := compare(values[2], values[1])
	switch {
	case count <= 0 || !areFinite || direction == 0:
		return types.Null, sqlerror.New(pgerrcode.InvalidArgumentForWidthBucketFunction,
			"width_bucket needs a positive count, two different finite bounds, and an operand other than NaN")
	case compare(values[0], values[1]) == -direction:
		return types.NewInt(0), nil
	case compare(values[0], values[2]) != -direction:
		return newIntegerRange(types.Int4).check(count+1, true)
	}
	lowerCount, err := countLower()
	return types.NewInt(min(lowerCount+1, count)), err
}

func countLowerBuckets(operand, low, high decimal.Number, count int64) (int64, error) {
	width, widthError := decimal.Subtract(high, low)
	offset, err := decimal.Subtract(operand, low)
	if err == nil {
		offset, err = decimal.Multiply(offset, decimal.FromInt(count, 0))
	}
	if err := cmp.Or(widthError, err); err != nil {
		return 0, err
	}
	quotient, err := decimal.DivideToInteger(offset, width)
	if err != nil {
		return 0, err
	}
	lowerCount, _ := quotient.ToInt(decimal.TowardZero) // It is less than count.
	return lowerCount, nil
}
