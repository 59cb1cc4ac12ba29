package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Branch is one input of a union.
type Branch struct {
	Query *Query
	// Outputs are expressions over the slots of Query. They have the same types in every branch.
	Outputs []expr.Expr
}

// AddUnionAll returns a query with the rows of all branches, and its columns.
//
// A pipeline has no forks, so the query starts from one row per branch and left-joins each branch
// to its own row. A marker slot tells a branch's rows from the row that an empty branch leaves.
func (s *Slots) AddUnionAll(branches []Branch, names []string) (*Query, []*expr.Column, error) {
	selector := s.Add("branch", types.Int4)
	values := &plan.Values{Slots: []int{selector.Slot}}
	union := &Query{Relations: []*Relation{{Values: values}}}
	var markers []expr.Expr
	for i, branch := range branches {
		number := expr.NewConstant(types.NewInt(int64(i+1)), types.Int4)
		values.Rows = append(values.Rows, []expr.Expr{number})
		isSelected, err := expr.NewComparison(expr.Equal, selector, number)
		if err != nil {
			return nil, nil, err
		}
		selected := &Query{Relations: []*Relation{{Query: branch.Query}}, Conditions: []expr.Expr{isSelected}}
		markers = append(markers, s.DefineMarker(selected, "in branch "+number.String()))
		union.Relations = append(union.Relations, &Relation{Join: plan.Left, Query: selected, UnionOutputs: branch.Outputs, IsCosted: true})
	}
	hasRow, err := expr.NewOr(markers...)
	if err != nil {
		return nil, nil, err
	}
	union.Conditions = []expr.Expr{hasRow}

	columns := make([]*expr.Column, len(names))
	for i, name := range names {
		results := make([]expr.Expr, len(branches))
		for j, branch := range branches {
			results[j] = branch.Outputs[i]
		}
		// A typed ELSE keeps a modifier that all branches have.
		var otherwise expr.Expr
		if firstType := results[0].Type(); firstType != firstType.Base() {
			otherwise = expr.NewConstant(types.Null, firstType)
		}
		value, err := expr.NewCase(nil, markers, results, otherwise)
		if err != nil {
			return nil, nil, err
		}
		columns[i] = s.Define(union, name, value)
		union.UnionColumns = append(union.UnionColumns, columns[i].Slot)
	}
	return union, columns, nil
}

// PushIntoBranches returns the relations of the union q with condition, which reads no slots of q but
// its UnionColumns, applied in each branch.
func (q *Query) PushIntoBranches(condition expr.Expr) []*Relation {
	relations := slices.Clone(q.Relations)
	for i, relation := range relations {
		if relation.UnionOutputs == nil {
			continue
		}
		translated := expr.Rewrite(condition, func(node expr.Expr) expr.Expr {
			if column, ok := node.(*expr.Column); ok && slices.Contains(q.UnionColumns, column.Slot) {
				return relation.UnionOutputs[slices.Index(q.UnionColumns, column.Slot)]
			}
			return nil
		})
		branch, query := *relation, *relation.Query
		query.Conditions = append(slices.Clone(query.Conditions), translated)
		branch.Query, relations[i] = &query, &branch
	}
	return relations
}

// LimitBranches returns a copy of the union q whose branches give only their first count rows in order. It
// returns nil if they are limited already, or if a key of order is not a column of q.
func (q *Query) LimitBranches(slots *Slots, order []plan.SortKey, count expr.Expr) *Query {
	union := *q
	union.Relations = slices.Clone(q.Relations)
	for i, relation := range union.Relations {
		if relation.UnionOutputs == nil {
			continue
		}
		branch, query := *relation, *relation.Query
		if query.HasLimit() {
			return nil
		}
		columns := q.orderBranch(slots, &query, relation.UnionOutputs, order)
		if columns == nil {
			return nil
		}
		if len(q.DistinctKeys) > 0 {
			query.DistinctKeys = columns
		}
		query.Limit = count
		branch.Query, union.Relations[i] = &query, &branch
	}
	return &union
}

// orderBranch gives branch an order on the columns of the union q, and returns the slots of its outputs. It
// returns nil if a key is not such a column.
func (q *Query) orderBranch(slots *Slots, branch *Query, outputs []expr.Expr, order []plan.SortKey) (columns []plan.Column) {
	branch.Definitions = slices.Clone(branch.Definitions)
	for _, output := range outputs {
		columns = append(columns, ConvertColumn(slots.GetColumn(branch, expr.StripRelabel(output))))
	}
	for _, key := range order {
		index := slices.Index(q.UnionColumns, key.Slot)
		if index < 0 {
			return nil
		}
		key.Column = columns[index]
		branch.Order = append(branch.Order, key)
	}
	return columns
}

// ListOrderedBranches returns the branches of the union q as queries of their own, which have the Order of q
// and each write its columns. It returns nil if they cannot.
func (q *Query) ListOrderedBranches(slots *Slots) (branches []*Query) {
	selectorSlot := q.Relations[0].Values.Slots[0]
	for _, relation := range q.Relations[1:] {
		branch := *relation.Query
		if branch.HasLimit() || q.orderBranch(slots, &branch, relation.UnionOutputs, q.Order) == nil {
			return nil
		}
		branch.Conditions = slices.DeleteFunc(slices.Clone(branch.Conditions), func(c expr.Expr) bool { return GetInputSlots(c).Has(selectorSlot) })
		for i, output := range relation.UnionOutputs {
			branch.Definitions = append(branch.Definitions, Definition{Slot: q.UnionColumns[i], Value: output})
		}
		branches = append(branches, &branch)
	}
	return branches
}
