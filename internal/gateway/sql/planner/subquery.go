package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

func isQuantifiedSubquery(node *pg.SubLink) bool {
	return node.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK || node.GetSubLinkType() == pg.SubLinkType_ALL_SUBLINK
}

// bindSubquery adds a subquery to s.block as a relation, and returns an expression over its slots.
// isNegated and treatsNullAsFalse apply to IN, ANY and ALL.
func (b *binder) bindSubquery(s *scope, node *pg.SubLink, isNegated, treatsNullAsFalse bool) (expr.Expr, error) {
	if err := b.checkSubqueryAllowed(s, node); err != nil {
		return nil, err
	}
	if isQuantifiedSubquery(node) {
		result, err := b.bindQuantifiedSubquery(s, node, isNegated, treatsNullAsFalse)
		if err != nil {
			return nil, b.locateError(err, node.Location)
		}
		return result, nil
	}
	if node.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK && node.SubLinkType != pg.SubLinkType_EXPR_SUBLINK {
		return nil, newUnsupportedError(node.Location, "ARRAY(subquery)")
	}
	result, err := b.bindResolvedSelect(s, node.Subselect.GetSelectStmt())
	switch {
	case err != nil:
		return nil, err
	case node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK:
		result.query.IsRepeated = canRepeat(result.query) && !b.canJoinExistenceTest(node, result)
		return b.addExistenceTest(s, result.query, nil, false)
	case len(result.targets) != 1:
		return nil, newError(node.Location, pgerrcode.SyntaxError, "subquery must return only one column")
	}
	b.subqueryNames[node] = result.targets[0].name
	b.repeatFullJoinInputs(result.query)
	repeatVolatileRelations(result.query)
	result.query, err = b.guardScalarSubquery(s, result.query)
	if err != nil {
		return nil, err
	}
	return b.addScalarSubquery(s, result)[0], nil
}

// bindRowSubquery binds the subquery that a row of fieldCount fields is compared with.
func (b *binder) bindRowSubquery(s *scope, node *pg.SubLink, fieldCount int) ([]expr.Expr, error) {
	if err := b.checkSubqueryAllowed(s, node); err != nil {
		return nil, err
	}
	result, err := b.bindResolvedSelect(s, node.Subselect.GetSelectStmt())
	if err != nil {
		return nil, err
	}
	if err := checkColumnCount(node, len(result.targets), fieldCount); err != nil {
		return nil, err
	}
	b.repeatFullJoinInputs(result.query)
	repeatVolatileRelations(result.query)
	result.query, err = b.guardScalarSubquery(s, result.query)
	if err != nil {
		return nil, err
	}
	return b.addScalarSubquery(s, result), nil
}

func (b *binder) checkSubqueryAllowed(s *scope, node *pg.SubLink) error {
	if b.catalog == nil {
		return newError(node.Location, pgerrcode.FeatureNotSupported, "cannot use subquery in %s", s.clause)
	}
	return nil
}

func checkColumnCount(node *pg.SubLink, actual, expected int) error {
	switch {
	case actual < expected:
		return newError(node.Location, pgerrcode.SyntaxError, "subquery has too few columns")
	case actual > expected:
		return newError(node.Location, pgerrcode.SyntaxError, "subquery has too many columns")
	}
	return nil
}

// addScalarSubquery returns the values of the single row of result, which are NULL if it has none.
func (b *binder) addScalarSubquery(s *scope, result *boundSelect) []expr.Expr {
	preventPushdownBelowLocks(result.query)
	s.block.Relations = append(s.block.Relations, &logical.Relation{Join: plan.Single, Query: result.query})
	values := listValues(result.targets)
	b.notNull.RemoveAll(logical.GetInputSlots(values...))
	return values
}

// preventPushdownBelowLocks gives OFFSET 0 to an expression subquery that locks rows. A condition on its
// result must not run before the lock, which may have to wait for a new version of the row.
func preventPushdownBelowLocks(query *logical.Query) {
	if query.Limit == nil && query.Offset == nil && locksRows(query) {
		query.Offset = expr.NewConstant(types.NewInt(0), types.Int8)
	}
}

func locksRows(query *logical.Query) bool {
	return query.ContainsQuery(func(q *logical.Query) bool { return q.Locker != nil })
}

func listValues(targets []target) []expr.Expr {
	values := make([]expr.Expr, len(targets))
	for i, item := range targets {
		values[i] = item.value
	}
	return values
}

// addExistenceTest returns whether some row of query satisfies condition, which may be nil. The
// test is on a marker slot, which lets the optimizer recognize a semi-join or an anti-join.
func (b *binder) addExistenceTest(s *scope, query *logical.Query, condition expr.Expr, isNegated bool) (expr.Expr, error) {
	// Only a correlated query can fail for some rows and not for others.
	isOrderSignificant := !s.isShortCircuit || isCorrelated(query) && query.CanFail()
	if condition != nil {
		preventPushdownBelowLocks(query)
		query = &logical.Query{Relations: []*logical.Relation{{Query: query}}, Conditions: expr.SplitConjunction(condition)}
	}
	if s.buildGuard != nil && (query.IsVolatile() || isOrderSignificant && (query.CanFail() || dependsOnEvaluationOrder(query))) {
		var err error
		query, err = b.guardSubquery(s, query)
		if err != nil {
			return nil, err
		}
	}
	marker := b.slots.DefineMarker(query, "match")
	s.block.Relations = append(s.block.Relations, &logical.Relation{Join: plan.First, Query: query})
	return expr.NewNullTest(marker, !isNegated)
}

// quantifiedBinder binds left operator ANY (subquery). ALL is the negation of ANY with the
// comparison negated.
type quantifiedBinder struct {
	*binder
	scope         *scope
	node          *pg.SubLink
	subquery      reusableQuery
	operator      string
	left          []expr.Expr
	leftCollation collation
}

func (b *binder) bindQuantifiedSubquery(s *scope, node *pg.SubLink, isNegated, treatsNullAsFalse bool) (expr.Expr, error) {
	q := &quantifiedBinder{binder: b, scope: s, node: node, operator: "="}
	q.subquery = reusableQuery{name: "subquery", definition: node.Subselect.GetSelectStmt(), outer: s}
	var err error
	if len(node.OperName) > 0 {
		q.operator, err = getOperatorName(node.OperName)
		if err != nil {
			return nil, err
		}
	}
	q.left, err = b.bindFields(s, node.Testexpr)
	if err != nil {
		return nil, err
	}
	q.leftCollation = b.getCollation(q.left...)
	for i, value := range q.left {
		if len(value.Operands()) == 0 && !logical.IsVolatile(value) {
			continue
		}
		guarded, err := b.guardValue(s, value)
		if err != nil {
			return nil, err
		}
		q.left[i] = b.slots.Define(s.block, value.String(), guarded)
	}
	isNegated = isNegated != (node.SubLinkType == pg.SubLinkType_ALL_SUBLINK)

	query, right, comparison, err := q.bindComparison()
	if err != nil {
		return nil, err
	}
	mayBeNull := false
	for i := range right {
		mayBeNull = mayBeNull || !b.isNotNull(q.left[i]) || !b.isNotNull(right[i])
	}
	hasNullCase := mayBeNull && (!treatsNullAsFalse || isNegated)
	if !b.joinedSubqueries[node] {
		b.repeatFullJoinInputs(query)
		repeatVolatileRelations(query)
	}
	if hasNullCase && query.IsRepeated && !locksRows(query) && b.repeatsCorrelatedQuery(query) {
		return q.addSinglePassTest(query, comparison, isNegated)
	}
	match, err := b.addExistenceTest(s, query, comparison, isNegated)
	if err != nil || !hasNullCase {
		return match, err
	}
	return q.addNullCase(match, right, isNegated)
}

// bindComparison binds the subquery anew, and returns it, its outputs and the condition of a match.
func (q *quantifiedBinder) bindComparison() (query *logical.Query, right []expr.Expr, comparison expr.Expr, err error) {
	result, err := q.bindUse(&q.subquery)
	if err != nil {
		return nil, nil, nil, err
	}
	right = listValues(result.targets)
	if err := checkColumnCount(q.node, len(right), len(q.left)); err != nil {
		return nil, nil, nil, err
	}
	comparison, err = q.newComparison(right)
	if err != nil {
		return nil, nil, nil, err
	}
	comparison, err = expr.NewCondition(comparison, "ANY")
	if err == nil && q.node.SubLinkType == pg.SubLinkType_ALL_SUBLINK {
		comparison, err = expr.NewNot(comparison)
	}
	return result.query, right, comparison, err
}

// newComparison applies the operator under the collation of both sides. That of the subquery's column is implicit.
func (q *quantifiedBinder) newComparison(right []expr.Expr) (expr.Expr, error) {
	common := q.leftCollation
	if q.getCollation(right...).isASCII() {
		common |= implicitC
	}
	if len(right) == 1 && common.isASCII() {
		if call, err := q.variant.NewASCIICall(q.operator, []expr.Expr{q.left[0], right[0]}); call != nil || err != nil {
			return call, err
		}
	}
	return q.newOperation(q.operator, q.left, right)
}

// addSinglePassTest takes the result from the row of query whose comparison is true, or else NULL. The tests of addNullCase
// would share one evaluation among all outer rows with equal values.
func (q *quantifiedBinder) addSinglePassTest(query *logical.Query, comparison expr.Expr, isNegated bool) (expr.Expr, error) {
	best := &logical.Query{Relations: []*logical.Relation{{Query: query}}, Limit: expr.NewConstant(types.NewInt(1), types.Int8)}
	value, hasRow := q.slots.Define(best, "comparison", comparison), q.slots.Define(best, "has row", expr.NewBoolean(true))
	best.Conditions = []expr.Expr{&expr.Or{Terms: []expr.Expr{value, &expr.NullTest{Operand: value}}}}
	best.Order = []plan.SortKey{{Column: logical.ConvertColumn(value), Descending: true}}
	best, err := q.guardScalarSubquery(q.scope, best)
	if err != nil {
		return nil, err
	}
	q.scope.block.Relations = append(q.scope.block.Relations, &logical.Relation{Join: plan.Single, Query: best})
	result, err := expr.NewCase(nil, []expr.Expr{hasRow}, []expr.Expr{value}, expr.NewBoolean(false))
	if err != nil || !isNegated {
		return result, err
	}
	return expr.NewNot(result)
}

// addNullCase makes the result NULL if nothing matches and some comparison is NULL.
func (q *quantifiedBinder) addNullCase(match expr.Expr, right []expr.Expr, isNegated bool) (expr.Expr, error) {
	hasNull, err := q.bindNullComparisonTest(right)
	if err != nil {
		return nil, err
	}
	null := expr.NewConstant(types.Null, types.Bool)
	nullCase, err := expr.NewCase(nil, []expr.Expr{hasNull}, []expr.Expr{null}, expr.NewBoolean(isNegated))
	if err != nil {
		return nil, err
	}
	if isNegated {
		return expr.NewAnd(match, nullCase)
	}
	return expr.NewOr(match, nullCase)
}

// bindNullComparisonTest returns whether the comparison is NULL for some row. Either that row has a NULL,
// which few rows do, or the left side has one. For a single field neither test reads the left side, so each runs once.
func (q *quantifiedBinder) bindNullComparisonTest(right []expr.Expr) (expr.Expr, error) {
	var terms []expr.Expr
	for side, fields := range [][]expr.Expr{right, q.left} {
		if slices.ContainsFunc(fields, func(field expr.Expr) bool { return !q.isNotNull(field) }) {
			term, err := q.bindNullSideTest(side == 1)
			if err != nil {
				return nil, err
			}
			terms = append(terms, term)
		}
	}
	return expr.NewOr(terms...)
}

// bindNullSideTest returns whether the comparison is NULL for some row, with a NULL on the given side.
func (q *quantifiedBinder) bindNullSideTest(isLeft bool) (expr.Expr, error) {
	query, fields, comparison, err := q.bindComparison()
	if err != nil {
		return nil, err
	}
	if isLeft {
		fields = q.left
	}
	hasNull, err := combineTerms(len(fields), false, func(i int) (expr.Expr, error) { return expr.NewNullTest(fields[i], false) })
	if err != nil {
		return nil, err
	}
	switch {
	case len(fields) > 1:
		return q.addExistenceTest(q.scope, query, &expr.And{Terms: []expr.Expr{hasNull, &expr.NullTest{Operand: comparison}}}, false)
	case !isLeft:
		return q.addExistenceTest(q.scope, query, hasNull, false)
	}
	hasRow, err := q.addExistenceTest(q.scope, query, nil, false)
	if err != nil {
		return nil, err
	}
	return expr.NewAnd(hasNull, hasRow)
}

// bindArraySubquery binds ARRAY(query) as an aggregate of the query's rows.
func (b *binder) bindArraySubquery(s *scope, node *pg.SubLink) (expr.Expr, error) {
	if len(node.Subselect.GetSelectStmt().GetTargetList()) > 1 {
		return nil, sqlerror.New(pgerrcode.SyntaxError, "subquery must return only one column")
	}
	wrapper, err := parser.ParseExpression("SELECT coalesce(array_agg(element), '{}') FROM (SELECT) AS source (element)")
	if err != nil {
		return nil, err
	}
	wrapper.GetSubLink().Subselect.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery = node.Subselect
	// The literal of the wrapper is not one of the statement's.
	wrapper.GetSubLink().Subselect.GetSelectStmt().TargetList[0].GetResTarget().Val.GetCoalesceExpr().Args[1].GetAConst().Location = noLocation
	return b.bindSubquery(s, wrapper.GetSubLink(), false, false)
}
