package publisher_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestColumnListFollowsSchemaChanges(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE items (id int, former int, secret int); CREATE PUBLICATION shop FOR TABLE items (id, former) WITH (publish_new_columns);
		ALTER TABLE items DROP former, ADD note text`)
	const query = "SELECT attnames FROM pg_publication_tables"
	client.Expect(query, "{id,note}")
	client.Expect("ALTER TABLE items DROP id, DROP note", "ERROR 2BP01")
	client.Expect("ALTER PUBLICATION shop ADD TABLES IN SCHEMA public", "ERROR 22023")
	client.MustRun("ALTER PUBLICATION shop SET (publish_new_columns = false); ALTER TABLE items ADD later int")
	client.Expect(query, "{id,note}")
}

func TestOptionsOfFailbackWaitForVersion5(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, startAtVersion4(t).DSNs[0])
	client.MustRun("CREATE TABLE items (id int)")
	client.Expect("CREATE PUBLICATION shop WITH (publish_new_columns)", "ERROR 55000")
	client.Expect("ALTER TABLE items SET (read_only)", "ERROR 55000")
	client.MustRun("CREATE SEQUENCE numbers")
	client.Expect("ALTER SEQUENCE numbers SET (read_only)", "ERROR 55000")
}
