package span_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

const schema = `
	CREATE TABLE t (id int PRIMARY KEY, a smallint, b smallint, c smallint NOT NULL, s text);
	CREATE INDEX ascending ON t (a, b, c);
	CREATE INDEX descending ON t (a DESC, c DESC, b DESC NULLS LAST);
	CREATE INDEX mixed ON t (b NULLS FIRST, a DESC);
	CREATE INDEX by_text ON t (s, a);
	CREATE INDEX by_text_descending ON t (c, s DESC);
	CREATE UNIQUE INDEX by_all ON t (a, b, c, s);
	CREATE INDEX bucketed ON t (a, b, c) WITH (hash_buckets = 3);
	CREATE INDEX bucketed_text ON t (s DESC, a) WITH (hash_buckets = 256);
	CREATE UNIQUE INDEX bucketed_id ON t (id) WITH (hash_buckets = 16)`

func analyzeCondition(t testing.TB, descriptor *catalog.Table, text string) (expr.Expr, *logical.Table, []span.Predicate) {
	condition, err := planner.BindCheck(descriptor, catalog.NewPlainDefinition(text))
	require.NoError(t, err, text)
	table := &logical.Table{Table: descriptor}
	analyzer := span.Analyzer{
		Table: table, IsKnown: func(value expr.Expr) bool { return !expr.HasColumn(value) },
		MayHavePrefix: func(expr.Expr) bool { return true }, EstimateLength: func(expr.Expr) float64 { return 4 },
	}
	return condition, table, analyzer.Analyze(expr.SplitConjunction(condition))
}

func listRows() [][]types.Datum {
	numbers := []types.Datum{types.NewInt(-32768), types.NewInt(1), types.NewInt(2), types.NewInt(32767), types.Null}
	texts := []types.Datum{types.NewText(""), types.NewText("a"), types.NewText("a%"), types.NewText("ab"), types.Null}
	var rows [][]types.Datum
	for i := range 5 * 5 * 4 * 5 {
		rows = append(rows, []types.Datum{types.NewInt(int64(i)), numbers[i%5], numbers[i/5%5], numbers[i/25%4], texts[i/100]})
	}
	return rows
}

type conditionGenerator struct{ *rand.Rand }

func (g conditionGenerator) pick(options ...string) string { return options[g.IntN(len(options))] }

func (g conditionGenerator) generateNumber() string {
	return g.pick("1", "2", "1", "2", "0", "1.5", "2.0", "-32768", "32767", "40000", "-40000", "NULL", "1e30", "'NaN'::numeric", "2::float8")
}

func (g conditionGenerator) generateAtom() string {
	column, operator := g.pick("a", "a", "b", "c", "id"), g.pick("<", "<=", ">", ">=")
	switch g.IntN(10) {
	case 0, 1:
		return column + " = " + g.generateNumber()
	case 2:
		return g.generateNumber() + " " + operator + " " + column
	case 3:
		return fmt.Sprintf("%s IN (%s, %s, %s)", column, g.generateNumber(), g.generateNumber(), g.generateNumber())
	case 4:
		return g.pick(column, "s") + g.pick(" IS NULL", " IS NOT NULL")
	case 5:
		return "s" + g.pick(" LIKE ", " LIKE ", " = ", " >= ") + g.pick("'a%'", `'a\%%'`, "'a'", "'%'", "'a_'", "''", "NULL")
	case 6:
		return fmt.Sprintf("(%s) %s (%s, %s)", g.pick("a, b", "a, c", "b, a", "b, c", "c, id"), operator, g.generateNumber(), g.generateNumber())
	case 7:
		return fmt.Sprintf("(%s) %s (%s, %s, %s)", g.pick("a, b, c", "a, c, b"), operator, g.generateNumber(), g.generateNumber(), g.generateNumber())
	case 8:
		return column + " = ANY (" + g.pick("'{}'", "NULL", "'{2,1,2,NULL}'", "'{1.5,2}'::text::numeric[]") + ")"
	}
	return column + " " + operator + " " + g.generateNumber()
}

func (g conditionGenerator) generateCondition(depth int) string {
	terms := make([]string, 1+g.IntN(3))
	for i := range terms {
		terms[i] = g.generateAtom()
		if depth > 0 && g.IntN(4) == 0 {
			terms[i] = "(" + g.generateCondition(depth-1) + " OR " + g.pick(g.generateCondition(depth-1), g.generateAtom(), "now() IS NULL", "now() IS NOT NULL") + ")"
		}
	}
	return strings.Join(terms, " AND ")
}

func holds(t *testing.T, row []types.Datum, conditions ...expr.Expr) bool {
	for _, condition := range conditions {
		value, err := condition.Eval(&expr.Context{}, row)
		if err != nil {
			t.Fatal(err)
		}
		if !value.Bool() {
			return false
		}
	}
	return true
}

// TestSpansSelectExactlyTheMatchingRows compares the spans and the residual conditions with the
// evaluation of the whole condition, on every combination of boundary values.
func TestSpansSelectExactlyTheMatchingRows(t *testing.T) {
	descriptor, _ := plannertest.NewCatalog(t, 1, schema).GetTable("t")
	rows, generator := listRows(), conditionGenerator{rand.New(rand.NewPCG(1, 2))}
	constrainedCount := 0
	for range 2200 {
		text := generator.generateCondition(2)
		condition, table, predicates := analyzeCondition(t, descriptor, text)
		index := descriptor.Indexes[generator.IntN(len(descriptor.Indexes))]
		for _, scan := range span.Derive(table, index.Layout, predicates, func() bool { return false }) {
			if !scan.IsConstrained() {
				continue
			}
			constrainedCount++
			spans := &plan.Spans{Keys: []byte("earlier")}
			require.NoError(t, scan.Builder.AppendSpans(&expr.Context{}, nil, spans))
			require.True(t, bytes.HasPrefix(spans.Keys, []byte("earlier")))
			if index.BucketCount > 0 {
				slices.SortFunc(spans.List, func(a, b plan.Span) int {
					return bytes.Compare(spans.Keys[a.Start:a.Middle], spans.Keys[b.Start:b.Middle])
				})
			}
			requireDisjointAndSorted(t, spans, text)
			for _, row := range rows {
				key, _ := index.Layout.AppendKey(nil, row)
				if isSelected := containsKey(spans, key) && holds(t, row, scan.Residual...); isSelected != holds(t, row, condition) {
					t.Fatalf("index %s, condition %s: row %d is selected: %t", index.Name, text, row[0].Int(), isSelected)
				}
			}
		}
	}
	require.Greater(t, constrainedCount, 300)
}

func containsKey(spans *plan.Spans, key []byte) bool {
	return slices.ContainsFunc(spans.List, func(candidate plan.Span) bool {
		start, end := spans.GetBounds(candidate)
		return bytes.Equal(start, key) || bytes.Compare(start, key) < 0 && bytes.Compare(key, end) < 0
	})
}

func requireDisjointAndSorted(t *testing.T, spans *plan.Spans, text string) {
	var previousStart, previousEnd []byte
	for _, current := range spans.List {
		start, end := spans.GetBounds(current)
		require.True(t, end == nil || bytes.Compare(start, end) < 0, "empty span for %s", text)
		require.True(t, bytes.Compare(previousStart, start) < 0 && bytes.Compare(previousEnd, start) <= 0, "overlap for %s", text)
		previousStart, previousEnd = start, end
	}
}

func TestAppendSpansDoesNotAllocate(t *testing.T) {
	descriptor, _ := plannertest.NewCatalog(t, 1, schema).GetTable("t")
	for _, text := range []string{"a = 1", "a = 1 AND b = 2 AND c = 3 AND id = 4", "a IN (3, 1, 2) AND (b, c) < (1, 2) AND b > 0"} {
		_, table, predicates := analyzeCondition(t, descriptor, text)
		for _, indexName := range []string{"ascending", "bucketed"} {
			builder := span.Derive(table, descriptor.FindIndex(indexName).Layout, predicates, func() bool { return false })[0].Builder
			ctx, spans := &expr.Context{}, &plan.Spans{}
			require.Zero(t, testing.AllocsPerRun(10, func() {
				spans.Reset()
				if err := builder.AppendSpans(ctx, nil, spans); err != nil || len(spans.List) == 0 {
					t.Fatal(text, err)
				}
			}), text)
		}
	}
}

func BenchmarkFetchKey(b *testing.B) {
	descriptor, _ := plannertest.NewCatalog(b, 1, schema).GetTable("t")
	builder, ctx, spans := span.NewFetchBuilder(&logical.Table{Table: descriptor}), &expr.Context{}, &plan.Spans{}
	row := []types.Datum{types.NewInt(123456)}
	for b.Loop() {
		spans.Reset()
		if err := builder.AppendSpans(ctx, row, spans); err != nil {
			b.Fatal(err)
		}
	}
}
