package ddl

import (
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// scanBudgetBytes is the memory budget of the scan of a schema change.
const scanBudgetBytes = 4 * mutation.MaxRowBytes

// keySpan is the keys from start up to end. A nil bound is that of the index. It is a plan.SpanBuilder.
type keySpan struct{ start, end []byte }

func (k keySpan) AppendSpans(_ *expr.Context, _ []types.Datum, spans *plan.Spans) error {
	start := len(spans.Keys)
	spans.Keys = append(append(spans.Keys, k.start...), k.end...)
	spans.List = append(spans.List, plan.Span{Start: int32(start), Middle: int32(start + len(k.start)), End: int32(len(spans.Keys))})
	return nil
}

func (keySpan) ListExpressions() []expr.Expr { return nil }
func (keySpan) IsSinglePoint() bool          { return false }
func (keySpan) String() string               { return "" }

// scanRows calls visit for each row that reader sees.
func (s *statement) scanRows(reader *kv.Reader, table *catalog.Table, visit func(row []types.Datum) error) error {
	positions := make([]int, len(table.Columns))
	for position := range positions {
		positions[position] = position
	}
	return s.scanIndex(reader, table, table.GetPrimaryIndex(), positions, keySpan{}, visit)
}

// scanIndex calls visit for each entry of index in span, with a table row in which positions are set.
func (s *statement) scanIndex(reader *kv.Reader, table *catalog.Table, index *catalog.Index, positions []int, span keySpan,
	visit func(row []types.Datum) error) error {
	if err := table.CheckVerified(); err != nil {
		return err
	}
	if span.start == nil {
		span.start = encoding.AppendIndexID(nil, index.ID)
	}
	if span.end == nil {
		span.end = encoding.AppendKeyEnd(encoding.AppendIndexID(nil, index.ID))
	}
	slots := make([]encoding.ColumnSlot, len(positions))
	for i, position := range positions {
		slots[i] = encoding.ColumnSlot{Column: position, Slot: position}
	}
	decoder, err := encoding.NewDecoder(index.Layout, slots)
	if err != nil {
		return err
	}
	lookup := &plan.Lookup{TableName: table.Name, IndexName: index.Name, Spans: span, Decoder: decoder, Slots: positions}
	program, err := exec.Compile(&plan.Plan{SlotCount: len(table.Columns), Steps: []plan.Step{lookup}, Output: positions})
	if err != nil {
		return err
	}
	query, err := program.Start(s.ctx, exec.Options{Reader: reader, Context: s.evaluation, Pool: s.manager.pool, BudgetBytes: scanBudgetBytes})
	if err != nil {
		return err
	}
	defer query.Close()
	row := make([]types.Datum, len(table.Columns))
	for {
		values, err := query.Next(s.ctx)
		if values == nil {
			return err
		}
		for i, position := range positions {
			row[position] = values[i]
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// HasRowsBefore reports whether reader sees a row of table whose key is less than end, which is nil for any key.
func (m *Manager) HasRowsBefore(ctx context.Context, reader *kv.Reader, table *catalog.Table, end []byte) (bool, error) {
	s := &statement{Transaction: &Transaction{manager: m}, ctx: ctx, evaluation: &expr.Context{}}
	errFound := errors.New("a row exists")
	err := s.scanIndex(reader, table, table.GetPrimaryIndex(), nil, keySpan{end: end}, func([]types.Datum) error { return errFound })
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}
