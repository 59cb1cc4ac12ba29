// Package logical defines a query after name resolution and before the choice of indexes and join order.
//
// Every value of a statement has one slot number, which is the same in all its nested queries and in
// the physical plan. So a query needs no output list, a correlated reference is an ordinary column,
// and a condition moves between queries without being rewritten.
package logical

import (
	"iter"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Query joins Relations and then applies its other clauses in the order of SQL.
type Query struct {
	// Relations is unordered. Without any, the query starts from one row.
	Relations []*Relation
	// Conditions are the conjuncts of WHERE and of the ON clauses of inner joins.
	Conditions []expr.Expr
	// Definitions are the computed slots of all clauses. The optimizer decides when to evaluate each.
	Definitions []Definition

	// IsGrouped is set by GROUP BY, HAVING or an aggregate call.
	IsGrouped  bool
	GroupKeys  []plan.Column
	Aggregates []plan.AggregateCall
	Having     []expr.Expr

	DistinctKeys []plan.Column
	// IsDistinctOn makes Order decide which row of each distinct key is kept.
	IsDistinctOn  bool
	Order         []plan.SortKey
	Limit, Offset expr.Expr
	// Locker, unless nil, applies after Order and before Offset. Like a limit, it decides which rows remain.
	Locker plan.RowLocker

	// UnionColumns is set if the query is a union. It has the slots of the columns.
	UnionColumns []int
	// IsMaterialized keeps an expression of the parent from being evaluated on a row that the query drops.
	IsMaterialized bool
	// IsCommonTable marks a materialized WITH query, whose rows change only with the slots that it reads.
	IsCommonTable bool
	// IsRepeated makes each execution evaluate the volatile relations anew. Otherwise one that reads no slot runs once for the statement.
	IsRepeated bool
	// Ranking is set if the groups are the partitions of a window whose only function is row_number.
	Ranking *Ranking
	// LazyWindowOrder, unless nil, marks the groups as the partitions of a window whose input has side effects, such as locks.
	// It has the order in which the aggregate packs their rows.
	LazyWindowOrder []plan.SortKey
	// TermSlots is set in the copy of a page that one term of an OR selects. It has the columns that the term reads.
	TermSlots SlotSet
}

// Ranking describes the row_number of a window. It is immutable.
type Ranking struct {
	// Slot has the number in the parent query.
	Slot  int
	Order []plan.SortKey
	// Limit, unless nil, is the greatest number that the parent's conditions can accept.
	Limit expr.Expr
}

// Definition gives a slot the value of an expression.
type Definition struct {
	Slot  int
	Value expr.Expr
	// IsMarker reports that the slot only tells whether the query has a row, in one test of its parent.
	IsMarker bool
	// IsSequenced makes the evaluation follow that of the query's earlier definitions with IsSequenced.
	IsSequenced bool
}

// Relation is a source of rows. Exactly one of Table, Query, Values, Generate and Shared is set.
type Relation struct {
	// Join is plan.Inner unless Query is set. The ON clause of an outer join, or the correlation of
	// a subquery, is among the Conditions of Query.
	Join     plan.NestedKind
	Table    *Table
	Query    *Query
	Values   *plan.Values
	Generate *plan.Generate
	Shared   *SharedScan
	// Arguments are those of the functions of Generate.
	Arguments []expr.Expr
	// UnionOutputs is set for a branch of a union, which runs once in each execution of its parent.
	// It has the branch's value for each of the parent's UnionColumns.
	UnionOutputs []expr.Expr
	// IsDriver restricts the relation to the start of the join order, where there is one row so far.
	IsDriver bool
	// IsRepeated makes a volatile relation run once in each execution of its parent. A join then has at most one input row.
	IsRepeated bool
	// Scope is set for a volatile relation of a query with IsRepeated that can have several input rows, and so is hashed.
	Scope *Scope
	// IsCosted makes a left join part of the join order even if it keeps the number of rows, so that its cost counts.
	IsCosted bool
}

// Scope describes the query with IsRepeated that encloses a relation.
type Scope struct {
	// Inputs has the slots that the query reads from outside. A hash table that depends on one lasts for one execution.
	Inputs SlotSet
	// LeftJoinCount is the number of left joins between the query and the relation.
	LeftJoinCount int
}

// Table is one use of a table. Its column at position i has slot FirstSlot+i.
type Table struct {
	*catalog.Table
	Alias     string
	FirstSlot int
	// Estimates is what the optimizer knows of the rows, or nil. It may be newer than the Statistics of the catalog.
	Estimates *catalog.Statistics
}

// GetPosition returns the position of the column in slot, if slot belongs to t.
func (t *Table) GetPosition(slot int) (position int, ok bool) {
	position = slot - t.FirstSlot
	return position, position >= 0 && position < len(t.Columns)
}

// GetColumn returns a new reference to the column at position.
func (t *Table) GetColumn(position int) *expr.Column {
	column := &t.Columns[position]
	return expr.NewColumn(t.FirstSlot+position, t.Alias+"."+column.Name, column.Type)
}

// ListPrimaryKey returns references to the columns of the primary key.
func (t *Table) ListPrimaryKey() []*expr.Column {
	var columns []*expr.Column
	for _, key := range t.GetPrimaryIndex().KeyColumns {
		columns = append(columns, t.GetColumn(key.Position))
	}
	return columns
}

// HasUniqueKey reports whether isFixed holds for all columns of some unique index, so that at most
// one row has given values in them. With allowsNull the values may be NULL.
func (t *Table) HasUniqueKey(isFixed func(position int) bool, allowsNull bool) bool {
	for i, index := range t.Indexes {
		isCovered := (i == 0 || index.Unique && index.IsPlain()) && index.State == catalog.IndexPublic
		for _, key := range index.KeyColumns {
			isCovered = isCovered && isFixed(key.Position) && (!allowsNull || t.Columns[key.Position].NotNull)
		}
		if isCovered {
			return true
		}
	}
	return false
}

// HasLimit reports whether q has a LIMIT, an OFFSET or a Locker.
func (q *Query) HasLimit() bool { return q.Limit != nil || q.Offset != nil || q.Locker != nil }

// IsScalarAggregate reports whether q aggregates all its input into one row.
func (q *Query) IsScalarAggregate() bool { return q.IsGrouped && len(q.GroupKeys) == 0 }

// ListExpressions yields the expressions of the clauses of q, without those of its relations.
func (q *Query) ListExpressions() iter.Seq[expr.Expr] {
	return func(yield func(expr.Expr) bool) {
		expressions := append(append([]expr.Expr{q.Limit, q.Offset, q.Locker}, q.Conditions...), q.Having...)
		for _, definition := range q.Definitions {
			expressions = append(expressions, definition.Value)
		}
		for _, call := range q.Aggregates {
			expressions = append(expressions, call.Function.Argument, call.Filter)
		}
		for _, expression := range expressions {
			if expression != nil && !yield(expression) {
				return
			}
		}
	}
}

// CollectSlots adds the slots that q and its nested queries read and write to the two sets.
func (q *Query) CollectSlots(read, written *SlotSet) {
	for expression := range q.ListExpressions() {
		read.AddExpression(expression)
	}
	read.AddColumns(q.GroupKeys)
	read.AddColumns(q.DistinctKeys)
	for _, key := range q.Order {
		read.Add(key.Slot)
	}
	for _, definition := range q.Definitions {
		written.Add(definition.Slot)
	}
	for _, call := range q.Aggregates {
		written.Add(call.Slot)
	}
	for _, relation := range q.Relations {
		relation.CollectSlots(read, written)
	}
}

// CollectSlots adds the slots that r reads and writes to the two sets.
func (r *Relation) CollectSlots(read, written *SlotSet) {
	switch {
	case r.Table != nil:
		for position := range r.Table.GetSlotCount() {
			written.Add(r.Table.FirstSlot + position)
		}
	case r.Query != nil:
		r.Query.CollectSlots(read, written)
	case r.Values != nil:
		written.Add(r.Values.Slots...)
		for _, row := range r.Values.Rows {
			read.AddExpression(row...)
		}
	case r.Shared != nil:
		written.Add(r.Shared.Slots...)
		read.AddAll(r.Shared.Source.Inputs)
	default:
		written.Add(r.Generate.Slots...)
		read.AddExpression(r.Arguments...)
	}
}

// GetSlots returns the slots that r reads from outside itself, and those that it writes.
func (r *Relation) GetSlots() (inputs, outputs SlotSet) {
	r.CollectSlots(&inputs, &outputs)
	inputs.RemoveAll(outputs)
	return inputs, outputs
}

// IsVolatile reports whether evaluating r twice can give different rows.
func (r *Relation) IsVolatile() bool { return r.ContainsExpression(isVolatileExpression) }

// IsVolatile reports whether q or a query nested in it has a volatile expression.
func (q *Query) IsVolatile() bool { return q.ContainsExpression(isVolatileExpression) }

// IsVolatileBeyondClockConditions reports whether q has something volatile other than clock_timestamp in the Conditions of q
// and of its nested queries. One evaluation of those can serve several rows.
func (q *Query) IsVolatileBeyondClockConditions() bool {
	rest := *q
	rest.Conditions, rest.Relations = nil, nil
	return rest.IsVolatile() || slices.ContainsFunc(q.Conditions, func(c expr.Expr) bool { return hasSideEffect(c) || expr.IsVolatileBeyondClock(c) }) ||
		slices.ContainsFunc(q.Relations, func(r *Relation) bool {
			return r.IsVolatile() && (r.Query == nil || r.Query.IsVolatileBeyondClockConditions())
		})
}

// SideEffect marks an expression node from outside package expr that is volatile.
type SideEffect interface{ HasSideEffect() }

// IsVolatile reports whether one of expressions can differ between two evaluations on one row.
func IsVolatile(expressions ...expr.Expr) bool {
	return slices.ContainsFunc(expressions, isVolatileExpression)
}

func isVolatileExpression(expression expr.Expr) bool {
	return hasSideEffect(expression) || expr.IsVolatile(expression)
}

func hasSideEffect(expression expr.Expr) (isFound bool) {
	expr.Walk(expression, func(node expr.Expr) bool {
		_, isMarked := node.(SideEffect)
		isFound = isFound || isMarked
		return !isFound
	})
	return isFound
}
