package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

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

// isKeptInIndex reports whether root, an expression of an index, keeps c in next. Between unpadded texts the cast mostly has no effect, and a
// query that has it still matches the index. Without a cast from or to a type such as jsonb, a key may get a type that the index cannot hold.
func (c redundantCast) isKeptInIndex(root *pg.Node, next *catalog.Table) bool {
	oldType, newType := c.operandType, findFullType(c.syntax.Arg, next)
	isOrdered := func(t types.Type) bool { return !t.IsArray && haveSameOrder(t, t) }
	return oldType == oldType.Base() && isUnpaddedText(oldType) && isUnpaddedText(newType.Base()) && !c.affectsPadding(root, next) ||
		!haveSameOrder(oldType, newType) && (!isOrdered(oldType) || !isOrdered(newType))
}

// affectsPadding reports whether c, a cast to an unpadded text in root, decides if trailing spaces count. It does where a CASE compares
// it with a char(n). After a later change to char(n), a cast to varchar also does in the argument of a function or a pattern match.
func (c redundantCast) affectsPadding(root *pg.Node, next *catalog.Table) bool {
	return containsNode(func(parent *pg.Node) bool {
		if operands := listCaseOperands(parent); slices.Contains(operands, c.node) {
			return slices.ContainsFunc(operands, func(operand *pg.Node) bool { return findFullType(operand, next).Kind == types.KindBpchar })
		}
		operator, _ := getOperatorName(parent.GetAExpr().GetName())
		isMatched := strings.Contains(operator, "~") && parent.GetAExpr().Lexpr == c.node
		return c.operandType == types.Varchar && (isMatched || slices.Contains(parent.GetFuncCall().GetArgs(), c.node))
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
