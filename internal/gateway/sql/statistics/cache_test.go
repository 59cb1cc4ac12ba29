package statistics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/plannertest"
)

func TestTablesAreSampledWhenUsedOrLoaded(t *testing.T) {
	table, _ := plannertest.NewCatalog(t, 1, "CREATE TABLE items (id bigint PRIMARY KEY)").GetTable("items")
	cache, now := NewCache(), time.Unix(0, 0)
	estimates, first := cache.Get(table)
	e := first.entry
	require.Nil(t, estimates)
	require.False(t, e.isDue(now))
	require.True(t, first.Use())
	require.True(t, e.isDue(now))

	e.update(&catalog.Statistics{RowCount: 1000, Timestamp: 1}, nil, now)
	require.False(t, first.Use())
	require.False(t, e.isDue(now.Add(minRefreshInterval)))
	require.True(t, e.isDue(now.Add(2*minRefreshInterval)))

	// A similar sample keeps the plans, and lengthens the interval.
	_, second := cache.Get(table)
	e.update(&catalog.Statistics{RowCount: 1100, Timestamp: 2}, nil, now)
	require.True(t, second.Use())
	require.False(t, e.isDue(now.Add(2*minRefreshInterval)))

	// A load counts once it has paused for one check.
	cache.RecordWrites([]*catalog.Table{table}, 1000)
	require.False(t, e.isDue(now))
	require.True(t, e.isDue(now))

	table.Statistics = &catalog.Statistics{RowCount: 5, Timestamp: 3}
	estimates, _ = cache.Get(table)
	require.Same(t, table.Statistics, estimates)

	cache.removeDroppedTables(catalog.New(2, nil))
	require.False(t, second.Use())
	require.Empty(t, cache.entries)
}
