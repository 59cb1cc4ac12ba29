package window

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

type peakMemory struct{ peakBytes int }

func (m *peakMemory) ReserveTotal(totalBytes int) error {
	m.peakBytes = max(m.peakBytes, totalBytes)
	return nil
}

func TestBuffersOfOpenScansAddUp(t *testing.T) {
	const scanCount, rowCount, valueBytes = 5, 100, 1000
	call, err := NewCall("array_agg", []expr.Expr{expr.NewColumn(0, "value", types.Bytea)}, nil)
	require.NoError(t, err)
	call.Frame = Frame{Start: Unbounded, End: Unbounded}
	rows := make([]types.Datum, rowCount)
	for index := range rows {
		rows[index] = types.NewArray([]types.Datum{types.NewBytes(make([]byte, valueBytes)), types.NewBool(true)})
	}
	scan := &Scan{Rows: expr.NewConstant(types.NewArray(rows), types.Bytea), FieldCount: len(call.AppendFields(nil)), Calls: []*Call{call}}
	memory := &peakMemory{}
	ctx := &expr.Context{Memory: memory}
	for range scanCount {
		nextRow, err := scan.Start(ctx, nil)
		require.NoError(t, err)
		hasRow, err := nextRow(make([]types.Datum, 1))
		require.True(t, hasRow, err)
	}
	// Each scan has the rows and their aggregate.
	require.Greater(t, memory.peakBytes, scanCount*2*rowCount*valueBytes)
	require.Equal(t, memory.peakBytes, ctx.TakeRetainedBytes())
}
