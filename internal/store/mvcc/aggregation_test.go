package mvcc

import (
	"bytes"
	"fmt"
	"maps"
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

// The table is (owner bigint, id bigint, category bigint, amount bigint, price numeric, label text), with the key (owner, id).
var aggregatedLayout = &encoding.IndexLayout{
	IndexID: 1, IsUnique: true, KeyColumns: []encoding.KeyColumn{{Column: 0, Type: types.Int8}, {Column: 1, Type: types.Int8}},
	StoredColumns: []encoding.StoredColumn{
		{Column: 2, Type: types.Int8}, {Column: 3, Type: types.Int8}, {Column: 4, Type: types.Numeric}, {Column: 5, Type: types.Text},
	},
}

const categoryColumn = 2

// drawAggregatedRow includes NULLs, integers whose sum overflows, and values too large for a partial result.
func drawAggregatedRow(t *testing.T, random *rand.Rand, id int) []types.Datum {
	priceText := []string{"1.5", "-0.25", "3", "0.000", "999999999999.999999", "1e40", "-7.00000000000000000001"}[random.IntN(7)]
	price, err := types.GetInputFunc(types.Numeric, types.TextFormat)([]byte(priceText), &types.Environment{})
	require.NoError(t, err)
	row := []types.Datum{
		types.NewInt(1), types.NewInt(int64(id)), types.NewInt(random.Int64N(4)), types.NewInt(int64(random.Uint64()) >> random.IntN(64)),
		price, types.NewText(fmt.Sprint(random.IntN(100), strings.Repeat("x", random.IntN(70)))),
	}
	row[2+random.IntN(4)] = types.Null
	return row
}

// groupedTotals computes calls for each value of categoryColumn, in order of first appearance.
type groupedTotals struct {
	calls        []*expr.Aggregate
	categories   []string
	accumulators map[string][]expr.Accumulator
}

func (g *groupedTotals) addRow(t *testing.T, row []types.Datum, partial []byte) {
	category := string(row[categoryColumn].AppendPacked(nil))
	if !slices.Contains(g.categories, category) {
		g.categories = append(g.categories, category)
		for _, call := range g.calls {
			g.accumulators[category] = append(g.accumulators[category], call.NewAccumulator())
		}
	}
	for index, accumulator := range g.accumulators[category] {
		value := types.Null
		if argument, ok := g.calls[index].Argument.(*expr.Column); ok {
			value = row[argument.Slot]
		}
		require.NoError(t, accumulator.Add(value))
		if partial == nil {
			continue
		}
		part, rest, err := pushdown.ReadPart(partial)
		require.NoError(t, err)
		partial = rest
		if part.Count > 0 {
			require.NoError(t, accumulator.(expr.PartialAccumulator).Merge(part.Count, part.Value))
		}
	}
}

func (g *groupedTotals) encodeResults(t *testing.T) (encoded []byte) {
	for _, category := range g.categories {
		encoded = append(encoded, category...)
		for _, accumulator := range g.accumulators[category] {
			result, err := accumulator.GetResult()
			require.NoError(t, err)
			encoded = result.AppendPacked(encoded)
		}
	}
	return encoded
}

func buildAggregatedCalls(t *testing.T) (calls []*expr.Aggregate) {
	for _, call := range []struct {
		name   string
		column int
	}{{"count", 0}, {"count", 5}, {"sum", 3}, {"avg", 3}, {"sum", 4}, {"avg", 4}, {"min", 3}, {"max", 4}, {"min", 5}} {
		var arguments []expr.Expr
		if call.column > 0 {
			arguments = append(arguments, expr.NewColumn(call.column, "", aggregatedLayout.StoredColumns[call.column-2].Type))
		}
		function, err := expr.NewAggregate(call.name, arguments)
		require.NoError(t, err)
		calls = append(calls, function)
	}
	return calls
}

// Merging the replies gives the aggregates of the rows, whatever limits cut the span, and with the
// reader's own uncommitted writes.
func TestPartialAggregatesMatchRows(t *testing.T) {
	const groupID, transactionID, timestamp = 1, 9, 3
	random, s := rand.New(rand.NewPCG(1, 0)), newTestStore(t, intents.DefaultLimits)
	rows := map[int][]types.Datum{}
	drawWrites := func(stride int) (writes []storepb.Write) {
		for id := 0; id < 400; id += 1 + random.IntN(stride) {
			rows[id] = drawAggregatedRow(t, random, id)
			write := storepb.Write{Kind: storepb.Put, Key: buildKey(1, 1, id), Value: aggregatedLayout.AppendValue(nil, rows[id])}
			if random.IntN(5) == 0 {
				delete(rows, id)
				write.Kind, write.Value = storepb.Delete, nil
			}
			writes = append(writes, write)
		}
		return writes
	}
	s.commit(groupID, timestamp-1, drawWrites(2)...)
	s.commit(groupID, timestamp, drawWrites(5)...)
	require.Equal(t, storepb.Code_CODE_OK, s.prepare(groupID, transactionID, timestamp, drawWrites(10)...).Code)

	slots := []encoding.ColumnSlot{{Column: 2, Slot: 2}, {Column: 3, Slot: 3}, {Column: 4, Slot: 4}, {Column: 5, Slot: 5}}
	decoder, err := encoding.NewDecoder(aggregatedLayout, slots)
	require.NoError(t, err)
	partialCount := 0
	for range 200 {
		calls := slices.DeleteFunc(buildAggregatedCalls(t), func(*expr.Aggregate) bool { return random.IntN(3) > 0 })
		var filter expr.Expr
		if random.IntN(2) == 0 {
			filter, err = expr.NewNullTest(expr.NewColumn(3, "", types.Int8), true)
			require.NoError(t, err)
		}
		template, err := pushdown.NewTemplate(aggregatedLayout, slots, filter, []int{2, 3, 4, 5}, &pushdown.Aggregation{Keys: []expr.Expr{expr.NewColumn(categoryColumn, "", aggregatedLayout.StoredColumns[0].Type)}, Calls: calls})
		require.NoError(t, err)
		header := readwire.Header{
			Timestamp: timestamp, RouteVersion: timestamp, TransactionID: transactionID, Sequence: 1, Reverse: random.IntN(2) == 0, MaxBytes: 150 << random.IntN(8),
		}
		header.Program, err = template.AppendProgram(nil, &expr.Context{})
		require.NoError(t, err)

		expected, actual := groupedTotals{calls: calls, accumulators: map[string][]expr.Accumulator{}}, groupedTotals{calls: calls, accumulators: map[string][]expr.Accumulator{}}
		ids := slices.Sorted(maps.Keys(rows))
		if header.Reverse {
			slices.Reverse(ids)
		}
		for _, id := range ids {
			if filter == nil || !rows[id][3].IsNull() {
				expected.addRow(t, rows[id], nil)
			}
		}
		limits := reads.Limits{KeyCount: 1 << random.IntN(10), DataBytes: 100 << random.IntN(8)}
		item := readwire.Item{Start: buildKey(1, 1), End: encoding.AppendKeyEnd(buildKey(1, 1)), RowLimit: random.IntN(2) * random.IntN(8)}
		for result := (readwire.Result{Code: readwire.Resume}); result.Code != readwire.Complete; {
			result = executeRead(t, s.reader, limits, header, readwire.Group{ID: groupID}, item)[0]
			s.reader.ReleaseViews()
			require.True(t, result.Code == readwire.Complete || len(result.ResumeKey) > 0, "%s without progress", result.Code)
			require.LessOrEqual(t, len(result.Data), header.MaxBytes)
			for key, value, rest := readwire.NextEntry(result.Data); key != nil; key, value, rest = readwire.NextEntry(rest) {
				row := make([]types.Datum, 6)
				require.NoError(t, decoder.Decode(key, value, row, new([]byte)))
				var partial []byte
				partial, rest = readwire.CutPartial(rest)
				if partial != nil {
					partialCount++
				}
				actual.addRow(t, row, partial)
			}
			if header.Reverse {
				item.End = bytes.Clone(result.ResumeKey)
			} else {
				item.Start = bytes.Clone(result.ResumeKey)
			}
		}
		require.Equal(t, expected.encodeResults(t), actual.encodeResults(t))
	}
	require.Positive(t, partialCount)
}
