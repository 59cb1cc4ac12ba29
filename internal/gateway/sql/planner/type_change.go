package planner

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// RedefineForTypeChange passes an expression of table to define, in its form for next, in which columns have other types.
// If define refuses it without its redundant casts, as PostgreSQL would, it gets the expression again with them.
func RedefineForTypeChange(ctx *expr.Context, definition catalog.Definition, table, next *catalog.Table, isIndex bool, define func(*pg.Node) error) error {
	root, err := parser.ParseExpression(table.ExpandExpression(definition))
	if err != nil {
		return err
	}
	simplified, removed := proto.CloneOf(root), []redundantCast(nil)
	for _, cast := range listRedundantCasts(simplified, table) {
		if !isIndex || !cast.isKeptInIndex(simplified, next) {
			cast.node.Node, removed = cast.syntax.Arg.Node, append(removed, cast)
		}
	}
	if len(removed) > 0 && convertForTypeChange(ctx, simplified, table, next, false) == nil {
		for _, cast := range removed {
			cast.restore(next)
		}
		if define(simplified) == nil {
			return nil
		}
	}
	// The modifier may be that of an earlier change, and would round or truncate the new values.
	for _, cast := range listRedundantCasts(root, table) {
		if findFullType(cast.syntax.Arg, next).Base() != cast.operandType.Base() {
			cast.syntax.TypeName.Typmods = nil
		}
	}
	if err := convertForTypeChange(ctx, root, table, next, isIndex); err != nil {
		return err
	}
	return define(root)
}

// convertForTypeChange rewrites root, an expression of table, for next. A definition stores no type for a
// quoted literal, so next may read one differently. Time literals are written as the session prints their values, so that the new type
// reads them as a cast converts the rows. A literal whose meaning would still change keeps its type, or fails the statement.
func convertForTypeChange(ctx *expr.Context, root *pg.Node, table, next *catalog.Table, keepsQueryMatch bool) error {
	previous, err := findTypes(root, table)
	if err == nil {
		err = previous.assignedTypes.resolveTimes(ctx, func(literal types.Datum, target types.Type) bool {
			return target.Element().IsDateTime() && !readsClock(literal, target)
		})
	}
	change := typeChange{ctx: ctx, root: root, keepsQueryMatch: keepsQueryMatch, isWritten: map[*pg.Node]bool{}}
	for hasChanged := true; hasChanged && err == nil; {
		if change.previous, err = findTypes(root, table); err != nil {
			break
		}
		// An error ends the binding early, and a cast may avoid it. The caller reports one that remains.
		change.current, _ = findTypes(root, next)
		if hasChanged = change.writeCasts(root); !hasChanged {
			hasChanged, err = change.keepLiteralTypes(root)
		}
	}
	return err
}

// keepLiteralTypes casts each quoted literal whose meaning would change to its old type.
func (c *typeChange) keepLiteralTypes(root *pg.Node) (hasChanged bool, err error) {
	ctx, oldTypes, newTypes, isEqualityOperand := c.ctx, c.previous.assignedTypes, c.current.assignedTypes, findEqualityOperands(root)
	// A varchar ignores its trailing spaces only beside a char(n).
	losesPadding := containsNode(func(node *pg.Node) bool {
		oldType, newType := c.getTypes(node)
		return oldType.Kind == types.KindBpchar && newType.Kind == types.KindVarchar
	}, root)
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
			case (isOrderKept || isEqualityOperand[literal] && hasTextualEquality(oldType) && hasTextualEquality(newType)) &&
				(!losesPadding || oldType.Element().Kind != types.KindBpchar) && hasSameValue(ctx, text, oldType, newType):
				continue
			case isOrderKept && !slices.ContainsFunc(before, func(other types.Type) bool { return other.Base() != oldType }):
				wrapInCast(node, oldType.FormatCastName())
				hasChanged = true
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
