package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/window"
)

// bindExpression returns nil for a nil node.
func (b *binder) bindExpression(s *scope, node *pg.Node) (expr.Expr, error) {
	if node == nil {
		return nil, nil
	}
	if key := s.findRepeatedKey(node); key != nil {
		return b.bindRepeatedKey(s, key, node)
	}
	b.expressionCount++
	if err := b.enterExpression(s.level); err != nil {
		return nil, err
	}
	siblingCollation := b.operandCollation
	b.operandCollation = defaultCollation
	result, err := b.dispatchExpression(s, node)
	s.expressionDepth--
	if err != nil {
		return nil, b.locateError(err, getOwnLocation(node))
	}
	if b.nodeTypes != nil {
		b.nodeTypes[node] = result.Type().Base()
	}
	if b.nodeCalls != nil {
		b.nodeCalls[node], _ = result.(*expr.Call)
	}
	result = s.preserveKeyForm(result)
	derived, err := b.deriveCollation(node, result)
	if err != nil {
		return nil, b.locateError(err, getOwnLocation(node))
	}
	b.operandCollation = siblingCollation | derived
	return result, nil
}

func (b *binder) bindExpressions(s *scope, nodes []*pg.Node) ([]expr.Expr, error) {
	values := make([]expr.Expr, len(nodes))
	for i, node := range nodes {
		var err error
		values[i], err = b.bindExpression(s, node)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (b *binder) dispatchExpression(s *scope, node *pg.Node) (expr.Expr, error) {
	switch node := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return b.bindColumnReference(s, node.ColumnRef)
	case *pg.Node_AConst:
		return b.bindConstant(s, node.AConst)
	case *pg.Node_ParamRef:
		return b.bindParameter(node.ParamRef)
	case *pg.Node_AExpr:
		return b.bindOperation(s, node.AExpr)
	case *pg.Node_BoolExpr:
		return b.bindBooleanOperation(s, node.BoolExpr, false)
	case *pg.Node_NullTest:
		return b.bindNullTest(s, node.NullTest)
	case *pg.Node_BooleanTest:
		return b.bindBooleanTest(s, node.BooleanTest)
	case *pg.Node_TypeCast:
		return b.bindCast(s, node.TypeCast)
	case *pg.Node_FuncCall:
		return b.bindFunctionCall(s, node.FuncCall)
	case *pg.Node_CoalesceExpr:
		return b.bindCoalesce(s, node.CoalesceExpr.Args)
	case *pg.Node_MinMaxExpr:
		return b.bindFunction(s, getMinMaxName(node.MinMaxExpr), node.MinMaxExpr.Args)
	case *pg.Node_SqlvalueFunction:
		return bindValueFunction(node.SqlvalueFunction)
	case *pg.Node_CaseExpr:
		return b.bindCase(s, node.CaseExpr)
	case *pg.Node_AArrayExpr:
		return b.bindArray(s, node.AArrayExpr, types.Unknown)
	case *pg.Node_AIndirection:
		return b.bindSubscript(s, node.AIndirection)
	case *pg.Node_JsonObjectConstructor:
		return b.bindJSONObject(s, node.JsonObjectConstructor)
	case *pg.Node_JsonArrayConstructor:
		return b.bindJSONArray(s, node.JsonArrayConstructor)
	case *pg.Node_CollateClause:
		return b.bindCollation(s, node.CollateClause)
	case *pg.Node_SubLink:
		if node.SubLink.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
			return b.bindArraySubquery(s, node.SubLink)
		}
		return b.bindSubquery(s, node.SubLink, false, false)
	case *pg.Node_GroupingFunc:
		return b.bindGroupingCall(s, node.GroupingFunc)
	case *pg.Node_SetToDefault:
		return nil, sqlerror.New(pgerrcode.SyntaxError, "DEFAULT is not allowed in this context")
	}
	return nil, newUnsupportedNodeError(node)
}

// bindCondition binds the boolean argument of clause.
func (b *binder) bindCondition(s *scope, node *pg.Node, clause string) (expr.Expr, error) {
	value, err := b.bindExpression(s, node)
	if err != nil {
		return nil, err
	}
	value, err = expr.NewCondition(value, clause)
	if err != nil {
		return nil, b.locateError(err, getLocation(node))
	}
	return value, nil
}

// bindPredicate is bindCondition where NULL and FALSE have the same effect, as in WHERE.
func (b *binder) bindPredicate(s *scope, node *pg.Node, clause string) (expr.Expr, error) {
	if s.preservesKeyForms() || s.findRepeatedKey(node) != nil {
		return b.bindCondition(s, node, clause)
	}
	if operation := node.GetBoolExpr(); operation != nil && operation.Boolop != pg.BoolExprType_NOT_EXPR {
		return b.bindBooleanOperation(s, operation, true)
	}
	if subquery := node.GetSubLink(); isQuantifiedSubquery(subquery) {
		return b.bindSubquery(s, subquery, false, true)
	}
	if operation := node.GetAExpr(); operation.GetKind() == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT {
		return b.bindNotDistinctPredicate(s, node)
	}
	// Without its test, the operand of IS TRUE or IS FALSE can use an index.
	switch test := node.GetBooleanTest(); test.GetBooltesttype() {
	case pg.BoolTestType_IS_TRUE:
		return b.bindPredicate(s, test.Arg, "IS TRUE")
	case pg.BoolTestType_IS_FALSE:
		operand, err := b.bindCondition(s, test.Arg, "IS FALSE")
		if err != nil {
			return nil, err
		}
		return expr.NewNot(operand)
	}
	return b.bindCondition(s, node, clause)
}

// bindNotDistinctPredicate turns column IS NOT DISTINCT FROM value into conditions that an index serves.
func (b *binder) bindNotDistinctPredicate(s *scope, node *pg.Node) (expr.Expr, error) {
	test, err := b.bindExpression(s, node)
	not, isNot := test.(*expr.Not)
	if !isNot || node.GetAExpr().Lexpr.GetColumnRef() == nil || logical.IsVolatile(test) {
		return test, err
	}
	operands := not.Operand.Operands()
	areEqual, err := expr.NewComparison(expr.Equal, operands[0], operands[1])
	if err != nil {
		return nil, err
	}
	areNull, err := combineTerms(2, true, func(i int) (expr.Expr, error) { return expr.NewNullTest(operands[i], false) })
	if err != nil {
		return nil, err
	}
	return expr.NewOr(areEqual, areNull)
}

func (b *binder) bindBooleanOperation(s *scope, node *pg.BoolExpr, isPredicate bool) (expr.Expr, error) {
	name := strings.TrimSuffix(node.Boolop.String(), "_EXPR")
	if subquery := node.Args[0].GetSubLink(); name == "NOT" && isQuantifiedSubquery(subquery) && s.findRepeatedKey(node.Args[0]) == nil {
		return b.bindSubquery(s, subquery, true, false)
	}
	terms := make([]expr.Expr, len(node.Args))
	bindTerm := b.bindCondition
	if isPredicate {
		bindTerm = b.bindPredicate
	}
	changesSetting, variesSetting := false, false
	for i, argument := range node.Args {
		// The optimizer chooses the order of the conjuncts of a predicate, unless one gives each row its own setting.
		termScope := s
		variesSetting = variesSetting || i > 0 && expr.VariesSetting(terms[i-1])
		if i > 0 && (name == "OR" || !isPredicate || variesSetting) {
			// A guard can have replaced an earlier call by its slot.
			changesSetting = expr.ChangesSetting(terms[i-1]) || changesSetting && slices.ContainsFunc(terms[:i], expr.ChangesSetting)
			termScope = b.getTermScope(s, terms[:i], name == "AND", changesSetting)
		}
		var err error
		terms[i], err = bindTerm(termScope, argument, name)
		if err != nil {
			return nil, err
		}
	}
	switch name {
	case "AND":
		return expr.NewAnd(terms...)
	case "OR":
		return expr.NewOr(terms...)
	}
	if s.isGroupKey(node.Args[0]) { // NewNot would merge with the key and hide it.
		return &expr.Not{Operand: terms[0]}, nil
	}
	return expr.NewNot(terms[0])
}

func (b *binder) bindCast(s *scope, node *pg.TypeCast) (expr.Expr, error) {
	target, err := b.bindCastType(node.TypeName)
	if err != nil {
		return nil, err
	}
	if literal := node.Arg.GetAConst().GetSval(); target == types.RegClass.GetType() && literal != nil && b.stored != nil && b.stored.isBeingDefined {
		// The readers of a view are not checked.
		if entry, _ := b.catalog.ResolveRelationText(literal.Sval); entry != nil && b.catalog.CheckNameUse(entry) != nil {
			return nil, b.catalog.CheckNameUse(entry)
		}
	}
	var operand expr.Expr
	if array := node.Arg.GetAArrayExpr(); array != nil && target.IsArray {
		operand, err = b.bindArray(s, array, target.Element())
	} else {
		operand, err = b.bindExpression(s, node.Arg)
	}
	if err != nil {
		return nil, err
	}
	return expr.NewCast(operand, target, expr.Explicit)
}

func (b *binder) bindArray(s *scope, node *pg.A_ArrayExpr, elementType types.Type) (expr.Expr, error) {
	elements, err := b.bindExpressions(s, node.Elements)
	if err != nil {
		return nil, err
	}
	return expr.NewArray(elements, elementType)
}

// maxSubscriptCount bounds the depth of the expression, which that of the syntax tree does not here.
const maxSubscriptCount = 128

func (b *binder) bindSubscript(s *scope, node *pg.A_Indirection) (expr.Expr, error) {
	if field, err := b.bindFieldSelection(s, node); field != nil || err != nil {
		return field, err
	}
	value, err := b.bindExpression(s, node.Arg)
	for i := 0; i < len(node.Indirection) && err == nil; i++ {
		indices := node.Indirection[i].GetAIndices()
		if len(node.Indirection) > 1 && value.Type() != types.JSONB || i >= maxSubscriptCount || indices == nil {
			return nil, newUnsupportedError(getLocation(node.Arg), "a field selection or second subscript")
		}
		var bounds []expr.Expr
		bounds, err = b.bindExpressions(s, []*pg.Node{indices.Lidx, indices.Uidx})
		if err == nil && indices.IsSlice {
			// Only the catalogs have arrays that start at 0. Elsewhere the slice must equal that of a stored index.
			if bounds[0] == nil && b.systemObjects != nil {
				bounds[0] = expr.NewConstant(types.NewInt(0), types.Int4)
			}
			value, err = expr.NewSlice(value, bounds[0], bounds[1])
		} else if err == nil {
			value, err = expr.NewSubscript(value, bounds[1])
		}
	}
	return value, err
}

func (b *binder) bindFunction(s *scope, name string, nodes []*pg.Node) (expr.Expr, error) {
	if isSequenceFunction(name, len(nodes)) {
		return b.bindSequenceCall(s, name, nodes)
	}
	if pgcatalog.IsFunction(name) {
		return b.bindSystemCall(s, nodes, func(objects *pgcatalog.Objects, arguments []expr.Expr) (expr.Expr, error) {
			return objects.NewCall(name, arguments)
		})
	}
	arguments, err := b.bindArguments(s, name, nodes)
	if err != nil {
		return nil, err
	}
	if call, err := b.newCollatedCall(name, arguments...); call != nil || err != nil {
		return call, err
	}
	return b.variant.NewFunction(name, arguments)
}

func (b *binder) bindFunctionCall(s *scope, node *pg.FuncCall) (expr.Expr, error) {
	name, _ := getBuiltInName(node.Funcname)
	switch {
	case node.AggWithinGroup || expr.IsOrderedSetAggregate(name):
		return b.bindOrderedSetAggregate(s, node, name)
	case node.Over != nil:
		return b.bindWindowCall(s, node, name)
	case window.IsFunction(name):
		return nil, sqlerror.Newf(pgerrcode.WrongObjectType, "window function %s requires an OVER clause", name)
	case findRecordFunction(node) != nil:
		targets, err := b.bindSelectListRecord(s, node, true)
		if err != nil {
			return nil, err
		}
		return targets[0].value, nil
	case node.FuncVariadic:
		return nil, sqlerror.NewUnsupported("VARIADIC")
	case isArrayExpansion(node):
		return b.bindRecordTarget(s, node)
	case expr.IsAggregate(name):
		return b.bindAggregate(s, node, name)
	case isSetFunction(node):
		return b.bindSelectListSetFunction(s, node)
	}
	result, err := b.bindFunction(s, name, node.Args)
	if err == nil {
		err = checkPlainCall(node, name)
	}
	return result, err
}

func checkPlainCall(node *pg.FuncCall, name string) error {
	if node.AggStar || node.AggDistinct || node.AggFilter != nil || len(node.AggOrder) > 0 || node.Over != nil || node.FuncVariadic {
		return newError(node.Location, pgerrcode.WrongObjectType, "*, DISTINCT, FILTER or ORDER BY specified, but %s is not an aggregate function", name)
	}
	return nil
}

func bindValueFunction(node *pg.SQLValueFunction) (expr.Expr, error) {
	name := getValueFunctionName(node)
	if name == "user" || name == "current_role" {
		name = "current_user"
	}
	value, err := expr.NewFunction(name, nil)
	if err != nil || !strings.HasSuffix(node.Op.String(), "_N") {
		return value, err
	}
	target, err := types.LookupName(value.Type().CatalogName(), []int32{node.Typmod})
	if err != nil {
		return nil, err
	}
	return expr.NewCast(value, target, expr.Explicit)
}
