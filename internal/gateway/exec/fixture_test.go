package exec

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// The test table is (id bigint PRIMARY KEY, parent bigint, rank bigint, payload text), with an index on
// (parent, rank).
const (
	idColumn = iota
	parentColumn
	rankColumn
	payloadColumn
)

var (
	primaryLayout = &encoding.IndexLayout{
		IndexID: 1, IsUnique: true, KeyColumns: []encoding.KeyColumn{{Column: idColumn, Type: types.Int8}},
		StoredColumns: []encoding.StoredColumn{
			{Column: parentColumn, Type: types.Int8}, {Column: rankColumn, Type: types.Int8}, {Column: payloadColumn, Type: types.Text},
		},
	}
	secondaryLayout = &encoding.IndexLayout{
		IndexID:       2,
		KeyColumns:    []encoding.KeyColumn{{Column: parentColumn, Type: types.Int8}, {Column: rankColumn, Type: types.Int8}},
		SuffixColumns: primaryLayout.KeyColumns,
	}
)

// newStorage returns a table of rowCount rows whose columns are given by getRow.
func newStorage(random *rand.Rand, rowCount int, getRow func(id int) (parent, rank types.Datum, payloadBytes int)) *fakeStorage {
	s := &fakeStorage{random: random}
	for id := range rowCount {
		parent, rank, payloadBytes := getRow(id)
		payload := fmt.Sprint(id) + strings.Repeat("x", payloadBytes)
		row := []types.Datum{types.NewInt(int64(id)), parent, rank, types.NewText(payload)}
		for _, layout := range []*encoding.IndexLayout{primaryLayout, secondaryLayout} {
			key, _ := layout.AppendKey(nil, row)
			s.entries = append(s.entries, entry{key, layout.AppendValue(nil, row)})
		}
	}
	slices.SortFunc(s.entries, func(left, right entry) int { return bytes.Compare(left.key, right.key) })
	return s
}

// firstColumnSpans selects the entries whose first column is one of the keyCount values from base on.
type firstColumnSpans struct {
	layout   *encoding.IndexLayout
	base     expr.Expr
	keyCount int
}

func (f *firstColumnSpans) AppendSpans(ctx *expr.Context, row []types.Datum, spans *plan.Spans) error {
	base, err := f.base.Eval(ctx, row)
	for i := 0; i < f.keyCount && err == nil && !base.IsNull(); i++ {
		key := f.layout.KeyColumns[0].Append(encoding.AppendIndexID(nil, f.layout.IndexID), types.NewInt(base.Int()+int64(i)))
		span := plan.Span{Start: int32(len(spans.Keys)), Middle: int32(len(spans.Keys) + len(key)), PrefixLength: int32(len(key))}
		spans.Keys = append(spans.Keys, key...)
		if !f.layout.IsUnique {
			spans.Keys = encoding.AppendKeyEnd(append(spans.Keys, key...))
		}
		span.End = int32(len(spans.Keys))
		spans.List = append(spans.List, span)
	}
	return err
}

func (f *firstColumnSpans) ListExpressions() []expr.Expr { return []expr.Expr{f.base} }
func (f *firstColumnSpans) IsSinglePoint() bool          { return f.layout.IsUnique && f.keyCount == 1 }
func (f *firstColumnSpans) String() string               { return fmt.Sprintf("%d keys from %s", f.keyCount, f.base) }

// planBuilder allocates the slots of a plan.
type planBuilder struct {
	t         testing.TB
	slotCount int
}

func (b *planBuilder) newColumn(dataType types.Type) *expr.Column {
	b.slotCount++
	return expr.NewColumn(b.slotCount-1, fmt.Sprint("column", b.slotCount-1), dataType)
}

// newLookup returns a lookup that reads the given table columns, and references to them.
func (b *planBuilder) newLookup(layout *encoding.IndexLayout, base expr.Expr, keyCount int, columns ...int) (*plan.Lookup, []*expr.Column) {
	step := &plan.Lookup{TableName: "items", IndexName: fmt.Sprint("index", layout.IndexID), Spans: &firstColumnSpans{layout, base, keyCount}}
	var references []*expr.Column
	var slots []encoding.ColumnSlot
	for _, column := range columns {
		reference := b.newColumn(types.Int8)
		if column == payloadColumn {
			reference.DataType = types.Text
		}
		references, step.Slots = append(references, reference), append(step.Slots, reference.Slot)
		slots = append(slots, encoding.ColumnSlot{Column: column, Slot: reference.Slot})
	}
	var err error
	step.Decoder, err = encoding.NewDecoder(layout, slots)
	require.NoError(b.t, err)
	return step, references
}

func (b *planBuilder) newOperator(name string, left, right expr.Expr) expr.Expr {
	result, err := expr.NewOperator(name, left, right)
	require.NoError(b.t, err)
	return result
}

func (b *planBuilder) compile(steps []plan.Step, output ...*expr.Column) *Program {
	p := &plan.Plan{SlotCount: b.slotCount, Steps: steps, IsParallelSafe: true}
	for _, column := range output {
		p.Output = append(p.Output, column.Slot)
	}
	program, err := Compile(p)
	require.NoError(b.t, err)
	return program
}

func newInt(value int) expr.Expr { return expr.NewConstant(types.NewInt(int64(value)), types.Int8) }

func formatRow(row []types.Datum) string {
	var text strings.Builder
	for _, value := range row {
		switch {
		case value.IsNull():
			text.WriteString("null ")
		case value.IsBytes():
			fmt.Fprintf(&text, "%.8s/%d ", value.Bytes(), len(value.Bytes()))
		default:
			fmt.Fprintf(&text, "%d ", value.Int())
		}
	}
	return text.String()
}

// fixedWaits overwrites the times that a query has measured after each wait. Its requests would otherwise depend
// on the speed of the machine.
type fixedWaits struct {
	query *Query
	// isCPUBound makes the waits take none of the query's time, instead of all of it.
	isCPUBound bool
}

func (*fixedWaits) BeginWait() {}

func (w *fixedWaits) EndWait() {
	w.query.firstWaitStart, w.query.waitTime, w.query.longestWait = 0, 1000*time.Hour, 100*time.Microsecond
	if w.isCPUBound {
		w.query.waitTime = 0
	}
}

// runProgram returns at most maxRows rows. It checks that replies stayed within the budget, and that
// closing the query released every batch and every byte (I16).
func runProgram(ctx context.Context, t testing.TB, program *Program, s *fakeStorage, options Options, maxRows int) (rows []string, err error) {
	s.batchCount, s.waitCount, s.keysRead, s.peakOpenBytes = 0, 0, 0, 0
	options.Context = &expr.Context{}
	if options.Pool == nil {
		options.Pool = NewMemoryPool(1 << 30)
	}
	if options.BudgetBytes == 0 {
		options.BudgetBytes = 16 << 20
	}
	options.TempDirectory, options.TempFileLimitBytes = &spill.Directory{Path: os.TempDir(), LimitBytes: 4 << 30}, -1
	reservedBytes := options.Pool.GetReservedBytes()
	if options.WaitObserver == nil {
		options.WaitObserver = &fixedWaits{}
	}
	query, err := program.start(ctx, options, s)
	require.NoError(t, err)
	options.WaitObserver.(*fixedWaits).query = query
	for len(rows) != maxRows {
		var row []types.Datum
		row, err = query.Next(ctx)
		if row == nil {
			break
		}
		rows = append(rows, formatRow(row))
	}
	require.LessOrEqual(t, s.peakOpenBytes, query.budget.peakBytes)
	require.LessOrEqual(t, query.budget.peakBytes, options.BudgetBytes)
	s.roundTripCount, s.planChangeCount = query.roundTripCount, query.planChangeCount
	query.Close()
	s.tempFileBytes, s.workerCount = query.tempFileBytes, query.workerCount
	require.Zero(t, options.TempDirectory.GetUsedBytes())
	require.Zero(t, query.budget.usedBytes)
	require.True(t, query.isReset())
	require.Zero(t, s.openCount)
	require.Equal(t, reservedBytes, options.Pool.GetReservedBytes())
	return rows, err
}

const allRows = -1
