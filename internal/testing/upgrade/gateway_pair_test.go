package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const lockSchema = `
	CREATE TABLE parents (id int PRIMARY KEY, note text);
	CREATE TABLE children (id serial, parent_id int REFERENCES parents);
	INSERT INTO parents VALUES (1)`

// checkMutualExclusion requires each kind of lock of holder to stop waiter, which is a session of another gateway.
// Below the newest cluster version, a gateway of the new build may refuse a schema change instead.
func checkMutualExclusion(t *testing.T, holder, waiter *sqltest.Client, mayRefuseSchemaChanges bool) {
	t.Helper()
	const insertChild, takeValue = "INSERT INTO children (parent_id) VALUES (1)", "SELECT nextval('children_id_seq')"
	for _, conflict := range []struct {
		held, blocked  string
		isSchemaChange bool
	}{
		{held: "SELECT FROM parents FOR UPDATE", blocked: "SELECT FROM parents FOR KEY SHARE"},
		{held: "SELECT FROM parents FOR SHARE", blocked: "UPDATE parents SET note = 'b'"},
		{held: "UPDATE parents SET note = 'a'", blocked: "UPDATE parents SET note = 'b'"},
		{held: "INSERT INTO parents VALUES (2)", blocked: "INSERT INTO parents VALUES (2)"},
		{held: insertChild, blocked: "DELETE FROM parents"},
		{held: "DELETE FROM parents", blocked: insertChild},
		{held: "DELETE FROM parents", blocked: "INSERT INTO parents VALUES (1) ON CONFLICT DO NOTHING"},
		{held: "SELECT pg_advisory_xact_lock(7)", blocked: "SELECT pg_advisory_xact_lock_shared(7)"},
		{held: "ALTER TABLE children ADD size int", blocked: insertChild, isSchemaChange: true},
		{held: "ALTER SEQUENCE children_id_seq RESTART", blocked: takeValue, isSchemaChange: true},
	} {
		holder.MustRun("BEGIN")
		if outcome := holder.Run(conflict.held); outcome != "ERROR 55000" || !conflict.isSchemaChange || !mayRefuseSchemaChanges {
			require.NotContains(t, outcome, "ERROR", conflict.held)
			waiter.MustRun("BEGIN; SET LOCAL lock_timeout = 30")
			require.Equal(t, "ERROR 55P03", waiter.Run(conflict.blocked), "%s beside %s", conflict.blocked, conflict.held)
			waiter.MustRun("ROLLBACK")
		}
		holder.MustRun("ROLLBACK")
		waiter.MustRun("BEGIN; " + conflict.blocked + "; ROLLBACK")
	}
	// The gateway of waiter has reserved values by now, and must discard them.
	assigned := holder.MustRun("SELECT setval('children_id_seq', nextval('children_id_seq') + 100000)")
	waiter.Expect(takeValue+" > "+assigned, "t")
}
