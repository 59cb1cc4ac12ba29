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
	*binder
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

// deferredColumn is a computed column with the two that hold its value and its error.
type deferredColumn struct{ original, result, caught *expr.Column }

// restoreDeferredColumns follows the replacement of the query of use by a shared scan, which has only its select list
// and has raised any error.
func (b *binder) restoreDeferredColumns(use *boundSelect) {
	targetSlots := logical.GetInputSlots(listValues(use.targets)...)
	for _, column := range b.deferredColumns {
		if targetSlots.Has(column.original.Slot) {
			use.query.Definitions = append(use.query.Definitions, logical.Definition{Slot: column.result.Slot, Value: column.original},
				logical.Definition{Slot: column.caught.Slot, Value: expr.NewConstant(types.Null, types.Text)})
		}
	}
}

// deferArgumentErrors keeps lag, first_value and the like from failing for a column of a subquery in a row whose value they
// do not return. PostgreSQL merges such a column into the argument.
func (b *binder) deferArgumentErrors(query *logical.Query, calls []*windowCall) error {
	if query.IsGrouped {
		return nil
	}
	d := &errorDeferral{binder: b, columns: map[int]*computedColumn{}}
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
		if relation.Join != plan.Single && (child.HasLimit() || len(child.Order) > 0) {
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
		caught := d.slots.Define(computed.query, "error", &logical.DeferredError{Operand: value, ReturnsError: true})
		d.deferredColumns = append(d.deferredColumns, deferredColumn{original: column, result: result, caught: caught})
		check, err := logical.NewErrorCheck(caught)
		if err == nil {
			computed.replacement, err = expr.NewCase(nil, []expr.Expr{check}, []expr.Expr{result}, expr.NewConstant(types.Null, result.Type()))
		}
		d.err = cmp.Or(d.err, err)
	}
	return computed.replacement
}
