package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// foldValues decides the parts of conditions and sort keys that depend only on the values of an execution,
// as in "$1 = 0 OR a = $1", "a = COALESCE($1, a)" and "ORDER BY CASE WHEN $1 THEN a END".
func (o *optimizer) foldValues(query *logical.Query) {
	var conditions []expr.Expr
	for _, condition := range query.Conditions {
		if expr.HasColumn(condition) {
			condition = o.foldPredicate(query, condition)
		}
		conditions = append(conditions, expr.SplitConjunction(condition)...)
	}
	query.Conditions = conditions
	for i, key := range query.Order {
		index := slices.IndexFunc(query.Definitions, func(definition logical.Definition) bool { return definition.Slot == key.Slot })
		if index < 0 || query.IsDistinctOn {
			continue
		}
		value := o.foldExpression(query, query.Definitions[index].Value)
		query.Definitions[index].Value = value
		if column, ok := expr.StripRelabel(value).(*expr.Column); ok {
			query.Order[i].Column = logical.ConvertColumn(column)
		}
	}
}

// foldPredicate folds a condition of query for which NULL means the same as FALSE.
func (o *optimizer) foldPredicate(query *logical.Query, condition expr.Expr) expr.Expr {
	if class := o.classify(probeTruth, condition); class != classUnknown {
		return expr.NewBoolean(class == classTrue)
	}
	switch condition.(type) {
	case *expr.And, *expr.Or:
		return o.foldJunction(query, condition)
	}
	if folded := o.foldExpression(query, condition); folded != condition {
		return o.foldPredicate(query, folded)
	}
	switch node := condition.(type) {
	case *expr.Comparison:
		if _, isColumn := node.Left.(*expr.Column); isColumn && node.Operator.AcceptsEqual() && expr.AreEqual(node.Left, node.Right) {
			return o.foldPredicate(query, requireBuilt(expr.NewNullTest(node.Left, true)))
		}
	case *expr.NullTest:
		if isDeclaredNotNull(query, node.Operand) {
			return expr.NewBoolean(node.IsNegated)
		}
	}
	return condition
}

func (o *optimizer) foldJunction(query *logical.Query, junction expr.Expr) expr.Expr {
	_, isDisjunction := junction.(*expr.Or)
	var terms []expr.Expr
	for _, term := range junction.Operands() {
		term = o.foldPredicate(query, term)
		if constant, ok := term.(*expr.Constant); !ok {
			terms = append(terms, term)
		} else if constant.Value.Bool() == isDisjunction {
			return constant
		}
	}
	if isDisjunction {
		return requireBuilt(expr.NewOr(terms...))
	}
	return requireBuilt(expr.NewAnd(terms...))
}

// foldExpression replaces each CASE and COALESCE whose outcome is known by the branch that it takes.
func (o *optimizer) foldExpression(query *logical.Query, root expr.Expr) expr.Expr {
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		var taken expr.Expr
		switch node := node.(type) {
		case *expr.Case:
			taken = o.findTakenResult(node)
		case *expr.Coalesce:
			taken = o.findTakenArgument(node)
		}
		return o.foldExpression(query, taken)
	})
}

func (o *optimizer) findTakenResult(node *expr.Case) expr.Expr {
	if !expr.HasColumn(node) {
		return nil
	}
	for i, condition := range node.Conditions {
		if node.Operand != nil {
			condition = newEquality(node.Operand, condition)
		}
		switch o.classify(probeTruth, condition) {
		case classUnknown:
			return nil
		case classTrue:
			return node.Results[i]
		}
	}
	return node.Otherwise
}

func (o *optimizer) findTakenArgument(node *expr.Coalesce) expr.Expr {
	if !expr.HasColumn(node) {
		return nil
	}
	last := len(node.Arguments) - 1
	for _, argument := range node.Arguments[:last] {
		switch o.classify(probeTruth, requireBuilt(expr.NewNullTest(argument, true))) {
		case classUnknown:
			return nil
		case classTrue:
			return argument
		}
	}
	return node.Arguments[last]
}

// isDeclaredNotNull reports whether operand is a NOT NULL column of a table that query joins directly.
func isDeclaredNotNull(query *logical.Query, operand expr.Expr) bool {
	column, ok := operand.(*expr.Column)
	return ok && slices.ContainsFunc(query.Relations, func(relation *logical.Relation) bool {
		if relation.Table == nil {
			return false
		}
		position, isOwn := relation.Table.GetPosition(column.Slot)
		return isOwn && relation.Table.Columns[position].NotNull
	})
}
