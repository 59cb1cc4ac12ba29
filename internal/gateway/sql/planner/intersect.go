package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// compareBranches builds INTERSECT or EXCEPT. It groups the union of both branches, counts the rows of each in a
// group, and repeats the group's row as often as the counts call for.
func (b *binder) compareBranches(node *pg.SelectStmt, branches []logical.Branch, names []string) (*logical.Query, []*expr.Column, error) {
	present, absent := expr.NewBoolean(true), expr.NewConstant(types.Null, types.Bool)
	branches[0].Outputs = append(branches[0].Outputs, present, absent)
	branches[1].Outputs = append(branches[1].Outputs, absent, present)
	union, columns, err := b.buildUnion(branches, slices.Concat(names, []string{"in left", "in right"}))
	if err != nil {
		return nil, nil, err
	}
	groups := &logical.Query{Relations: []*logical.Relation{{Query: union}}, IsGrouped: true}
	for _, column := range columns[:len(names)] {
		groups.GroupKeys = appendKey(groups.GroupKeys, column)
	}
	var counts []expr.Expr
	for _, marker := range columns[len(names):] {
		function, err := expr.NewAggregate("count", []expr.Expr{marker})
		if err != nil {
			return nil, nil, err
		}
		count := b.slots.Add(function.String(), function.Type())
		groups.Aggregates, counts = append(groups.Aggregates, plan.AggregateCall{Function: function, Slot: count.Slot}), append(counts, count)
	}
	copyCount, err := newCopyCount(node.Op == pg.SetOperation_SETOP_INTERSECT, node.All, counts)
	if err != nil {
		return nil, nil, err
	}
	series, err := setfunction.NewSeries([]expr.Expr{expr.NewConstant(types.NewInt(1), types.Int8), copyCount})
	if err != nil {
		return nil, nil, err
	}
	copies := &setfunction.Group{}
	copies.Add(&b.slots, series)
	// As in PostgreSQL, an outer expression cannot fail for a row that EXCEPT removes.
	result := &logical.Query{Relations: []*logical.Relation{{Query: groups}, copies.NewRelation()}, IsMaterialized: node.Op == pg.SetOperation_SETOP_EXCEPT}
	return result, columns[:len(names)], checkKeyTypes(groups)
}

// newCopyCount returns how often a row is in the result, given how often it is in the two branches. It may be negative.
func newCopyCount(isIntersection, keepsDuplicates bool, counts []expr.Expr) (expr.Expr, error) {
	return expr.NewStableCall("copy_count", types.Int8, []types.Type{types.Int8, types.Int8}, counts, func(values []types.Datum) (types.Datum, error) {
		left, right := values[0].Int(), values[1].Int()
		if !keepsDuplicates {
			left = min(left, 1)
		}
		if isIntersection {
			return types.NewInt(min(left, right)), nil
		}
		return types.NewInt(left - right), nil
	})
}
