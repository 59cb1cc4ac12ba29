package expr

import (
	"math"
	"slices"
	"strings"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/types"
)

var regressionAggregates = strings.Fields("corr covar_pop covar_samp regr_slope regr_intercept")

// newRegressionAggregate resolves one of regressionAggregates. Its accumulator takes the array [y, x].
func newRegressionAggregate(aggregate *Aggregate) (_ *Aggregate, err error) {
	isOtherType := func(argument Expr) bool { return argument.Type() != types.Unknown && !argument.Type().IsNumber() }
	if len(aggregate.arguments) != 2 || slices.ContainsFunc(aggregate.arguments, isOtherType) {
		return nil, newUndefinedFunctionError(aggregate.Name, aggregate.arguments)
	}
	aggregate.arguments, err = castAll(aggregate.arguments, types.Float8, Implicit)
	if err != nil {
		return nil, err
	}
	aggregate.result = types.Float8
	aggregate.Argument = &ArrayConstructor{Elements: aggregate.arguments, DataType: types.Float8.Array()}
	aggregate.newAccumulator = func() Accumulator { return &regression{name: aggregate.Name} }
	return aggregate, nil
}

// regression accumulates the pairs (y, x) that have no NULL.
type regression struct {
	name              string
	x, y              floatVariance
	deviationProducts float64
}

func (r *regression) Add(value types.Datum) error {
	if value.IsNull() {
		return nil
	}
	pair := types.AppendElements(make([]types.Datum, 0, 2), value)
	y, x := pair[0], pair[1]
	if y.IsNull() || x.IsNull() {
		return nil
	}
	if err := r.x.Add(x); err != nil {
		return err
	}
	if err := r.y.Add(y); err != nil {
		return err
	}
	count := float64(r.x.count)
	r.deviationProducts += r.x.getScaledDeviation(x) * r.y.getScaledDeviation(y) / (count * max(count-1, 1))
	return nil
}

func (r *regression) GetResult() (types.Datum, error) {
	count, divisor := float64(r.x.count), r.x.squaredDeviations
	switch r.name {
	case "covar_pop":
		divisor = count
	case "covar_samp":
		divisor = max(count-1, 0)
	case "corr":
		divisor = math.Sqrt(r.x.squaredDeviations * r.y.squaredDeviations)
	}
	if divisor == 0 {
		return types.Null, nil
	}
	result := r.deviationProducts / divisor
	if r.name == "regr_intercept" {
		result = (r.y.sum - r.x.sum*result) / count
	}
	return types.NewFloat(result), nil
}

func (r *regression) GetSize() int { return int(unsafe.Sizeof(*r)) }
func (r *regression) Reset()       { *r = regression{name: r.name} }
