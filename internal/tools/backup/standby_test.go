package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func openAdmin(t *testing.T, c *cluster.Cluster) *admin.Client {
	operator, err := admin.Open(c.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(operator.Close)
	return operator
}

func waitForArchiveProblem(t *testing.T, c *cluster.Cluster, problem string) {
	require.Eventually(t, func() bool {
		// A connection to a member that is still replaying its log keeps an old cluster version.
		status, err := openAdmin(t, c).GetStatus(t.Context())
		return err == nil && strings.Contains(fmt.Sprint(status.Warnings), problem)
	}, 2*time.Minute, 500*time.Millisecond)
}

func TestStandbyFollowsItsPrimaryAndIsPromoted(t *testing.T) {
	t.Parallel()
	primaryCluster, standbyCluster := sqltest.StartCluster(t), sqltest.StartCluster(t)
	source := Options{DSN: primaryCluster.DSNs[0], Location: t.TempDir()}
	target := Options{DSN: standbyCluster.DSNs[0], Location: source.Location}
	primary := sqltest.Connect(t, source.DSN)
	primary.MustRun(`CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (split_count = 3, split_min = 0, split_max = 90);
		INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 90) i; CREATE TABLE items (id serial PRIMARY KEY, n int); INSERT INTO items (n) VALUES (1), (2)`)
	_, err := StartContinuous(t.Context(), source, time.Hour)
	require.NoError(t, err)
	require.Equal(t, pgerrcode.ObjectNotInPrerequisiteState, sqltest.GetCode(Follow(t.Context(), source)))
	require.NoError(t, Follow(t.Context(), target))
	standbyCluster.Gateways[0].Kill()
	require.NoError(t, errors.Join(standbyCluster.Gateways[0].Start(), standbyCluster.WaitUntilReady(t.Context(), standbyCluster.Gateways...)))
	standby := sqltest.Connect(t, target.DSN)
	standby.Expect("SELECT pg_is_in_recovery(), current_setting('transaction_read_only')", "t|on")
	for _, sql := range []string{"DELETE FROM items", "SELECT nextval('items_id_seq')", "SELECT * FROM items FOR UPDATE", "CREATE TABLE x (id int)", "CREATE ROLE x", "SELECT; LOCK items"} {
		require.Contains(t, standby.Run(sql), pgerrcode.ReadOnlySQLTransaction, sql)
	}

	const stateQuery = "SELECT * FROM items ORDER BY n, id LIMIT 50; SELECT * FROM accounts ORDER BY id; SELECT definition FROM ordex_tables ORDER BY name"
	for _, statements := range [][]string{
		{"CREATE UNIQUE INDEX ON items (n, id)", "INSERT INTO items (n) VALUES (3)", "CREATE TYPE mood AS ENUM ('ok')", "ALTER TABLE items ADD m mood DEFAULT 'ok'"},
		{"ALTER TABLE items ALTER n TYPE numeric", "CREATE TABLE gone (id int)", "INSERT INTO gone VALUES (1)", "CREATE VIEW v AS SELECT 7", "ALTER DATABASE ordex SET lock_timeout = '9min'"},
		{"TRUNCATE items", "DROP TABLE gone", "SELECT setval('items_id_seq', 500)", "INSERT INTO items (n) VALUES (4)", "ANALYZE items"},
	} {
		for _, sql := range statements {
			primary.MustRun(sql)
			primary.MustRun("UPDATE accounts SET balance = balance + 1 - 2 * (id / 46)")
		}
		for expected := primary.MustRun(stateQuery); standby.MustRun(stateQuery) != expected; {
			standby.Expect("SELECT sum(balance) FROM accounts", "0")
			require.NoError(t, Follow(t.Context(), target))
		}
	}

	operator := openAdmin(t, standbyCluster)
	require.NoError(t, operator.Promote(t.Context(), false))
	standby.Expect("INSERT INTO items (n) VALUES (5); SELECT count(*), min(id), pg_is_in_recovery(), (SELECT * FROM v) FROM items", "INSERT 0 1\n2|501|f|7")
	standby.MustRun("CREATE TABLE added (id serial PRIMARY KEY); INSERT INTO added DEFAULT VALUES")
	sqltest.Connect(t, target.DSN).Expect("SHOW lock_timeout", "9min\nSHOW")
	report, err := operator.Check(t.Context(), "", nil)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.ErrorContains(t, operator.Promote(t.Context(), false), "not a standby")
	waitForArchiveProblem(t, primaryCluster, "another cluster has taken over")
}
