package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// dropsNullRow reports whether the conditions of query, or those of a subquery that must have a row, drop
// every row in which all of slots are NULL.
func (o *optimizer) dropsNullRow(query *logical.Query, slots logical.SlotSet) bool {
	slots = slices.Clone(slots)
	for _, definition := range query.Definitions {
		if isNullWith(definition.Value, slots) {
			slots.Add(definition.Slot)
		}
	}
	return slices.ContainsFunc(query.Conditions, func(condition expr.Expr) bool { return o.rejectsNullRow(condition, slots) }) ||
		slices.ContainsFunc(query.Relations, func(r *logical.Relation) bool {
			return r.Query != nil && (r.Join == plan.Inner || r.Join == plan.Semi) && !r.Query.IsScalarAggregate() && o.dropsNullRow(r.Query, slots)
		})
}

// rejectsMatches reports whether condition is IS NULL on a column that no row of child has NULL in.
func (o *optimizer) rejectsMatches(condition expr.Expr, child *logical.Query) bool {
	test, ok := condition.(*expr.NullTest)
	if !ok || test.IsNegated {
		return false
	}
	_, outputs := (&logical.Relation{Query: child}).GetSlots()
	_, isOwn := findOwnSlot(outputs, test.Operand)
	return isOwn && !child.IsScalarAggregate() && (isDeclaredNotNull(child, test.Operand) || o.dropsNullRow(child, logical.GetInputSlots(test.Operand)))
}

// isNullWith reports whether value is NULL when all of slots are.
func isNullWith(value expr.Expr, slots logical.SlotSet) bool {
	if column, ok := value.(*expr.Column); ok {
		return slots.Has(column.Slot)
	}
	return expr.IsStrict(value) && slices.ContainsFunc(value.Operands(), func(operand expr.Expr) bool { return isNullWith(operand, slots) })
}

// rejectsNullRow reports whether condition cannot be true when all of slots are NULL.
func (o *optimizer) rejectsNullRow(condition expr.Expr, slots logical.SlotSet) bool {
	rejects := func(term expr.Expr) bool { return o.rejectsNullRow(term, slots) }
	switch node := condition.(type) {
	case *expr.RowComparison:
		return isNullWith(node.Left[0], slots) || isNullWith(node.Right[0], slots)
	case *expr.Quantified:
		if !node.IsAll && isNullWith(node.Left, slots) {
			return true
		}
	case *expr.NullTest:
		return node.IsNegated && isNullWith(node.Operand, slots)
	case *expr.And:
		return slices.ContainsFunc(node.Terms, rejects)
	case *expr.Or:
		return !slices.ContainsFunc(node.Terms, func(term expr.Expr) bool { return !rejects(term) })
	}
	if isNullWith(condition, slots) {
		return true
	}
	// A condition such as COALESCE(a, 0) > $1 is evaluated.
	padded := expr.Rewrite(condition, func(node expr.Expr) expr.Expr {
		if isNullWith(node, slots) {
			return expr.NewConstant(types.Null, node.Type())
		}
		return nil
	})
	return padded != condition && o.isNeverTrue(padded)
}

// needsInputRow reports whether parent, with an inner join or a semi-join, keeps no row of child unless the joins of child have one.
func (o *optimizer) needsInputRow(parent, child *logical.Query) bool {
	if !child.IsScalarAggregate() {
		return true
	}
	emptyValues := map[int]expr.Expr{}
	for _, call := range child.Aggregates {
		switch call.Function.Name {
		case "count":
			emptyValues[call.Slot] = newCount(0)
		case "sum", "avg", "min", "max":
			emptyValues[call.Slot] = expr.NewConstant(types.Null, call.Function.Type())
		}
	}
	// substitute returns nil unless the aggregates determine value.
	substitute := func(value expr.Expr) expr.Expr {
		result := expr.Rewrite(value, func(node expr.Expr) expr.Expr {
			if column, isColumn := node.(*expr.Column); isColumn {
				return emptyValues[column.Slot]
			}
			return nil
		})
		if result == value || expr.HasColumn(result) || logical.IsVolatile(result) {
			return nil
		}
		return result
	}
	for _, definition := range slices.Concat(child.Definitions, parent.Definitions) {
		emptyValues[definition.Slot] = substitute(definition.Value)
	}
	return slices.ContainsFunc(slices.Concat(child.Having, parent.Conditions), func(condition expr.Expr) bool {
		condition = substitute(condition)
		return condition != nil && o.isNeverTrue(condition)
	})
}

func (o *optimizer) isNeverTrue(condition expr.Expr) bool {
	return slices.Contains([]ValueClass{classNull, classFalse}, o.classify(probeTruth, condition))
}
