package planner

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// escrowAnalysis finds out whether an UPDATE commutes with others of its kind.
type escrowAnalysis struct {
	Escrow
	table *logical.Table
	// values has the assigned expression of each column, or nil.
	values []expr.Expr
}

// analyzeEscrow returns nil unless values assigns an escrow column. returnedSlots are those of RETURNING.
func analyzeEscrow(table *logical.Table, values []expr.Expr, query *logical.Query, returnedSlots []int) *Escrow {
	a, assignsEscrowColumn := &escrowAnalysis{table: table, values: values}, false
	for position, value := range values {
		assignsEscrowColumn = assignsEscrowColumn || value != nil && table.Columns[position].IsEscrow
	}
	// The gateway does not know the old row of an escrow update.
	if !assignsEscrowColumn || table.ReplicaIdentity == catalog.ReplicaIdentityFull {
		return nil
	}
	for position, value := range values {
		if value != nil {
			a.addAssignment(position, value)
		}
	}
	for _, condition := range query.Conditions {
		if !a.addBound(condition, table.FirstSlot, false) {
			a.addReads(addInputSlots(logical.GetInputSlots(condition), query.Definitions), table.FirstSlot, "WHERE has a condition on %s that is no constant bound of an incremented column")
		}
	}
	var returned logical.SlotSet
	returned.Add(returnedSlots...)
	a.addReads(addInputSlots(returned, query.Definitions), table.FirstSlot, "RETURNING reads %s")
	for _, check := range table.Checks {
		a.addCheck(check)
	}
	// As any other update, this one must not copy the value of a dropped column.
	for _, field := range table.GetPrimaryIndex().Layout.ListDroppedFields() {
		a.assignments = append(a.assignments, escrowAssignment{int(field), expr.NewConstant(types.Null, types.Bool)})
	}
	return &a.Escrow
}

// refuse keeps the first reason. format takes the name of the column at position.
func (a *escrowAnalysis) refuse(format string, position int) {
	if a.IneligibilityReason == "" {
		a.IneligibilityReason = fmt.Sprintf(format, catalog.QuoteName(a.table.Columns[position].Name))
	}
}

func (a *escrowAnalysis) getField(position int) int {
	return a.table.GetPrimaryIndex().Layout.FindStoredField(position)
}

func (a *escrowAnalysis) addAssignment(position int, value expr.Expr) {
	column := &a.table.Columns[position]
	switch {
	case slices.ContainsFunc(a.table.Indexes, func(index *catalog.Index) bool { return slices.Contains(index.ListRequiredColumns(), position) }):
		a.refuse("an index depends on %s", position)
	case slices.ContainsFunc(a.table.ForeignKeys, func(key catalog.ForeignKey) bool { return slices.Contains(key.Columns, position) }):
		a.refuse("%s is in a foreign key", position)
	case isTimestamp(column.Type) && expr.IsStatementConstant(value):
		a.assignments = append(a.assignments, escrowAssignment{a.getField(position), value})
	case !column.IsEscrow:
		a.refuse("the assignment to %s does not commute", position)
	default:
		// The range of the column's type replaces the assignment cast.
		if operand := expr.StripCast(value); operand.Type().IsInteger() == column.Type.IsInteger() {
			value = operand
		}
		if operand, terms := expr.SplitSum(value); operand != nil && operand.Slot == a.table.FirstSlot+position {
			a.additions = append(a.additions, newEscrowAddition(a.getField(position), column.Type, terms))
		} else {
			a.refuse("%s is not incremented by a constant", position)
		}
	}
}

func isTimestamp(dataType types.Type) bool {
	return dataType.IsDateTime() && dataType.Kind != types.KindDate
}

// findAddition returns the addition to the column of a sum, or nil, and the sum's other terms.
func (a *escrowAnalysis) findAddition(sum expr.Expr, firstSlot int) (*escrowAddition, []expr.Term) {
	if column, terms := expr.SplitSum(sum); column != nil {
		field := a.getField(column.Slot - firstSlot)
		if index := slices.IndexFunc(a.additions, func(addition escrowAddition) bool { return addition.Field == field }); index >= 0 {
			return &a.additions[index], terms
		}
	}
	return nil, nil
}

// addBound reports whether condition only limits an incremented column, before the update or else after it.
func (a *escrowAnalysis) addBound(condition expr.Expr, firstSlot int, isOfResult bool) bool {
	if test, isTest := condition.(*expr.NullTest); isTest {
		// No escrow update applies to NULL, or produces it.
		addition, _ := a.findAddition(test.Operand, firstSlot)
		return addition != nil
	}
	comparison, isComparison := condition.(*expr.Comparison)
	if !isComparison || comparison.Operator == expr.NotEqual {
		return false
	}
	sum, operator, limit := comparison.Left, comparison.Operator, comparison.Right
	if expr.HasColumn(limit) {
		sum, operator, limit = limit, operator.Commute(), sum
	}
	// A change of type from numeric leaves this cast, which is exact.
	if operand := expr.StripCast(sum); sum.Type() == types.Numeric && operand.Type().IsInteger() {
		sum = operand
	}
	addition, terms := a.findAddition(sum, firstSlot)
	if addition == nil || !expr.IsStatementConstant(limit) || !limit.Type().IsExactNumber() || sum.Type().IsInteger() && !limit.Type().IsInteger() {
		return false
	}
	if !sum.Type().IsInteger() {
		limit, _ = expr.NewCast(limit, types.Numeric, expr.Implicit) // Every exact number has this cast.
	}
	addition.bounds = append(addition.bounds, escrowBound{terms, operator, limit, isOfResult})
	return true
}

// addReads accounts for the columns of an expression whose value must not depend on concurrent updates.
func (a *escrowAnalysis) addReads(slots logical.SlotSet, firstSlot int, reasonFormat string) {
	for position := range a.table.Columns {
		if !slots.Has(firstSlot + position) {
			continue
		}
		if column := &a.table.Columns[position]; column.IsEscrow {
			a.refuse(reasonFormat, position)
		} else if field := a.getField(position); field >= 0 && isTimestamp(column.Type) && !slices.Contains(a.readFields, field) {
			a.readFields = append(a.readFields, field)
		}
	}
}

func (a *escrowAnalysis) addCheck(check catalog.Check) {
	isAssigned := func(position int) bool { return a.values[position] != nil }
	// Only the bound condition names the columns that a reference to the whole row reads.
	condition, err := BindCheck(a.table.Table, check.Expression)
	if err != nil {
		a.IneligibilityReason = err.Error()
		return
	}
	// A constraint of an earlier release is bound in two variants.
	if variants, isOr := condition.(*expr.Or); isOr && len(variants.Terms) == 2 && expr.AreEqual(variants.Terms[0], variants.Terms[1]) {
		condition = variants.Terms[0]
	}
	for _, term := range expr.SplitConjunction(condition) {
		if slots := logical.GetInputSlots(term); slices.ContainsFunc(slices.Collect(slots.All()), isAssigned) && !a.addBound(term, 0, true) {
			a.addReads(slots, 0, "a CHECK constraint on %s is no constant bound")
		}
	}
}

// addInputSlots adds to slots those that their definitions read.
func addInputSlots(slots logical.SlotSet, definitions []logical.Definition) logical.SlotSet {
	for _, definition := range slices.Backward(definitions) {
		if slots.Has(definition.Slot) {
			slots.AddExpression(definition.Value)
		}
	}
	return slots
}
