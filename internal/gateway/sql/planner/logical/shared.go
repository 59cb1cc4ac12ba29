package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// SharedQuery is a subquery that is evaluated once for all the relations that read it.
type SharedQuery struct {
	Name  string
	Query *Query
	// Inputs has the slots of enclosing queries that Query reads.
	Inputs  SlotSet
	Outputs []int
	// Iteration, unless it is nil, repeats Query. Its Steps are not set.
	Iteration *plan.Iterate
	// IsEndless marks a recursive query without an end condition.
	IsEndless bool
	// Execution becomes plan.SharedQuery.Execution.
	Execution *plan.Column
}

// GetDefinition returns Query without the aggregate that packs the rows of an iteration.
func (s *SharedQuery) GetDefinition() *Query {
	if s.Iteration == nil {
		return s.Query
	}
	return s.Query.Relations[0].Query
}

// AppendSharedQueries appends the shared queries that q reads, directly or not, and that list lacks. Each follows those that it reads.
func (q *Query) AppendSharedQueries(list []*SharedQuery) []*SharedQuery {
	for _, relation := range q.Relations {
		if relation.Query != nil {
			list = relation.Query.AppendSharedQueries(list)
		} else if scan := relation.Shared; scan != nil && !slices.Contains(list, scan.Source) {
			list = append(scan.Source.Query.AppendSharedQueries(list), scan.Source)
		}
	}
	return list
}

// ListResultSlots returns the slots of Query that are read outside it.
func (s *SharedQuery) ListResultSlots() []int {
	if s.Iteration == nil {
		return s.Outputs
	}
	return append(slices.Clip(s.Outputs), s.Iteration.Value)
}

// SharedScan is one use of Source, with Source.Outputs[i] in Slots[i].
type SharedScan struct {
	Source *SharedQuery
	Slots  []int
}

// IsEndless reports whether r has the rows of a recursive query that only its reader can end.
func (r *Relation) IsEndless() bool {
	if r.Shared != nil {
		return r.Shared.Source.IsEndless
	}
	return r.Query != nil && r.Join == plan.Inner && r.Query.Limit == nil && slices.ContainsFunc(r.Query.Relations, (*Relation).IsEndless)
}

// ContainsQuery reports whether matches holds for q or for a query nested in it, other than a shared one.
func (q *Query) ContainsQuery(matches func(*Query) bool) bool {
	return matches(q) || slices.ContainsFunc(q.Relations, func(r *Relation) bool { return r.Query != nil && r.Query.ContainsQuery(matches) })
}

// ContainsExpression reports whether matches holds for an expression of r or of a query nested in it.
func (r *Relation) ContainsExpression(matches func(expr.Expr) bool) bool {
	switch {
	case r.Query != nil:
		return r.Query.ContainsExpression(matches)
	case r.Values != nil:
		return slices.ContainsFunc(r.Values.Rows, func(row []expr.Expr) bool { return slices.ContainsFunc(row, matches) })
	}
	return slices.ContainsFunc(r.Arguments, matches)
}

// ContainsExpression reports whether matches holds for an expression of q or of one of its relations.
func (q *Query) ContainsExpression(matches func(expr.Expr) bool) bool {
	for expression := range q.ListExpressions() {
		if matches(expression) {
			return true
		}
	}
	return slices.ContainsFunc(q.Relations, func(r *Relation) bool { return r.ContainsExpression(matches) })
}

// IsDeterministic reports whether every plan of q gives the same rows in every evaluation.
func (q *Query) IsDeterministic() bool {
	return !q.IsVolatile() && !q.ContainsQuery(func(q *Query) bool {
		return q.HasLimit() || q.IsDistinctOn ||
			slices.ContainsFunc(q.Aggregates, func(call plan.AggregateCall) bool { return call.Function.DependsOnOrder() })
	})
}

// CanFail reports whether some table contents make an expression of q fail.
func (q *Query) CanFail() bool {
	return q.ContainsExpression(expr.CanFail) || q.ContainsQuery(func(q *Query) bool {
		// A LIMIT or an OFFSET fails if it is negative.
		return !GetInputSlots(q.Limit, q.Offset).IsEmpty() || slices.ContainsFunc(q.Relations, func(r *Relation) bool {
			return r.Shared != nil || r.Join == plan.Single && !r.Query.IsScalarAggregate()
		})
	})
}
