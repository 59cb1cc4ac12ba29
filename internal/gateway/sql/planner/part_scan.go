package planner

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// PartReader has the rows of the parts that have run. The Session of the expr.Context implements it.
type PartReader interface {
	// ReadPartRow returns the row at index, or nil after the last. The slice is valid until the next call, and its values stay valid.
	ReadPartRow(scan *PartScan, index int) ([]types.Datum, error)
}

// PartScan is one use of the rows of a Part. It implements plan.Generator and optimizer.EstimatedGenerator.
type PartScan struct {
	Part  *Part
	slots []int
}

func newPartRelation(part *Part, slots []int) *logical.Relation {
	return &logical.Relation{Generate: &plan.Generate{Generator: &PartScan{part, slots}, Slots: slices.Clone(slots)}}
}

// Start implements plan.Generator.
func (s *PartScan) Start(ctx *expr.Context, _ []types.Datum) (func([]types.Datum) (bool, error), error) {
	reader, index := ctx.Session.(PartReader), -1
	return func(row []types.Datum) (bool, error) {
		index++
		values, err := reader.ReadPartRow(s, index)
		for i, value := range values {
			row[s.slots[i]] = value
		}
		return values != nil, err
	}, nil
}

// ListExpressions implements plan.Generator.
func (s *PartScan) ListExpressions() []expr.Expr { return nil }

// GetRowEstimate implements optimizer.EstimatedGenerator.
func (s *PartScan) GetRowEstimate() float64 { return s.Part.RowEstimate }

func (s *PartScan) String() string { return "rows of " + s.Part.Name }
