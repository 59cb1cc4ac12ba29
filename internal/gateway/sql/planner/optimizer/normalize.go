package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// normalize rewrites query and the queries in it, so that as many relations as possible take part
// in one join search.
func (o *optimizer) normalize(query *logical.Query) {
	for _, relation := range query.Relations {
		if relation.Table != nil {
			o.addTable(relation.Table)
		}
		if relation.Shared != nil {
			o.normalizeShared(relation.Shared)
		}
		if relation.Query == nil {
			continue
		}
		if relation.Join == plan.First {
			simplifyExistenceTest(relation.Query)
		}
		o.normalize(relation.Query)
	}
	if o.reservationError = o.reserveMemory(); o.reservationError != nil {
		return
	}
	o.foldValues(query)
	query.Conditions = o.factorDisjunctions(query.Conditions)
	for i := 0; i < len(query.Relations); i++ {
		// A rewrite adds conditions, which may allow the rewrite of an earlier relation.
		if o.rewriteRelation(query, i) {
			i = -1
		}
	}
	limitRankings(query)
}

// simplifyExistenceTest drops the clauses that cannot change whether query has a row, or which rows it locks.
func simplifyExistenceTest(query *logical.Query) {
	if query.Locker != nil {
		limitToOneRow(query)
	}
	if query.Offset != nil || query.Locker != nil {
		return
	}
	if count, ok := getConstantCount(query.Limit); ok && count > 0 {
		query.Limit = nil
	}
	query.Order, query.DistinctKeys, query.IsDistinctOn = nil, nil, false
	if !query.IsGrouped && query.IsVolatile() {
		// As in PostgreSQL, the select list is not evaluated.
		var read logical.SlotSet
		query.CollectSlots(&read, new(logical.SlotSet))
		query.Definitions = slices.DeleteFunc(query.Definitions, func(d logical.Definition) bool { return !d.IsMarker && !read.Has(d.Slot) })
	}
	if child := findUnreadInput(query); child != nil {
		// It may be buffered whole before query takes its first row.
		simplifyExistenceTest(child)
		limitToOneRow(child)
	}
}

// findUnreadInput returns the only relation of query, if that is materialized and query treats all its rows alike.
func findUnreadInput(query *logical.Query) *logical.Query {
	if len(query.Relations) != 1 || query.IsGrouped || hasVolatileExpression(query) {
		return nil
	}
	relation, clauses := query.Relations[0], *query
	if relation.Query == nil || relation.Join != plan.Inner || relation.UnionOutputs != nil || !relation.Query.IsMaterialized {
		return nil
	}
	clauses.Relations = nil
	var read logical.SlotSet
	clauses.CollectSlots(&read, new(logical.SlotSet))
	if _, outputs := relation.GetSlots(); read.Intersects(outputs) {
		return nil
	}
	return relation.Query
}

func limitToOneRow(query *logical.Query) {
	if count, isConstant := getConstantCount(query.Limit); query.Limit == nil || count > 0 {
		query.Limit = newCount(1)
	} else if !isConstant {
		query.Limit = requireBuilt(expr.NewFunction("least", []expr.Expr{query.Limit, newCount(1)}))
	}
}

func getConstantCount(count expr.Expr) (int64, bool) {
	constant, ok := count.(*expr.Constant)
	if !ok || constant.Value.IsNull() {
		return 0, false
	}
	return constant.Value.Int(), true
}

// rewriteRelation simplifies the join of the relation at index, and reports whether it did.
func (o *optimizer) rewriteRelation(query *logical.Query, index int) bool {
	relation := query.Relations[index]
	child := relation.Query
	switch {
	case child == nil:
		return false
	case relation.Join == plan.Inner && canFlatten(query, child):
		query.Relations = slices.Replace(query.Relations, index, index+1, child.Relations...)
		// The conditions of child may guard those of query.
		query.Conditions = slices.Concat(child.Conditions, query.Conditions)
		query.Definitions = append(query.Definitions, child.Definitions...)
		return true
	case relation.Join == plan.Semi && canFlatten(query, child) && hasAtMostOneRow(child):
		relation.Join = plan.Inner
		return true
	case relation.Join == plan.Single:
		inputs, outputs := relation.GetSlots()
		if inputs.IsEmpty() {
			return false
		}
		hasOneRow := child.IsScalarAggregate() && len(child.Having) == 0 && !child.HasLimit() && !relation.IsVolatile()
		if hasOneRow && o.needsInputRow(query, child) || !child.IsGrouped && hasAtMostOneRow(child) && o.dropsNullRow(query, outputs) {
			relation.Join = plan.Inner
			return true
		}
	case relation.Join == plan.Left && !hasVolatileJoinCondition(relation, query.Relations[:index]...):
		if _, outputs := relation.GetSlots(); o.dropsNullRow(query, outputs) {
			relation.Join = plan.Inner
			return true
		}
		// When only rows without a match pass, the first match decides.
		if slices.ContainsFunc(query.Conditions, func(c expr.Expr) bool { return o.rejectsMatches(c, child) }) {
			relation.Join = plan.First
		}
	case relation.Join == plan.First:
		// A semi-join could evaluate an uncorrelated test for each row.
		isSample := relation.ContainsExpression(expr.IsVolatile) && !isVolatilePerRow(relation)
		return !isSample && !guardsVolatileRelation(query, relation) && convertToSemiJoin(query, relation)
	}
	return false
}

// guardsVolatileRelation reports whether test reads nothing of query, which joins a volatile relation. As in PostgreSQL, such
// a test precedes all joins, so that the relation has no side effects if it fails.
func guardsVolatileRelation(query *logical.Query, test *logical.Relation) bool {
	if !slices.ContainsFunc(query.Relations, func(r *logical.Relation) bool { return !isExpressionSubquery(r) && r.IsVolatile() }) {
		return false
	}
	var written logical.SlotSet
	query.CollectSlots(new(logical.SlotSet), &written)
	inputs, _ := test.GetSlots()
	return !inputs.Intersects(written)
}

// canFlatten keeps the ORDER BY of child in effect unless parent replaces that order, because
// applications rely on it.
func canFlatten(parent, child *logical.Query) bool {
	if child.IsMaterialized || child.IsGrouped || child.HasLimit() || child.UnionColumns != nil || len(child.DistinctKeys) > 0 || len(child.Order) > 0 && !replacesOrder(parent) {
		return false
	}
	return len(parent.Relations)+len(child.Relations) <= maxRelationCount && !hasVolatileRows(parent, child) && !readsVolatileSlot(parent, child)
}

// replacesOrder reports whether the order in which query reads its input cannot show in its result.
func replacesOrder(query *logical.Query) bool {
	return len(query.Order) > 0 && !query.IsDistinctOn &&
		!slices.ContainsFunc(query.Aggregates, func(call plan.AggregateCall) bool { return call.Function.DependsOnOrder() })
}

// convertToSemiJoin turns an EXISTS test that is a whole condition into a semi-join or an anti-join.
func convertToSemiJoin(query *logical.Query, relation *logical.Relation) bool {
	_, outputs := relation.GetSlots()
	for i, condition := range query.Conditions {
		test, ok := condition.(*expr.NullTest)
		if !ok {
			continue
		}
		marker, ok := test.Operand.(*expr.Column)
		if !ok || !slices.ContainsFunc(relation.Query.Definitions, func(d logical.Definition) bool { return d.IsMarker && d.Slot == marker.Slot }) {
			continue
		}
		others := *query
		others.Conditions = slices.Delete(slices.Clone(query.Conditions), i, i+1)
		others.Relations = slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return r == relation })
		var read logical.SlotSet
		others.CollectSlots(&read, new(logical.SlotSet))
		if read.Intersects(outputs) {
			return false
		}
		query.Conditions, relation.Join = others.Conditions, plan.Anti
		if test.IsNegated {
			relation.Join = plan.Semi
		}
		return true
	}
	return false
}

// factorDisjunctions turns (a AND b) OR (a AND c) into a AND (b OR c), so that a can choose an index or a join.
func (o *optimizer) factorDisjunctions(conditions []expr.Expr) []expr.Expr {
	var result []expr.Expr
	for _, condition := range conditions {
		if or, ok := condition.(*expr.Or); ok && !logical.IsVolatile(or) {
			result = append(result, o.factorDisjunction(or)...)
		} else if constant, ok := condition.(*expr.Constant); !ok || !constant.Value.Bool() {
			result = append(result, condition)
		}
	}
	return result
}

// areSameConditions also recognizes a comparison that is repeated with another parameter of the same value.
func (o *optimizer) areSameConditions(first, second expr.Expr) bool {
	if expr.AreEqual(first, second) {
		return true
	}
	switch first := first.(type) {
	case *expr.Comparison:
		second, ok := second.(*expr.Comparison)
		return ok && first.Operator == second.Operator && expr.AreEqual(first.Left, second.Left) && o.haveEqualValues(first.Right, second.Right)
	case *expr.Quantified:
		second, ok := second.(*expr.Quantified)
		return ok && first.Operator == second.Operator && first.IsAll == second.IsAll && expr.AreEqual(first.Left, second.Left) &&
			o.haveEqualValues(first.Array, second.Array)
	}
	return false
}

func (o *optimizer) haveEqualValues(first, second expr.Expr) bool {
	if first.Type() != second.Type() {
		return false
	}
	if first, ok := first.(*expr.ArrayConstructor); ok {
		second, ok := second.(*expr.ArrayConstructor)
		return ok && slices.EqualFunc(first.Elements, second.Elements, o.haveEqualValues)
	}
	equality, err := expr.NewComparison(expr.Equal, first, second)
	return err == nil && o.classify(probeTruth, equality) == classTrue
}

func (o *optimizer) factorDisjunction(or *expr.Or) []expr.Expr {
	isIn := func(list []expr.Expr, term expr.Expr) bool {
		// A stopped search has no use for the result.
		return !o.isStopped() && slices.ContainsFunc(list, func(other expr.Expr) bool { return o.areSameConditions(term, other) })
	}
	common := slices.Clone(expr.SplitConjunction(or.Terms[0]))
	for _, branch := range or.Terms[1:] {
		common = slices.DeleteFunc(common, func(term expr.Expr) bool { return !isIn(expr.SplitConjunction(branch), term) })
	}
	if len(common) == 0 {
		return []expr.Expr{or}
	}
	var branches []expr.Expr
	for _, branch := range or.Terms {
		rest := slices.DeleteFunc(slices.Clone(expr.SplitConjunction(branch)), func(term expr.Expr) bool { return isIn(common, term) })
		if len(rest) == 0 {
			return common
		}
		branches = append(branches, joinConditions(rest))
	}
	return append(common, requireBuilt(expr.NewOr(branches...)))
}

// joinConditions returns the conjunction of conditions, or nil for none.
func joinConditions(conditions []expr.Expr) expr.Expr {
	if len(conditions) == 0 {
		return nil
	}
	return requireBuilt(expr.NewAnd(conditions...))
}

// requireBuilt unwraps the result of a constructor whose operands are known to have valid types.
func requireBuilt(expression expr.Expr, err error) expr.Expr {
	if err != nil {
		panic("optimizer: expression over bound operands is invalid: " + err.Error())
	}
	return expression
}

func newCount(count int64) expr.Expr { return expr.NewConstant(types.NewInt(count), types.Int8) }
