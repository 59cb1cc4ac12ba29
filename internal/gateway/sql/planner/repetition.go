package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// This file decides which correlated subqueries evaluate their volatile relations in each execution. Those are the ones that
// PostgreSQL runs for each outer row. The relations of one that it turns into a join run once for the statement.

func canRepeat(query *logical.Query) bool {
	return query.ContainsExpression(expr.IsVolatile) && isCorrelated(query)
}

func repeatVolatileRelations(query *logical.Query) { query.IsRepeated = canRepeat(query) }

// canMerge reports whether PostgreSQL merges result into a query that has it in FROM.
func canMerge(result *boundSelect) bool {
	query := result.query
	return result.hasPlainRows && !query.HasLimit() && len(query.Order)+len(query.DistinctKeys) == 0 &&
		!slices.ContainsFunc(query.Definitions, func(definition logical.Definition) bool { return expr.IsVolatile(definition.Value) }) &&
		!slices.ContainsFunc(query.Relations, func(r *logical.Relation) bool { return r.Join == plan.Single && r.ContainsExpression(expr.IsVolatile) })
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
