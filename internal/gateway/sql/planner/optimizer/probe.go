package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// MaxProbeCount bounds the probes of a statement.
const MaxProbeCount = 8

// ValueClass is the outcome of a Probe. Executions with the same classes get the same plan.
type ValueClass uint8

const (
	// classUnknown is that of operands which cannot be evaluated.
	classUnknown ValueClass = iota
	classNull
	classNotNull
	// classRare is that of a value which is not among the common ones.
	classRare
	// From classFraction on, each class stands for a share of the rows that is smaller by a constant factor.
	classFraction
)

const (
	// The factors between the classes of an equality and of a range. Ranges have fewer, to save plans.
	equalityClassFactor, rangeClassFactor = 4, 8
	minRangeFraction                      = 1.0 / 4096
)

type probeKind uint8

const (
	// probeNull tests whether the first operand is NULL.
	probeNull probeKind = iota
	// probeEquality looks the first operand up among the common values of a column.
	probeEquality
	// probeRange measures the part of a column's histogram between the operands, one of which may be nil.
	probeRange
)

// Probe classifies values that are known only when a statement is executed, and that matter to its plan.
type Probe struct {
	kind     probeKind
	operands [2]expr.Expr
	column   *catalog.ColumnStatistics
}

// Classify returns the class of the operands in ctx.
func (p *Probe) Classify(ctx *expr.Context) ValueClass {
	var values [2]types.Datum
	for i, operand := range p.operands {
		var err error
		if operand == nil {
			continue
		}
		if values[i], err = operand.Eval(ctx, nil); err != nil {
			return classUnknown
		} else if values[i].IsNull() {
			return classNull
		}
	}
	switch p.kind {
	case probeEquality:
		if fraction := p.column.GetFraction(catalog.HashValue(p.operands[0].Type(), values[0])); fraction > 0 {
			return classifyFraction(fraction, equalityClassFactor)
		}
		return classRare
	case probeRange:
		fractions := [2]float64{0, 1}
		for i, operand := range p.operands {
			if operand != nil {
				fractions[i] = p.column.GetFractionBelow(catalog.ConvertToScale(operand.Type(), values[i]))
			}
		}
		return classifyFraction(max((fractions[1]-fractions[0])*(1-p.column.NullFraction), minRangeFraction), rangeClassFactor)
	}
	return classNotNull
}

func classifyFraction(fraction, factor float64) ValueClass {
	return classFraction + ValueClass(math.Round(-math.Log(fraction)/math.Log(factor)))
}

// runProbe returns the class of probe. Unless its operands are constants, the plan then depends on it.
func (o *optimizer) runProbe(probe Probe) ValueClass {
	isConstant := true
	for _, operand := range probe.operands {
		if _, ok := operand.(*expr.Constant); ok || operand == nil {
			continue
		}
		if isConstant = false; expr.HasColumn(operand) || logical.IsVolatile(operand) {
			return classUnknown
		}
	}
	if isConstant {
		return probe.Classify(&expr.Context{})
	}
	if !slices.ContainsFunc(o.probes, probe.isEqual) {
		if len(o.probes) == MaxProbeCount {
			return classUnknown
		}
		o.probes = append(o.probes, probe)
	}
	if o.options.Values == nil {
		return classUnknown
	}
	return probe.Classify(o.options.Values)
}

func (p *Probe) isEqual(other Probe) bool {
	return p.kind == other.kind && p.column == other.column && slices.EqualFunc(p.operands[:], other.operands[:], expr.AreEqual)
}

// estimateProbe returns the share of the rows of table that probe selects, if its class is known.
func (o *optimizer) estimateProbe(table *logical.Table, probe Probe, factor float64) (fraction float64, ok bool) {
	class := o.runProbe(probe)
	if class == classRare {
		fraction = probe.column.GetRareFraction()
	} else if class >= classFraction {
		fraction = math.Pow(factor, -float64(class-classFraction))
	}
	return max(fraction, 1/estimateRowCount(table)), class != classUnknown
}

// estimateValue returns the share of the rows in which the column in slot equals value, if that column is skewed.
func (o *optimizer) estimateValue(slot int, value expr.Expr) (fraction float64, ok bool) {
	table, position := o.findColumn(slot)
	column := findColumnStatistics(table, position)
	if column == nil || len(column.CommonValues) == 0 || !haveSameEquality(table.Columns[position].Type, value.Type()) {
		return 0, false
	}
	return o.estimateProbe(table, Probe{probeEquality, [2]expr.Expr{value}, column}, equalityClassFactor)
}

// estimateBoolean returns the share of the rows in which a boolean column has value.
func (o *optimizer) estimateBoolean(column *expr.Column, value bool, own logical.SlotSet) float64 {
	if fraction, ok := o.estimateValue(column.Slot, expr.NewConstant(types.NewBool(value), types.Bool)); ok && own.Has(column.Slot) {
		return fraction
	}
	return defaultSelectivity
}

// estimateRange returns the share of the rows in which the column in slot is between two bounds, if
// that column starts an index and has a histogram.
func (o *optimizer) estimateRange(slot int, bounds [2]expr.Expr) (fraction float64, ok bool) {
	table, position := o.findColumn(slot)
	column := findColumnStatistics(table, position)
	if column == nil || len(column.Histogram) == 0 || findLeadingIndex(table.Indexes, position) < 0 {
		return 0, false
	}
	for _, bound := range bounds {
		if bound != nil && !catalog.HaveSameScale(table.Columns[position].Type, bound.Type()) {
			return 0, false
		}
	}
	return o.estimateProbe(table, Probe{probeRange, bounds, column}, rangeClassFactor)
}

// resolveOptionalFilters simplifies conditions such as "$1 IS NULL OR a = $1" for the class of $1. Of all
// uses of a probe, only this one makes a plan invalid for other classes.
func (o *optimizer) resolveOptionalFilters(conditions []expr.Expr) (result []expr.Expr) {
	for _, condition := range conditions {
		or, isDisjunction := condition.(*expr.Or)
		if !isDisjunction {
			result = append(result, condition)
			continue
		}
		var remaining []expr.Expr
		isTrue := false
		for _, term := range or.Terms {
			if value, isKnown := o.resolveTerm(term); isKnown {
				isTrue = isTrue || value
			} else {
				remaining = append(remaining, term)
			}
		}
		switch {
		case isTrue:
		case len(remaining) == 0 || len(remaining) == len(or.Terms):
			result = append(result, condition)
		case len(remaining) == 1:
			result = append(result, expr.SplitConjunction(remaining[0])...)
		default:
			result = append(result, requireBuilt(expr.NewOr(remaining...)))
		}
	}
	return result
}

// resolveTerm reports whether a constant or a null test is true.
func (o *optimizer) resolveTerm(term expr.Expr) (value, isKnown bool) {
	if constant, ok := term.(*expr.Constant); ok {
		return constant.Value.Bool(), true
	}
	test, ok := term.(*expr.NullTest)
	// Until the search starts, the plans with and without Values run the same probes in the same order.
	if !ok || o.isSearching {
		return false, false
	}
	class := o.runProbe(Probe{kind: probeNull, operands: [2]expr.Expr{test.Operand}})
	return (class == classNull) != test.IsNegated, class != classUnknown
}
