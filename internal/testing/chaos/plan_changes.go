package chaos

import (
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
)

func sortByID(i item) [2]int64 { return [2]int64{i.getID()} }

// competingQueries read the stream $1. The planner cannot see its length, which decides whether a scan in key
// order or a sort of its index entries is cheaper, and whether the sort fits.
var competingQueries = []*itemQuery{
	{sql: `SELECT * FROM chaos_items WHERE stream_id = (SELECT id FROM chaos_streams WHERE id = $1) ORDER BY id`, getSortKey: sortByID},
	{sql: `SELECT * FROM chaos_items WHERE stream_id IN (SELECT id FROM chaos_streams WHERE id + 0 = $1) ORDER BY id LIMIT 1000`, getSortKey: sortByID},
	{
		sql: `SELECT * FROM chaos_items WHERE stream_id IN (SELECT id FROM chaos_streams WHERE id + 0 = $1)
ORDER BY stream_id DESC, ordinal DESC LIMIT 10`,
		getSortKey: sortByOrdinalDescending, isByOrdinal: true, limit: 10,
	},
}

// lateralQuery runs a filtered top N as a concurrent task for each stream.
var lateralQuery = &itemQuery{
	sql: `SELECT i.* FROM chaos_streams s,
LATERAL (SELECT * FROM chaos_items WHERE stream_id = s.id AND tag + s.id >= 0 ORDER BY ordinal DESC LIMIT 10) i
ORDER BY s.id DESC, i.ordinal DESC`,
	getSortKey: sortByOrdinalDescending, isByOrdinal: true, limit: 10,
}

// readWithCompetingPlans makes plans give way to each other (I25). A small ordex.max_batch_rows ends the head
// start of the preferred plan at once, and a small budget ends a sort.
func (c *client) readWithCompetingPlans(ctx context.Context, event *history.Event) error {
	maxBatchRows, budget := drawElement(c.random, 0, 7, 30), drawElement(c.random, "48kB", "64kB", "128kB", "16MB")
	queryIndex, stream := c.random.IntN(len(competingQueries)+1), c.random.Int64N(itemStreamCount)
	if c.isFinal {
		budget = "1MB"
	}
	event.Detail = fmt.Sprintf("competing query %d, stream %d, batches of %d, ", queryIndex, stream, maxBatchRows)
	if err := c.setLimits(ctx, event, budget, 0); err != nil {
		return err
	}
	if err := c.begin(ctx); err != nil {
		return err
	}
	err := c.connection.Exec(ctx, fmt.Sprint("SET LOCAL ordex.max_batch_rows = ", maxBatchRows)).Close()
	if err == nil && queryIndex == len(competingQueries) {
		err = c.readItems(ctx, event, lateralQuery)
	} else if err == nil {
		err = c.readItems(ctx, event, competingQueries[queryIndex], stream)
	}
	if err != nil {
		return err
	}
	return c.commit(ctx, event)
}

// countPlanChanges sums the changes of plan since each gateway last started.
func (t *testbed) countPlanChanges(ctx context.Context) (count uint64) {
	for _, gateway := range t.cluster.Gateways {
		// The check of recovery reports a gateway that does not answer.
		metrics, _ := t.cluster.FetchMetrics(ctx, gateway)
		count += uint64(metrics["ordex_gateway_plan_changes_total"])
	}
	return count
}
