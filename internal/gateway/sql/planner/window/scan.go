// Package window evaluates window functions.
//
// A window needs no step of its own. The planner groups the rows by the partition keys, and an aggregate packs each
// group, in the window's order, into one value (PackRows). A Scan turns that back into rows, with the results of the
// calls. So an aggregation's memory budget applies, and it holds one partition at a time if an index gives their order.
package window

import (
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// PackRows returns the aggregate that collects fields from the rows of a group, in the order of keys.
func PackRows(fields []expr.Expr, keys []expr.OrderKey) (*expr.Aggregate, error) {
	aggregate, err := expr.NewAggregate("array_agg", []expr.Expr{&expr.ArrayConstructor{Elements: fields, DataType: types.Bytea}})
	if err != nil || len(keys) == 0 {
		return aggregate, err
	}
	return aggregate.WithOrder(keys, false)
}

// Scan produces the rows in a result of PackRows. It implements plan.Generator.
type Scan struct {
	Rows expr.Expr
	// Slots receive the first fields. The others are only inputs of Calls.
	Slots      []int
	FieldCount int
	// OrderKeys has the fields in which peers are equal. Their Slot is a field index.
	OrderKeys []plan.Column
	Calls     []*Call
}

// NewRelation returns the relation of the complete scan.
func (s *Scan) NewRelation() *logical.Relation {
	step := &plan.Generate{Generator: s, Slots: slices.Clone(s.Slots)}
	relation := &logical.Relation{Generate: step, Arguments: []expr.Expr{s.Rows}}
	for _, call := range s.Calls {
		step.Slots = append(step.Slots, call.Slot)
		for _, argument := range call.volatileArguments {
			if argument != nil {
				// The optimizer must see the functions, but the fields are no slots.
				withoutFields := replaceColumns(argument, func(column *expr.Column) expr.Expr { return expr.NewConstant(types.Null, column.Type()) })
				relation.Arguments = append(relation.Arguments, withoutFields)
			}
		}
	}
	return relation
}

// partition is the rows of one partition, and a position in them.
type partition struct {
	*Scan
	context         *expr.Context
	fields          []types.Datum
	rowCount, index int
	// The rows from peerStart up to peerEnd are the peers of the current row, and peer group number peerGroup.
	peerStart, peerEnd, peerGroup int
	sizeBytes                     int
}

func (p *partition) getRow(index int) []types.Datum {
	return p.fields[index*p.FieldCount:][:p.FieldCount]
}

func (p *partition) isPeer(index int) bool {
	return !slices.ContainsFunc(p.OrderKeys, func(key plan.Column) bool {
		return types.CompareInOrder(types.GetComparator(key.Type), p.getRow(p.index)[key.Slot], p.getRow(index)[key.Slot], false, false) != 0
	})
}

// advanceRow reports whether there is another row.
func (p *partition) advanceRow() bool {
	p.index++
	if p.index == p.peerEnd {
		p.peerStart = p.index
		p.peerGroup++
		for p.peerEnd < p.rowCount && p.isPeer(p.peerEnd) {
			p.peerEnd++
		}
	}
	return p.index < p.rowCount
}

// Start implements plan.Generator.
func (s *Scan) Start(ctx *expr.Context, input []types.Datum) (func([]types.Datum) (bool, error), error) {
	packed, err := s.Rows.Eval(ctx, input)
	if err != nil {
		return nil, err
	}
	p := &partition{Scan: s, context: ctx, rowCount: int(expr.CountElements(packed)), index: -1}
	p.sizeBytes = len(packed.Bytes()) + p.rowCount*s.FieldCount*types.DatumSize
	if err := ctx.Reserve(p.sizeBytes); err != nil {
		return nil, err
	}
	p.fields = make([]types.Datum, 0, p.rowCount*s.FieldCount)
	// The input row may be reused while the iterator is alive.
	for row := range packed.Clone().Elements() {
		p.fields = types.AppendElements(p.fields, row)
	}
	states := make([]frameState, len(s.Calls))
	return func(output []types.Datum) (hasRow bool, err error) {
		if !p.advanceRow() {
			return false, nil
		}
		for i, slot := range s.Slots {
			output[slot] = p.getRow(p.index)[i]
		}
		for i := 0; i < len(s.Calls) && err == nil; i++ {
			output[s.Calls[i].Slot], err = s.Calls[i].evaluate(ctx, p, &states[i])
		}
		return err == nil, err
	}, nil
}

// GetInputSlots implements plan.Generator.
func (s *Scan) GetInputSlots() []int { return slices.Collect(logical.GetInputSlots(s.Rows).All()) }

func (s *Scan) String() string {
	parts := []string{"rows of " + s.Rows.String()}
	for _, call := range s.Calls {
		parts = append(parts, call.Name)
	}
	return strings.Join(parts, ", ")
}
