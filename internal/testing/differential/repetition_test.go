package differential

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

const repetitionSchema = `
	CREATE TABLE repeated_orders (id int PRIMARY KEY, seller int, created_at int, total int, note text);
	INSERT INTO repeated_orders SELECT n, n % 50, n * 7919 % 10007, n % 1000, md5(n::text) FROM generate_series(1, 8000) n;
	CREATE INDEX ON repeated_orders (seller, created_at);
	CREATE TABLE repeated_regions AS SELECT n AS id, 'region ' || n AS name FROM generate_series(0, 19) n;
	ANALYZE repeated_orders, repeated_regions`

// repeatedQueries take one number up to 1,000, which decides how much memory they need, or where they fail.
var repeatedQueries = []string{
	`SELECT count(*), cardinality(array_agg(repeat(linked.note, 3)) FILTER (WHERE linked.total < $1)), max(name) FROM repeated_orders orders
		JOIN repeated_regions regions ON regions.id = orders.total % 20 JOIN repeated_orders linked ON linked.id = orders.id + orders.total % 2`,
	`SELECT count(*), sum(linked.total / (orders.id - 10 * $1)) FROM repeated_orders orders
		LEFT JOIN repeated_orders linked ON linked.id = orders.created_at LEFT JOIN repeated_regions regions ON regions.id = linked.seller`,
	`SELECT count(*), max(note) FROM (SELECT DISTINCT linked.note FROM repeated_orders orders JOIN repeated_orders linked ON linked.id = orders.created_at
		WHERE orders.seller < $1 / 20 ORDER BY 1 OFFSET 10) notes`,
	`SELECT count(*), max((SELECT note FROM repeated_orders latest WHERE latest.seller = orders.seller AND latest.total % 7 = orders.id % 7
		ORDER BY created_at DESC, id LIMIT 1)) FROM repeated_orders orders WHERE id < $1`,
	`WITH totals AS MATERIALIZED (SELECT id, sum(total) OVER (PARTITION BY seller ORDER BY id) AS running FROM repeated_orders WHERE total < $1)
		SELECT count(*), sum(first.running - second.running) FROM totals first JOIN totals second ON second.id = first.id + 1`,
}

// runRepetitions runs each statement again and again, so that executions with other parameters, budgets and workers reuse its
// operators. Some end early or fail.
func runRepetitions(t *testing.T, both servers) {
	c, s := newComparer(t, both), newSource(*seedFlag, 0)
	c.prepareState(repetitionSchema, c.ordex, c.postgres)
	refusedCount := 0
	for _, sql := range repeatedQueries {
		for index := range *repetitionCountFlag {
			// A batch size makes workers start after that many rows.
			budget := pick(s, "16MB", "2MB", "1MB", "768kB", "256kB")
			c.prepareState(fmt.Sprintf("SET ordex.max_batch_rows = %d; SET ordex.query_memory_budget = '%s'", pick(s, 0, 64, 256), budget), c.ordex)
			// The comment gives every few executions a new plan, since the second can be the only one that shows a leftover.
			text := fmt.Sprintf("%s /* %d */", sql, index/3)
			query := statement{sql: text, parameters: []string{strconv.Itoa(pick(s, 10, 500, 900, 1000))}, protocol: preparedText}
			actual, expected := c.executeOnBoth(query)
			if actual.getCode() == pgerrcode.OutOfMemory && budget != "16MB" {
				refusedCount++
			} else if problem := (expectation{}).findDifference(actual, expected); problem != "" {
				c.addDifference(query, problem, actual, expected)
			}
		}
	}
	require.Less(t, refusedCount, len(repeatedQueries)**repetitionCountFlag/2)
	c.prepareState("DROP TABLE repeated_orders, repeated_regions", c.ordex, c.postgres)
}
