package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Renaming maps the slots that a query writes to those of its copy.
type Renaming map[int]int

// GetSlot returns the slot of the copy, or slot itself if it belongs to an enclosing query.
func (r Renaming) GetSlot(slot int) int {
	if renamed, ok := r[slot]; ok {
		return renamed
	}
	return slot
}

// Apply translates an expression, which may be nil, to the copy.
func (r Renaming) Apply(root expr.Expr) expr.Expr {
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		if column, ok := node.(*expr.Column); ok {
			return expr.NewColumn(r.GetSlot(column.Slot), column.Name, column.Type())
		}
		return nil
	})
}

// Clone returns a copy of query that writes other slots, so that one plan can have both. It returns nil
// if query has a relation whose slots cannot be renamed.
func (s *Slots) Clone(query *Query) (*Query, Renaming) {
	if query.ContainsQuery(func(q *Query) bool {
		return slices.ContainsFunc(q.Relations, func(r *Relation) bool { return r.Generate != nil })
	}) {
		return nil, nil
	}
	return s.cloneQuery(query)
}

// CloneWithGenerators is Clone for a query that may have set-returning functions. The optimizer has no estimates for their copies.
func (s *Slots) CloneWithGenerators(query *Query) *Query {
	clone, renaming := s.cloneQuery(query)
	if clone != nil {
		renaming.renameGenerators(clone)
	}
	return clone
}

func (s *Slots) cloneQuery(query *Query) (*Query, Renaming) {
	var written SlotSet
	query.CollectSlots(new(SlotSet), &written)
	isOpaque := func(r *Relation) bool { return r.Shared != nil && r.Shared.Source.Inputs.Intersects(written) }
	if query.ContainsQuery(func(q *Query) bool { return q.Locker != nil || slices.ContainsFunc(q.Relations, isOpaque) }) {
		return nil, nil
	}
	// The slots of a table stay consecutive.
	renaming := Renaming{}
	for slot := range written.All() {
		renaming[slot] = s.Add(s.Names[slot], s.Types[slot]).Slot
	}
	return renaming.CopyQuery(query), renaming
}

// CopyQuery translates query to the copy. It leaves set-returning functions and shared queries as they are.
func (r Renaming) CopyQuery(query *Query) *Query {
	copyColumn := func(column plan.Column) plan.Column {
		return plan.Column{Slot: r.GetSlot(column.Slot), Type: column.Type}
	}
	result := *query
	result.Relations = mapSlice(query.Relations, r.copyRelation)
	result.Conditions, result.Having = mapSlice(query.Conditions, r.Apply), mapSlice(query.Having, r.Apply)
	result.GroupKeys, result.DistinctKeys = mapSlice(query.GroupKeys, copyColumn), mapSlice(query.DistinctKeys, copyColumn)
	result.Limit, result.Offset = r.Apply(query.Limit), r.Apply(query.Offset)
	result.UnionColumns = mapSlice(query.UnionColumns, r.GetSlot)
	result.Definitions = mapSlice(query.Definitions, func(definition Definition) Definition {
		definition.Slot, definition.Value = r.GetSlot(definition.Slot), r.Apply(definition.Value)
		return definition
	})
	result.Order = r.ApplyToOrder(query.Order)
	if ranking := query.Ranking; ranking != nil {
		result.Ranking = &Ranking{Slot: r.GetSlot(ranking.Slot), Order: r.ApplyToOrder(ranking.Order), Limit: ranking.Limit}
	}
	result.Aggregates = r.ApplyToCalls(query.Aggregates)
	return &result
}

// ApplyToOrder translates sort keys to the copy.
func (r Renaming) ApplyToOrder(keys []plan.SortKey) []plan.SortKey {
	return mapSlice(keys, func(key plan.SortKey) plan.SortKey {
		key.Slot = r.GetSlot(key.Slot)
		return key
	})
}

// ApplyToCalls translates aggregate calls to the copy.
func (r Renaming) ApplyToCalls(calls []plan.AggregateCall) []plan.AggregateCall {
	return mapSlice(calls, func(call plan.AggregateCall) plan.AggregateCall {
		function := *call.Function
		function.Argument = r.Apply(function.Argument)
		call.Function, call.Filter, call.Slot = &function, r.Apply(call.Filter), r.GetSlot(call.Slot)
		return call
	})
}

func (r Renaming) copyRelation(relation *Relation) *Relation {
	result := *relation
	result.UnionOutputs = mapSlice(relation.UnionOutputs, r.Apply)
	switch {
	case relation.Table != nil:
		result.Table = new(*relation.Table)
		result.Table.FirstSlot = r.GetSlot(relation.Table.FirstSlot)
	case relation.Query != nil:
		result.Query = r.CopyQuery(relation.Query)
	case relation.Values != nil:
		copyRow := func(row []expr.Expr) []expr.Expr { return mapSlice(row, r.Apply) }
		result.Values = &plan.Values{Rows: mapSlice(relation.Values.Rows, copyRow), Slots: mapSlice(relation.Values.Slots, r.GetSlot)}
	case relation.Shared != nil:
		result.Shared = &SharedScan{Source: relation.Shared.Source, Slots: mapSlice(relation.Shared.Slots, r.GetSlot)}
	}
	return &result
}

func mapSlice[Element any](elements []Element, convert func(Element) Element) []Element {
	result := slices.Clone(elements)
	for i, element := range result {
		result[i] = convert(element)
	}
	return result
}

// GetJoins returns a query with the joins and conditions of q, and of its other subqueries and
// definitions only those that the conditions or the slots of needed depend on.
func (q *Query) GetJoins(needed SlotSet) *Query {
	result := &Query{Conditions: q.Conditions}
	for count := -1; count < len(result.Relations)+len(result.Definitions); {
		count = len(result.Relations) + len(result.Definitions)
		read := slices.Clone(needed)
		result.CollectSlots(&read, new(SlotSet))
		result.Definitions = slices.DeleteFunc(slices.Clone(q.Definitions), func(definition Definition) bool { return !read.Has(definition.Slot) })
		result.Relations = slices.DeleteFunc(slices.Clone(q.Relations), func(relation *Relation) bool {
			_, outputs := relation.GetSlots()
			return (relation.Join == plan.First || relation.Join == plan.Single) && !outputs.Intersects(read)
		})
	}
	return result
}
