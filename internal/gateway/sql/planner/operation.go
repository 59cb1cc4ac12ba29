package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// bindFields binds the fields of a row constructor, or any other expression as a single field.
func (b *binder) bindFields(s *scope, node *pg.Node) ([]expr.Expr, error) {
	if row := node.GetRowExpr(); row != nil && len(row.Args) > 0 {
		if len(row.Args) > 1 {
			// Each field has a collation of its own, which checkFields compares with that of its counterpart.
			defer func(previous collation) { b.operandCollation = previous }(b.operandCollation)
		}
		return b.bindExpressions(s, row.Args)
	}
	return b.bindExpressions(s, []*pg.Node{node})
}

func (b *binder) bindOperation(s *scope, node *pg.A_Expr) (expr.Expr, error) {
	name, err := getOperatorName(node.Name)
	if err != nil {
		return nil, err
	}
	switch node.Kind {
	case pg.A_Expr_Kind_AEXPR_IN:
		return b.bindInList(s, node, name)
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return b.bindBetween(s, node, name)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return b.bindFunction(s, "nullif", []*pg.Node{node.Lexpr, node.Rexpr})
	case pg.A_Expr_Kind_AEXPR_SIMILAR:
		return nil, sqlerror.NewUnsupported("SIMILAR TO")
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		operands, err := b.bindExpressions(s, []*pg.Node{node.Lexpr, node.Rexpr})
		if err != nil {
			return nil, err
		}
		if b.operandCollation.isASCII() && strings.HasSuffix(name, "~~*") {
			return nil, sqlerror.NewUnsupported(`ILIKE with ANY or ALL under collation "C"`)
		}
		return b.variant.NewQuantified(name, node.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL, operands[0], operands[1])
	}
	left, err := b.bindFields(s, node.Lexpr)
	if err != nil {
		return nil, err
	}
	var right []expr.Expr
	if subquery := node.Rexpr.GetSubLink(); node.Kind == pg.A_Expr_Kind_AEXPR_OP && node.Lexpr.GetRowExpr() != nil &&
		subquery.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		right, err = b.bindRowSubquery(s, subquery, len(left))
	} else {
		right, err = b.bindFields(s, node.Rexpr)
	}
	if err != nil {
		return nil, err
	}
	if node.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT {
		return b.newDistinctTest(left, right, node.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT)
	}
	if call, err := b.newCollatedCall(name, left[0], right[0]); len(left)+len(right) == 2 && (call != nil || err != nil) {
		return call, err
	}
	return b.newOperation(name, left, right)
}

// getSubjectScope returns the scope for an operand of several comparisons. Each converts a quoted constant to a type of
// its own, whereas a parameter keeps the first type.
func getSubjectScope(s *scope, subject *pg.Node) *scope {
	result := *s
	for _, field := range append(slices.Clip(subject.GetRowExpr().GetArgs()), subject) {
		result.keepsLiterals = result.keepsLiterals || field.GetAConst().GetSval() != nil
	}
	return &result
}

func (b *binder) bindBetween(s *scope, node *pg.A_Expr, name string) (expr.Expr, error) {
	bounds := node.Rexpr.GetList().Items
	subject, err := b.bindExpression(getSubjectScope(s, node.Lexpr), node.Lexpr)
	if err != nil {
		return nil, err
	}
	low, err := b.bindExpression(s, bounds[0])
	if err != nil {
		return nil, err
	}
	// The first comparison infers the types of its parameters, which the upper bound may use again.
	if _, err := expr.NewComparison(expr.GreaterOrEqual, subject, low); err != nil {
		return nil, err
	}
	high, err := b.bindExpression(s, bounds[1])
	if err != nil {
		return nil, err
	}
	isSymmetric := strings.HasSuffix(name, "SYMMETRIC")
	repeated := []expr.Expr{subject}
	if isSymmetric {
		repeated = append(repeated, subject, subject, low, high)
	}
	if err := b.countCopies(repeated, 1); err != nil {
		return nil, err
	}
	return expr.NewBetween(subject, low, high, strings.HasPrefix(name, "NOT"), isSymmetric)
}

// countCopies precedes an expansion that uses each of operands copyCount more times. The copies share their nodes, but
// the optimizer, the text and the stored form of the expression do not.
func (b *binder) countCopies(operands []expr.Expr, copyCount int) error {
	for i := 0; i < len(operands) && copyCount > 0 && b.expressionCount <= maxExpressionCount; i++ {
		b.expressionCount += copyCount * (expr.MeasureSize(operands[i], maxExpressionCount) - 1)
	}
	return b.checkComplexity()
}

func checkFieldCounts(left, right []expr.Expr) error {
	isUntyped := func(fields []expr.Expr) bool {
		return len(fields) == 1 && fields[0] != nil && fields[0].Type() == types.Unknown
	}
	switch {
	case len(left) == len(right):
		return nil
	case isUntyped(left) || isUntyped(right):
		return sqlerror.NewUnsupported("a comparison of a row with NULL, a quoted constant or a parameter")
	}
	return sqlerror.New(pgerrcode.SyntaxError, "unequal number of entries in row expressions")
}

// newOperation applies an operator to two values, or a comparison to two rows.
// checkFields checks the operands of a comparison, which may be rows.
func (b *binder) checkFields(left, right []expr.Expr) error {
	err := checkFieldCounts(left, right)
	for i := 0; err == nil && len(left) > 1 && i < len(left); i++ {
		err = b.getCollation(left[i], right[i]).checkConflict()
	}
	return err
}

func (b *binder) newOperation(name string, left, right []expr.Expr) (expr.Expr, error) {
	if err := b.checkFields(left, right); err != nil {
		return nil, err
	}
	if len(left) == 1 {
		return b.variant.NewOperator(name, left[0], right[0])
	}
	operator, ok := expr.ParseCompareOperator(name)
	if !ok {
		return nil, sqlerror.NewUnsupported("operator " + name + " on rows")
	}
	return expr.NewRowComparison(operator, left, right)
}

func (b *binder) newDistinctTest(left, right []expr.Expr, isNegated bool) (expr.Expr, error) {
	if err := b.checkFields(left, right); err != nil {
		return nil, err
	}
	return combineTerms(len(left), isNegated, func(i int) (expr.Expr, error) { return expr.NewDistinctTest(left[i], right[i], isNegated) })
}

// combineTerms returns the conjunction or the disjunction of count terms.
func combineTerms(count int, isConjunction bool, buildTerm func(i int) (expr.Expr, error)) (expr.Expr, error) {
	terms := make([]expr.Expr, count)
	for i := range terms {
		var err error
		terms[i], err = buildTerm(i)
		if err != nil {
			return nil, err
		}
	}
	if isConjunction {
		return expr.NewAnd(terms...)
	}
	return expr.NewOr(terms...)
}

func (b *binder) bindInList(s *scope, node *pg.A_Expr, operator string) (expr.Expr, error) {
	items, isNegated := node.Rexpr.GetList().Items, operator == "<>"
	left, err := b.bindFields(getSubjectScope(s, node.Lexpr), node.Lexpr)
	if err != nil {
		return nil, err
	}
	if node.Lexpr.GetRowExpr() == nil {
		if array := b.bindListLiteral(s, left[0], items); array != nil {
			return expr.NewQuantified(operator, isNegated, left[0], array)
		}
		values, err := b.bindExpressions(s, items)
		if err != nil {
			return nil, err
		}
		if err := b.countCopies(left, expr.CountInCopies(left[0], values)); err != nil {
			return nil, err
		}
		return expr.NewIn(left[0], values, isNegated)
	}
	if err := b.countCopies(left, len(items)-1); err != nil {
		return nil, err
	}
	return combineTerms(len(items), isNegated, func(i int) (expr.Expr, error) {
		right, err := b.bindFields(s, items[i])
		if err != nil {
			return nil, err
		}
		return b.newOperation(operator, left, right)
	})
}

func (b *binder) bindNullTest(s *scope, node *pg.NullTest) (expr.Expr, error) {
	fields, err := b.bindFields(s, node.Arg)
	if err != nil {
		return nil, err
	}
	return combineTerms(len(fields), true, func(i int) (expr.Expr, error) {
		return expr.NewNullTest(fields[i], node.Nulltesttype == pg.NullTestType_IS_NOT_NULL)
	})
}

func (b *binder) bindBooleanTest(s *scope, node *pg.BooleanTest) (expr.Expr, error) {
	name := strings.ReplaceAll(node.Booltesttype.String(), "_", " ")
	operand, err := b.bindCondition(s, node.Arg, name)
	if err != nil {
		return nil, err
	}
	expected := types.NewBool(strings.HasSuffix(name, "TRUE"))
	if strings.HasSuffix(name, "UNKNOWN") {
		expected = types.Null
	}
	return expr.NewBooleanTest(operand, expected, strings.HasPrefix(name, "IS NOT"))
}
