// Package window evaluates window functions.
//
// The planner groups the rows by the partition keys, and each group becomes one value, a plan.Partition. A Scan turns that
// back into rows, with the results of the calls. It decodes a few blocks of a large partition at a time.
// If the input has side effects and already has the window's order, the Scan also gets prefixes of a partition (plan.Prefix).
package window

import (
	"cmp"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// Scan produces the rows of a partition, or of an iteration of a recursive query. It implements plan.PartitionScanner.
type Scan struct {
	// Rows is a plan.Partition if ReadsPartition is set, and otherwise an array like its Rows.
	Rows           expr.Expr
	ReadsPartition bool
	// Slots receive the first fields. The others are only inputs of Calls.
	Slots      []int
	FieldCount int
	// OrderKeys has the fields in which peers are equal. Their Slot is a field index.
	OrderKeys []plan.SortKey
	// OutputOrder has what is known about the order of a partition's rows, in terms of Slots.
	OutputOrder []plan.SortKey
	Calls       []*Call
}

// NewRelation returns the relation of the complete scan.
func (s *Scan) NewRelation() *logical.Relation {
	step := &plan.Generate{Generator: s, Slots: slices.Clone(s.Slots)}
	for _, call := range s.Calls {
		step.Slots = append(step.Slots, call.Slot)
	}
	return &logical.Relation{Generate: step, Arguments: s.ListExpressions()}
}

// Start implements plan.Generator, for rows that are not stored.
func (s *Scan) Start(ctx *expr.Context, input []types.Datum) (func([]types.Datum) (bool, error), error) {
	return s.StartWithReader(ctx, input, nil)
}

// StartWithReader implements plan.PartitionScanner.
func (s *Scan) StartWithReader(ctx *expr.Context, input []types.Datum, reader plan.PartitionReader) (func([]types.Datum) (bool, error), error) {
	p, err := s.openPartition(ctx, input, reader)
	if err != nil {
		return nil, err
	}
	prefix := p.source.Prefix
	startIndex, endIndex := p.countFinalRows(prefix.PreviousRowCount), p.rowCount
	if prefix.HasLaterRows {
		endIndex = p.countFinalRows(p.rowCount)
	}
	for range startIndex {
		p.advanceRow()
		for _, call := range s.Calls {
			// The bounds of a RANGE depend on those of earlier rows. An earlier prefix has reported any error.
			_, _, _ = call.getFrameBounds(p)
		}
	}
	states := make([]frameState, len(s.Calls))
	return func(output []types.Datum) (hasRow bool, err error) {
		if !p.advanceRow() || p.index >= endIndex {
			return false, p.err
		}
		row := p.getRow(p.index)
		for i, slot := range s.Slots {
			output[slot] = row[i]
		}
		for i := 0; i < len(s.Calls) && err == nil; i++ {
			output[s.Calls[i].Slot], err = s.Calls[i].evaluate(ctx, p, &states[i])
		}
		err = cmp.Or(p.err, err)
		return err == nil, err
	}, nil
}

// ListExpressions implements plan.Generator. The fields that an argument reads are no slots, so they appear as NULL.
func (s *Scan) ListExpressions() []expr.Expr {
	expressions := []expr.Expr{s.Rows}
	for _, call := range s.Calls {
		for _, argument := range call.volatileArguments {
			if argument != nil {
				expressions = append(expressions, replaceColumns(argument, func(column *expr.Column) expr.Expr { return expr.NewConstant(types.Null, column.Type()) }))
			}
		}
	}
	return expressions
}

func (s *Scan) String() string {
	parts := []string{"rows of " + s.Rows.String()}
	for _, call := range s.Calls {
		parts = append(parts, call.Name)
	}
	return strings.Join(parts, ", ")
}
