package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/reads"
)

// The columns of a scannedTable. The first two are its key, in either order.
const (
	scannedOwner = iota
	scannedID
	scannedCategory
	scannedAmount
	scannedTime
	scannedPrice
	scannedStatus
	scannedRatio
	scannedLabel
	// Old rows lack scannedAddition, which has a default.
	scannedAddition
	scannedColumnCount
)

const scannedRowCount = 3000

// scannedTable draws rows and programs.
type scannedTable struct {
	t           *testing.T
	random      *rand.Rand
	columnTypes []types.Type
	layout      *encoding.IndexLayout
	// One in outlierInterval rows has a NULL or an extreme value.
	outlierInterval int
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func newScannedTable(t *testing.T, seed uint64) *scannedTable {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &scannedTable{
		t: t, random: random, layout: &encoding.IndexLayout{IndexID: 1, IsUnique: true}, outlierInterval: drawElement(random, 3, 200, math.MaxInt),
		columnTypes: []types.Type{
			[]types.Type{types.Int8, types.Text, types.UUID, types.Bytea}[seed%4], types.Int8, types.Int4, types.Int8,
			types.TimestampTZ, types.Numeric, types.Text, types.Float8, types.Text, types.Int8,
		},
	}
	for _, column := range random.Perm(scannedCategory) {
		s.layout.KeyColumns = append(s.layout.KeyColumns, encoding.KeyColumn{Column: column, Type: s.columnTypes[column], IsDescending: random.IntN(2) == 0})
	}
	for column := scannedCategory; column < scannedAddition; column++ {
		s.layout.StoredColumns = append(s.layout.StoredColumns, encoding.StoredColumn{Column: column, Type: s.columnTypes[column]})
	}
	s.layout.StoredColumns = append(s.layout.StoredColumns, encoding.StoredColumn{Column: scannedAddition, Type: types.Int8, Missing: types.NewInt(2)})
	s.layout.BucketCount = drawElement(random, 0, 0, 4)
	return s
}

func (s *scannedTable) drawRow(id int) []types.Datum {
	random, ownerID := s.random, id/40
	owner := types.NewBytes(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(ownerID/3)), uint64(ownerID)))
	switch s.columnTypes[scannedOwner] {
	case types.Int8:
		owner = types.NewInt(int64(ownerID*7 - 100))
	case types.Text:
		owner = types.NewText(fmt.Sprint("owner ", ownerID))
	}
	price, err := types.GetInputFunc(types.Numeric, types.TextFormat)([]byte(drawElement(random, "1.5", "1.50", "-0.25", "300")), &types.Environment{})
	require.NoError(s.t, err)
	const minuteMicroseconds = 60_000_000
	row := []types.Datum{
		owner, types.NewInt(int64(id - 50)), types.NewInt(random.Int64N(5) - 1), types.NewInt(random.Int64N(100_000)),
		types.NewInt(int64(3*id-2000+random.IntN(20)) * minuteMicroseconds), price, types.NewText(drawElement(random, "paid", "shipped", "")),
		types.NewFloat(float64(random.IntN(9) - 4)), types.NewText(fmt.Sprint(random.IntN(5000), " Main Street")), types.NewInt(int64(id / 100 % 4)),
	}
	if random.IntN(s.outlierInterval) == 0 {
		outliers := [scannedColumnCount]types.Datum{
			scannedAmount: types.NewInt(drawElement[int64](random, math.MinInt64, math.MaxInt64)), scannedTime: types.NewInt(math.MaxInt64),
			scannedLabel: types.NewText(strings.Repeat("long ", 10<<random.IntN(8))),
		}
		if column := random.IntN(scannedColumnCount); column != scannedID {
			row[column] = drawElement(random, types.Null, outliers[column])
		}
	}
	return row
}

func (s *scannedTable) drawWrites(maxStride int) (writes []storepb.Write) {
	oldLayout := *s.layout
	oldLayout.StoredColumns = oldLayout.StoredColumns[:len(oldLayout.StoredColumns)-1]
	for id := 0; id < scannedRowCount; id += 1 + s.random.IntN(maxStride) {
		row, layout := s.drawRow(id), s.layout
		if id+s.random.IntN(300) < scannedRowCount/3 {
			layout = &oldLayout
		}
		key, _ := layout.AppendKey(nil, row)
		write := storepb.Write{Kind: storepb.Put, Key: key, Value: layout.AppendValue(nil, row)}
		if s.random.IntN(8) == 0 {
			write.Kind, write.Value = storepb.Delete, nil
		}
		writes = append(writes, write)
	}
	slices.SortFunc(writes, func(a, b storepb.Write) int { return slices.Compare(a.Key, b.Key) })
	return writes
}

func (s *scannedTable) requireExpr(node expr.Expr, err error) expr.Expr {
	require.NoError(s.t, err)
	return node
}

func (s *scannedTable) getColumn(column int) expr.Expr {
	return expr.NewColumn(column, "", s.columnTypes[column])
}

var truncationUnits = []string{"month", "hour", "day"}

func (s *scannedTable) buildTruncation(unit string) expr.Expr {
	return s.requireExpr(expr.NewFunction("date_trunc", []expr.Expr{expr.NewConstant(types.NewText(unit), types.Text), s.getColumn(scannedTime)}))
}

// drawValue includes operators that overflow or divide by zero.
func (s *scannedTable) drawValue() expr.Expr {
	switch s.random.IntN(12) {
	case 0:
		return s.requireExpr(expr.NewOperator(drawElement(s.random, "*", "/"), s.getColumn(scannedAmount), s.getColumn(scannedCategory)))
	case 1:
		return s.buildTruncation(drawElement(s.random, truncationUnits...))
	case 2:
		return s.requireExpr(expr.NewCast(s.getColumn(scannedTime), types.Date, expr.Explicit))
	case 3:
		return s.requireExpr(expr.NewFunction("upper", []expr.Expr{s.getColumn(drawElement(s.random, scannedStatus, scannedLabel))}))
	case 4:
		return s.requireExpr(expr.NewOperator("%", s.getColumn(scannedID), expr.NewConstant(types.NewInt(s.random.Int64N(400)), types.Int8)))
	case 5:
		return s.requireExpr(expr.NewOperator("*", s.getColumn(scannedPrice), s.getColumn(scannedCategory)))
	}
	return s.getColumn(s.random.IntN(scannedColumnCount))
}

func (s *scannedTable) drawCondition() expr.Expr {
	column := s.random.IntN(scannedColumnCount)
	switch s.random.IntN(8) {
	case 0:
		return s.requireExpr(expr.NewOr(s.drawCondition(), s.drawCondition()))
	case 1:
		return s.requireExpr(expr.NewNullTest(s.getColumn(column), s.random.IntN(4) > 0))
	case 2:
		return &expr.Like{Operand: s.getColumn(scannedLabel), Pattern: expr.NewConstant(types.NewText("%7 M%"), types.Text)}
	}
	operands := []expr.Expr{s.getColumn(column), expr.NewConstant(s.drawRow(s.random.IntN(scannedRowCount))[column], s.columnTypes[column])}
	first := s.random.IntN(2)
	return s.requireExpr(expr.NewComparison(expr.CompareOperator(s.random.IntN(6)), operands[first], operands[1-first]))
}

func (s *scannedTable) drawCall() *expr.Aggregate {
	arguments, names := []expr.Expr{s.drawValue()}, []string{"count"}
	switch argumentType := arguments[0].Type(); {
	case s.random.IntN(4) == 0:
		arguments = nil
	case argumentType.IsInteger() || argumentType == types.Numeric:
		names = append(names, "sum", "avg", "min", "max")
	case argumentType.IsScalar() || argumentType.IsText():
		names = append(names, "min", "max")
	}
	call, err := expr.NewAggregate(drawElement(s.random, names...), arguments)
	require.NoError(s.t, err)
	return call
}

func (s *scannedTable) drawAggregation() *pushdown.Aggregation {
	aggregation := &pushdown.Aggregation{}
	switch s.random.IntN(8) {
	case 0:
		return nil
	case 1:
		aggregation.Count = expr.NewConstant(types.NewInt(1+s.random.Int64N(10)), types.Int8)
		for range 1 + s.random.IntN(2) {
			aggregation.Order = append(aggregation.Order, expr.OrderKey{Value: s.drawValue(), Descending: s.random.IntN(2) == 0, NullsFirst: s.random.IntN(2) == 0})
		}
		return aggregation
	}
	for range s.random.IntN(3) {
		aggregation.Keys = append(aggregation.Keys, s.drawValue())
	}
	for range s.random.IntN(4) {
		aggregation.Calls = append(aggregation.Calls, s.drawCall())
	}
	return aggregation
}

func (s *scannedTable) drawProgram() []byte {
	var conditions []expr.Expr
	for range s.random.IntN(3) {
		conditions = append(conditions, s.drawCondition())
	}
	if s.random.IntN(8) == 0 {
		conditions = append(conditions, &pushdown.Prefilter{Expr: s.requireExpr(expr.NewNullTest(s.drawValue(), s.random.IntN(2) == 0))})
	}
	var filter expr.Expr
	if len(conditions) > 0 {
		filter = s.requireExpr(expr.NewAnd(conditions...))
	}
	return s.buildProgram(filter, s.random.IntN(scannedColumnCount), s.drawAggregation())
}

func (s *scannedTable) buildProgram(filter expr.Expr, outputColumn int, aggregation *pushdown.Aggregation) []byte {
	var slots []encoding.ColumnSlot
	for column := range scannedColumnCount {
		slots = append(slots, encoding.ColumnSlot{Column: column, Slot: column})
	}
	template, err := pushdown.NewTemplate(s.layout, slots, filter, []int{outputColumn}, aggregation)
	require.NoError(s.t, err)
	program, err := template.AppendProgram(nil, &expr.Context{})
	require.NoError(s.t, err)
	return program
}

// The settled rows lie beneath versions before and after the timestamp, and beneath intents.
func TestColumnScansReplyExactlyAsRowScans(t *testing.T) {
	const groupID, transactionID = 1, 9
	var keyCount, blockKeyCount int
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			table, s := newScannedTable(t, seed), newTestStore(t, intents.DefaultLimits)
			random := table.random
			s.commit(groupID, 2, table.drawWrites(1)...)
			s.apply(groupID, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: 2})
			s.mergeAll(groupID, drawElement[int64](random, 32<<10, 1<<20))
			s.commit(groupID, 3, table.drawWrites(drawElement(random, 20, 300))...)
			s.commit(groupID, 4, table.drawWrites(300)...)
			require.Equal(t, storepb.Code_CODE_OK, s.prepare(groupID, transactionID, 4, table.drawWrites(drawElement(random, 30, 300))...).Code)
			rowReader := s.newReader()
			rowReader.DisableBlocks()
			defer rowReader.ReleaseViews()
			bounds := table.drawWrites(100)
			for step := range 60 {
				header := readwire.Header{
					Timestamp: 2 + random.Uint64N(3), RouteVersion: 4, TransactionID: random.Uint64N(2) * transactionID, Sequence: 1, Reverse: random.IntN(2) == 0,
					MaxBytes: 2000 << random.IntN(9), SpanKeyLimit: random.IntN(2) * random.IntN(scannedRowCount), Program: table.drawProgram(),
				}
				if step < len(truncationUnits) {
					// These programs differ only in an operand, and so share their compiled form.
					header.Program = table.buildProgram(nil, scannedTime, &pushdown.Aggregation{Keys: []expr.Expr{table.buildTruncation(truncationUnits[step])}})
				}
				request := buildRequest(header, readwire.Group{ID: groupID},
					readwire.Item{Start: drawElement(random, bounds...).Key, End: drawElement(random, bounds...).Key, RowLimit: random.IntN(2) * random.IntN(50)},
					readwire.Item{Start: buildKey(1), End: buildKey(2)})
				limits := reads.Limits{KeyCount: 1 + random.IntN(3*scannedRowCount), DataBytes: 1 << 20}
				expected, err := rowReader.Execute(nil, request, limits)
				require.NoError(t, err)
				actual, err := s.reader.Execute(nil, request, limits)
				require.NoError(t, err)
				require.True(t, slices.Equal(expected, actual), "the replies of step %d differ", step)
			}
			total, inBlocks := s.reader.CountKeys()
			keyCount, blockKeyCount = keyCount+total, blockKeyCount+inBlocks
		})
	}
	require.Greater(t, blockKeyCount, keyCount/3)
}
