package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// expandComparison returns the separate comparisons of a BETWEEN, or of an IN that is not one array, and otherwise nil. Each can
// cast the left operand to another type. The result shares its operands with node.
func expandComparison(node *pg.Node) *pg.Node {
	operation := node.GetAExpr()
	items, name := operation.GetRexpr().GetList().GetItems(), strings.Join(listStrings(operation.GetName()), ".")
	compare := func(kind pg.A_Expr_Kind, operator string, right *pg.Node) *pg.Node {
		return pg.MakeAExprNode(kind, []*pg.Node{pg.MakeStrNode(operator)}, operation.Lexpr, right, -1)
	}
	var terms []*pg.Node
	connective := pg.BoolExprType_OR_EXPR
	switch {
	case len(items) == 0:
		return nil
	case operation.Kind != pg.A_Expr_Kind_AEXPR_IN:
		compareBounds := func(low, high *pg.Node) *pg.Node {
			bounds := []*pg.Node{compare(pg.A_Expr_Kind_AEXPR_OP, ">=", low), compare(pg.A_Expr_Kind_AEXPR_OP, "<=", high)}
			return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, bounds, -1)
		}
		result := compareBounds(items[0], items[1])
		if strings.HasSuffix(name, "SYMMETRIC") {
			result = pg.MakeBoolExprNode(connective, []*pg.Node{result, compareBounds(items[1], items[0])}, -1)
		}
		if strings.HasPrefix(name, "NOT") {
			result = pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{result}, -1)
		}
		return result
	case name == "<>":
		connective = pg.BoolExprType_AND_EXPR
	}
	if constants := slices.DeleteFunc(slices.Clone(items), readsColumn); len(constants) > 1 && operation.Lexpr.GetRowExpr() == nil {
		if len(constants) == len(items) {
			return nil
		}
		terms = append(terms, compare(pg.A_Expr_Kind_AEXPR_IN, name, pg.MakeListNode(constants)))
		items = slices.DeleteFunc(slices.Clone(items), func(item *pg.Node) bool { return !readsColumn(item) })
	}
	for _, item := range items {
		terms = append(terms, compare(pg.A_Expr_Kind_AEXPR_OP, name, item))
	}
	if len(terms) == 1 {
		return terms[0]
	}
	return pg.MakeBoolExprNode(connective, terms, -1)
}

func readsColumn(node *pg.Node) bool {
	return containsNode(func(part *pg.Node) bool { return part.GetColumnRef() != nil }, node)
}

// listExpansionCasts returns the casts in a result of expandComparison.
func (c *typeChange) listExpansionCasts(expansion *pg.Node) []implicitCast {
	casts := slices.Concat(c.listRealListCasts(expansion), c.listComparisonCasts(expansion))
	for _, term := range expansion.GetBoolExpr().GetArgs() {
		casts = append(casts, c.listExpansionCasts(term)...)
	}
	return casts
}

// comparedOperand is one side of a comparison. The types of an array after ANY or ALL, and of a list after IN, are those of its elements.
type comparedOperand struct {
	node             *pg.Node
	oldType, newType types.Type
	isArray          bool
}

func (o comparedOperand) isZero() bool {
	constant := o.node.GetAConst().GetIval()
	return constant != nil && constant.Ival == 0
}

// becomesInteger reports whether o was a fraction, and is an integer after the change.
func (o comparedOperand) becomesInteger() bool {
	return (o.oldType == types.Numeric || o.oldType.IsFloat()) && o.newType.IsInteger() && o.newType.IsExactNumber()
}

func (c *typeChange) describeOperand(node *pg.Node) comparedOperand {
	oldType, newType := c.getTypes(node)
	return comparedOperand{node: node, oldType: oldType, newType: newType}
}

// listComparisonCasts returns the casts of a comparison or a pattern match. The binder has none, since it compares different types directly.
func (c *typeChange) listComparisonCasts(node *pg.Node) (casts []implicitCast) {
	operation := node.GetAExpr()
	operator, _ := getOperatorName(operation.GetName())
	_, isComparison := expr.ParseCompareOperator(operator)
	if !isComparison && !strings.HasPrefix(strings.TrimPrefix(operator, "!"), "~~") || expandComparison(node) != nil {
		return nil
	}
	lefts, rights := operation.Lexpr.GetRowExpr().GetArgs(), operation.Rexpr.GetRowExpr().GetArgs()
	if len(lefts) == 0 || len(lefts) != len(rights) {
		lefts, rights = []*pg.Node{operation.Lexpr}, []*pg.Node{operation.Rexpr}
	}
	// The result of NULLIF has the type of its operand, which matters unless it is a whole key or only tested for NULL.
	isEquality := (operator == "=" || operator == "<>") && (operation.Kind != pg.A_Expr_Kind_AEXPR_NULLIF || node == c.root ||
		containsNode(func(part *pg.Node) bool { return part.GetNullTest().GetArg() == node }, c.root))
	for i := range lefts {
		left, right := c.describeOperand(lefts[i]), c.describeOperand(rights[i])
		switch operation.Kind {
		case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
			right.oldType, right.newType, right.isArray = right.oldType.Element(), right.newType.Element(), true
		case pg.A_Expr_Kind_AEXPR_IN:
			right.oldType = c.findListType(left.node, right.node.GetList().Items)
			right.newType = right.oldType
		}
		if left.oldType == left.newType && right.oldType == right.newType || isEquality && (c.keepsEquality(left, right) || c.keepsEquality(right, left)) {
			continue
		}
		for _, pair := range [][2]comparedOperand{{left, right}, {right, left}} {
			own, other := pair[0], pair[1]
			if !isComparison {
				// A pattern match takes text, or a char(n) on its left.
				other.oldType = types.Text
			}
			target, isNeeded := findComparisonCast(own, other)
			if !isNeeded {
				target, isNeeded = c.findPersistentCast(own, other)
			}
			if own.isArray {
				target = target.Array()
			}
			if isNeeded && own.node.GetList() == nil && (isComparison || own.node != left.node || own.oldType.Kind != types.KindBpchar) {
				casts = append(casts, implicitCast{own.node, target})
			}
		}
	}
	return casts
}

// findListType returns the common type of subject and the constants after IN, or types.Unknown if none of those has a type.
func (c *typeChange) findListType(subject *pg.Node, items []*pg.Node) types.Type {
	values := []expr.Expr{expr.NewConstant(types.Null, c.previous.nodeTypes[subject])}
	for _, item := range items {
		if itemType := c.previous.nodeTypes[item]; itemType != types.Unknown {
			values = append(values, expr.NewConstant(types.Null, itemType))
		}
	}
	if unified, err := expr.UnifyTypes("IN", values); err == nil && len(values) > 1 {
		return unified[0].Type().Base()
	}
	return types.Unknown
}

// keepsEquality reports whether own, which was text, equals other for the same values without a cast. An index could not cast an enum.
func (c *typeChange) keepsEquality(own, other comparedOperand) bool {
	if !isUnpaddedText(own.oldType) || own.newType.IsText() || own.newType.IsArray || !hasTextualEquality(own.newType) {
		return false
	}
	if other.oldType != types.Unknown {
		return other.newType == own.newType
	}
	oldType, newType := own.oldType, own.newType
	if other.isArray {
		oldType, newType = oldType.Array(), newType.Array()
	}
	return !containsNode(func(part *pg.Node) bool {
		literal := part.GetAConst().GetSval()
		return literal != nil && !hasSameValue(c.ctx, literal.Sval, oldType, newType)
	}, other.node)
}

// findComparisonCast returns the type to which PostgreSQL casts own, and whether a comparison of the new types could give another result.
func findComparisonCast(own, other comparedOperand) (target types.Type, isNeeded bool) {
	isFloat := func(t types.Type) bool { return t == types.Float4 || t == types.Float8 }
	isExact := func(t types.Type) bool { return t.IsNumber() && !isFloat(t) }
	switch {
	case own.oldType.IsInteger() && other.oldType == types.Numeric:
		return types.Numeric, !isExact(own.newType)
	case isExact(own.oldType) && isFloat(other.oldType):
		// Rounding keeps the sign. If other becomes an integer, findPersistentCast converts that instead.
		return types.Float8, !own.newType.IsNumber() || !isFloat(own.newType) && !isFloat(other.newType) && !own.isZero() && !other.becomesInteger()
	case own.oldType.IsArray || other.oldType.IsArray:
	case own.oldType.Kind == types.KindVarchar && other.oldType.Kind == types.KindBpchar:
		return other.oldType, true
	case own.oldType.Kind == types.KindVarchar:
		return types.Text, !isUnpaddedText(own.newType) || other.newType.Kind == types.KindBpchar
	case own.oldType.Kind == types.KindBpchar && other.oldType == types.Text:
		return types.Text, !own.newType.IsText() || other.newType != types.Text
	}
	return types.Unknown, false
}

// findPersistentCast returns a cast that PostgreSQL adds to own since other is stored with its type, and which keeps the type of the
// comparison through a later change. A query without a cast to text or numeric still matches an index: see logical.Prover.
func (c *typeChange) findPersistentCast(own, other comparedOperand) (target types.Type, isNeeded bool) {
	isLiteral := other.oldType == types.Unknown
	switch {
	case own.oldType == types.Text && own.newType.Kind == types.KindBpchar:
		return types.Text, isLiteral
	case own.oldType == types.Unknown && other.oldType == types.Float4:
		return types.Float4, other.becomesInteger()
	case own.oldType.IsExactNumber() && other.oldType.IsFloat():
		return types.Float8, own.newType == types.Float4 && !c.keepsQueryMatch
	case own.oldType == types.Float8 && own.newType == types.Numeric:
		return types.Float8, isLiteral
	case !own.becomesInteger():
		return types.Unknown, false
	case own.oldType == types.Numeric:
		return types.Numeric, true
	case other.isZero():
		// The sign is the same in both types, and an escrow update can check this cast.
		return types.Numeric, !c.keepsQueryMatch
	}
	return types.Float8, !other.oldType.IsFloat() || !other.newType.IsFloat() || other.node.GetList() != nil
}

// listCaseOperands returns the value after CASE, followed by those after WHEN. It returns nil for any other node.
func listCaseOperands(node *pg.Node) []*pg.Node {
	if node.GetCaseExpr().GetArg() == nil {
		return nil
	}
	operands := []*pg.Node{node.GetCaseExpr().Arg}
	for _, branch := range node.GetCaseExpr().Args {
		operands = append(operands, branch.GetCaseWhen().Expr)
	}
	return operands
}

// listCaseLiteralCasts returns the old type of each quoted literal in CASE value WHEN, if value gains or loses its padding, or changes
// between a float and an exact number. PostgreSQL keeps those types, but no implicit cast of the comparisons.
func (c *typeChange) listCaseLiteralCasts(node *pg.Node) (casts []implicitCast) {
	operands := listCaseOperands(node)
	if operands == nil {
		return nil
	}
	oldType, newType := c.getTypes(operands[0])
	changesPadding := oldType.IsText() && newType.IsText() && isUnpaddedText(oldType) != isUnpaddedText(newType)
	changesRounding := oldType.IsFloat() && newType.IsExactNumber() || oldType.IsExactNumber() && newType.IsFloat()
	if !changesPadding && !changesRounding {
		return nil
	}
	if oldType == types.Varchar {
		oldType = types.Text
	}
	for _, operand := range operands[1:] {
		if operand.GetAConst().GetSval() != nil {
			casts = append(casts, implicitCast{operand, oldType})
		}
	}
	return casts
}

// comparesWithPaddedText reports whether node was a comparison of operand with a char(n).
func (c *typeChange) comparesWithPaddedText(node, operand *pg.Node) bool {
	operator, _ := getOperatorName(node.GetAExpr().GetName())
	_, isComparison := expr.ParseCompareOperator(operator)
	operands := listOperands(node.GetAExpr())
	return isComparison && slices.Contains(operands, operand) &&
		slices.ContainsFunc(operands, func(other *pg.Node) bool { return c.previous.nodeTypes[other].Kind == types.KindBpchar })
}
