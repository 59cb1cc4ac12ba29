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
		hasChanged = keepUnpaddedOperands(root, previous.nodeTypes, current.nodeTypes) || keepOperandTypes(root, previous.nodeTypes, current.nodeTypes)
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
// So amount / 100 does not become an integer division. It removes the operands that it has cast from oldTypes.
func keepOperandTypes(root *pg.Node, oldTypes, newTypes map[*pg.Node]types.Type) (hasChanged bool) {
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
			// The operators take integers of different sizes without a cast.
			if own, isKnown := oldTypes[operand]; isKnown && own != resultType && (own == types.Unknown || !resultType.IsInteger()) {
				wrapInCast(operand, resultType.FormatCastName())
				oldTypes[operand.GetTypeCast().Arg], hasChanged = own, true
				delete(oldTypes, operand)
			}
		}
		return true
	})
	return hasChanged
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
	b.nodeTypes = map[*pg.Node]types.Type{}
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
