package upgrade

import (
	"testing"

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
