package publisher_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestRestartedStatementReadsSlotAgain(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	client, blocker := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE orders;
		CREATE TABLE totals (id int PRIMARY KEY, count int); INSERT INTO totals VALUES (1, 0)`)
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	client.MustRun("INSERT INTO orders VALUES (1), (2)")
	blocker.MustRun("BEGIN; UPDATE totals SET count = 100")
	outcome := make(chan string, 1)
	go func() {
		outcome <- client.Run(`UPDATE totals SET count = count + (SELECT count(*) FROM
			pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop') WHERE substr(data, 1, 1) = 'I')`)
	}()
	blocker.WaitUntil("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", "t")
	blocker.MustRun("COMMIT")
	require.Equal(t, "UPDATE 1", <-outcome)
	client.Expect("SELECT count FROM totals", "102")
}

func TestTimeoutEndsRowFilter(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE items (id int PRIMARY KEY, value text);
		CREATE PUBLICATION shop FOR TABLE items WHERE (length(to_tsvector('simple', repeat(value, 2000000))) > 0)`)
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	client.MustRun("INSERT INTO items SELECT id, 'a_' FROM generate_series(1, 1000) id")
	client.Expect(`SET statement_timeout = '2s';
		SELECT count(*) FROM pg_logical_slot_peek_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')`, "SET\nERROR 57014")
	client.MustRun("SELECT pg_drop_replication_slot('main')")
}

func TestLongListOfPublicationNames(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE items (id int PRIMARY KEY)")
	client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	client.MustRun("INSERT INTO items VALUES (1)")
	// One name gives one warning, however often it is listed.
	require.Equal(t, "WARNING 55000\n0\nstatus I", client.DescribeOutcome(`SELECT count(*) FROM
		pg_logical_slot_peek_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', repeat('missing,', 10000))`))
	client.Expect("SELECT FROM pg_logical_slot_peek_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', repeat('a,', 600000))", "ERROR 54000")
}

func TestDifferentColumnListsFailOnlyAChangeInThatState(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE PUBLICATION early FOR TABLE orders (id); CREATE PUBLICATION late FOR TABLE orders (id)`)
	client.MustRun("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	const countInserts = `SELECT count(*) FROM pg_logical_slot_get_binary_changes('warehouse', NULL, NULL, 'proto_version', '1', 'publication_names', 'early,late')
		WHERE substr(data, 1, 1) = 'I'`
	client.MustRun("INSERT INTO orders VALUES (1, 1); ALTER PUBLICATION early SET TABLE orders (id, total)")
	client.MustRun("ALTER PUBLICATION late SET TABLE orders (id, total); INSERT INTO orders VALUES (2, 1)")
	client.Expect(countInserts, "2")
	client.MustRun("ALTER PUBLICATION late SET TABLE orders (id)")
	for _, statement := range []string{"INSERT INTO orders VALUES (3, 1)", "TRUNCATE orders"} {
		client.MustRun(statement)
		client.Expect(countInserts, "ERROR 0A000")
		client.MustRun("SELECT pg_replication_slot_advance('warehouse', pg_current_wal_lsn())")
	}
}
