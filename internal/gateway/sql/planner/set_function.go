package planner

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// addSelectListFunctions joins the set-returning functions of a select list to query. As in PostgreSQL,
// they run after an ordered DISTINCT ON, unless a key depends on them.
func addSelectListFunctions(query *logical.Query, functions *logical.Relation) {
	if query.IsDistinctOn && len(query.Order) > 0 {
		if outer := postponeFunctions(*query, functions); outer != nil {
			*query = *outer
			return
		}
	}
	query.Relations = append(query.Relations, functions)
}

// postponeFunctions returns a query that joins functions, and what depends on them, to the rows of inner
// before their limit. It returns nil if a key of inner depends on them.
func postponeFunctions(inner logical.Query, functions *logical.Relation) *logical.Query {
	var keys logical.SlotSet
	keys.AddColumns(inner.DistinctKeys)
	for _, key := range inner.Order {
		keys.Add(key.Slot)
	}
	outer := &logical.Query{Relations: []*logical.Relation{{Query: &inner}, functions}, Order: inner.Order, Limit: inner.Limit, Offset: inner.Offset}
	inner.Limit, inner.Offset = nil, nil
	_, postponed := functions.GetSlots()
	for count := 0; count < len(outer.Relations)+len(outer.Definitions); {
		count = len(outer.Relations) + len(outer.Definitions)
		inner.Definitions = slices.DeleteFunc(slices.Clone(inner.Definitions), func(definition logical.Definition) bool {
			isPostponed := logical.GetInputSlots(definition.Value).Intersects(postponed) ||
				logical.IsVolatile(definition.Value) && !keys.Has(definition.Slot)
			if isPostponed {
				outer.Definitions = append(outer.Definitions, definition)
				postponed.Add(definition.Slot)
			}
			return isPostponed
		})
		inner.Relations = slices.DeleteFunc(slices.Clone(inner.Relations), func(relation *logical.Relation) bool {
			inputs, outputs := relation.GetSlots()
			isPostponed := inputs.Intersects(postponed)
			if isPostponed {
				outer.Relations = append(outer.Relations, relation)
				postponed.AddAll(outputs)
			}
			return isPostponed
		})
	}
	if inputs, _ := outer.Relations[0].GetSlots(); inputs.Intersects(postponed) {
		return nil
	}
	return outer
}
