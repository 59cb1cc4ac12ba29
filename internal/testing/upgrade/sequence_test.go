package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestDroppedSequenceGivesNoValueAtVersion2(t *testing.T) {
	c := startLoadedCluster(t)
	c.restartInTurn(c.newBinary, c.Gateways...)
	writer, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE SEQUENCE dropped_numbers")
	writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE scratch (id int); SELECT nextval('dropped_numbers')")
	other.MustRun("DROP SEQUENCE dropped_numbers")
	writer.Expect("SELECT nextval('dropped_numbers')", "ERROR 40001")
}

// A gateway of version 2 ignores the lock of a sequence, so only the commit's check of the replaced counter stops a repeated value.
func TestSequenceChangeFailsAfterNextvalOnOldGateway(t *testing.T) {
	c := startLoadedCluster(t)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	migrator, old := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE SEQUENCE altered_numbers")
	migrator.MustRun("BEGIN; ALTER SEQUENCE altered_numbers INCREMENT 3")
	old.Expect("SELECT nextval('altered_numbers')", "1")
	migrator.Expect("COMMIT", "ERROR 40001")
	migrator.Expect("SELECT nextval('altered_numbers') > 1", "t")
}

func TestSequenceIsNotSetFromTableThatOldGatewayCanWrite(t *testing.T) {
	c := startLoadedCluster(t)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	migrator, old := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const assignment = "SELECT setval('tickets_id_seq', (SELECT max(id) FROM tickets))"
	const restart = "BEGIN; ALTER SEQUENCE tickets_id_seq RESTART"
	migrator.MustRun("CREATE TABLE tickets (id serial)")
	old.MustRun("INSERT INTO tickets DEFAULT VALUES")
	old.MustRun("BEGIN; INSERT INTO tickets DEFAULT VALUES")
	// The error is 40001 if a gateway is slow to describe itself.
	migrator.MustRun(restart)
	require.Contains(t, []string{"ERROR 55000", "ERROR 40001"}, migrator.Run(assignment))
	migrator.MustRun("ROLLBACK")
	old.Expect("COMMIT", "COMMIT")

	migrator.Expect(assignment, "2")
	migrator.MustRun(restart + "; SELECT setval('tickets_id_seq', 10); COMMIT")
	migrator.MustRun("BEGIN; TRUNCATE tickets RESTART IDENTITY; INSERT INTO tickets VALUES (20)")
	migrator.Expect(assignment+"; COMMIT", "20\nCOMMIT")

	old.MustRun("INSERT INTO tickets DEFAULT VALUES")
	c.restartInTurn(c.newBinary, c.Gateways[1])
	// Meta lists the stopped gateway for some seconds.
	require.Eventually(t, func() bool {
		migrator.MustRun("ROLLBACK")
		return migrator.Run(restart+"; "+assignment+"; COMMIT") == "BEGIN\nALTER SEQUENCE\n21\nCOMMIT"
	}, sqltest.Timeout, 100*time.Millisecond)
}
