package plancache

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

const definitions = `
	CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, created_at timestamptz NOT NULL, status text);
	CREATE INDEX orders_by_customer ON orders (customer_id, created_at)`

type fixture struct {
	*Cache[*planner.Statement]
	schema    *catalog.Catalog
	planCount atomic.Int64
}

func newFixture(t testing.TB, maxBytes int) *fixture {
	f := &fixture{schema: plannertest.NewCatalog(t, 1, definitions)}
	f.Cache = New(maxBytes, statistics.NewCache(), func(statement *planner.Statement) (*planner.Statement, error) {
		f.planCount.Add(1)
		return statement, nil
	})
	return f
}

// bindText plans the last statement of text, and returns the types and values of its literal parameters.
func (f *fixture) bindText(text string, declaredTypes ...types.Type) (string, error) {
	statements, err := f.Parse(nil, text, unlimitedMemory{})
	if err != nil {
		return "", err
	}
	statement, ctx := &statements[len(statements)-1], &expr.Context{}
	plan, err := statement.GetPlan(f.schema, declaredTypes, unlimitedMemory{})
	if err != nil {
		return "", err
	}
	if err := statement.AppendLiterals(plan, ctx); err != nil {
		return "", err
	}
	var values []string
	for i, value := range ctx.Parameters {
		// The rows of the tests have columns of one type.
		valueType := plan.Literals[min(i, len(plan.Literals)-1)].Type
		values = append(values, types.FormatText(valueType, value)+"::"+valueType.CatalogName())
	}
	return strings.Join(values, " "), nil
}

func TestLiteralsShareAPlanOnlyWhenTheyAreValues(t *testing.T) {
	type use struct{ text, expectedValues string }
	cases := map[string]struct {
		uses              []use
		expectedPlanCount int64
	}{
		"values": {[]use{
			{"SELECT * FROM orders WHERE id = 1 AND status = 'a' OFFSET 5", "1::int4 a::text 5::int4"},
			{"SELECT * FROM orders WHERE id = 1234 AND status = 'it''s' OFFSET 0", "1234::int4 it's::text 0::int4"},
		}, 1},
		"types": {[]use{
			{"SELECT 1", "1::int4"}, {"SELECT 3000000000", "3000000000::int8"}, {"SELECT 1.50", "1.50::numeric"},
			{"SELECT 99999999999999999999", "99999999999999999999::numeric"},
		}, 3},
		"signs": {[]use{
			{"SELECT -1, - 2, 3-4", "-1::int4 3::int4 4::int4"}, {"SELECT -7, - 2, 8-9", "-7::int4 8::int4 9::int4"},
			{"SELECT -7, - 3, 8-9", "-7::int4 8::int4 9::int4"}, {"SELECT -2147483648", ""},
		}, 3},
		"ordinals": {[]use{{"SELECT id, status FROM orders ORDER BY 1", ""}, {"SELECT id, status FROM orders ORDER BY 2", ""}}, 2},
		"modifiers": {[]use{
			{"SELECT 'ab'::varchar(1)", "ab::varchar"}, {"SELECT 'cd'::varchar(1)", "cd::varchar"}, {"SELECT 'ab'::varchar(2)", "ab::varchar"},
		}, 2},
		"grouped expressions": {[]use{
			{"SELECT id / 10 FROM orders WHERE customer_id = 1 GROUP BY id / 10", "1::int4"},
			{"SELECT id / 10 FROM orders WHERE customer_id = 2 GROUP BY id / 10", "2::int4"},
		}, 1},
		"lists": {[]use{
			{"SELECT id IN (1, 2, 3, 4, 5, 6, 7, 8) FROM orders", "{1,2,3,4,5,6,7,8}::int8"},
			{"SELECT id IN (-1,2,3,4,5,6,7,8,3000000000 ) FROM orders", "{-1,2,3,4,5,6,7,8,3000000000}::int8"},
			{"SELECT status IN ('a', 'b''b', 'c', 'd', 'e', 'f', 'g', ')') FROM orders", "{a,b'b,c,d,e,f,g,)}::text"},
			{"SELECT 1.5::real IN (1, 2, 3, 4, 5, 6, 7, 8)", "1.5::numeric"},
			{"SELECT 1.5::real IN (1, 2, 3, 4, 5, 6, 7, 9)", "1.5::numeric"},
		}, 4},
		"rows": {[]use{
			{"INSERT INTO orders VALUES (1, 1)" + strings.Repeat(", (2, NULL)", 7), "{1,2,2,2,2,2,2,2}::int8 {1,NULL,NULL,NULL,NULL,NULL,NULL,NULL}::int8"},
			{"INSERT INTO orders VALUES ('7', -1.5)" + strings.Repeat(",(2,3)", 8), "{7,2,2,2,2,2,2,2,2}::int8 {-2,3,3,3,3,3,3,3,3}::int8"},
			{"INSERT INTO orders VALUES (1)" + strings.Repeat(", (2)", 7), "{1,2,2,2,2,2,2,2}::int8"},
			{"INSERT INTO orders VALUES (1)" + strings.Repeat(", (2)", 7) + " /**/, (3)", "3::int4"},
		}, 3},
		"second statement": {[]use{{"SELECT 1; SELECT 2", "2::int4"}, {"SELECT 1000; SELECT 3", "3::int4"}}, 1},
		"parameters":       {[]use{{"SELECT $1::int + 1", ""}, {"SELECT $1::int + 1", ""}, {"SELECT $1::int + 2", ""}}, 2},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<20)
			for _, use := range testCase.uses {
				values, err := f.bindText(use.text)
				require.NoError(t, err, use.text)
				require.Equal(t, use.expectedValues, values, use.text)
			}
			require.Equal(t, testCase.expectedPlanCount, f.planCount.Load())
		})
	}
}

func TestErrorsPointIntoTheCurrentText(t *testing.T) {
	f := newFixture(t, 1<<20)
	for _, testCase := range []struct{ first, second, expectedAt, expectedCode string }{
		{"SELECT 'a' FROM orders WHERE id = '1'", "SELECT 'longer' FROM orders WHERE id = 'x'", "'x'", "22P02"},
		{"SELECT 1; SELECT 1 ORDER BY 1", "SELECT 1000; SELECT 1 ORDER BY 7", "7", "42P10"},
		{"INSERT INTO orders VALUES (1)" + strings.Repeat(", (2)", 8), "INSERT INTO orders VALUES (1)" + strings.Repeat(", (2)", 8) + ", (true)", "true", "42804"},
		{"SELECT 'a', missing", "SELECT 'longer', missing", "missing", "42703"},
	} {
		_, _ = f.bindText(testCase.first) // It only fills the cache.
		_, err := f.bindText(testCase.second)
		require.Equal(t, testCase.expectedCode, sqlerror.Convert(err).Code)
		require.Equal(t, strings.Index(testCase.second, testCase.expectedAt)+1, sqlerror.Convert(err).Position)
	}
}

func TestUtilityStatementHasItsOwnLiterals(t *testing.T) {
	f := newFixture(t, 1<<20)
	for _, value := range []string{"1MB", "128MB"} {
		statements, err := f.Parse(nil, fmt.Sprintf("SELECT '%s'; SET work_mem = '%[1]s' ; COMMIT", value), unlimitedMemory{})
		require.NoError(t, err)
		require.Equal(t, []string{"SET work_mem = '" + value + "'", "COMMIT"}, []string{statements[1].Text, statements[2].Text})
		node, err := statements[1].GetNode()
		require.NoError(t, err)
		require.Equal(t, value, node.GetVariableSetStmt().Args[0].GetAConst().GetSval().Sval)
	}
}

func TestPlansDependOnCatalogVersionAndDeclaredTypes(t *testing.T) {
	f := newFixture(t, 1<<20)
	for _, step := range []struct {
		version           uint64
		declaredType      types.Type
		expectedPlanCount int64
	}{{1, types.Int8, 1}, {1, types.Int4, 2}, {1, types.Int8, 2}, {2, types.Int8, 3}, {1, types.Int8, 4}, {2, types.Int8, 4}} {
		f.schema = plannertest.NewCatalog(t, step.version, definitions)
		_, err := f.bindText("SELECT * FROM orders WHERE id = $1", step.declaredType)
		require.NoError(t, err)
		require.Equal(t, step.expectedPlanCount, f.planCount.Load())
	}
}

func TestCacheStaysWithinItsSizeUnderConcurrentUse(t *testing.T) {
	const maxBytes = 100_000
	f := newFixture(t, maxBytes)
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			for i := range 200 {
				values, err := f.bindText(fmt.Sprintf("SELECT %d AS c%d LIMIT %d", worker, i%30, i))
				assert.NoError(t, err)
				assert.Equal(t, fmt.Sprintf("%d::int4", worker), values)
			}
		})
	}
	group.Wait()
	chargedBytes := 0
	for _, cached := range f.entries.Values() {
		chargedBytes += cached.chargedBytes
	}
	require.Equal(t, chargedBytes, f.usedBytes)
	require.Positive(t, f.usedBytes)
	require.LessOrEqual(t, f.usedBytes, maxBytes)
}

func BenchmarkCachedText(b *testing.B) {
	for name, text := range map[string]string{
		"literals":   "SELECT * FROM orders WHERE customer_id = 4711 AND (created_at, id) < ('2026-01-01 10:00:00+00', 99) ORDER BY created_at DESC, id DESC LIMIT 50",
		"parameters": "SELECT * FROM orders WHERE customer_id = $1 AND (created_at, id) < ($2, $3) ORDER BY created_at DESC, id DESC LIMIT 50",
		"insert_100": "INSERT INTO orders VALUES (1, 2, '2026-01-01 10:00:00+00', 'open')" + strings.Repeat(", (1, 2, '2026-01-01 10:00:00+00', 'open')", 99),
	} {
		b.Run(name, func(b *testing.B) {
			f, ctx := newFixture(b, 16<<20), &expr.Context{}
			var statements []Statement[*planner.Statement]
			b.ReportAllocs()
			for b.Loop() {
				statements, _ = f.Parse(statements[:0], text, unlimitedMemory{})
				plan, err := statements[0].GetPlan(f.schema, nil, unlimitedMemory{})
				ctx.Parameters = ctx.Parameters[:0]
				if err != nil || statements[0].AppendLiterals(plan, ctx) != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkUncachedText measures statements that the cache is too small to keep.
func BenchmarkUncachedText(b *testing.B) {
	for name, text := range map[string]string{
		"page":        "SELECT * FROM orders WHERE customer_id = 4711 ORDER BY created_at DESC LIMIT 50",
		"insert_1000": "INSERT INTO orders VALUES (1, 2, '2026-01-01 10:00:00+00', NULL)" + strings.Repeat(", (1, -2, '2026-01-01 10:00:00+00', 'open')", 999),
		"in_1000":     "SELECT * FROM orders WHERE id IN (1" + strings.Repeat(", 2", 999) + ")",
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, 0)
			for b.Loop() {
				statements, _ := f.Parse(nil, text, unlimitedMemory{})
				if _, err := statements[0].GetPlan(f.schema, nil, unlimitedMemory{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
