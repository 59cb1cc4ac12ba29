package span

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// commutedOperators has the operators that an inverted index can serve with its source on the right.
var commutedOperators = map[string]string{"@>": "<@", "<@": "@>", "&&": "&&", "@@": "@@", "=": "="}

// TermMatcher finds the conditions that an inverted index serves.
type TermMatcher struct {
	Table  *logical.Table
	Layout *encoding.IndexLayout
	// Sources has the column or expression of each of the index's term sources.
	Sources []expr.Expr
	Prover  logical.Prover
	// IsKnown is as in Analyzer.
	IsKnown func(expr.Expr) bool
}

// termCondition is "source operator operand", or else the conjunction or disjunction of parts. Without those it selects all rows.
type termCondition struct {
	sourceIndex, operandIndex int
	operator                  string
	parts                     []termCondition
	isDisjunction             bool
}

// termSearch derives an encoding.TermSearch from an input row.
type termSearch struct {
	layout    *encoding.IndexLayout
	condition termCondition
	operands  []expr.Expr
	// mustBeExact reports that no later step tests the conditions.
	mustBeExact bool
}

// Derive returns the scan of the index, or nil if it serves none of predicates. The spans of its Builder bound the primary keys.
func (m TermMatcher) Derive(predicates []Predicate) *Scan {
	search := &termSearch{layout: m.Layout}
	var served []expr.Expr
	for _, predicate := range predicates {
		if part, isServed := m.matchCondition(predicate.Condition, &search.operands); isServed {
			served, search.condition.parts = append(served, predicate.Condition), append(search.condition.parts, part)
		}
	}
	if served == nil {
		return nil
	}
	keys := deriver{table: m.Table, layout: m.Layout, columns: m.Layout.SuffixColumns}
	conjuncts := appendPointers(nil, predicates)
	match := keys.matchTerm(conjuncts)
	// The scan reads from the first span to the last.
	match.exact, match.spanCount, match.term.isPoint = nil, len(search.operands), false
	scan := keys.buildScan(conjuncts, nil, []termMatch{match})
	scan.Terms[0] = append(scan.Terms[0], served...)
	scan.Builder.search, scan.Builder.conditions = search, slices.Concat(served, scan.Builder.conditions)
	search.mustBeExact = m.Prover.IsTrue(search.newExactnessTest())
	if search.mustBeExact {
		scan.Residual = slices.DeleteFunc(scan.Residual, func(condition expr.Expr) bool { return slices.Contains(served, condition) })
	}
	return scan
}

// matchCondition appends to operands only if the index serves condition.
func (m TermMatcher) matchCondition(condition expr.Expr, operands *[]expr.Expr) (result termCondition, isServed bool) {
	_, isConjunction := condition.(*expr.And)
	_, result.isDisjunction = condition.(*expr.Or)
	if !isConjunction && !result.isDisjunction {
		return m.matchOperation(condition, operands)
	}
	operandCount := len(*operands)
	for _, term := range condition.Operands() {
		part, isPartServed := m.matchCondition(term, operands)
		if !isPartServed && result.isDisjunction {
			*operands = (*operands)[:operandCount]
			return termCondition{}, false
		}
		result.parts, isServed = append(result.parts, part), isServed || isPartServed
	}
	return result, isServed
}

func (m TermMatcher) matchOperation(condition expr.Expr, operands *[]expr.Expr) (result termCondition, isServed bool) {
	name := expr.GetBinaryOperator(condition)
	for side, operator := range []string{name, commutedOperators[name]} {
		for sourceIndex, source := range m.Layout.Computation.TermSources {
			if !source.ServesOperator(operator) {
				continue
			}
			indexed, operand := condition.Operands()[side], condition.Operands()[1-side]
			if m.IsKnown(operand) && !m.IsKnown(indexed) && m.Prover.AreSame(indexed, m.Sources[sourceIndex]) {
				*operands = append(*operands, operand)
				return termCondition{sourceIndex: sourceIndex, operandIndex: len(*operands) - 1, operator: operator}, true
			}
		}
	}
	return termCondition{}, false
}

func (c *termCondition) buildSearch(layout *encoding.IndexLayout, values []types.Datum) (search encoding.TermSearch) {
	if c.operator != "" {
		return layout.NewSearch(c.sourceIndex, c.operator, values[c.operandIndex])
	}
	for index := range c.parts {
		switch part := c.parts[index].buildSearch(layout, values); {
		case index == 0:
			search = part
		case c.isDisjunction:
			search.Unite(part)
		default:
			search.Intersect(part)
		}
	}
	return search
}

// newExactnessTest returns the condition on the operands under which the search is exact.
func (s *termSearch) newExactnessTest() expr.Expr {
	parameters := make([]types.Type, len(s.operands))
	for index, operand := range s.operands {
		parameters[index] = operand.Type().Base()
	}
	// Tests with the same name and operands count as equal.
	test, err := expr.NewStableCall(fmt.Sprint("is exact ", s.layout.IndexID, s.condition), types.Bool, parameters, s.operands, func(values []types.Datum) (types.Datum, error) {
		return types.NewBool(s.condition.buildSearch(s.layout, values).IsExact), nil
	})
	if err != nil {
		return expr.NewBoolean(false)
	}
	return test
}

// BuildSearch implements plan.TermBuilder for a Builder from TermMatcher.
func (b *Builder) BuildSearch(ctx *expr.Context, row []types.Datum) (search encoding.TermSearch, err error) {
	values := make([]types.Datum, len(b.search.operands))
	searchBytes := 0
	for index, operand := range b.search.operands {
		values[index], err = operand.Eval(ctx, row)
		if err == nil {
			searchBytes = max(searchBytes, encoding.EstimateSearchBytes(values[index])) + len(values[index].Bytes())
			err = ctx.Reserve(searchBytes)
		}
		if err != nil {
			return search, err
		}
	}
	search = b.search.condition.buildSearch(b.search.layout, values)
	if b.search.mustBeExact && !search.IsExact {
		return search, sqlerror.Newf(pgerrcode.SerializationFailure, "the operands of %s changed during the statement", b)
	}
	return search, nil
}
