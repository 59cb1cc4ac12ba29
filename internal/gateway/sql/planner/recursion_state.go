package planner

import (
	"cmp"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/base/keytable"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// iterationState is what an iteration of a recursive query hands to the next: an array of its new rows and, for UNION,
// the keys of all rows so far. It is NULL if the recursive term has given no new rows. That term runs at least once.
type iterationState struct {
	// operands are the previous state and the packed rows of this iteration.
	operands []expr.Expr
	// distinctKeys is empty for UNION ALL.
	distinctKeys []encoding.KeyColumn
}

func getNewRows(state expr.Expr) expr.Expr {
	rows, _ := expr.NewSubscript(state, expr.NewConstant(types.NewInt(1), types.Int4)) // state is an array.
	return rows
}

func (s *iterationState) Eval(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	previous, previousError := s.operands[0].Eval(ctx, row)
	rows, rowsError := s.operands[1].Eval(ctx, row)
	if err := cmp.Or(previousError, rowsError); err != nil {
		return types.Null, err
	}
	var keys types.Datum
	if !previous.IsNull() {
		keys = types.AppendElements(nil, previous)[1]
	}
	rowCount := int(expr.CountElements(keys) + expr.CountElements(rows))
	if err := ctx.Reserve(3*(len(keys.Bytes())+len(rows.Bytes())) + rowCount*keytable.SlotBytes); err != nil {
		return types.Null, err
	}
	if len(s.distinctKeys) > 0 {
		rows, keys = s.removeDuplicates(rows, keys)
	}
	if len(rows.Bytes()) == 0 && !previous.IsNull() {
		return types.Null, nil
	}
	return types.NewArray([]types.Datum{rows, keys}), nil
}

func (s *iterationState) removeDuplicates(rows, previousKeys types.Datum) (newRows, allKeys types.Datum) {
	var seen keytable.Table
	for key := range previousKeys.Elements() {
		seen.Add(key.Bytes())
	}
	var packedRows, key []byte
	var fields []types.Datum
	packedKeys := slices.Clone(previousKeys.Bytes())
	for row := range rows.Elements() {
		key, fields = key[:0], types.AppendElements(fields[:0], row)
		for i, field := range fields {
			key = s.distinctKeys[i].Append(key, field)
		}
		_, isNew := seen.Add(key)
		if isNew {
			packedRows, packedKeys = row.AppendPacked(packedRows), types.NewBytes(key).AppendPacked(packedKeys)
		}
	}
	return types.NewBytes(packedRows), types.NewBytes(packedKeys)
}

func (s *iterationState) String() string {
	return fmt.Sprintf("next_state(%s, %s)", s.operands[0], s.operands[1])
}
func (s *iterationState) Type() types.Type      { return types.Bytea.Array() }
func (s *iterationState) Operands() []expr.Expr { return s.operands }
func (s *iterationState) WithOperands(operands []expr.Expr) expr.Expr {
	return &iterationState{operands, s.distinctKeys}
}
