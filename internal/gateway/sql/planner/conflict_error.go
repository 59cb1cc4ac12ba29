package planner

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// ConflictRowError is the error of an expression of ON CONFLICT DO UPDATE. It stands only if the conflicting row, which
// has Key, is unchanged once it is locked.
type ConflictRowError struct {
	error
	Key []byte
}

func (e *ConflictRowError) Unwrap() error { return e.error }

// conflictValue is its first operand, but fails with a ConflictRowError. The other operands are the table's primary key.
type conflictValue struct {
	table    *catalog.Table
	operands []expr.Expr
}

func newConflictValue(table *logical.Table, value expr.Expr) expr.Expr {
	if len(value.Operands()) == 0 {
		return value
	}
	operands := []expr.Expr{value}
	for _, position := range table.Table.GetPrimaryIndex().ListKeyPositions() {
		operands = append(operands, table.GetColumn(position))
	}
	return &conflictValue{table.Table, operands}
}

func (v *conflictValue) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	value, cause := v.operands[0].Eval(ctx, row)
	if cause == nil {
		return value, nil
	}
	index, tableRow := v.table.GetPrimaryIndex(), make([]types.Datum, len(v.table.Columns))
	for i, position := range index.ListKeyPositions() {
		keyValue, err := v.operands[i+1].Eval(ctx, row)
		if err != nil {
			return types.Null, err
		}
		tableRow[position] = keyValue
	}
	key, _ := index.Layout.AppendKey(nil, tableRow)
	return types.Null, &ConflictRowError{cause, key}
}

func (v *conflictValue) String() string        { return v.operands[0].String() }
func (v *conflictValue) Type() types.Type      { return v.operands[0].Type() }
func (v *conflictValue) Operands() []expr.Expr { return v.operands }

func (v *conflictValue) WithOperands(operands []expr.Expr) expr.Expr {
	return &conflictValue{v.table, operands}
}
