package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Prover decides whether expressions are the same, and whether conditions imply another. It may fail to find a proof.
type Prover struct {
	// IgnoresSession takes a zone name to mean in every session what it does in an index.
	IgnoresSession bool
	// IsTrue reports whether a condition that reads no column is known to hold.
	IsTrue func(condition expr.Expr) bool
}

// ConstantProver knows the values of constants, but not those of parameters.
var ConstantProver = Prover{IgnoresSession: true, IsTrue: func(condition expr.Expr) bool {
	if expr.DependsOnContext(condition) {
		return false
	}
	value, err := condition.Eval(expr.NewPlanningContext(), nil)
	return err == nil && value.Bool()
}}

func isValue(node expr.Expr) bool { return !expr.HasColumn(node) && !IsVolatile(node) }

// AreSame reports whether two expressions give identical values for every row.
func (p Prover) AreSame(left, right expr.Expr) bool {
	left, right = expr.StripRelabel(left), expr.StripRelabel(right)
	if isValue(left) && isValue(right) {
		leftType, rightType := left.Type(), right.Type()
		return leftType.IsArray == rightType.IsArray && types.HaveSameRepresentation(leftType.Element(), rightType.Element()) &&
			p.IsTrue(expr.NewIdentityTest(left, right))
	}
	left, right = widenComparisons(left, right)
	if !expr.AreEqualFunc(left, right, p.areSameOperands) {
		return false
	}
	test := expr.NewSameZoneTest(left, right)
	return test == nil || p.IgnoresSession || p.IsTrue(test)
}

// areSameOperands also compares the types that select an overload, since AreEqualFunc compares functions by name.
func (p Prover) areSameOperands(left, right expr.Expr) bool {
	return (isValue(left) || left.Type().Base() == right.Type().Base()) && p.AreSame(left, right)
}

// ImpliesAll reports whether every row that satisfies conditions satisfies all of goals.
func (p Prover) ImpliesAll(conditions, goals []expr.Expr) bool {
	return !slices.ContainsFunc(goals, func(goal expr.Expr) bool { return !p.Implies(conditions, goal) })
}

// Implies reports whether goal is true for every row for which all of conditions are.
func (p Prover) Implies(conditions []expr.Expr, goal expr.Expr) bool {
	switch goal := goal.(type) {
	case *expr.And:
		return p.ImpliesAll(conditions, goal.Terms)
	case *expr.Or:
		if slices.ContainsFunc(goal.Terms, func(term expr.Expr) bool { return p.Implies(conditions, term) }) {
			return true
		}
	}
	return slices.ContainsFunc(conditions, func(condition expr.Expr) bool {
		if or, isOr := condition.(*expr.Or); isOr {
			return !slices.ContainsFunc(or.Terms, func(term expr.Expr) bool { return !p.Implies(expr.SplitConjunction(term), goal) })
		}
		return p.impliesTerm(condition, goal)
	})
}

func (p Prover) impliesTerm(condition, goal expr.Expr) bool {
	if test, isTest := goal.(*expr.NullTest); isTest && test.IsNegated && p.rejectsNull(condition, test.Operand) {
		return true
	}
	condition, goal = widenComparisons(condition, goal)
	known, expected := matchRestriction(condition), matchRestriction(goal)
	if known != nil && expected != nil && p.AreSame(known.subject, expected.subject) {
		return p.isNarrower(known, expected)
	}
	return p.AreSame(condition, goal)
}

// rejectsNull reports whether condition cannot be true if operand is NULL.
func (p Prover) rejectsNull(condition, operand expr.Expr) bool {
	if list, isList := condition.(*expr.Quantified); isList && !list.IsAll {
		condition = list.Left
	}
	return p.isNullWith(condition, operand)
}

func (p Prover) isNullWith(node, operand expr.Expr) bool {
	return p.AreSame(node, operand) ||
		expr.IsStrict(node) && slices.ContainsFunc(node.Operands(), func(child expr.Expr) bool { return p.isNullWith(child, operand) })
}

// restriction compares subject with a value or, if isList, with any or all of the elements of that array.
// The value needs no conversion, so its order among other such values is that of the subject.
type restriction struct {
	subject, value expr.Expr
	operator       expr.CompareOperator
	isList, isAll  bool
}

func (r *restriction) getArray() expr.Expr {
	if r.isList {
		return r.value
	}
	return expr.NewSingleton(r.value)
}

// matchRestriction returns nil if condition is none.
func matchRestriction(condition expr.Expr) *restriction {
	var result restriction
	switch node := condition.(type) {
	case *expr.Column:
		return &restriction{subject: node, value: expr.NewBoolean(true)}
	case *expr.Not:
		return &restriction{subject: node.Operand, value: expr.NewBoolean(false)}
	case *expr.Comparison:
		result = restriction{subject: node.Left, operator: node.Operator, value: node.Right}
		if isValue(node.Left) {
			result = restriction{subject: node.Right, operator: node.Operator.Commute(), value: node.Left}
		}
	case *expr.Quantified:
		result = restriction{subject: node.Left, operator: node.Operator, value: node.Array, isList: true, isAll: node.IsAll}
	default:
		return nil
	}
	if !isValue(result.value) || result.subject.Type().IsArray {
		return nil
	}
	if !types.HaveSameRepresentation(result.subject.Type().Element(), result.value.Type().Element()) {
		return nil
	}
	return &result
}

// isNarrower reports whether each value that known admits satisfies goal.
func (p Prover) isNarrower(known, goal *restriction) bool {
	switch isUpper := known.operator <= expr.LessOrEqual; {
	case known.operator == expr.Equal && !known.isAll:
		return p.IsTrue(expr.NewRestrictionTest(known.getArray(), goal.operator, goal.isAll, goal.getArray()))
	case known.isList || goal.isList || known.operator == expr.NotEqual:
		return known.operator == goal.operator && known.isAll == goal.isAll && p.AreSame(known.value, goal.value)
	case goal.operator == expr.Equal || goal.operator != expr.NotEqual && isUpper != (goal.operator <= expr.LessOrEqual):
		return false
	}
	// The bounds may be equal unless known admits that value and goal does not.
	operator := expr.LessOrEqual
	if known.operator.AcceptsEqual() && !goal.operator.AcceptsEqual() {
		operator = expr.Less
	}
	if known.operator > expr.LessOrEqual {
		operator = operator.Commute()
	}
	return p.IsTrue(expr.NewRestrictionTest(known.getArray(), operator, false, goal.getArray()))
}
