package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// earlyGrouping is a grouped query whose aggregates are computed in two phases: by join key inside a left
// join, and then by group. The inner side is then read once, even if no index serves the join and it is too large to hash.
type earlyGrouping struct {
	*optimizer
	inner, outer *logical.Query
}

// rewriteEarlyGrouping applies if only the aggregates read the left join of node, and they read nothing else.
func (g *joinGraph) rewriteEarlyGrouping(node *joinNode) *logical.Query {
	if !g.query.IsGrouped || node.Join != plan.Left || !canFlatten(g.query, node.Query) || g.query.IsVolatile() {
		return nil
	}
	// The first phase also sees the rows that the join drops.
	if (&logical.Query{Relations: node.Query.Relations, Definitions: node.Query.Definitions}).CanFail() {
		return nil
	}
	e := earlyGrouping{optimizer: g.optimizer, outer: g.withRelations(node)}
	e.outer.Aggregates = nil
	var read logical.SlotSet
	e.outer.CollectSlots(&read, new(logical.SlotSet))
	if read.Intersects(node.outputs) {
		return nil
	}
	e.inner = &logical.Query{Relations: node.Query.Relations, Definitions: slices.Clone(node.Query.Definitions), IsGrouped: true}
	join := &logical.Query{Relations: []*logical.Relation{{Query: e.inner}}, IsMaterialized: true}
	for _, condition := range node.Query.Conditions {
		pairs := listEqualityPairs(condition)
		index := slices.IndexFunc(pairs, func(pair [2]expr.Expr) bool {
			return g.getExpressionDependencies(pair[0]) == node.bit && g.getExpressionDependencies(pair[1])&node.bit == 0
		})
		if index < 0 || g.getExpressionDependencies(condition) == node.bit {
			e.inner.Conditions = append(e.inner.Conditions, condition)
			continue
		}
		key := g.slots.GetColumn(e.inner, pairs[index][0])
		e.inner.GroupKeys = append(e.inner.GroupKeys, logical.ConvertColumn(key))
		join.Conditions = append(join.Conditions, newEquality(key, pairs[index][1]))
	}
	if inputs, _ := join.Relations[0].GetSlots(); !inputs.IsEmpty() || len(join.Conditions) == 0 {
		return nil
	}
	for _, call := range g.query.Aggregates {
		// A row without a match must add nothing to the call.
		argument := call.Function.Argument
		if argument == nil || call.Distinct || call.Function.DependsOnOrder() || !isNullWith(argument, node.outputs) ||
			!node.outputs.ContainsAll(logical.GetInputSlots(argument, call.Filter)) {
			return nil
		}
		e.outer.Definitions = append(e.outer.Definitions, logical.Definition{Slot: call.Slot, Value: e.splitCall(call)})
	}
	e.outer.Relations = append(e.outer.Relations, &logical.Relation{Join: plan.Left, Query: join, IsCosted: true})
	return e.outer
}

// splitCall adds the phases of call, and returns its result.
func (e earlyGrouping) splitCall(call plan.AggregateCall) expr.Expr {
	var result expr.Expr
	switch name := call.Function.Name; name {
	case "count":
		result = requireBuilt(expr.NewFunction("coalesce", []expr.Expr{e.addPhases(call, "count", "sum"), newCount(0)}))
	case "avg":
		result = requireBuilt(expr.NewOperator("/", e.addPhases(call, "sum", "sum"), e.addPhases(call, "count", "sum")))
	default:
		result = e.addPhases(call, name, name)
	}
	return requireBuilt(expr.NewCast(result, call.Function.Type(), expr.Assignment))
}

func (e earlyGrouping) addPhases(call plan.AggregateCall, innerName, outerName string) expr.Expr {
	argument, filter, caught := e.deferCallErrors(e.inner, call)
	var outerFilter expr.Expr
	if caught != nil {
		// An error counts only if the join keeps its group.
		outerFilter = requireBuilt(logical.NewErrorCheck(caught))
	}
	return e.addAggregate(e.outer, outerName, e.addAggregate(e.inner, innerName, argument, filter), outerFilter)
}

// deferCallErrors returns the argument and the filter of call in forms without data exceptions, and adds aggregates for
// those to groups. caught is the error of a group, and is nil if call cannot fail.
func (o *optimizer) deferCallErrors(groups *logical.Query, call plan.AggregateCall) (argument, filter, caught expr.Expr) {
	var caughtErrors []expr.Expr
	deferError := func(operand, filter expr.Expr) expr.Expr {
		if !expr.CanFail(operand) {
			return operand
		}
		caughtErrors = append(caughtErrors, o.addAggregate(groups, "min", &logical.DeferredError{Operand: operand, ReturnsError: true}, filter))
		return &logical.DeferredError{Operand: operand}
	}
	filter = deferError(call.Filter, nil)
	argument = deferError(call.Function.Argument, filter)
	if len(caughtErrors) > 0 {
		caught = requireBuilt(expr.NewFunction("coalesce", caughtErrors))
	}
	return argument, filter, caught
}

func (o *optimizer) addAggregate(query *logical.Query, name string, argument, filter expr.Expr) expr.Expr {
	function, _ := expr.NewAggregate(name, []expr.Expr{argument}) // Each aggregate with parts accepts its own result.
	result := o.slots.Add(function.String(), function.Type())
	query.Aggregates = append(query.Aggregates, plan.AggregateCall{Function: function, Filter: filter, Slot: result.Slot})
	return result
}
