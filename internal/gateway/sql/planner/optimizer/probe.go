package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxProbeCount bounds the probes of a statement.
const maxProbeCount = 128

// ValueClass is the outcome of a Probe. Executions with the same classes get the same plan.
type ValueClass uint8

const (
	// classUnknown is that of operands which cannot be evaluated.
	classUnknown ValueClass = iota
	classNull
	classFalse
	classTrue
	// classRare is that of a value which is not among the common ones.
	classRare
	// From classScale on, each class stands for a share of the rows, or a count, that differs by classFactor.
	classScale
)

const (
	classFactor = 4
	// maxExactCount is the largest count that has a class of its own.
	maxExactCount = 4
	// A range with one bound may reach past the histogram, to the rows that are newer than the sample.
	minRangeFraction, minOpenRangeFraction = 1e-7, 1.0 / 4096
	// maxSampledElementCount is the number of elements of an array that are looked up among the common values.
	maxSampledElementCount = 16
)

type probeKind uint8

const (
	// probeTruth evaluates a condition. It is the only kind whose class a plan needs in order to be right.
	probeTruth probeKind = iota
	// probeEquality looks the first operand up among the common values of a column, and probeList its elements.
	probeEquality
	probeList
	// probeRange measures the part of a column's histogram between the operands, one of which may be nil.
	probeRange
	// probeCount classifies a number of rows, and probeLength the length of an array.
	probeCount
	probeLength
	// probePrefix tests whether a LIKE pattern has a prefix.
	probePrefix
)

// Probe classifies values that are known only when a statement is executed, and that matter to its plan.
// Constants go through the same classes, so a statement has one plan whether its values are literals or parameters.
type Probe struct {
	kind     probeKind
	operands [2]expr.Expr
	column   *catalog.ColumnStatistics
	// Class is the outcome for which the plan was made.
	Class ValueClass
}

// Classify returns the class of the operands in ctx.
func (p *Probe) Classify(ctx *expr.Context) ValueClass {
	var values [2]types.Datum
	for i, operand := range p.operands {
		var err error
		if operand == nil {
			continue
		}
		values[i], err = operand.Eval(ctx, nil)
		if err != nil {
			return classUnknown
		} else if values[i].IsNull() {
			return classNull
		}
	}
	switch p.kind {
	case probeEquality:
		if fraction := p.column.GetFraction(catalog.HashValue(p.operands[0].Type(), values[0])); fraction > 0 {
			return classifyFraction(fraction)
		}
		return classRare
	case probeList:
		return p.classifyList(values[0])
	case probeRange:
		return p.classifyRange(values)
	case probeCount:
		return classifyCount(max(values[0].Int(), 0))
	case probeLength:
		return classifyCount(expr.CountElements(values[0]))
	case probePrefix:
		return classifyBoolean(expr.HasLikePrefix(values[0].Text()))
	}
	return classifyBoolean(values[0].Bool())
}

// classifyList returns the class of the share of the rows that have one of the common values in array.
func (p *Probe) classifyList(array types.Datum) ValueClass {
	sum, count := 0.0, 0
	for element := range array.Elements() {
		if !element.IsNull() {
			sum += p.column.GetFraction(catalog.HashValue(p.operands[0].Type().Element(), element))
		}
		count++
		if count == maxSampledElementCount {
			break
		}
	}
	if sum == 0 {
		return classRare
	}
	return classifyFraction(sum)
}

func (p *Probe) classifyRange(values [2]types.Datum) ValueClass {
	fractions, minFraction := [2]float64{0, 1}, minRangeFraction
	for i, operand := range p.operands {
		if operand != nil {
			fractions[i] = p.column.GetFractionBelow(catalog.ConvertToScale(operand.Type(), values[i]))
		}
	}
	if fractions[1] == 1 {
		minFraction = minOpenRangeFraction
	}
	return classifyFraction(max((fractions[1]-fractions[0])*(1-p.column.NullFraction), minFraction))
}

func classifyBoolean(value bool) ValueClass {
	if value {
		return classTrue
	}
	return classFalse
}

func classifyFraction(fraction float64) ValueClass {
	return classScale + ValueClass(math.Round(-math.Log(min(fraction, 1))/math.Log(classFactor)))
}

func (c ValueClass) getFraction() float64 {
	if c < classScale {
		return 0
	}
	return math.Pow(classFactor, -float64(c-classScale))
}

func classifyCount(count int64) ValueClass {
	if count <= maxExactCount {
		return classScale + ValueClass(count)
	}
	return maxExactCount + classifyFraction(maxExactCount/float64(count))
}

// getCount returns defaultCount unless c is the class of a count.
func (c ValueClass) getCount(defaultCount float64) float64 {
	switch {
	case c < classScale:
		return defaultCount
	case c <= classScale+maxExactCount:
		return float64(c - classScale)
	}
	return maxExactCount / (c - maxExactCount).getFraction()
}

// IsEqual reports whether two probes always give the same class.
func (p *Probe) IsEqual(other Probe) bool {
	return p.kind == other.kind && p.column == other.column && slices.EqualFunc(p.operands[:], other.operands[:], expr.AreEqual)
}

// classify returns the class of one operand.
func (o *optimizer) classify(kind probeKind, operand expr.Expr) ValueClass {
	return o.runProbe(Probe{kind: kind, operands: [2]expr.Expr{operand}})
}

// runProbe returns the class of probe. Unless its operands are constants, the plan then depends on it.
func (o *optimizer) runProbe(probe Probe) ValueClass {
	isConstant := true
	for _, operand := range probe.operands {
		if expr.HasColumn(operand) || logical.IsVolatile(operand) || o.changesSetting && expr.ReadsSetting(operand) {
			return classUnknown
		}
		isConstant = isConstant && !expr.DependsOnContext(operand)
	}
	if isConstant {
		return probe.Classify(expr.NewPlanningContext())
	}
	if index := slices.IndexFunc(o.probes, probe.IsEqual); index >= 0 {
		return o.probes[index].Class
	}
	if len(o.probes) == maxProbeCount {
		return classUnknown
	}
	if o.options.Values != nil {
		probe.Class = probe.Classify(o.options.Values)
	}
	o.probes = append(o.probes, probe)
	return probe.Class
}
