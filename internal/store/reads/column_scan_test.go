package reads

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
)

var integerField = expr.NewColumn(0, "", types.Int8)

func buildSumProgram(t testing.TB, keys ...expr.Expr) []byte {
	sum, err := expr.NewAggregate("sum", []expr.Expr{integerField})
	require.NoError(t, err)
	template, err := pushdown.NewTemplate(testLayout, []encoding.ColumnSlot{{Column: 2}}, nil, []int{2}, &pushdown.Aggregation{Keys: keys, Calls: []*expr.Aggregate{sum}})
	require.NoError(t, err)
	program, err := template.AppendProgram(nil, &expr.Context{})
	require.NoError(t, err)
	return program
}

// Package mvcc compares random programs, on fewer rows.
func TestColumnScanClosesFullGroupsAsRowScanDoes(t *testing.T) {
	const rowCount = expr.MaxPartialValueCount + 10_000
	f := newFixture(t, fixtureOptions{rowCount: rowCount, getText: func(int) string { return "" }})
	request := f.buildRequest(readwire.Header{Program: buildSumProgram(t)}, 0, buildSpan(0, rowCount))
	execute := func(reader *Reader) []byte {
		defer reader.ReleaseViews()
		reply, err := reader.Execute(nil, request, Limits{KeyCount: 2 * rowCount, DataBytes: 1 << 20})
		require.NoError(t, err)
		return reply
	}
	rowReader, columnReader := NewReader(f.service.config.Storage), NewReader(f.service.config.Storage)
	rowReader.DisableBlocks()
	require.Equal(t, execute(rowReader), execute(columnReader))
	_, blockKeyCount := columnReader.CountKeys()
	require.Greater(t, blockKeyCount, rowCount*99/100)
}

// BenchmarkScan compares rows with blocks on cached pages. The integer field has 1,000 values.
func BenchmarkScan(b *testing.B) {
	f := newFixture(b, fixtureOptions{rowCount: 100_000, getText: getShortText, pageCacheBytes: 64 << 20})
	buildFilter := func(percent int64) []byte {
		filter, err := expr.NewComparison(expr.Less, integerField, expr.NewConstant(types.NewInt(10*percent), types.Int8))
		require.NoError(b, err)
		return buildFilterProgram(b, 2, filter)
	}
	for _, scan := range []struct {
		name     string
		program  []byte
		rowCount int
	}{
		{"sum", buildSumProgram(b), 100_000}, {"large_groups", buildSumProgram(b, integerField), 100_000}, {"small_groups", buildSumProgram(b, integerField), 3000},
		{"filter_1", buildFilter(1), 100_000}, {"filter_25", buildFilter(25), 100_000}, {"filter_40", buildFilter(40), 100_000}, {"filter_100", buildFilter(100), 100_000},
	} {
		for _, usesBlocks := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/blocks=%t", scan.name, usesBlocks), func(b *testing.B) {
				reader := NewReader(f.service.config.Storage)
				defer reader.ReleaseViews()
				if !usesBlocks {
					reader.DisableBlocks()
				}
				request, startTime := f.buildRequest(readwire.Header{Program: scan.program}, 0, buildSpan(0, scan.rowCount)), getCPUTime()
				for b.Loop() {
					_, err := reader.Execute(nil, request, Limits{KeyCount: 1 << 20, DataBytes: 64 << 20})
					require.NoError(b, err)
				}
				b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N*scan.rowCount), "CPU-ns/row")
			})
		}
	}
}
