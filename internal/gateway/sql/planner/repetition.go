package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// This file decides which correlated subqueries evaluate their volatile relations in each execution. Those are the ones that
// PostgreSQL runs for each outer row. The relations of one that it turns into a join run once for the statement.

func canRepeat(query *logical.Query) bool {
	return query.ContainsExpression(expr.IsVolatile) && isCorrelated(query)
}

func repeatVolatileRelations(query *logical.Query) { query.IsRepeated = canRepeat(query) }

// needsOwnExecution reports whether executions with equal outer values must not share the rows of query.
func needsOwnExecution(query *logical.Query) bool {
	return query.ContainsExpression(expr.IsVolatile) && query.IsVolatileBeyondClockConditions()
}

// repeatsCorrelatedQuery is needsOwnExecution for a correlated query. In a recursive term, a shared condition on the clock could keep
// the recursion from ending.
func (b *binder) repeatsCorrelatedQuery(query *logical.Query) bool {
	return needsOwnExecution(query) || b.recursiveTermDepth > 0 && query.ContainsExpression(expr.IsVolatile)
}

// addPendingShared follows the creation of r.shared.
func (b *binder) addPendingShared(r *reusableQuery) {
	if !r.shared.Inputs.IsEmpty() && b.repeatsCorrelatedQuery(r.shared.Query) {
		b.pendingShared = append(b.pendingShared, r)
		// In a recursive query it would apply to each iteration.
		r.shared.Query.IsRepeated = r.shared.Iteration == nil
	}
}

// repeatSharedQueries makes each execution of result evaluate its own pendingShared, which are among those from firstIndex on.
func (b *binder) repeatSharedQueries(result *boundSelect, firstIndex int) {
	var own []*logical.SharedQuery
	others := slices.DeleteFunc(b.pendingShared[firstIndex:], func(r *reusableQuery) bool {
		isOwn := r.owner == nil || r.owner == result.level
		if isOwn {
			own = append(own, r.shared)
		}
		return isOwn
	})
	b.pendingShared = b.pendingShared[:firstIndex+len(others)]
	if len(b.volatileJoinInputs) > 0 && !canMerge(result) {
		b.repeatFullJoinInputs(result.query)
	}
	b.numberExecutions(result.query, own)
}

// repeatFullJoinInputs makes each execution of a correlated query evaluate the volatileJoinInputs in its FROM.
func (b *binder) repeatFullJoinInputs(query *logical.Query) {
	if len(b.volatileJoinInputs) == 0 || !isCorrelated(query) {
		return
	}
	var own []*logical.SharedQuery
	var collectInputs func(*logical.Query)
	collectInputs = func(query *logical.Query) {
		for _, relation := range query.Relations {
			if scan := relation.Shared; scan != nil && slices.Contains(b.volatileJoinInputs, scan.Source) && scan.Source.Inputs.IsEmpty() {
				scan.Source.Query.IsRepeated, own = true, append(own, scan.Source)
			} else if child := relation.Query; child != nil && !child.IsCommonTable && relation.Join != plan.First && relation.Join != plan.Single {
				collectInputs(child)
			}
		}
	}
	collectInputs(query)
	b.numberExecutions(query, own)
}

// numberExecutions gives own, shared queries inside a correlated query, the number of its execution as a further input.
// Otherwise executions with equal inputs would have the same rows.
func (b *binder) numberExecutions(query *logical.Query, own []*logical.SharedQuery) {
	if len(own) == 0 || !isCorrelated(query) {
		return
	}
	inner, number := *query, logical.ConvertColumn(b.slots.Add("execution", types.Int8))
	for _, shared := range inner.AppendSharedQueries(nil) {
		if inputs, _ := (&logical.Relation{Query: shared.Query}).GetSlots(); inputs.Has(number.Slot) || slices.Contains(own, shared) {
			shared.Inputs.Add(number.Slot)
			// A batch of row locks can let the next execution start before the scans of this one have ended.
			if shared.Execution == nil && !locksRows(&inner) {
				shared.Execution = &number
			}
		}
	}
	repeatVolatileRelations(&inner)
	counter := &plan.Values{Rows: [][]expr.Expr{{expr.NewExecutionNumber()}}, Slots: []int{number.Slot}}
	*query = logical.Query{Relations: []*logical.Relation{{Values: counter}, {Query: &inner}}, IsRepeated: true}
}

// canMerge reports whether PostgreSQL merges result into a query that has it in FROM.
func canMerge(result *boundSelect) bool {
	query := result.query
	outerSlots, _ := (&logical.Relation{Query: query}).GetSlots()
	return result.hasPlainRows && !query.HasLimit() && len(query.Order)+len(query.DistinctKeys) == 0 &&
		!slices.ContainsFunc(query.Definitions, func(definition logical.Definition) bool { return expr.IsVolatile(definition.Value) }) &&
		!slices.ContainsFunc(query.Relations, func(r *logical.Relation) bool {
			return r.Join == plan.Single && r.ContainsExpression(expr.IsVolatile) ||
				r.Join == plan.Left && logical.GetInputSlots(r.Query.Conditions...).Intersects(outerSlots)
		})
}

// addJoinedSubqueries records the conjuncts of a WHERE or ON condition that are EXISTS, NOT EXISTS or ANY.
func (b *binder) addJoinedSubqueries(condition *pg.Node) {
	link := condition.GetSubLink()
	switch operation := condition.GetBoolExpr(); operation.GetBoolop() {
	case pg.BoolExprType_AND_EXPR:
		for _, term := range operation.Args {
			b.addJoinedSubqueries(term)
		}
	case pg.BoolExprType_NOT_EXPR:
		if negated := operation.Args[0].GetSubLink(); negated.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
			link = negated
		}
	}
	if link == nil || link.SubLinkType == pg.SubLinkType_ALL_SUBLINK {
		return
	}
	if b.joinedSubqueries == nil {
		b.joinedSubqueries = map[*pg.SubLink]bool{}
	}
	b.joinedSubqueries[link] = true
}

// canJoinExistenceTest reports whether PostgreSQL evaluates EXISTS over result as a join or, for equalities, by one hash table.
func (b *binder) canJoinExistenceTest(node *pg.SubLink, result *boundSelect) bool {
	query := result.query
	items := slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return r.Join == plan.First || r.Join == plan.Single })
	if !result.hasPlainRows || query.Offset != nil || logical.IsVolatile(query.Conditions...) ||
		isCorrelated(&logical.Query{Relations: items}) {
		return false
	}
	outerSlots, _ := (&logical.Relation{Query: query}).GetSlots()
	return b.joinedSubqueries[node] || !slices.ContainsFunc(query.Conditions, func(condition expr.Expr) bool {
		return logical.GetInputSlots(condition).Intersects(outerSlots) && !isHashKey(condition, outerSlots)
	})
}

// isHashKey reports whether condition is an equality of which one side reads only outerSlots, and the other none of them.
func isHashKey(condition expr.Expr, outerSlots logical.SlotSet) bool {
	comparison, isComparison := condition.(*expr.Comparison)
	if !isComparison || comparison.Operator != expr.Equal {
		return false
	}
	left, right := logical.GetInputSlots(comparison.Left), logical.GetInputSlots(comparison.Right)
	return outerSlots.ContainsAll(left) && !right.Intersects(outerSlots) || outerSlots.ContainsAll(right) && !left.Intersects(outerSlots)
}
