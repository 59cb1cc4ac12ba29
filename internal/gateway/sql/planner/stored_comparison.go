package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// splitClockComparisons expands each BETWEEN and IN of root that reads a clock literal as several types, since no single
// cast keeps its meaning. The result has to be bound again.
func (a assignedTypes) splitClockComparisons(root *pg.Node) (isChanged bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		operation := node.GetAExpr()
		if operation.GetRexpr().GetList() == nil || !a.hasSeveralClockTypes(operation.Lexpr) {
			return true
		}
		if expanded := splitComparison(operation); expanded != nil {
			node.Node, isChanged = expanded.Node, true
		}
		return true
	})
	return isChanged
}

func (a assignedTypes) hasSeveralClockTypes(subject *pg.Node) bool {
	assigned, text := a[subject.GetAConst()], subject.GetAConst().GetSval().GetSval()
	if assigned == nil || !clockWordPattern.MatchString(text) {
		return slices.ContainsFunc(subject.GetRowExpr().GetArgs(), a.hasSeveralClockTypes)
	}
	return slices.ContainsFunc(*assigned, func(target types.Type) bool { return target.Base() != (*assigned)[0].Base() }) &&
		slices.ContainsFunc(*assigned, func(target types.Type) bool { return expr.DependsOnSession(types.NewText(text), target) })
}

// splitComparison returns the comparisons for which BETWEEN or IN stands, or nil if it is a single one.
func splitComparison(operation *pg.A_Expr) *pg.Node {
	items := operation.Rexpr.GetList().Items
	newComparison := func(kind pg.A_Expr_Kind, operator string, right *pg.Node) *pg.Node {
		return pg.MakeAExprNode(kind, []*pg.Node{pg.MakeStrNode(operator)}, proto.CloneOf(operation.Lexpr), proto.CloneOf(right), 0)
	}
	newRangeTest := func(low, high *pg.Node) *pg.Node {
		return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR,
			[]*pg.Node{newComparison(pg.A_Expr_Kind_AEXPR_OP, ">=", low), newComparison(pg.A_Expr_Kind_AEXPR_OP, "<=", high)}, 0)
	}
	var result *pg.Node
	switch operation.Kind {
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN:
		result = newRangeTest(items[0], items[1])
	case pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		result = pg.MakeBoolExprNode(pg.BoolExprType_OR_EXPR, []*pg.Node{newRangeTest(items[0], items[1]), newRangeTest(items[1], items[0])}, 0)
	default:
		// The scalars without a column stay in one list, which gives them a common type.
		var terms, constants []*pg.Node
		for _, item := range items {
			if operation.Lexpr.GetRowExpr() != nil || hasColumnOrSubquery(item) {
				terms = append(terms, newComparison(pg.A_Expr_Kind_AEXPR_OP, "=", item))
			} else {
				constants = append(constants, item)
			}
		}
		if len(constants) > 0 {
			terms = append(terms, newComparison(pg.A_Expr_Kind_AEXPR_IN, "=", pg.MakeListNode(constants)))
		}
		if len(terms) == 1 {
			return nil
		}
		result = pg.MakeBoolExprNode(pg.BoolExprType_OR_EXPR, terms, 0)
	}
	if name := operation.Name[0].GetString_().GetSval(); name == "<>" || name == "NOT BETWEEN" || name == "NOT BETWEEN SYMMETRIC" {
		return pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{result}, 0)
	}
	return result
}

func hasColumnOrSubquery(root *pg.Node) (isFound bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		isFound = isFound || node.GetColumnRef() != nil || node.GetSubLink() != nil
		return !isFound
	})
	return isFound
}
