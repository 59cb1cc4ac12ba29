package plan

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Column is a slot and the type of its value.
type Column struct {
	Slot int
	Type types.Type
}

// AggregateCall is one aggregate function of an Aggregate step.
type AggregateCall struct {
	Function *expr.Aggregate
	// Filter is the FILTER (WHERE ...) clause, or nil.
	Filter   expr.Expr
	Distinct bool
	Slot     int
}

// Generator is a set-returning function, such as unnest or generate_series.
type Generator interface {
	// Start evaluates the arguments on row. Each call of the returned iterator sets the function's
	// slots in row and reports true, or reports false after the last row.
	Start(ctx *expr.Context, row []types.Datum) (func(row []types.Datum) (bool, error), error)
	// GetInputSlots lists the slots that Start reads.
	GetInputSlots() []int
	String() string
}
