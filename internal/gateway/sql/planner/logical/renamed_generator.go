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
		if original := relation.Generate; original != nil {
			generator := &renamedGenerator{Generator: original.Generator, outputSlots: original.Slots, renaming: r}
			relation.Generate = &plan.Generate{Generator: generator, Slots: mapSlice(original.Slots, r.GetSlot)}
			relation.Arguments = mapSlice(relation.Arguments, r.Apply)
		}
	}
}

// renamedGenerator runs Generator on a row of its own, and translates the slots that it reads and writes.
type renamedGenerator struct {
	plan.Generator
	outputSlots []int
	renaming    Renaming
}

// Start implements plan.Generator.
func (g *renamedGenerator) Start(ctx *expr.Context, input []types.Datum) (func([]types.Datum) (bool, error), error) {
	row := slices.Clone(input)
	for _, slot := range g.Generator.GetInputSlots() {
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

// GetInputSlots implements plan.Generator.
func (g *renamedGenerator) GetInputSlots() []int {
	return mapSlice(g.Generator.GetInputSlots(), g.renaming.GetSlot)
}
