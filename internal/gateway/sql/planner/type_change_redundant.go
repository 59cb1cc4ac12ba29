package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// PostgreSQL does not store a cast of a value to its own type, so it has no effect after a change of that type. A definition has it.

// redundantCast is such a cast. node has operandType with the cast and without it.
type redundantCast struct {
	node        *pg.Node
	syntax      *pg.TypeCast
	operandType types.Type
}

// listRedundantCasts returns those of root, an expression of table, whose operand reads a column. Inner ones come first.
func listRedundantCasts(root *pg.Node, table *catalog.Table) (casts []redundantCast) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if cast := node.GetTypeCast(); cast != nil && containsNode(func(part *pg.Node) bool { return part.GetColumnRef() != nil }, cast.Arg) {
			if operandType := findFullType(cast.Arg, table); operandType != types.Unknown && operandType == findFullType(node, table) {
				casts = append(casts, redundantCast{node, cast, operandType})
			}
		}
		return true
	})
	slices.Reverse(casts)
	return casts
}

// findFullType returns the type of node in table with its modifier, or Unknown if it does not bind.
func findFullType(node *pg.Node, table *catalog.Table) types.Type {
	b, s := newTableBinder(table)
	value, err := b.bindExpression(s, node)
	if err != nil {
		return types.Unknown
	}
	return value.Type()
}

// isKeptInIndex reports whether an index keeps c in next. Between unpadded texts the cast has no effect, and a query that
// has it still matches the index. Without a cast from or to a type such as jsonb, a key may get a type that the index cannot hold.
func (c redundantCast) isKeptInIndex(next *catalog.Table) bool {
	oldType, newType := c.operandType, findFullType(c.syntax.Arg, next)
	isOrdered := func(t types.Type) bool { return !t.IsArray && haveSameOrder(t, t) }
	return oldType == oldType.Base() && isUnpaddedText(oldType) && isUnpaddedText(newType.Base()) ||
		!haveSameOrder(oldType, newType) && (!isOrdered(oldType) || !isOrdered(newType))
}

// keepFraction gives node, from which c was removed, the cast that PostgreSQL adds beside constants if a fraction becomes an integer in next.
func (c redundantCast) keepFraction(root *pg.Node, next *catalog.Table) {
	if !c.operandType.IsNumber() || c.operandType.IsInteger() || !findFullType(c.node, next).IsInteger() || !c.isComparedWithConstants(root) {
		return
	}
	target := types.Float8
	if c.operandType.Base() == types.Numeric {
		target = types.Numeric
	}
	wrapInCast(c.node, target.FormatCastName())
}

// isComparedWithConstants reports whether node, a part of root, is the only operand of a comparison, BETWEEN or IN that reads a column.
// It excludes a real beside a quoted literal or before IN, whose constants are rounded.
func (c redundantCast) isComparedWithConstants(root *pg.Node) bool {
	return containsNode(func(parent *pg.Node) bool {
		operation := parent.GetAExpr()
		operands := operation.GetRexpr().GetList().GetItems()
		if operands == nil {
			operator, _ := getOperatorName(operation.GetName())
			if _, isComparison := expr.ParseCompareOperator(operator); !isComparison || operation.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
				return false
			}
			operands = []*pg.Node{operation.Rexpr}
		}
		operands = append(slices.Clip(operands), operation.Lexpr)
		return slices.Contains(operands, c.node) && !slices.ContainsFunc(operands, func(operand *pg.Node) bool {
			isRounded := c.operandType == types.Float4 && (operation.Kind == pg.A_Expr_Kind_AEXPR_IN || operand.GetAConst().GetSval() != nil)
			return operand != c.node && (isRounded || readsColumn(operand))
		})
	}, root)
}

// restore casts node, from which c was removed, to its type in next. That has no effect now, but a later change may need it.
func (c redundantCast) restore(next *catalog.Table) {
	switch newType := findFullType(c.node, next); {
	case c.node.GetTypeCast() != nil:
	case newType == c.operandType:
		c.syntax.Arg = &pg.Node{Node: c.node.Node}
		c.node.Node = &pg.Node_TypeCast{TypeCast: c.syntax}
	case haveSameOrder(c.operandType, newType):
		wrapInCast(c.node, newType.FormatCastName())
	}
}
