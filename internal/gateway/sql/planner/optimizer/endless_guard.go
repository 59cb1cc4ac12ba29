package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// guardEndlessJoin returns query with tests that the relations which are joined to an endless one have a row.
// Without them, an empty join would read the endless relation forever.
func (o *optimizer) guardEndlessJoin(query *logical.Query) *logical.Query {
	if query.UnionColumns != nil || !slices.ContainsFunc(query.Relations, (*logical.Relation).IsEndless) {
		return query
	}
	guarded := *query
	for _, component := range splitComponents(getFiniteJoins(query)) {
		if joins := component.GetJoins(nil); joins.IsDeterministic() {
			if guard := o.slots.CloneWithGenerators(joins); guard != nil {
				guarded.Relations = append(slices.Clip(guarded.Relations), &logical.Relation{Join: plan.Semi, Query: guard})
				o.adoptQuery(guard)
			}
		}
	}
	if len(guarded.Relations) == len(query.Relations) {
		return query
	}
	return &guarded
}

// getFiniteJoins returns the inner relations of query that do not depend on an endless one, with their conditions.
func getFiniteJoins(query *logical.Query) *logical.Query {
	// excluded has the slots of query that finite lacks.
	var written logical.SlotSet
	query.CollectSlots(new(logical.SlotSet), &written)
	finite, excluded := &logical.Query{}, slices.Clone(written)
	for _, relation := range query.Relations {
		inputs, outputs := relation.GetSlots()
		// A lateral function could fail for a row that the endless relation does not select.
		isLateralFunction := isSetFunction(relation) && inputs.Intersects(written)
		if relation.Join == plan.Inner && !isLateralFunction && !relation.IsEndless() && !relation.IsVolatile() && !inputs.Intersects(excluded) {
			finite.Relations = append(finite.Relations, relation)
			excluded.RemoveAll(outputs)
		}
	}
	for _, definition := range query.Definitions {
		if !logical.GetInputSlots(definition.Value).Intersects(excluded) && !logical.IsVolatile(definition.Value) && !definition.IsMarker && !definition.IsSequenced {
			finite.Definitions = append(finite.Definitions, definition)
			excluded.RemoveAll(logical.GetInputSlots(expr.NewColumn(definition.Slot, "", definition.Value.Type())))
		}
	}
	// joinedSlots has those that the conditions left out of finite read.
	var joinedSlots logical.SlotSet
	for _, condition := range query.Conditions {
		if inputs := logical.GetInputSlots(condition); inputs.Intersects(excluded) {
			joinedSlots.AddAll(inputs)
		} else if !logical.IsVolatile(condition) {
			finite.Conditions = append(finite.Conditions, condition)
		}
	}
	// A condition that only a cross product can test is left out, unless query itself reads that product.
	finite.Conditions = slices.DeleteFunc(finite.Conditions, func(condition expr.Expr) bool {
		relations := listReadRelations(finite, logical.GetInputSlots(condition))
		return len(relations) > 1 && !isEquijoin(finite, condition) && sharesElement(relations, listReadRelations(finite, joinedSlots))
	})
	return finite
}

func isSetFunction(relation *logical.Relation) bool {
	if relation.Generate == nil {
		return false
	}
	_, isGroup := relation.Generate.Generator.(*setfunction.Group)
	return isGroup
}

// listReadRelations returns the relations of query that write one of slots, or an input of the definition of one.
func listReadRelations(query *logical.Query, slots logical.SlotSet) []*logical.Relation {
	slots = slices.Clone(slots)
	for _, definition := range slices.Backward(query.Definitions) {
		if slots.Has(definition.Slot) {
			slots.AddExpression(definition.Value)
		}
	}
	return slices.DeleteFunc(slices.Clone(query.Relations), func(relation *logical.Relation) bool {
		_, outputs := relation.GetSlots()
		return !outputs.Intersects(slots)
	})
}

func sharesElement(first, second []*logical.Relation) bool {
	return slices.ContainsFunc(first, func(relation *logical.Relation) bool { return slices.Contains(second, relation) })
}

// isEquijoin reports whether condition is an equality whose operands each read one relation of query.
func isEquijoin(query *logical.Query, condition expr.Expr) bool {
	comparison, isComparison := condition.(*expr.Comparison)
	return isComparison && comparison.Operator == expr.Equal && !slices.ContainsFunc(comparison.Operands(), func(operand expr.Expr) bool {
		return len(listReadRelations(query, logical.GetInputSlots(operand))) != 1
	})
}

// splitComponents divides the relations of query into queries that no condition or lateral reference connects.
// Each has the conditions that read no relation.
func splitComponents(query *logical.Query) (components []*logical.Query) {
	connect := func(relations []*logical.Relation) {
		merged := &logical.Query{Definitions: query.Definitions}
		components = slices.DeleteFunc(components, func(component *logical.Query) bool {
			isConnected := sharesElement(component.Relations, relations)
			if isConnected {
				relations = append(relations, component.Relations...)
			}
			return isConnected
		})
		merged.Relations = slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return !slices.Contains(relations, r) })
		if len(merged.Relations) > 0 {
			components = append(components, merged)
		}
	}
	for _, relation := range query.Relations {
		inputs, _ := relation.GetSlots()
		connect(append(listReadRelations(query, inputs), relation))
	}
	for _, condition := range query.Conditions {
		connect(listReadRelations(query, logical.GetInputSlots(condition)))
	}
	for _, condition := range query.Conditions {
		relations := listReadRelations(query, logical.GetInputSlots(condition))
		for _, component := range components {
			if len(relations) == 0 || sharesElement(relations, component.Relations) {
				component.Conditions = append(component.Conditions, condition)
			}
		}
	}
	return components
}
