package transaction_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

var lockModes = []string{
	"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE",
}

func TestLockModesMatchPostgres(t *testing.T) {
	t.Parallel()
	postgresDSN, dsns := clustertest.StartPostgres(t).DSN, sqltest.StartCluster(t).DSNs
	require.Equal(t, describeLockModes(t, postgresDSN, postgresDSN), describeLockModes(t, dsns[0], dsns[1]))
}

// describeLockModes returns the name in pg_locks, the conflicts and the sufficient privileges of each mode.
func describeLockModes(t *testing.T, firstDSN, secondDSN string) (lines []string) {
	first, second := sqltest.Connect(t, firstDSN), sqltest.Connect(t, secondDSN)
	first.MustRun("CREATE TABLE items (id int); CREATE ROLE locker")
	for _, mode := range lockModes {
		lock := "LOCK items IN " + mode + " MODE"
		first.MustRun("BEGIN; " + lock)
		lines = append(lines, second.MustRun("SELECT locktype, mode, granted FROM pg_locks WHERE relation = 'items'::regclass"))
		for _, otherMode := range lockModes {
			lines = append(lines, mode+", "+otherMode+": "+second.Run("BEGIN; LOCK items IN "+otherMode+" MODE NOWAIT"))
			second.MustRun("ROLLBACK")
		}
		first.MustRun("COMMIT")
		for _, privilege := range []string{"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "MAINTAIN"} {
			lines = append(lines, mode+", "+privilege+": "+first.Run("BEGIN; GRANT "+privilege+" ON items TO locker; SET ROLE locker; "+lock))
			first.MustRun("ROLLBACK")
		}
	}
	return lines
}

func TestLocksOfPausedGatewayAreRevoked(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator := sqltest.Connect(t, c.DSNs[0])
	tests := []struct{ locking, change, ending, expected string }{
		{"DELETE FROM %s", "BEGIN; LOCK %s IN SHARE MODE; COMMIT", "INSERT INTO events VALUES (1); COMMIT", "INSERT 0 1\nERROR 40001"},
		{"INSERT INTO %s VALUES (1)", "CREATE INDEX ON %s (id)", "SELECT 1 FROM events", "ERROR 40001"},
		{"LOCK %s IN SHARE MODE; INSERT INTO events VALUES (1)", "INSERT INTO %s VALUES (1)", "COMMIT", "ERROR 40001"},
		{"DELETE FROM %s", "BEGIN; LOCK %s IN SHARE UPDATE EXCLUSIVE MODE; COMMIT", "INSERT INTO events VALUES (1); COMMIT", "INSERT 0 1\nCOMMIT"},
	}
	migrator.MustRun("CREATE TABLE events (id int)")
	var holders []*sqltest.Client
	for index, test := range tests {
		migrator.MustRun(fmt.Sprintf("CREATE TABLE items_%d (id int)", index))
		holders = append(holders, sqltest.Connect(t, c.DSNs[1]))
		holders[index].MustRun("BEGIN; " + fmt.Sprintf(test.locking, fmt.Sprint("items_", index)))
	}
	c.Gateways[1].Pause()
	defer c.Gateways[1].Resume()
	require.NoError(t, c.Gateways[1].WaitUntilPaused(t.Context()))
	for index, test := range tests {
		migrator.MustRun(fmt.Sprintf(test.change, fmt.Sprint("items_", index)))
	}
	c.Gateways[1].Resume()
	for index, test := range tests {
		holders[index].Expect(test.ending, test.expected)
		holders[index].MustRun("ROLLBACK; BEGIN; LOCK items_0; COMMIT")
	}
}
