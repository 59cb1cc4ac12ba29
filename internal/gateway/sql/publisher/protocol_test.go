package publisher_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// consumer is a replication connection that reads the publication "shop".
type consumer struct {
	*sqltest.Client
	t testing.TB
}

func connectConsumer(t testing.TB, dsn string) consumer {
	return consumer{sqltest.Connect(t, dsn+"&replication=database"), t}
}

func (c consumer) startReplication(slotName string, lsn pglogrepl.LSN) error {
	return pglogrepl.StartReplication(c.t.Context(), c.PgConn, slotName, lsn,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'shop'"}})
}

// receiveData skips the keepalives. The result is valid until the next call.
func (c consumer) receiveData() (pglogrepl.XLogData, error) {
	for {
		switch message, err := c.Frontend().Receive(); message := message.(type) {
		case nil:
			return pglogrepl.XLogData{}, err
		case *pgproto3.ErrorResponse:
			return pglogrepl.XLogData{}, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			if message.Data[0] == pglogrepl.XLogDataByteID {
				return pglogrepl.ParseXLogData(message.Data[1:])
			}
		}
	}
}

// receiveTransaction returns the type and the first column of each change of a row, and requires that their positions ascend.
func (c consumer) receiveTransaction() (changes []string, endLSN pglogrepl.LSN) {
	require.NoError(c.t, c.Conn().SetReadDeadline(time.Now().Add(sqltest.Timeout)))
	for previousLSN := pglogrepl.LSN(0); ; {
		data, err := c.receiveData()
		require.NoError(c.t, err)
		message, err := pglogrepl.Parse(data.WALData)
		require.NoError(c.t, err)
		var row *pglogrepl.TupleData
		switch message := message.(type) {
		case *pglogrepl.CommitMessage:
			require.Less(c.t, previousLSN, message.CommitLSN)
			require.WithinDuration(c.t, time.Now(), message.CommitTime, time.Hour)
			return changes, message.TransactionEndLSN
		case *pglogrepl.InsertMessage:
			row = message.Tuple
		case *pglogrepl.UpdateMessage:
			row = message.NewTuple
		case *pglogrepl.DeleteMessage:
			row = message.OldTuple
		default:
			continue
		}
		require.Less(c.t, previousLSN, data.WALStart)
		changes, previousLSN = append(changes, string(data.WALData[:1])+string(row.Columns[0].Data)), data.WALStart
	}
}

func (c consumer) expectTransaction(expected string) pglogrepl.LSN {
	c.t.Helper()
	changes, endLSN := c.receiveTransaction()
	require.Equal(c.t, expected, strings.Join(changes, " "))
	return endLSN
}

func (c consumer) confirmPosition(lsn pglogrepl.LSN) error {
	return pglogrepl.SendStandbyStatusUpdate(c.t.Context(), c.PgConn, pglogrepl.StandbyStatusUpdate{WALWritePosition: lsn})
}

func TestProtocol(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2, TLS: true, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=200ms"}}})
	for _, test := range []struct {
		name string
		run  func(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer)
	}{
		{"snapshots", testSnapshots}, {"order of changes", testChangeOrder}, {"positions", testPositions}, {"invalid commands", testInvalidCommands},
		{"stalled client", testStalledClient}, {"pg_recvlogical", testRecvlogical}, {"JDBC", testJDBC}, {"owners", testSlotOwners},
	} {
		t.Run(test.name, func(t *testing.T) {
			client := sqltest.Connect(t, started.DSNs[0])
			client.WaitUntil("SELECT count(*) FROM pg_replication_slots WHERE active", "0")
			client.MustRun("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
			client.MustRun(`DROP PUBLICATION IF EXISTS shop; DROP TABLE IF EXISTS parts, items;
				CREATE TABLE parts (id int PRIMARY KEY, item_id int); CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, body text);
				ALTER TABLE parts ADD FOREIGN KEY (item_id) REFERENCES items; CREATE PUBLICATION shop FOR ALL TABLES`)
			client.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
			test.run(t, started, client, connectConsumer(t, started.DSNs[1]))
		})
	}
}

func testSnapshots(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer) {
	importer := sqltest.Connect(t, started.DSNs[0])
	importSnapshot := func(name string) string {
		return importer.Run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + name + "'")
	}
	client.MustRun("INSERT INTO items VALUES (1)")
	slot, err := pglogrepl.CreateReplicationSlot(t.Context(), c.PgConn, "exporting", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true})
	require.NoError(t, err)
	client.MustRun("INSERT INTO items VALUES (2)")
	exporter := sqltest.Connect(t, started.DSNs[1])
	exporter.MustRun("BEGIN")
	exportedName := exporter.MustRun("SELECT pg_export_snapshot()")
	client.MustRun("DELETE FROM items")
	for name, expectedIDs := range map[string]string{slot.SnapshotName: "1", exportedName: "1\n2"} {
		require.Equal(t, "ROLLBACK\nBEGIN\nSET", importSnapshot(name))
		importer.Expect("SELECT id FROM items ORDER BY id", expectedIDs)
		importer.Expect("INSERT INTO items VALUES (3)", "ERROR 0A000")
	}
	for _, name := range []string{"", "00000000-00000001-1", exportedName[:9] + "FFFFFFFFFF-1"} {
		require.Equal(t, "ROLLBACK\nBEGIN\nERROR 42704", importSnapshot(name))
	}
	importer.Expect("ROLLBACK; BEGIN; SET TRANSACTION SNAPSHOT '"+exportedName+"'", "ROLLBACK\nBEGIN\nERROR 0A000")
	importer.Expect("ROLLBACK; SELECT count(*) FROM items; SET TRANSACTION SNAPSHOT '"+exportedName+"'", "ROLLBACK\n0\nERROR 25001")
	require.NoError(t, c.startReplication("exporting", 0))
	c.expectTransaction("I2")
	c.expectTransaction("D1 D2")
}

func testChangeOrder(t *testing.T, _ *cluster.Cluster, client *sqltest.Client, c consumer) {
	require.NoError(t, c.startReplication("main", 0))
	for _, test := range [][2]string{
		{"INSERT INTO items VALUES (1, 1), (2, 2), (3, 3); INSERT INTO parts VALUES (10, 3)", "I1 I2 I3 I10"},
		{"INSERT INTO items VALUES (4), (5); UPDATE items SET body = 'x' WHERE id > 2; DELETE FROM items WHERE id = 5", "I4 I5 U3 U4 U5 D5"},
		{"UPDATE items SET code = 9 WHERE id = 2; UPDATE items SET code = 2 WHERE id = 1", "U2 U1"},
		{"UPDATE items SET code = NULL WHERE id = 1; UPDATE items SET code = 2 WHERE id = 2; UPDATE items SET code = 9 WHERE id = 1", "U1 U2 U1"},
		{"UPDATE items SET id = 0 WHERE id = 4", "U0"},
		{"DELETE FROM parts; DELETE FROM items WHERE id = 3", "D10 D3"},
		{"CREATE TABLE hashed (id int PRIMARY KEY) WITH (hash_buckets = 4); INSERT INTO hashed VALUES (700)", "I700"},
		{"DELETE FROM hashed", "D700"},
	} {
		client.MustRun(test[0])
		c.expectTransaction(test[1])
	}
	client.MustRun("DELETE FROM items; ALTER TABLE items REPLICA IDENTITY FULL")
	c.expectTransaction("D0 D1 D2")
}

func testPositions(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer) {
	for id := range 3 {
		client.MustRun(fmt.Sprintf("INSERT INTO items VALUES (%d)", id))
	}
	require.NoError(t, c.startReplication("main", 0))
	positions := []pglogrepl.LSN{c.expectTransaction("I0"), c.expectTransaction("I1"), c.expectTransaction("I2")}
	// A position inside a transaction does not confirm it.
	require.NoError(t, c.confirmPosition(positions[1]-1))
	for startLSN, expected := range map[pglogrepl.LSN]string{0: "I1", positions[1]: "I2"} {
		_, err := pglogrepl.SendStandbyCopyDone(t.Context(), c.PgConn)
		require.NoError(t, err)
		require.NoError(t, c.startReplication("main", startLSN))
		c.expectTransaction(expected)
	}
}

func testInvalidCommands(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer) {
	const options = "(proto_version '1', publication_names 'shop')"
	for text, expectedCode := range map[string]string{
		"CREATE_REPLICATION_SLOT": "42601", `CREATE_REPLICATION_SLOT "a LOGICAL pgoutput`: "42601", "IDENTIFY_SYSTEM 1": "42601",
		"CREATE_REPLICATION_SLOT a LOGICAL pgoutput (": "42601", "START_REPLICATION SLOT main LOGICAL 1 " + options: "42601",
		"CREATE_REPLICATION_SLOT a PHYSICAL": "0A000", "CREATE_REPLICATION_SLOT a LOGICAL wal2json": "0A000", "BASE_BACKUP": "0A000",
		"CREATE_REPLICATION_SLOT main LOGICAL pgoutput": "42710", "CREATE_REPLICATION_SLOT a LOGICAL pgoutput USE_SNAPSHOT": "25P01",
		"DROP_REPLICATION_SLOT missing": "42704", "START_REPLICATION SLOT main LOGICAL 0/0": "22023",
		"START_REPLICATION SLOT main LOGICAL FFFF/0 " + options: "55000",
	} {
		c.Expect(text, "ERROR "+expectedCode)
	}
	client.Expect("SELECT slot_name, active FROM pg_replication_slots", "main|f")

	client.MustRun("CREATE USER reader PASSWORD 'secret'")
	dsn := started.DSNs[0] + "&user=reader&password=secret"
	_, err := pgconn.Connect(t.Context(), dsn+"&replication=database")
	require.Equal(t, "42501", sqltest.GetCode(err))
	client.MustRun("ALTER USER reader REPLICATION")
	reader := connectConsumer(t, dsn)
	reader.MustRun("IDENTIFY_SYSTEM")
	client.MustRun("ALTER USER reader NOREPLICATION")
	reader.Expect("DROP_REPLICATION_SLOT main", "ERROR 42501")
}

// The transaction exceeds the buffers of the sockets, and has more rows than a timestamp has positions.
func testStalledClient(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer) {
	const rowCount = 70_000
	client.MustRun(fmt.Sprintf("INSERT INTO items SELECT id, id, repeat('x', 150) FROM generate_series(1, %d) id", rowCount))
	c.MustRun("SET wal_sender_timeout = '500ms'")
	require.NoError(t, c.startReplication("main", 0))
	client.WaitUntil("SELECT active FROM pg_replication_slots", "f")
	c = connectConsumer(t, started.DSNs[0])
	require.NoError(t, c.startReplication("main", 0))
	changes, _ := c.receiveTransaction()
	require.Len(t, changes, rowCount)
}

func testSlotOwners(t *testing.T, started *cluster.Cluster, client *sqltest.Client, c consumer) {
	c.MustRun("CREATE_REPLICATION_SLOT ephemeral TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT")
	client.Expect("SELECT pg_drop_replication_slot('ephemeral')", "ERROR 55006")
	require.NoError(t, c.startReplication("main", 0))
	client.Expect("SELECT DISTINCT active_pid FROM pg_replication_slots", strconv.Itoa(int(c.PID())))
	client.MustRun("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE NOT temporary")
	client.WaitUntil("SELECT slot_name, active FROM pg_replication_slots", "main|f")

	// Another gateway takes the slot of a paused one, which then ends its stream.
	c = connectConsumer(t, started.DSNs[1])
	require.NoError(t, c.startReplication("main", 0))
	started.Gateways[1].Pause()
	defer started.Gateways[1].Resume()
	successor := connectConsumer(t, started.DSNs[0])
	for err := successor.startReplication("main", 0); err != nil; err = successor.startReplication("main", 0) {
		require.Equal(t, "55006", sqltest.GetCode(err))
		successor = connectConsumer(t, started.DSNs[0])
	}
	client.MustRun("INSERT INTO items VALUES (1)")
	successor.expectTransaction("I1")
	started.Gateways[1].Resume()
	_, err := c.receiveData()
	require.Error(t, err)
}
