package optimizer

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// implication derives, from the conditions on any relations, conditions that can narrow the spans of one table.
type implication struct {
	*joinGraph
	node *joinNode
	// available has node and the nodes that are joined before it.
	available relationSet
}

// listImpliedConditions returns conditions on the table of node that all rows of the result satisfy.
func (g *joinGraph) listImpliedConditions(node *joinNode, joined relationSet) (result []expr.Expr) {
	i := implication{joinGraph: g, node: node, available: joined&node.neighbors | node.bit}
	for _, condition := range g.conditions {
		if implied := i.restrict(i.substituteColumns(condition.expression)); implied != condition.expression {
			result = append(result, expr.SplitConjunction(implied)...)
		}
	}
	return result
}

// listImpliedFilters returns the implied conditions that read only the subquery of node, and so can move into it.
func (g *joinGraph) listImpliedFilters(node *joinNode, joined relationSet) []expr.Expr {
	if node.Query == nil || node.Join != plan.Inner || node.IsDriver {
		return nil
	}
	return slices.DeleteFunc(g.listImpliedConditions(node, joined), func(condition expr.Expr) bool {
		return !expr.HasColumn(condition) || !node.outputs.ContainsAll(logical.GetInputSlots(condition)) || expr.CanFail(condition)
	})
}

// substituteColumns replaces computed slots by their expressions, and the columns of later relations by equal ones of the table.
func (i implication) substituteColumns(root expr.Expr) expr.Expr {
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		column, ok := node.(*expr.Column)
		if _, isCall := node.(*expr.Call); isCall {
			// A function can tell equal values apart, such as 1.0 and 1.00.
			return node
		} else if !ok {
			return nil
		}
		for _, definition := range i.query.Definitions {
			if definition.Slot == column.Slot && i.dependencies[column.Slot] == i.node.bit {
				return definition.Value
			}
		}
		class := i.classOf[column.Slot]
		if class == nil || class.value != nil || i.dependencies[column.Slot] == i.node.bit {
			return nil
		}
		var own expr.Expr
		for _, member := range class.members {
			if relations := i.dependencies[member.Slot]; relations == i.node.bit {
				own = member
			} else if i.available.contains(relations) {
				return nil
			}
		}
		return own
	})
}

// restrict returns the part of condition that can be evaluated with the table, or nil.
func (i implication) restrict(condition expr.Expr) expr.Expr {
	switch node := condition.(type) {
	case *expr.And, *expr.Or:
		return i.restrictJunction(node)
	case *expr.RowComparison:
		condition = i.truncateRows(node)
	default:
		condition = cmp.Or(expr.FindImpliedCondition(condition), condition)
	}
	if condition == nil || !i.isAvailable(condition) {
		return nil
	}
	return condition
}

func (i implication) isAvailable(expression expr.Expr) bool {
	return i.available.contains(i.getExpressionDependencies(expression))
}

func (i implication) restrictJunction(junction expr.Expr) expr.Expr {
	var terms []expr.Expr
	for _, term := range junction.Operands() {
		if restricted := i.restrict(term); restricted != nil {
			terms = append(terms, restricted)
		}
	}
	_, isConjunction := junction.(*expr.And)
	switch {
	case slices.Equal(terms, junction.Operands()):
		return junction
	case isConjunction:
		return joinConditions(terms)
	case len(terms) < len(junction.Operands()):
		return nil
	}
	return requireBuilt(expr.NewOr(terms...))
}

// truncateRows returns the comparison of the leading fields that are available, or nil.
func (i implication) truncateRows(comparison *expr.RowComparison) expr.Expr {
	count := 0
	for count < len(comparison.Left) && i.isAvailable(comparison.Left[count]) && i.isAvailable(comparison.Right[count]) {
		count++
	}
	operator := expr.GreaterOrEqual
	switch {
	case count == len(comparison.Left):
		return comparison
	case count == 0:
		return nil
	case comparison.Operator == expr.Less || comparison.Operator == expr.LessOrEqual:
		operator = expr.LessOrEqual
	}
	return requireBuilt(expr.NewRowComparison(operator, comparison.Left[:count], comparison.Right[:count]))
}

// omitBoundsOfJoinKeys leaves out the conditions on a column of node that a join also sets to the primary key of an
// earlier table. They have narrowed the read of that table, so their selectivity must not count again.
func (g *joinGraph) omitBoundsOfJoinKeys(node *joinNode, conditions []expr.Expr) []expr.Expr {
	var joinKeys logical.SlotSet
	for _, condition := range conditions {
		for _, pair := range listEqualityPairs(condition) {
			slot, isOwn := findOwnSlot(node.outputs, pair[0])
			if other, isColumn := pair[1].(*expr.Column); isOwn && isColumn && g.dependencies[other.Slot]&^node.bit != 0 {
				if table, position := g.findColumn(other.Slot); table != nil && findLeadingIndex(table.Indexes, position) == 0 {
					joinKeys.Add(slot)
				}
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(conditions), func(condition expr.Expr) bool {
		return listEqualityPairs(condition) == nil && logical.GetInputSlots(condition).Intersects(joinKeys)
	})
}
