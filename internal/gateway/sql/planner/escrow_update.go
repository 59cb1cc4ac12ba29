package planner

import (
	"fmt"

	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// Escrow describes an UPDATE that assigns an escrow column. Its expressions read no row.
type Escrow struct {
	// IneligibilityReason says why the statement needs the ordinary lock, or is empty.
	IneligibilityReason string
	additions           []escrowAddition
	assignments         []escrowAssignment
	readFields          []int
}

type escrowAddition struct {
	// Addition has the range of dataType as its bounds, and zero as its delta.
	escrow.Addition
	dataType types.Type
	terms    []expr.Term
	bounds   []escrowBound
}

// escrowBound compares the sum of a column and terms with limit. The column has its old value, unless isOfResult.
type escrowBound struct {
	terms      []expr.Term
	operator   expr.CompareOperator
	limit      expr.Expr
	isOfResult bool
}

type escrowAssignment struct {
	field int
	value expr.Expr
}

func newEscrowAddition(field int, dataType types.Type, terms []expr.Term) escrowAddition {
	addition := escrow.Addition{Field: field, Delta: escrow.NewNumber(types.NewBytes(decimal.FromInt(0, 0)))}
	if dataType.IsInteger() {
		least, greatest := dataType.GetIntegerRange()
		addition.Delta.Datum, addition.Min.Limit.Datum, addition.Max.Limit.Datum = types.NewInt(0), types.NewInt(least), types.NewInt(greatest)
	} else if dataType != dataType.Base() {
		precision, scale := dataType.GetPrecisionAndScale()
		limit, _ := decimal.Parse(fmt.Sprint("1e", precision-scale)) // The exponent is within 2,000.
		addition.Min.Limit.Datum, addition.Max.Limit.Datum = types.NewBytes(limit.Negate()), types.NewBytes(limit)
		addition.Min.IsExclusive, addition.Max.IsExclusive = true, true
	}
	return escrowAddition{Addition: addition, dataType: dataType, terms: terms}
}

// Evaluate returns the update of one execution. It returns nil for NULL, for an error and for a delta that the column would
// round, and so leaves those to the ordinary execution. e may be nil.
func (e *Escrow) Evaluate(ctx *expr.Context) *escrow.Update {
	if e == nil || e.IneligibilityReason != "" {
		return nil
	}
	update := &escrow.Update{ReadFields: e.readFields}
	for index := range e.additions {
		addition, isValid := e.additions[index].evaluate(ctx)
		if !isValid {
			return nil
		}
		update.Additions = append(update.Additions, addition)
	}
	for _, assignment := range e.assignments {
		value, err := assignment.value.Eval(ctx, nil)
		if err != nil {
			return nil
		}
		update.Assignments = append(update.Assignments, escrow.Assignment{Field: assignment.field, Value: value})
	}
	return update
}

func (a *escrowAddition) evaluate(ctx *expr.Context) (result escrow.Addition, isValid bool) {
	result = a.Addition
	if result.Delta = addTerms(ctx, a.Delta, a.terms); result.Delta.IsNull() {
		return result, false
	}
	if a.dataType != a.dataType.Base() {
		rounded, err := a.dataType.ApplyModifier(result.Delta.Datum, false)
		if err != nil || decimal.Compare(rounded.Bytes(), result.Delta.Bytes()) != 0 {
			return result, false
		}
		result.Delta.Datum = rounded
	}
	result.Delta.Datum = result.Delta.Clone()
	for _, bound := range a.bounds {
		limit := evaluateNumber(ctx, bound.limit).Subtract(addTerms(ctx, a.Delta, bound.terms))
		if !bound.isOfResult {
			limit = limit.Add(result.Delta)
		}
		if limit.Datum = limit.Clone(); limit.IsNull() {
			return result, false
		}
		restriction := escrow.Bound{Limit: limit, IsExclusive: !bound.operator.AcceptsEqual()}
		if bound.operator != expr.Less && bound.operator != expr.LessOrEqual {
			result.Restrict(escrow.Lower, restriction)
		}
		if bound.operator != expr.Greater && bound.operator != expr.GreaterOrEqual {
			result.Restrict(escrow.Upper, restriction)
		}
	}
	return result, true
}

func addTerms(ctx *expr.Context, sum escrow.Number, terms []expr.Term) escrow.Number {
	for _, term := range terms {
		if term.IsNegative {
			sum = sum.Subtract(evaluateNumber(ctx, term.Value))
		} else {
			sum = sum.Add(evaluateNumber(ctx, term.Value))
		}
	}
	return sum
}

func evaluateNumber(ctx *expr.Context, root expr.Expr) escrow.Number {
	value, err := root.Eval(ctx, nil)
	if err != nil {
		return escrow.Number{}
	}
	return escrow.NewNumber(value)
}
