package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// removeRedundancy removes the left joins and the DISTINCT of aggregates that cannot change the result of query, which is
// normalized, or of the queries in it. needed has the slots that are read outside query. parentIgnoresDuplicates reports
// that it does not matter there how often a row of query repeats.
func (o *optimizer) removeRedundancy(query *logical.Query, needed logical.SlotSet, parentIgnoresDuplicates bool) {
	if o.isStopped() || !query.ContainsQuery(mayHaveRedundancy) {
		return
	}
	// A volatile expression or a lock can tell equal rows apart.
	isStable := query.Locker == nil && !query.IsVolatile()
	ignoresDuplicates := isStable && ignoresDuplicateInput(query, parentIgnoresDuplicates)
	if isStable && query.UnionColumns == nil {
		removeUnreadJoins(query, needed, ignoresDuplicates)
	}
	read := listClauseInputs(query, needed)
	for _, relation := range query.Relations {
		inputs, _ := relation.GetSlots()
		read.AddAll(inputs)
		read.AddExpression(relation.UnionOutputs...)
	}
	for _, relation := range query.Relations {
		if relation.Query != nil {
			needsOneRow := relation.Join == plan.Semi || relation.Join == plan.Anti || relation.Join == plan.First
			o.removeRedundancy(relation.Query, read, needsOneRow || ignoresDuplicates && relation.Join != plan.Single)
		}
	}
	if isStable {
		removeDistinctFromAggregates(query)
	}
}

func mayHaveRedundancy(query *logical.Query) bool {
	return query.IsGrouped || slices.ContainsFunc(query.Relations, isLeftJoin)
}

func isLeftJoin(relation *logical.Relation) bool { return relation.Join == plan.Left }

// listClauseInputs returns needed and the slots that query reads outside its relations.
func listClauseInputs(query *logical.Query, needed logical.SlotSet) logical.SlotSet {
	read, clauses := slices.Clone(needed), *query
	clauses.Relations = nil
	clauses.CollectSlots(&read, new(logical.SlotSet))
	read.AddAll(listSlots(query.LazyWindowOrder))
	if query.Ranking != nil {
		read.AddAll(listSlots(query.Ranking.Order))
	}
	return read
}

// ignoresDuplicateInput reports whether it does not matter how often the joins of query repeat a row.
func ignoresDuplicateInput(query *logical.Query, parentIgnoresDuplicates bool) bool {
	if query.IsGrouped {
		// The aggregate that packs the partitions of a window is among those that count each row.
		return !slices.ContainsFunc(query.Aggregates, func(call plan.AggregateCall) bool {
			return !call.Distinct && !call.Function.RemovesDuplicates() && !isIdempotent(call)
		})
	}
	return len(query.DistinctKeys) > 0 || parentIgnoresDuplicates && !query.HasLimit()
}

// isIdempotent reports whether call, over any number of equal values, returns that value.
func isIdempotent(call plan.AggregateCall) bool {
	return slices.Contains([]string{"min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or"}, call.Function.Name)
}

// removeUnreadJoins removes the left joins whose slots nothing reads, if ignoresDuplicates or if they have at most one
// match. The unread definitions and expression subqueries go with them, since they may refer to those slots.
func removeUnreadJoins(query *logical.Query, needed logical.SlotSet, ignoresDuplicates bool) {
	if !slices.ContainsFunc(query.Relations, isLeftJoin) {
		return
	}
	clauses := *query
	clauses.Definitions = nil
	live, unread := listClauseInputs(&clauses, needed), slices.Clone(query.Relations)
	// A relation or a definition mostly reads earlier ones, so a backward pass finds nearly all live slots.
	slices.Reverse(unread)
	for hasChanged := true; hasChanged; {
		previous := slices.Clone(live)
		for _, definition := range slices.Backward(query.Definitions) {
			if live.Has(definition.Slot) {
				live.AddExpression(definition.Value)
			}
		}
		unread = slices.DeleteFunc(unread, func(relation *logical.Relation) bool {
			inputs, outputs := relation.GetSlots()
			if !outputs.Intersects(live) && (isExpressionSubquery(relation) || isLeftJoin(relation) && (ignoresDuplicates || hasAtMostOneRow(relation.Query))) {
				return false
			}
			live.AddAll(inputs)
			return true
		})
		hasChanged = !previous.ContainsAll(live)
	}
	if slices.ContainsFunc(unread, isLeftJoin) {
		query.Relations = slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return slices.Contains(unread, r) })
		query.Definitions = slices.DeleteFunc(slices.Clone(query.Definitions), func(d logical.Definition) bool { return !d.IsMarker && !live.Has(d.Slot) })
	}
}

// removeDistinctFromAggregates drops DISTINCT from the calls whose argument differs in all rows of a group.
func removeDistinctFromAggregates(query *logical.Query) {
	query.Aggregates = slices.Clone(query.Aggregates)
	for i, call := range query.Aggregates {
		if column, isColumn := call.Function.Argument.(*expr.Column); isColumn && call.Distinct && !call.Function.DependsOnOrder() {
			query.Aggregates[i].Distinct = !areJoinedRowsUnique(query, append(slices.Clip(query.GroupKeys), logical.ConvertColumn(column)))
		}
	}
}
