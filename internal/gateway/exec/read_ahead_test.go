package exec

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// Where every reply takes as long, the rows per round trip decide the speed of an export.
func TestExportMovesThousandsOfRowsPerRoundTrip(t *testing.T) {
	// Computing takes no time in a bubble, so the query is latency-bound.
	synctest.Test(t, runExport)
}

func runExport(t *testing.T) {
	const orderCount, itemsPerOrder = 150000, 3
	d := &doubleRead{planBuilder: planBuilder{t: t}}
	d.storage = newStorage(rand.New(rand.NewPCG(1, 0)), orderCount*(1+itemsPerOrder), func(id int) (parent, rank types.Datum, payloadBytes int) {
		if id < orderCount {
			return types.NewInt(-1), types.NewInt(int64(id)), 20
		}
		return types.NewInt(int64(id % orderCount)), types.NewInt(int64(id)), 10
	})
	d.storage.hasFixedLatency = true
	scan, orders := d.newLookup(secondaryLayout, newInt(-1), 1, idColumn)
	fetch, totals := d.newLookup(primaryLayout, orders[0], 1, rankColumn)
	join, items := d.newLookup(secondaryLayout, orders[0], 1, idColumn, rankColumn)
	products, names := d.newLookup(primaryLayout, items[0], 1, payloadColumn)
	rows, err := d.run(d.compile([]plan.Step{scan, fetch, join, products}, orders[0], totals[0], items[1], names[0]), Options{})
	require.NoError(t, err)
	require.Len(t, rows, orderCount*itemsPerOrder)
	t.Log(len(rows)/d.storage.waitCount, "rows per round trip,", len(rows)/d.storage.batchCount, "per batch")
	require.Equal(t, 2*orderCount+2*len(rows), d.storage.keysRead)
	require.Greater(t, len(rows)/d.storage.waitCount, 16000)
}
