package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// This file makes each execution of a query with IsRepeated evaluate its volatile relations once. A relation that can be
// joined while there is at most one row simply runs for that row. Any other is hashed. As in PostgreSQL, that table is built
// again only if the relation, or a condition on it, reads a slot from outside the query.

// markRepeatedRelations sets IsRepeated or Scope in the relations of query, which is normalized, and of the queries in it.
func markRepeatedRelations(query *logical.Query) {
	if query.IsRepeated {
		markOwnRelations(query)
	}
	for _, relation := range query.Relations {
		if relation.Query != nil {
			markRepeatedRelations(relation.Query)
		}
	}
}

func markOwnRelations(query *logical.Query) {
	outerSlots, _ := (&logical.Relation{Query: query}).GetSlots()
	var lists []*logical.Relation
	for _, relation := range query.Relations {
		switch inputs, _ := relation.GetSlots(); {
		case !relation.ContainsExpression(expr.IsVolatile):
		case relation.UnionOutputs != nil:
			relation.Query.IsRepeated = true
		case relation.Join == plan.Single:
			relation.IsRepeated = relation.IsRepeated || !inputs.IsEmpty() && outerSlots.ContainsAll(inputs)
		case relation.Join == plan.Left && areRelationsDetermined(query, listEarlierJoins(query, relation), nil):
			relation.IsRepeated, relation.Query.IsRepeated = true, true
		case !setScope(relation, logical.Scope{Inputs: outerSlots}):
		case isDetermined(relation, nil, nil):
			relation.IsRepeated, relation.Scope = true, nil
		default:
			lists = append(lists, relation)
		}
	}
	if len(lists) > 0 {
		// The hash table of one that reads no slot would outlast the execution.
		first := lists[max(slices.IndexFunc(lists, func(r *logical.Relation) bool { return !isVolatilePerRow(r) }), 0)]
		first.IsRepeated, first.Scope = true, nil
	}
}

// listEarlierJoins returns the joins of query that precede left, a left join with IsRepeated: the left joins that are written
// before it, and the inner joins that read neither it nor a later one.
func listEarlierJoins(query *logical.Query, left *logical.Relation) (joins []*logical.Relation) {
	var laterSlots logical.SlotSet
	isAfter := false
	for _, relation := range query.Relations {
		isAfter = isAfter || relation == left
		switch inputs, outputs := relation.GetSlots(); {
		case relation.Join != plan.Inner && relation.Join != plan.Left:
		case isAfter && relation.Join == plan.Left || inputs.Intersects(laterSlots):
			laterSlots.AddAll(outputs)
		default:
			joins = append(joins, relation)
		}
	}
	return joins
}

// setScope gives scope to relation if that is a volatile inner join whose rows belong to one execution, and reports whether
// it did. A left join passes scope on. As in PostgreSQL, a WITH query or a function that reads no slot keeps its rows.
func setScope(relation *logical.Relation, scope logical.Scope) bool {
	child := relation.Query
	if relation.Join == plan.Left {
		scope.LeftJoinCount++
		for _, inner := range child.Relations {
			setScope(inner, scope)
		}
	}
	inputs, _ := relation.GetSlots()
	keepsRows := inputs.IsEmpty() && (relation.Generate != nil || child != nil && child.IsCommonTable)
	if relation.Join != plan.Inner || keepsRows || !scope.Inputs.ContainsAll(inputs) || !relation.ContainsExpression(expr.IsVolatile) {
		return false
	}
	if relation.Scope = &scope; child != nil {
		child.IsRepeated = true
	}
	return true
}

// orderRepeatedNodes places each node with IsRepeated where there is at most one row so far.
func (g *joinGraph) orderRepeatedNodes() {
	var first relationSet
	for _, hasOneRow := range []bool{true, false} {
		for _, node := range g.nodes {
			if node.IsRepeated && node.Join == plan.Inner && node.required == 0 && isDetermined(node.Relation, nil, nil) == hasOneRow {
				node.required, node.startsEachExecution = first, true
				first |= node.bit
			}
		}
	}
	for _, node := range g.nodes {
		if !node.startsEachExecution {
			node.required |= first
		}
		if !node.IsRepeated || node.Join != plan.Left {
			continue
		}
		earlier := listEarlierJoins(g.query, node.Relation)
		for _, other := range g.nodes {
			if slices.Contains(earlier, other.Relation) {
				node.required |= other.bit
			} else if other.Join == plan.Left && other != node {
				other.required |= node.bit
			}
		}
	}
}

// isConstantInScope reports whether condition has one result for a row of node throughout an execution of its Scope.
func isConstantInScope(node *joinNode, condition expr.Expr) bool {
	slots := logical.GetInputSlots(condition)
	slots.RemoveAll(node.outputs)
	return node.Scope.Inputs.ContainsAll(slots) && !logical.IsVolatile(condition)
}
