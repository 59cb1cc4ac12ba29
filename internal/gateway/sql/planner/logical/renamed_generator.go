package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// renameGenerators completes query, a result of CopyQuery.
func (r Renaming) renameGenerators(query *Query) {
	for _, relation := range query.Relations {
		if relation.Query != nil {
			r.renameGenerators(relation.Query)
		}
		if relation.Generate != nil {
			r.renameGenerator(relation)
		}
	}
}

func (r Renaming) renameGenerator(relation *Relation) {
	original := relation.Generate
	generator := &renamedGenerator{
		Generator: original.Generator, inputSlots: GetInputSlots(original.Generator.ListExpressions()...), outputSlots: original.Slots, renaming: r,
	}
	relation.Generate = &plan.Generate{Generator: generator, Slots: mapSlice(original.Slots, r.GetSlot)}
	relation.Arguments = mapSlice(relation.Arguments, r.Apply)
}

// RenameInputs is CopyQuery for a renaming of slots that query only reads. It also covers set-returning functions and
// shared queries. sharedCopies keeps the copies of the latter, so that all their scans still read one evaluation.
func (r Renaming) RenameInputs(query *Query, sharedCopies map[*SharedQuery]*SharedQuery) *Query {
	result := r.CopyQuery(query)
	r.renameRelationInputs(query, result, sharedCopies)
	return result
}

func (r Renaming) renameRelationInputs(original, result *Query, sharedCopies map[*SharedQuery]*SharedQuery) {
	for index, relation := range result.Relations {
		inputs, _ := original.Relations[index].GetSlots()
		oldSlots := slices.Collect(inputs.All())
		newSlots := mapSlice(oldSlots, r.GetSlot)
		switch {
		case slices.Equal(oldSlots, newSlots):
			// A later use of a WITH query can still replace the original by a shared scan.
			relation.Query = original.Relations[index].Query
		case relation.Query != nil:
			r.renameRelationInputs(original.Relations[index].Query, relation.Query, sharedCopies)
		case relation.Generate != nil:
			r.renameGenerator(relation)
		case relation.Shared != nil:
			source := relation.Shared.Source
			if sharedCopies[source] == nil {
				copied := *source
				copied.Query, copied.Inputs = r.RenameInputs(source.Query, sharedCopies), nil
				copied.Inputs.Add(newSlots...)
				sharedCopies[source] = &copied
			}
			relation.Shared.Source = sharedCopies[source]
		}
	}
}

// renamedGenerator runs Generator on a row of its own, and translates the slots that it reads and writes.
type renamedGenerator struct {
	plan.Generator
	inputSlots  SlotSet
	outputSlots []int
	renaming    Renaming
}

// Start implements plan.Generator.
func (g *renamedGenerator) Start(ctx *expr.Context, input []types.Datum) (func([]types.Datum) (bool, error), error) {
	row := slices.Clone(input)
	for slot := range g.inputSlots.All() {
		row[slot] = input[g.renaming.GetSlot(slot)]
	}
	nextRow, err := g.Generator.Start(ctx, row)
	return func(output []types.Datum) (bool, error) {
		hasRow, err := nextRow(row)
		for _, slot := range g.outputSlots {
			output[g.renaming.GetSlot(slot)] = row[slot]
		}
		return hasRow, err
	}, err
}

// ListExpressions implements plan.Generator.
func (g *renamedGenerator) ListExpressions() []expr.Expr {
	return mapSlice(g.Generator.ListExpressions(), g.renaming.Apply)
}
