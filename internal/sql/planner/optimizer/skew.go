package optimizer

import (
	"math"
	"slices"

	"ordex/internal/sql/catalog"
	"ordex/internal/sql/expr"
	"ordex/internal/sql/planner/logical"
	"ordex/internal/sql/types"
)

// MaxSkewedParameterCount bounds the parameters whose values a plan depends on.
const MaxSkewedParameterCount = 4

// FrequencyClass is 0 for a rare value, and otherwise stands for a share of the rows of about 4^(1-class).
type FrequencyClass uint8

// SkewedParameter is a parameter that is compared with a column whose values differ much in frequency.
// Values of one FrequencyClass get the same plan.
type SkewedParameter struct {
	index      int
	columnType types.Type
	column     *catalog.ColumnStatistics
}

// Classify returns the class of the parameter's value.
func (p *SkewedParameter) Classify(parameters []types.Datum) FrequencyClass {
	return classifyValue(p.column, p.columnType, parameters[p.index])
}

func classifyValue(column *catalog.ColumnStatistics, columnType types.Type, value types.Datum) FrequencyClass {
	if value.IsNull() {
		return 0
	}
	fraction := column.GetFraction(catalog.HashValue(columnType, value))
	if fraction == 0 {
		return 0
	}
	return 1 + FrequencyClass(math.Round(-math.Log2(fraction)/2))
}

// estimateValueFraction returns the share of the rows in which the column in slot equals value, if
// that column is skewed and value is known.
func (o *optimizer) estimateValueFraction(slot int, value expr.Expr) (fraction float64, ok bool) {
	table, position := o.findColumn(slot)
	column := findColumnStatistics(table, position)
	if column == nil || len(column.CommonValues) == 0 || !haveSameEquality(table.Columns[position].Type, value.Type()) {
		return 0, false
	}
	var class FrequencyClass
	switch value := value.(type) {
	case *expr.Constant:
		if !value.Value.IsNull() {
			fraction = column.GetFraction(catalog.HashValue(value.Type(), value.Value))
		}
	case *expr.Parameter:
		parameter := SkewedParameter{value.Index, value.Type(), column}
		if !o.addSkewedParameter(parameter) || o.options.Parameters == nil {
			return 0, false
		}
		if class = parameter.Classify(o.options.Parameters); class > 0 {
			fraction = math.Pow(4, 1-float64(class))
		}
	default:
		return 0, false
	}
	if fraction == 0 {
		fraction = column.GetRareFraction()
	}
	return max(fraction, 1/estimateRowCount(table)), true
}

// addSkewedParameter reports whether the plan may depend on parameter.
func (o *optimizer) addSkewedParameter(parameter SkewedParameter) bool {
	if slices.Contains(o.skewedParameters, parameter) {
		return true
	}
	if len(o.skewedParameters) == MaxSkewedParameterCount {
		return false
	}
	o.skewedParameters = append(o.skewedParameters, parameter)
	return true
}

// estimateBoolean returns the share of the rows in which a boolean column has value.
func (o *optimizer) estimateBoolean(column *expr.Column, value bool, own logical.SlotSet) float64 {
	if fraction, ok := o.estimateValueFraction(column.Slot, expr.NewConstant(types.NewBool(value), types.Bool)); ok && own.Has(column.Slot) {
		return fraction
	}
	return defaultSelectivity
}
