package publisher_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// startAtVersion4 runs this build on the data of release 0.4.
func startAtVersion4(t *testing.T) *cluster.Cluster {
	options := cluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Version4Commit), DataDirectory: t.TempDir(), MetaCount: 1, GatewayCount: 2}
	clustertest.Start(t, options).Stop()
	options.Binary = ""
	return clustertest.Start(t, options)
}

func TestSubscriberAppliesRandomTransactionsAtVersion4(t *testing.T) {
	t.Parallel()
	testRandomTransactions(t, startAtVersion4(t))
}

func TestNetEffectsOfVersion4OutlastUpgrade(t *testing.T) {
	t.Parallel()
	started := startAtVersion4(t)
	client, writer := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[0])
	client.MustRun(`CREATE TABLE parts (id int PRIMARY KEY, item_id int); CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, body text);
		ALTER TABLE parts ADD FOREIGN KEY (item_id) REFERENCES items; CREATE PUBLICATION shop FOR ALL TABLES`)
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	tests := [][2]string{
		{"INSERT INTO items VALUES (1, 1), (2, 2), (3, 3); INSERT INTO parts VALUES (10, 3)", "I1 I2 I3 I10"},
		{"INSERT INTO items VALUES (4), (5); UPDATE items SET body = 'x' WHERE id > 2; DELETE FROM items WHERE id = 5", "U3 I4"},
		{"UPDATE items SET code = 9 WHERE id = 2; UPDATE items SET code = 2 WHERE id = 1", "U2 U1"},
		{"UPDATE items SET code = NULL WHERE id = 1; UPDATE items SET code = 2 WHERE id = 2; UPDATE items SET code = 9 WHERE id = 1", "D1 D2 I1 I2"},
		{"UPDATE items SET id = 0 WHERE id = 4", "D4 I0"},
		{"DELETE FROM parts; DELETE FROM items WHERE id = 3", "D10 D3"},
	}
	for _, test := range tests {
		client.MustRun(test[0])
	}
	writer.MustRun("BEGIN; INSERT INTO parts VALUES (12)")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.Eventually(t, func() bool {
		_, err := operator.UpgradeCluster(t.Context())
		return err == nil && client.Run("DELETE FROM items WHERE id = 0; ALTER TABLE items REPLICA IDENTITY FULL") == "DELETE 1\nALTER TABLE"
	}, sqltest.Timeout, 100*time.Millisecond)
	writer.MustRun("INSERT INTO parts VALUES (11); COMMIT")
	c := connectConsumer(t, started.DSNs[0])
	require.NoError(t, c.startReplication("main", 0))
	for _, test := range tests {
		c.expectTransaction(test[1])
	}
	c.expectTransaction("D0")
	c.expectTransaction("I11 I12")
}

func TestWritesWithSchemaChangeArriveOrAreRefusedAtVersion4(t *testing.T) {
	t.Parallel()
	started := startAtVersion4(t)
	s := startSubscriber(t, started.DSNs[0], `CREATE TABLE parents (id int PRIMARY KEY, code int NOT NULL UNIQUE, amount int);
		CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents, previous_id int REFERENCES children, amount int)`)
	s.publisher.MustRun("INSERT INTO parents SELECT n, n, n FROM generate_series(1, 9) n; INSERT INTO children VALUES (1, 1, 1, 1)")
	s.createSubscription(started.DSNs, "binary = false")
	const rewriteChildren = "ALTER TABLE children ALTER amount TYPE numeric; UPDATE children SET amount = 2"
	const useCode = "ALTER TABLE parents REPLICA IDENTITY USING INDEX parents_code_key"
	for _, step := range []struct {
		statements string
		isRefused  bool
	}{
		{"ALTER TABLE parents ALTER amount TYPE numeric; UPDATE parents SET amount = 0", true},
		{"DELETE FROM parents WHERE id = 2; " + useCode, true},
		{"DELETE FROM parents WHERE id = 2; ALTER TABLE parents REPLICA IDENTITY FULL", true},
		{"SAVEPOINT s; DELETE FROM parents WHERE id = 2; " + useCode + "; ROLLBACK TO s; " + useCode + "; DELETE FROM parents WHERE id = 3", false},
		{"DELETE FROM parents WHERE id = 2; ALTER TABLE parents DROP CONSTRAINT parents_code_key", true},
		{"ALTER TABLE parents REPLICA IDENTITY DEFAULT; DELETE FROM parents WHERE id = 2; " + useCode, true},
		{"DELETE FROM parents WHERE id = 4; ALTER TABLE parents ALTER amount SET NOT NULL; " + useCode, false},
		{"CREATE PUBLICATION partial FOR TABLE children WITH (publish = 'insert, update, delete')", false},
		{rewriteChildren, true},
		{"DROP PUBLICATION partial; CREATE PUBLICATION filtered FOR TABLE children WHERE (id > 0)", false},
		{rewriteChildren, true},
		{"DROP PUBLICATION filtered", false},
		{rewriteChildren, false},
	} {
		if !step.isRefused && strings.Contains(step.statements, useCode) {
			s.subscriber.MustRun(useCode)
		}
		s.publisher.MustRun("BEGIN; " + step.statements)
		require.Equal(t, map[bool]string{false: "COMMIT", true: "ERROR 0A000"}[step.isRefused], s.publisher.Run("COMMIT"), step.statements)
	}
	s.publisher.Expect("SELECT count(*) FROM parents", "7")
	s.waitUntilEqual("parents", "children")
}

func TestIncompleteNetEffectIsRefusedAtVersion4(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, startAtVersion4(t).DSNs[0])
	client.MustRun(`CREATE TABLE items (id int PRIMARY KEY, amount int, note text); CREATE TABLE spare (id int PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE items`)
	const update, unpublish = "UPDATE items SET amount = amount + 1; ", "ALTER PUBLICATION shop DROP TABLE items; "
	const republish, insert = "ALTER PUBLICATION shop ADD TABLE items; ", "INSERT INTO items VALUES (2, 2); "
	client.MustRun("INSERT INTO items VALUES (1, 1)")
	client.MustRun(update + unpublish)
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	const allOperations = "insert, update, delete, truncate"
	for _, test := range []struct {
		operations, statements string
		isRefused              bool
	}{
		{allOperations, update + unpublish, true},
		{allOperations, "TRUNCATE items; " + unpublish, true},
		{allOperations, unpublish + "DELETE FROM items; " + republish, true},
		{allOperations, unpublish + "TRUNCATE items; " + republish, true},
		{allOperations, update + "ALTER PUBLICATION shop SET (publish = 'insert')", true},
		{allOperations, update + "ALTER PUBLICATION shop SET TABLE items WHERE (id > 1)", true},
		{allOperations, update + "ALTER PUBLICATION shop SET TABLE items (id, note)", true},
		{allOperations, update + "ALTER TABLE items DROP amount", true},
		{allOperations, update + "DROP TABLE items", true},
		{allOperations, update + "DROP TABLE spare; ALTER TABLE items RENAME TO spare", true},
		{"insert", insert + "DELETE FROM items WHERE id = 2", true},
		{"insert", insert + update, true},
		{"insert, update, delete", update + "TRUNCATE items", true},
		{"insert, update", update + "DELETE FROM items", true},
		{"insert, update", "UPDATE items SET id = 3", true},
		{"insert", insert + "UPDATE items SET amount = NULL", true},
		{"insert, delete", insert + update + "SAVEPOINT s; DELETE FROM items; ROLLBACK TO s", true},
		{"insert, delete", insert + update + "DELETE FROM items WHERE id = 1", true},
		{"insert, truncate", insert + update + "TRUNCATE items; " + insert + update, true},
		{"update", "DELETE FROM items; INSERT INTO items VALUES (1, 5); " + update, true},
		{"update, delete", "TRUNCATE items; INSERT INTO items VALUES (1, 5); " + update, true},
		{"delete", "TRUNCATE items; INSERT INTO items VALUES (1, 5); DELETE FROM items", true},

		{allOperations, insert + update + "DELETE FROM items WHERE id = 2; UPDATE items SET id = 3; TRUNCATE items", false},
		{allOperations, "UPDATE items SET amount = 0 WHERE false; " + unpublish + update, false},
		{allOperations, "SAVEPOINT s; " + update + "ROLLBACK TO s; " + unpublish, false},
		{allOperations, update + "ALTER PUBLICATION shop SET (publish = 'update')", false},
		{allOperations, "INSERT INTO spare VALUES (1); " + update + "ALTER PUBLICATION shop ADD TABLE spare", false},
		{allOperations, "ALTER TABLE items ADD total int; UPDATE items SET total = amount; ALTER TABLE items DROP amount; ALTER TABLE items RENAME TO goods", false},
		{"insert", update + insert + "DELETE FROM items WHERE id = 1", false},
		{"insert", insert + "SAVEPOINT s; " + update + "ROLLBACK TO s", false},
		{"insert", insert + "UPDATE items SET amount = amount", false},
		{"insert, delete", insert + update + "DELETE FROM items WHERE id = 2", false},
		{"insert, truncate", insert + update + "DELETE FROM items; TRUNCATE items; " + insert, false},
		{"update", "DELETE FROM items; " + insert + update, false},
		{"insert", "UPDATE items SET note = 'a'; " + insert + "ALTER TABLE items DROP note", false},
		{"update, delete", "DELETE FROM items; INSERT INTO items VALUES (1, 5); " + update, false},
		{"update, truncate", "TRUNCATE items; INSERT INTO items VALUES (1, 5); " + update, false},
		{"insert, update", "TRUNCATE items; " + insert + update, false},
	} {
		client.MustRun(`DROP TABLE IF EXISTS items, goods, spare; CREATE TABLE items (id int PRIMARY KEY, amount int, note text); CREATE TABLE spare (id int PRIMARY KEY);
			INSERT INTO items VALUES (1, 1);` + republish + "ALTER PUBLICATION shop SET (publish = '" + test.operations + "')")
		client.MustRun("BEGIN; " + test.statements)
		require.Equal(t, map[bool]string{false: "COMMIT", true: "ERROR 0A000"}[test.isRefused], client.Run("COMMIT"), test.statements)
	}
}

func TestGatewayOfVersion4CannotMissChangeOfPublication(t *testing.T) {
	t.Parallel()
	started := startAtVersion4(t)
	oldGateway := started.Gateways[1]
	oldGateway.Kill()
	oldGateway.Command[0] = clustertest.BuildRelease(t, clustertest.Version4Commit)
	require.NoError(t, oldGateway.Start())
	require.NoError(t, started.WaitUntilReady(t.Context(), oldGateway))
	owner, writer := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1])
	owner.MustRun("CREATE TABLE visits (id int); INSERT INTO visits VALUES (1); CREATE PUBLICATION shop")
	writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE visits")
	owner.MustRun("ALTER PUBLICATION shop ADD TABLE visits")
	require.Contains(t, writer.Run("DELETE FROM visits; COMMIT"), "ERROR 40001")
}

func TestExportedSnapshotOutlastsUpgrade(t *testing.T) {
	t.Parallel()
	started := startAtVersion4(t)
	exporter := sqltest.Connect(t, started.DSNs[0])
	exporter.MustRun("CREATE TABLE items (id int)")
	exporter.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ")
	name := exporter.MustRun("SELECT pg_export_snapshot()")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.Eventually(t, func() bool {
		_, err := operator.UpgradeCluster(t.Context())
		return err == nil
	}, sqltest.Timeout, 100*time.Millisecond)
	for _, dsn := range started.DSNs {
		importer := sqltest.Connect(t, dsn)
		importer.MustRun("INSERT INTO items VALUES (1)")
		importer.WaitUntil("SELECT left(pg_export_snapshot(), 8) <> '"+name[:8]+"'", "t")
		importer.Expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+name+"'; SELECT count(*) FROM items", "BEGIN\nSET\n0")
	}
	exporter.MustRun("COMMIT")
	for _, dsn := range started.DSNs {
		sqltest.Connect(t, dsn).Expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+name+"'", "BEGIN\nERROR 42704")
	}
}
