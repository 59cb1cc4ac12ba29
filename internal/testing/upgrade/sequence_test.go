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
