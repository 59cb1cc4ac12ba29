package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWideRowsGiveSameResultUnderSmallBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	// Three of the 3,003 tenants have 7 MB of rows each: one near the start, one in the middle and the last.
	client.MustRun(`CREATE TABLE events (tenant_id int, id int, note text, PRIMARY KEY (tenant_id, id));
		INSERT INTO events SELECT n, 0, md5(n::text) FROM generate_series(1, 3000) n;
		INSERT INTO events SELECT tenant_id, n, repeat(md5((n / 2)::text), 64) FROM generate_series(1, 3500) n, unnest(ARRAY[2, 1500, 4000]) tenant_id`)
	client.MustRun("ANALYZE events")
	for _, query := range []string{
		"SELECT tenant_id, id FROM events ORDER BY tenant_id, note, id",
		"SELECT tenant_id, id FROM events ORDER BY tenant_id DESC, note, id DESC",
		"SELECT tenant_id, id FROM events ORDER BY tenant_id, note DESC, id LIMIT 9000",
		"SELECT count(*), sum(length(note)) FROM (SELECT note || tenant_id AS note FROM events WHERE id % 2 = 0 UNION SELECT note || tenant_id FROM events WHERE id % 2 = 1) notes",
	} {
		client.MustRun("SET ordex.query_memory_budget = '128MB'")
		expected := client.MustRun(query)
		client.MustRun("SET ordex.query_memory_budget = '4MB'")
		require.Equal(t, expected, client.MustRun(query), query)
	}
}

func TestUnderestimatedDistinctGivesSameRowsUnderSmallBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	// Each of the 40,000 keys has three adjacent rows, which a store combines unless a reply ends between them.
	client.MustRun("CREATE TABLE readings (id int PRIMARY KEY); INSERT INTO readings SELECT generate_series(1, 120000)")
	for _, query := range []string{
		"SELECT DISTINCT id / 3, lpad((id / 3)::text, 80) FROM readings LIMIT 39000",
		"SELECT DISTINCT lpad(number::text, 80), number FROM unnest(ARRAY(SELECT id % 40000 FROM readings WHERE id < 60000 ORDER BY id)) number",
	} {
		client.MustRun("SET ordex.query_memory_budget = '128MB'")
		expected := client.MustRun(query)
		client.MustRun("SET ordex.query_memory_budget = '4MB'")
		require.True(t, expected == client.MustRun(query), query)
	}
}
