package statistics

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
)

func TestEstimateColumn(t *testing.T) {
	const rowCount = 2_000_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, distinctCount := range []uint64{5, 20_000, rowCount / 10} {
		hashes := make([]uint64, maxSampleRowCount)
		for i := range hashes {
			if i%4 != 0 {
				hashes[i] = 1 + random.Uint64N(distinctCount)
			}
		}
		estimate := estimateColumn(hashes, rowCount)
		require.InEpsilon(t, float64(distinctCount), estimate.DistinctCount, 0.2)
		require.InDelta(t, 0.25, estimate.NullFraction, 0.001)
	}
	require.Zero(t, estimateColumn(nil, 0))
}

func TestSampleEstimatesASkewedTable(t *testing.T) {
	const rowCount = 200_000
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE tickets (id bigint PRIMARY KEY, status text, shard int)").GetTable("tickets")
	rows, err := newSample(table)
	require.NoError(t, err)
	layout := table.GetPrimaryIndex().Layout
	for id := range int64(rowCount) {
		row := []types.Datum{types.NewInt(id), types.NewText("closed"), types.NewInt(id % 10)}
		if id%50 == 0 {
			row[1] = types.NewText("open")
		}
		key, _ := layout.AppendKey(nil, row)
		require.NoError(t, rows.addEntry(key, layout.AppendValue(nil, row)))
		require.LessOrEqual(t, len(rows.levels), maxSampleRowCount)
	}
	whole := rows.estimateTable(1)
	require.InEpsilon(t, rowCount, whole.RowCount, 0.03)
	require.InEpsilon(t, rowCount, whole.Columns[0].DistinctCount, 0.03)
	require.InEpsilon(t, 0.02, whole.Columns[1].GetFraction(catalog.HashValue(types.Text, types.NewText("open"))), 0.2)
	require.Empty(t, whole.Columns[2].CommonValues)
	ids := catalog.ColumnStatistics{Histogram: rows.buildHistogram(0)}
	for position, expected := range map[float64]float64{-1: 0, rowCount / 5: 0.2, rowCount: 1} {
		require.InDelta(t, expected, ids.GetFractionBelow(position), 0.02)
	}

	extrapolated := rows.estimateTable(0.1)
	require.InEpsilon(t, 10*rowCount, extrapolated.RowCount, 0.03)
	require.InEpsilon(t, 10*rowCount, extrapolated.Columns[0].DistinctCount, 0.03)
	require.InDelta(t, 10, extrapolated.Columns[2].DistinctCount, 0.01)
}

func TestHistogramInterpolatesBetweenTheRangesOfAGrowingColumn(t *testing.T) {
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE events (id bigint PRIMARY KEY, shard int)").GetTable("events")
	rows, err := newSample(table)
	require.NoError(t, err)
	layout := table.GetPrimaryIndex().Layout
	for start := int64(0); start <= 4e6; start += 1e6 {
		for offset := range int64(64) {
			row := []types.Datum{types.NewInt(start + offset), types.NewInt(offset)}
			key, _ := layout.AppendKey(nil, row)
			require.NoError(t, rows.addEntry(key, layout.AppendValue(nil, row)))
		}
		rows.endCluster()
	}
	ids, shards := catalog.ColumnStatistics{Histogram: rows.buildHistogram(0)}, catalog.ColumnStatistics{Histogram: rows.buildHistogram(1)}
	require.InDelta(t, 0.9, ids.GetFractionBelow(3.6e6), 0.01)
	require.InDelta(t, 0.25, shards.GetFractionBelow(16), 0.03)
}
