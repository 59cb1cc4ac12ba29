package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// correlation is the conditions of a subquery, divided by their use of the other relations of its parent.
type correlation struct {
	// own do not depend on those relations, and outer do not read the subquery.
	own, outer []expr.Expr
	// equalities[i] compares keys[i], a column of the subquery, with a value from those relations.
	equalities []expr.Expr
	keys       []plan.Column
	// hasOthers reports that there are further conditions on both.
	hasOthers bool
}

func (g *joinGraph) splitCorrelation(node *joinNode, conditions []expr.Expr) (result correlation) {
	for _, condition := range conditions {
		pairs := listEqualityPairs(condition)
		index := slices.IndexFunc(pairs, func(pair [2]expr.Expr) bool {
			_, isOwn := findOwnSlot(node.outputs, pair[0])
			return isOwn && !logical.GetInputSlots(pair[1]).Intersects(node.outputs)
		})
		switch {
		case g.getExpressionDependencies(condition)&^node.bit == 0:
			result.own = append(result.own, condition)
		case !logical.GetInputSlots(condition).Intersects(node.outputs):
			result.outer = append(result.outer, condition)
		case index >= 0:
			result.equalities = append(result.equalities, condition)
			result.keys = append(result.keys, logical.ConvertColumn(pairs[index][0].(*expr.Column)))
		default:
			result.hasOthers = true
		}
	}
	return result
}

// readsOnlyClaimedRows reports whether all that is volatile in query is one subquery that locks a limited number of rows. That runs
// once wherever it is in the join order.
func readsOnlyClaimedRows(query *logical.Query) bool {
	if len(query.Relations) != 1 {
		return false
	}
	claim, rest := query.Relations[0].Query, *query
	rest.Relations = nil
	return claim != nil && !rest.IsVolatile() && (claim.Locker != nil && claim.Limit != nil || readsOnlyClaimedRows(claim))
}

// rewriteCorrelatedSubquery joins the query with the distinct keys for which the subquery of node can
// have a row. They can come first, and drive the lookups of the other relations. A semi-join on equalities
// needs nothing else. Any other subquery still runs for each row, so the keys come from a copy.
func (g *joinGraph) rewriteCorrelatedSubquery(node *joinNode) *logical.Query {
	child := node.Query
	if child == nil || node.Join != plan.Semi && node.Join != plan.Inner || node.required == 0 ||
		node.readsVolatileSlot {
		return nil
	}
	parts := g.splitCorrelation(node, child.Conditions)
	isReplaced := node.Join == plan.Semi && !child.IsGrouped && !child.HasLimit() && !parts.hasOthers
	if len(parts.keys) == 0 || !g.needsInputRow(g.query, child) || node.IsVolatile() && (!isReplaced || !readsOnlyClaimedRows(child)) {
		return nil
	}
	driver := &logical.Relation{Query: &logical.Query{Relations: child.Relations, Conditions: parts.own, Definitions: child.Definitions}, IsDriver: true}
	result := g.withRelations(node, driver)
	var renaming logical.Renaming
	if isReplaced {
		result.Conditions = append(result.Conditions, parts.outer...)
	} else {
		var needed logical.SlotSet
		needed.AddColumns(parts.keys)
		if !child.IsGrouped {
			driver.Query.Conditions = slices.Concat(parts.own, g.listConditions(node, 0))
		}
		if len(driver.Query.Conditions) == 0 && node.Join == plan.Inner {
			return nil
		}
		driver.Query, renaming = g.cloneJoins(driver.Query, needed)
		if driver.Query == nil {
			return nil
		}
		result.Relations = append(result.Relations, node.Relation)
	}
	if inputs, _ := driver.GetSlots(); g.getDependencies(inputs) != 0 {
		return nil
	}
	for i, key := range parts.keys {
		driver.Query.DistinctKeys = append(driver.Query.DistinctKeys, plan.Column{Slot: renaming.GetSlot(key.Slot), Type: key.Type})
		result.Conditions = append(result.Conditions, renaming.Apply(parts.equalities[i]))
	}
	if renaming != nil {
		g.adoptQuery(driver.Query)
	}
	return result
}
