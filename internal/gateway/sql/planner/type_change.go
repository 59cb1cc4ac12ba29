package planner

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// ParseForTypeChange parses an expression of table for next, in which columns have other types. A definition stores no type for a
// quoted literal, so next may read one differently. Time literals are written as the session prints their values, so that the new type
// reads them as a cast converts the rows. A literal whose meaning would still change keeps its type, or fails the statement.
func ParseForTypeChange(ctx *expr.Context, definition catalog.Definition, table, next *catalog.Table) (*pg.Node, error) {
	root, err := parser.ParseExpression(table.ExpandExpression(definition))
	if err != nil {
		return nil, err
	}
	previous, err := findTypes(root, table)
	if err == nil {
		err = previous.assignedTypes.resolveTimes(ctx, func(literal types.Datum, target types.Type) bool {
			return target.Element().IsDateTime() && !readsClock(literal, target)
		})
	}
	// An error ends the binding early, and a cast may avoid it. The caller reports one that remains.
	for hasChanged := true; hasChanged && err == nil; {
		current, _ := findTypes(root, next)
		hasChanged = keepUnpaddedOperands(root, previous.nodeTypes, current.nodeTypes) || keepOperandTypes(root, previous, current.nodeTypes) ||
			keepArgumentTypes(root, previous, current) || keepRealLists(root, previous, current.nodeTypes)
		if !hasChanged {
			hasChanged, err = keepLiteralTypes(ctx, root, previous.assignedTypes, current.assignedTypes)
		}
	}
	return root, err
}

// keepUnpaddedOperands casts a column that becomes char(n) to text where PostgreSQL's stored form compares it as text: every varchar,
// and a text before IN. It removes those columns from oldTypes.
func keepUnpaddedOperands(root *pg.Node, oldTypes, newTypes map[*pg.Node]types.Type) (hasChanged bool) {
	castColumn := func(node *pg.Node, oldKind types.Kind) {
		if node.GetColumnRef() != nil && oldTypes[node] == (types.Type{Kind: oldKind}) && newTypes[node].Kind == types.KindBpchar {
			wrapInCast(node, "text")
			delete(oldTypes, node)
			hasChanged = true
		}
	}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if node.GetAExpr().GetKind() == pg.A_Expr_Kind_AEXPR_IN {
			castColumn(node.GetAExpr().Lexpr, types.KindText)
		}
		castColumn(node, types.KindVarchar)
		return true
	})
	return hasChanged
}

// keepOperandTypes writes out the implicit casts of the numbers in each operation that would get another type, as PostgreSQL does.
// So amount / 100 does not become an integer division.
func keepOperandTypes(root *pg.Node, previous *binder, newTypes map[*pg.Node]types.Type) (hasChanged bool) {
	oldTypes := previous.nodeTypes
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		resultType := oldTypes[node]
		if newType, isBound := newTypes[node]; !isBound || !resultType.IsNumber() || newType == resultType {
			return true
		}
		operands := slices.Concat(node.GetCoalesceExpr().GetArgs(), node.GetMinMaxExpr().GetArgs(),
			[]*pg.Node{node.GetAExpr().GetLexpr(), node.GetAExpr().GetRexpr(), node.GetCaseExpr().GetDefresult()})
		for _, branch := range node.GetCaseExpr().GetArgs() {
			operands = append(operands, branch.GetCaseWhen().Result)
		}
		// The difference of two dates is a number too.
		if slices.ContainsFunc(operands, func(operand *pg.Node) bool {
			return oldTypes[operand] != types.Unknown && !oldTypes[operand].IsNumber()
		}) {
			return true
		}
		for _, operand := range operands {
			if own, isKnown := oldTypes[operand]; isKnown && own != resultType && !takesOwnType(node, own, resultType) {
				previous.writeCast(operand, resultType)
				hasChanged = true
			}
		}
		return true
	})
	return hasChanged
}

// takesOwnType reports whether PostgreSQL does not cast an operand of node from own to resultType. Its operators other than % take
// integers of different sizes, and NULLIF compares a real in double precision.
func takesOwnType(node *pg.Node, own, resultType types.Type) bool {
	operation := node.GetAExpr()
	return own.IsInteger() && resultType.IsInteger() && !slices.Contains(listStrings(operation.GetName()), "%") ||
		own.IsNumber() && resultType == types.Float4 && operation.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF
}

// keepArgumentTypes writes out the implicit casts in each call of a function that would get another overload, and in a call of a
// function or an operator that would get none.
func keepArgumentTypes(root *pg.Node, previous, current *binder) (hasChanged bool) {
	isUnbound := func(node *pg.Node) bool { _, isBound := current.nodeTypes[node]; return !isBound }
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		call, operands := previous.nodeCalls[node], node.GetFuncCall().GetArgs()
		if operation := node.GetAExpr(); operation.GetKind() == pg.A_Expr_Kind_AEXPR_OP && isUnbound(node) {
			operands = slices.DeleteFunc([]*pg.Node{operation.Lexpr, operation.Rexpr}, func(operand *pg.Node) bool { return operand == nil })
		}
		// PostgreSQL writes no such cast in a function with a syntax of its own, such as AT TIME ZONE.
		hasSQLSyntax := node.GetFuncCall().GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX
		if call == nil || hasSQLSyntax || len(call.Arguments) != len(operands) || slices.ContainsFunc(operands, isUnbound) {
			return true
		}
		if newCall := current.nodeCalls[node]; newCall != nil &&
			slices.EqualFunc(call.Arguments, newCall.Arguments, func(a, b expr.Expr) bool { return a.Type().Base() == b.Type().Base() }) {
			return true
		}
		descends := true
		for i, operand := range operands {
			own, isKnown := previous.nodeTypes[operand]
			target := call.Arguments[i].Type().Base()
			switch {
			case !isKnown || own == target || own.Kind == types.KindBpchar || target.Element().Kind == types.KindEnum:
			case !isUnbound(node) && (own == types.Unknown || target.IsText()):
				// keepLiteralTypes and keepUnpaddedOperands decide.
			case node.GetAExpr() != nil && takesOwnType(node, own, call.Type()):
			case expr.CanCastImplicitly(own, target):
				previous.writeCast(operand, target)
				hasChanged, descends = true, false
			}
		}
		return descends
	})
	return hasChanged
}

// keepRealLists writes out the rounding of the constants after IN, if the value before it widens from real to double precision.
func keepRealLists(root *pg.Node, previous *binder, newTypes map[*pg.Node]types.Type) (hasChanged bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		list := node.GetAExpr()
		if list.GetKind() != pg.A_Expr_Kind_AEXPR_IN || previous.nodeTypes[list.Lexpr] != types.Float4 || newTypes[list.Lexpr] != types.Float8 {
			return true
		}
		constants := slices.DeleteFunc(slices.Clone(list.Rexpr.GetList().Items), func(item *pg.Node) bool {
			return containsNode(func(part *pg.Node) bool { return part.GetColumnRef() != nil }, item)
		})
		// A single constant is compared as by =, and so is not rounded.
		if len(constants) < 2 || slices.ContainsFunc(constants, func(item *pg.Node) bool { return previous.nodeTypes[item] == types.Float8 }) {
			return true
		}
		for _, item := range constants {
			if own, isKnown := previous.nodeTypes[item]; isKnown && own != types.Float4 {
				previous.writeCast(item, types.Float4)
				hasChanged = true
			}
		}
		return true
	})
	return hasChanged
}

// writeCast wraps operand, which b has bound, in a cast to target. The cast has no entry in nodeTypes, and so is not cast again.
func (b *binder) writeCast(operand *pg.Node, target types.Type) {
	wrapInCast(operand, target.FormatCastName())
	argument := operand.GetTypeCast().Arg
	b.nodeTypes[argument], b.nodeCalls[argument] = b.nodeTypes[operand], b.nodeCalls[operand]
	delete(b.nodeTypes, operand)
	delete(b.nodeCalls, operand)
}

// keepLiteralTypes casts each quoted literal whose meaning would change to its old type.
func keepLiteralTypes(ctx *expr.Context, root *pg.Node, oldTypes, newTypes assignedTypes) (hasChanged bool, err error) {
	isEqualityOperand := findEqualityOperands(root)
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		literal := node.GetAConst()
		if literal.GetSval() == nil || err != nil {
			return err == nil
		}
		text, before, after := literal.GetSval().Sval, *oldTypes[literal], *newTypes[literal]
		for i := range min(len(before), len(after)) {
			oldType, newType := before[i].Base(), after[i].Base()
			isOrderKept := haveSameOrder(oldType, newType)
			switch {
			case oldType == newType || readsClock(types.NewText(text), oldType):
				continue
			case (isOrderKept || isEqualityOperand[literal] && hasTextualEquality(oldType) && hasTextualEquality(newType)) && hasSameValue(ctx, text, oldType, newType):
				continue
			case isOrderKept && !slices.ContainsFunc(before, func(other types.Type) bool { return other.Base() != oldType }):
				wrapInCast(node, oldType.FormatCastName())
				// The cast decides from here on.
				*oldTypes[literal], hasChanged = nil, true
			default:
				err = sqlerror.Newf(pgerrcode.UndefinedFunction, "the literal %s of a constraint or an index has type %s, and would mean something else as %s",
					types.QuoteText(text), oldType, newType).WithHint("Drop the constraint or the index, and define it again for the new type.")
			}
			break
		}
		return false
	})
	return hasChanged, err
}

// findTypes binds root, an expression of table. After an error the binder has the types that were assigned before it.
func findTypes(root *pg.Node, table *catalog.Table) (*binder, error) {
	b, s := newTableBinder(table)
	b.trackLiterals(root)
	b.nodeTypes, b.nodeCalls = map[*pg.Node]types.Type{}, map[*pg.Node]*expr.Call{}
	_, err := b.bindExpression(s, root)
	return b, err
}

// findEqualityOperands returns the set of the constants whose innermost operator or function only tests equality.
func findEqualityOperands(root *pg.Node) map[*pg.A_Const]bool {
	isOperand := map[*pg.A_Const]bool{}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if node.GetAExpr() != nil || node.GetFuncCall() != nil || node.GetMinMaxExpr() != nil || node.GetCaseExpr() != nil {
			operator := strings.Join(listStrings(node.GetAExpr().GetName()), ".")
			isEquality := node.GetCaseExpr().GetArg() != nil || slices.Contains([]string{"=", "<>", "@>", "<@", "&&"}, operator)
			syntaxtree.Walk(node, func(part *pg.Node) bool {
				// The results of a CASE are operands of what encloses it.
				if _, isKnown := isOperand[part.GetAConst()]; !isKnown || node.GetCaseExpr() == nil {
					isOperand[part.GetAConst()] = isEquality
				}
				return true
			})
		}
		return true
	})
	return isOperand
}

// haveSameOrder reports whether a cast between the types keeps the order of the values that both have.
func haveSameOrder(left, right types.Type) bool {
	if left.IsArray != right.IsArray {
		return false
	}
	left, right = left.Element(), right.Element()
	return left.IsNumber() && right.IsNumber() || left.IsText() && right.IsText() || left.IsDateTime() && right.IsDateTime() ||
		left.Kind == types.KindTime && right.Kind == types.KindInterval
}

// hasTextualEquality reports whether equal values of t have the same text.
func hasTextualEquality(t types.Type) bool {
	t = t.Element()
	return t.IsText() || t.IsInteger() || slices.Contains([]types.Kind{types.KindEnum, types.KindBool, types.KindUUID, types.KindDate}, t.Kind)
}

// hasSameValue reports whether the values that text has in the two types are casts of each other.
func hasSameValue(ctx *expr.Context, text string, left, right types.Type) bool {
	isCastOf := func(source, target types.Type) bool {
		value, err := types.ParseText(source, text, &ctx.Environment)
		expected, expectedError := types.ParseText(target, text, &ctx.Environment)
		if err != nil || expectedError != nil {
			return false
		}
		cast, err := newValueCast(source, target)
		if err == nil {
			value, err = cast.Eval(ctx, []types.Datum{value})
		}
		return err == nil && bytes.Equal(value.AppendPacked(nil), expected.AppendPacked(nil))
	}
	return isCastOf(left, right) && isCastOf(right, left)
}

// newValueCast converts slot 0, through text if there is no direct cast.
func newValueCast(source, target types.Type) (expr.Expr, error) {
	column := expr.NewColumn(0, "", source)
	if cast, err := expr.NewCast(column, target, expr.Explicit); err == nil {
		return cast, nil
	}
	text, err := expr.NewCast(column, types.Text, expr.Explicit)
	if err != nil {
		return nil, err
	}
	return expr.NewCast(text, target, expr.Explicit)
}
