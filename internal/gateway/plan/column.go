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
	// IsPartition makes the result a Partition, whose rows are the arguments. The call is then the only one of its step, which
	// emits the groups of a run in the order of their keys, and nothing for no input.
	IsPartition bool
	// PartitionOrder is the order of those rows. Its slots are indexes of their fields.
	PartitionOrder []SortKey
}

// ArePartitions reports whether calls are those of a step whose groups are the partitions of a window.
func ArePartitions(calls []AggregateCall) bool { return len(calls) == 1 && calls[0].IsPartition }

// Generator is a set-returning function, such as unnest or generate_series.
type Generator interface {
	// Start evaluates the arguments on row. Each call of the returned iterator sets the function's
	// slots in row and reports true, or reports false after the last row.
	Start(ctx *expr.Context, row []types.Datum) (func(row []types.Datum) (bool, error), error)
	// ListExpressions returns all that Start and the iterator evaluate. Some may be nil.
	ListExpressions() []expr.Expr
	String() string
}
