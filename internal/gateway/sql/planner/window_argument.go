package planner

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// errorDeferral replaces the computed columns of subqueries by copies whose errors are raised only where they are read.
type errorDeferral struct {
	slots *logical.Slots
	// columns has those columns by slot.
	columns map[int]*computedColumn
	err     error
}

type computedColumn struct {
	query *logical.Query
	value expr.Expr
	// replacement is the result of getReplacement, once isVisited is set.
	replacement expr.Expr
	isVisited   bool
}

// deferArgumentErrors keeps lag, first_value and the like from failing for a column of a subquery in a row whose value they
// do not return. PostgreSQL merges such a column into the argument.
func (b *binder) deferArgumentErrors(query *logical.Query, calls []*windowCall) error {
	if query.IsGrouped {
		return nil
	}
	d := &errorDeferral{slots: &b.slots, columns: map[int]*computedColumn{}}
	d.collectColumns(query)
	for _, call := range calls {
		for _, index := range call.ListDeferrableArguments() {
			call.Arguments[index] = expr.Rewrite(call.Arguments[index], d.getReplacement)
		}
	}
	return d.err
}

// collectColumns covers the subqueries of parent that need not compute a column which is not read.
func (d *errorDeferral) collectColumns(parent *logical.Query) {
	for _, relation := range parent.Relations {
		child := relation.Query
		if child == nil || child.IsMaterialized || child.IsGrouped || child.Locker != nil || len(child.UnionColumns)+len(child.DistinctKeys) > 0 || child.IsVolatile() {
			continue
		}
		// A later use of a WITH query that is not deterministic replaces this one by a scan, which has only its columns.
		if relation.Join != plan.Single && (!child.IsDeterministic() || len(child.Order) > 0) {
			continue
		}
		for _, definition := range child.Definitions {
			if !definition.IsMarker && !definition.IsSequenced {
				d.columns[definition.Slot] = &computedColumn{query: child, value: definition.Value}
			}
		}
		d.collectColumns(child)
	}
}

// getReplacement returns nil unless node is a computed column that can fail.
func (d *errorDeferral) getReplacement(node expr.Expr) expr.Expr {
	column, isColumn := node.(*expr.Column)
	if !isColumn || d.columns[column.Slot] == nil {
		return nil
	}
	computed := d.columns[column.Slot]
	if computed.isVisited {
		return computed.replacement
	}
	computed.isVisited = true
	if value := expr.Rewrite(computed.value, d.getReplacement); expr.CanFail(value) {
		result := d.slots.Define(computed.query, column.Name, &logical.DeferredError{Operand: value})
		check, err := logical.NewErrorCheck(d.slots.Define(computed.query, "error", &logical.DeferredError{Operand: value, ReturnsError: true}))
		if err == nil {
			computed.replacement, err = expr.NewCase(nil, []expr.Expr{check}, []expr.Expr{result}, expr.NewConstant(types.Null, result.Type()))
		}
		d.err = cmp.Or(d.err, err)
	}
	return computed.replacement
}
