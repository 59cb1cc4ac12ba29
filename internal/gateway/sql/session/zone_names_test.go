package session_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestZoneAbbreviationsOfSession(t *testing.T) {
	t.Parallel()
	client, postgres := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0]), sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	const rows = `CREATE TABLE events (id int PRIMARY KEY, at timestamptz, zone text);
		INSERT INTO events SELECT n, timestamptz '2024-07-01 00:00Z' + n * interval '1 hour', 'CST' FROM generate_series(1, 2000) n`
	client.MustRun("BEGIN; " + rows)
	postgres.MustRun(rows)
	names := []string{"'CST'", "'-03'", "'-08'", "'EST'", "zone"}
	for _, name := range names {
		client.MustRun(fmt.Sprintf("CREATE UNIQUE INDEX ON events ((at AT TIME ZONE %s))", name))
		client.MustRun(fmt.Sprintf("CREATE INDEX ON events (id) WHERE date_trunc('day', at, %s) < '2024-07-03 00:00Z'", name))
	}
	client.MustRun("COMMIT")
	client.MustRun("ANALYZE events")
	// The statements are repeated, so a plan that one session zone has cached meets the others.
	for _, zone := range []string{"UTC", "Asia/Shanghai", "America/Sao_Paulo", "-08", "America/New_York", "CST-3", "UTC"} {
		client.MustRun("SET TimeZone = '" + zone + "'")
		postgres.MustRun("SET TimeZone = '" + zone + "'")
		for _, name := range names {
			for _, query := range []string{
				"SELECT id, at AT TIME ZONE %[1]s FROM events WHERE at AT TIME ZONE %[1]s = '2024-07-02 20:00'",
				"SELECT count(*) FROM events WHERE date_trunc('day', at, %s) < '2024-07-03 00:00Z'",
			} {
				query = fmt.Sprintf(query, name)
				require.Equal(t, postgres.MustRun(query), client.MustRun(query), "%s in %s", query, zone)
			}
			client.Expect(fmt.Sprintf("INSERT INTO events VALUES (0, '2024-07-01 01:00Z', 'CST') ON CONFLICT ((at AT TIME ZONE %s)) DO UPDATE SET zone = 'CST' RETURNING id", name), "1\nINSERT 0 1")
		}
	}
	client.MustRun("SET TimeZone = 'America/New_York'")
	require.Regexp(t, `events_\w+_idx`, client.MustRun("EXPLAIN SELECT id FROM events WHERE at AT TIME ZONE 'EST' = '2024-07-02 20:00'"))
}
