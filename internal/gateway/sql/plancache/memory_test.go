package plancache

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

type unlimitedMemory struct{}

func (unlimitedMemory) ReserveTotal(int) error { return nil }

func getLiveHeapBytes() int {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestChargeCoversTheHeap(t *testing.T) {
	schema := plannertest.NewCatalog(t, 1, definitions)
	for name, text := range map[string]string{
		"point":   "SELECT id AS c# FROM orders WHERE id = $1",
		"page":    "SELECT *, 1 AS c# FROM orders WHERE customer_id = 4711 AND status = 'open' ORDER BY id DESC LIMIT 50",
		"joins":   "SELECT 1 AS c# FROM orders a JOIN orders b USING (customer_id) JOIN orders c ON c.id = b.customer_id ORDER BY a.id LIMIT 5",
		"insert":  "INSERT INTO orders AS o# VALUES (1, 2, now(), NULL)" + strings.Repeat(", (1, 2, '2026-01-01', 'open')", 200),
		"columns": "SELECT id AS c#" + strings.Repeat(",id+id", 300) + " FROM orders",
		"stars":   "SELECT id AS c#" + strings.Repeat(",*", 300) + " FROM orders",
		"union":   "SELECT id AS c# FROM orders" + strings.Repeat(" UNION ALL SELECT id FROM orders", 30),
	} {
		cache := New(1<<30, statistics.NewCache(), func(statement *planner.Statement) (*exec.Program, error) { return exec.Compile(statement.Plan) })
		initialBytes := getLiveHeapBytes()
		for i := range 100 {
			statements, err := cache.Parse(nil, strings.ReplaceAll(text, "#", fmt.Sprint(i)), unlimitedMemory{})
			require.NoError(t, err)
			_, err = statements[0].GetPlan(schema, nil, unlimitedMemory{})
			require.NoError(t, err)
		}
		ratio := float64(cache.usedBytes) / float64(getLiveHeapBytes()-initialBytes)
		t.Logf("%s: %d bytes charged, %.2f times the heap", name, cache.usedBytes/100, ratio)
		assert.InDelta(t, 2, ratio, 1, name)
	}
}

func TestWeakStatementIsParsedAgainAfterItsEviction(t *testing.T) {
	f := newFixture(t, 0)
	statements, err := f.Parse(nil, "SELECT id FROM orders WHERE id = 7", unlimitedMemory{})
	require.NoError(t, err)
	statements[0].Weaken()
	for range 2 {
		runtime.GC()
		plan, err := statements[0].GetPlan(f.schema, nil, unlimitedMemory{})
		require.NoError(t, err)
		var ctx expr.Context
		require.NoError(t, statements[0].AppendLiterals(plan, &ctx))
		require.EqualValues(t, 7, ctx.Parameters[0].Int())
	}
	require.EqualValues(t, 2, f.planCount.Load())
}
