package pgwire_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

type messages = []pgproto3.FrontendMessage

func send(t *testing.T, client *sqltest.Client, batch ...pgproto3.FrontendMessage) {
	require.NoError(t, client.Conn().SetDeadline(time.Now().Add(sqltest.Timeout)))
	for _, message := range batch {
		client.Frontend().Send(message)
	}
	require.NoError(t, client.Frontend().Flush())
}

// receiveUntil returns a summary of each backend message, up to the first whose summary starts with last.
func receiveUntil(t *testing.T, client *sqltest.Client, last string) (summaries []string) {
	for len(summaries) == 0 || !strings.HasPrefix(summaries[len(summaries)-1], last) {
		message, err := client.Frontend().Receive()
		require.NoError(t, err, "after %v", summaries[max(0, len(summaries)-5):])
		summary := strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3.")
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			summary += " " + message.Code
		case *pgproto3.RowDescription:
			for _, field := range message.Fields {
				summary += fmt.Sprintf(" %s:%d:%d", field.Name, field.DataTypeOID, field.Format)
			}
		case *pgproto3.DataRow, *pgproto3.CommandComplete, *pgproto3.ReadyForQuery, *pgproto3.ParameterDescription, *pgproto3.ParameterStatus:
			summary += fmt.Sprintf(" %v", message)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func execute(text string) messages {
	return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}}
}

// exchanges are sent in order on one connection. Each is followed by a Sync unless it is a Query.
var exchanges = []messages{
	{&pgproto3.Query{String: "CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t SELECT n, 'n' || n FROM generate_series(1, 5) n"}},
	{&pgproto3.Parse{Name: "s", Query: "SELECT * FROM t WHERE id >= $1 ORDER BY id"}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}},
	{&pgproto3.Parse{Name: "s", Query: "SELECT 1"}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}},
	{&pgproto3.Parse{Query: "SELECT 1; SELECT 2"}},
	{&pgproto3.Parse{}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}},
	{
		&pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 2}}, ResultFormatCodes: []int16{1, 0}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{MaxRows: 2},
	},
	{&pgproto3.Execute{}},
	{&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}},
	{&pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{[]byte("x")}}},
	{&pgproto3.Bind{PreparedStatement: "s", Parameters: [][]byte{nil}}, &pgproto3.Execute{}},
	{&pgproto3.Bind{PreparedStatement: "missing"}},
	{&pgproto3.Close{ObjectType: 'S', Name: "missing"}, &pgproto3.Close{ObjectType: 'P', Name: "missing"}},
	// A pipeline is one transaction, and an error skips the rest of it.
	append(append(execute("INSERT INTO t VALUES (6)"), execute("INSERT INTO t VALUES (1)")...), execute("INSERT INTO t VALUES (7)")...),
	append(execute("INSERT INTO t VALUES (8)"), execute("SELECT id FROM t WHERE id > 5")...),
	{&pgproto3.Parse{Query: "UPDATE t SET name = 'x' WHERE id < 3 RETURNING id"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}},
	// In a block, portals survive Sync and do not see later writes.
	{&pgproto3.Query{String: "BEGIN"}},
	{&pgproto3.Bind{DestinationPortal: "a", PreparedStatement: "s", Parameters: [][]byte{[]byte("1")}}, &pgproto3.Execute{Portal: "a", MaxRows: 1}},
	{&pgproto3.Bind{DestinationPortal: "b", PreparedStatement: "s", Parameters: [][]byte{[]byte("4")}}},
	execute("DELETE FROM t"),
	{&pgproto3.Execute{Portal: "b"}, &pgproto3.Execute{Portal: "a"}},
	{&pgproto3.Bind{DestinationPortal: "a", PreparedStatement: "s", Parameters: [][]byte{[]byte("1")}}},
	execute("SELECT 1"),
	execute("COMMIT"),
	execute("SET application_name = 'reported'"),
	append(execute("COPY t FROM STDIN"), &pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("9\t")}, &pgproto3.CopyData{Data: []byte("a\n")}, &pgproto3.CopyDone{}),
	append(execute("COPY t FROM STDIN"), &pgproto3.CopyData{Data: []byte("10\tb\n")}, &pgproto3.CopyFail{Message: "changed my mind"}),
	// COPY ignores the first Sync, so the failing statement rolls its rows back.
	slices.Concat(execute("COPY t FROM STDIN"), messages{&pgproto3.Sync{}, &pgproto3.CopyData{Data: []byte("11\tc\n")}, &pgproto3.CopyDone{}},
		execute("INSERT INTO t VALUES (1)")),
	execute("COPY (SELECT 1 UNION ALL SELECT 2) TO STDOUT (FORMAT binary)"),
	execute("COPY (SELECT 1 WHERE false) TO STDOUT (FORMAT binary)"),
	// A finished portal has no more rows, or cannot be run.
	append(execute("INSERT INTO t VALUES (12)"), &pgproto3.Execute{}),
	append(execute("SET statement_timeout = 0"), &pgproto3.Execute{}),
	append(execute("INSERT INTO t VALUES (13), (14) RETURNING id"), &pgproto3.Execute{}),
	{&pgproto3.Parse{Query: "UPDATE t SET name = 'y' WHERE id < 4 RETURNING name"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Execute{}},
	append(execute("SHOW statement_timeout"), &pgproto3.Execute{}),
	append(execute("SELECT 1"), &pgproto3.Execute{}),
	append(execute(""), &pgproto3.Execute{}),
	append(execute("CREATE INDEX CONCURRENTLY ON t (name)"), &pgproto3.Close{ObjectType: 'P'}),
	append(execute("CREATE INDEX CONCURRENTLY ON t (name, id)"), execute("SELECT 1")...),
	// The portal of a SELECT, unlike that of an EXECUTE, has the snapshot of its Bind, and has no effect until it is executed.
	{&pgproto3.Query{String: "CREATE SEQUENCE numbers; BEGIN; PREPARE listing AS SELECT id FROM t ORDER BY id"}},
	{&pgproto3.Parse{Query: "SELECT id FROM t ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "locking"}},
	{&pgproto3.Parse{Query: "EXECUTE listing"}, &pgproto3.Bind{DestinationPortal: "listing"}},
	{&pgproto3.Parse{Query: "SELECT nextval('numbers')"}, &pgproto3.Bind{DestinationPortal: "unused"}},
	execute("INSERT INTO t VALUES (100) RETURNING nextval('numbers')"),
	{&pgproto3.Execute{Portal: "locking"}, &pgproto3.Execute{Portal: "listing"}},
	// A FETCH advances its cursor by its count, however few rows the client takes.
	execute("DECLARE series CURSOR FOR SELECT generate_series(1, 20)"),
	{&pgproto3.Parse{Name: "fetch", Query: "FETCH 3 series"}, &pgproto3.Bind{PreparedStatement: "fetch"}, &pgproto3.Execute{MaxRows: 1}},
	{&pgproto3.Bind{DestinationPortal: "partial", PreparedStatement: "fetch"}, &pgproto3.Execute{Portal: "partial", MaxRows: 1}},
	append(execute("FETCH 2 series"), &pgproto3.Execute{Portal: "partial"}),
	execute("FETCH series"),
	execute("ROLLBACK"),
	{&pgproto3.CopyData{Data: []byte("stray")}, &pgproto3.CopyDone{}},
	{&pgproto3.Query{String: "SELECT * FROM t ORDER BY id"}},
}

func TestProtocol(t *testing.T) {
	c := sqltest.StartCluster(t)
	dsn := c.DSNs[0]
	t.Run("same messages as PostgreSQL", func(t *testing.T) {
		expected, actual := sqltest.Connect(t, clustertest.StartPostgres(t).DSN), sqltest.Connect(t, dsn)
		for i, exchange := range exchanges {
			if _, isQuery := exchange[0].(*pgproto3.Query); !isQuery {
				exchange = append(exchange, &pgproto3.Sync{})
			}
			send(t, expected, exchange...)
			send(t, actual, exchange...)
			require.Equal(t, receiveUntil(t, expected, "ReadyForQuery"), receiveUntil(t, actual, "ReadyForQuery"), "exchange %d", i)
		}
	})
	sqltest.Connect(t, dsn).MustRun(`CREATE TABLE big (id int PRIMARY KEY, body text);
		INSERT INTO big SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n`)
	for name, test := range map[string]func(t *testing.T, c *cluster.Cluster, client, observer *sqltest.Client){
		"a wrong user, password or database is refused":    testAuthentication,
		"a snapshot is newer than its Execute":             testFreshSnapshot,
		"a portal in a block has the snapshot of its Bind": testBoundSnapshot,
		"a portal misses the snapshot of a key check":      testBoundBeforeKeyCheck,
		"a portal keeps a first write from restarting":     testBoundBeforeFirstWrite,
		"a disconnect closes held cursors":                 testHeldCursorDisconnect,
		"a cancel request needs its key":                   testCancelRequest,
		"a disconnect stops the statement":                 testDisconnect,
		"a timeout frees a stalled client's query":         testStalledTimeout,
		"a canceled write waits for its slow client":       testCanceledCommittedResult,
		"a timeout ends a stalled COPY":                    testStalledCopy,
		"a broken COPY commits nothing":                    testBrokenCopy,
		"an oversized message is refused":                  testOversizedMessage,
		"an idle transaction times out":                    testIdleTimeout,
		"a half-close ends the session":                    testHalfClose,
		"a Sync may be late or follow a Close":             testLateSync,
		"warnings are sent while the statement runs":       testWarningsAreSent,
		"a terminated session gets 57P01":                  testTermination,
	} {
		t.Run(name, func(t *testing.T) { test(t, c, sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)) })
	}
}

// endlessQuery produces more than any socket buffer holds.
const endlessQuery = "SELECT a.body FROM big a JOIN big b ON b.id >= a.id"

func getState(client *sqltest.Client) string {
	return fmt.Sprintf("SELECT state FROM pg_stat_activity WHERE pid = %d", client.PID())
}

func requireNoReservation(t *testing.T, c *cluster.Cluster) {
	require.Eventually(t, func() bool {
		metrics, err := c.FetchMetrics(t.Context(), c.Gateways[0])
		reservedBytes, isExported := metrics["ordex_gateway_reserved_bytes"]
		return err == nil && isExported && reservedBytes == 0
	}, sqltest.Timeout, 10*time.Millisecond)
}

func testAuthentication(t *testing.T, c *cluster.Cluster, _, _ *sqltest.Client) {
	for parameter, code := range map[string]string{"user=root": "28P01", "password=wrong": "28P01", "dbname=other": "3D000", "unknown=1": "42704"} {
		_, err := pgconn.Connect(t.Context(), c.DSNs[0]+"&"+parameter)
		require.Equal(t, code, sqltest.GetCode(err), parameter)
	}
}

func testFreshSnapshot(t *testing.T, _ *cluster.Cluster, client, writer *sqltest.Client) {
	writer.MustRun("CREATE TABLE fresh (id int)")
	send(t, client, &pgproto3.Parse{Query: "SELECT id FROM fresh"}, &pgproto3.Flush{})
	receiveUntil(t, client, "ParseComplete")
	writer.MustRun("INSERT INTO fresh VALUES (1)")
	send(t, client, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "DataRow &{[[49]]}")
}

func testCancelRequest(t *testing.T, _ *cluster.Cluster, client, observer *sqltest.Client) {
	require.NoError(t, client.CancelRequest(t.Context()), "an idle session ignores it")
	send(t, client, &pgproto3.Query{String: "SELECT pg_sleep(600)"})
	observer.WaitUntil(getState(client), "active")
	client.SecretKey()[0]++
	require.NoError(t, client.CancelRequest(t.Context()))
	observer.Expect(getState(client), "active")
	client.SecretKey()[0]--
	require.NoError(t, client.CancelRequest(t.Context()))
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "ErrorResponse 57014")
	client.Expect("SELECT 1", "1")
}

func testDisconnect(t *testing.T, c *cluster.Cluster, sleeper, observer *sqltest.Client) {
	for client, text := range map[*sqltest.Client]string{sleeper: "SELECT pg_sleep(600)", sqltest.Connect(t, c.DSNs[0]): endlessQuery} {
		send(t, client, &pgproto3.Query{String: text})
		observer.WaitUntil(getState(client), "active")
		require.NoError(t, client.Conn().Close())
		observer.WaitUntil(getState(client), "")
	}
	requireNoReservation(t, c)
}

func testHeldCursorDisconnect(t *testing.T, c *cluster.Cluster, client, observer *sqltest.Client) {
	client.MustRun("DECLARE held CURSOR WITH HOLD FOR SELECT * FROM big")
	client.MustRun("FETCH 500 held")
	require.NoError(t, client.Conn().Close())
	observer.WaitUntil(getState(client), "")
	requireNoReservation(t, c)
}

func testBoundSnapshot(t *testing.T, _ *cluster.Cluster, client, writer *sqltest.Client) {
	client.MustRun("CREATE TABLE bound (id int PRIMARY KEY)")
	client.MustRun("BEGIN")
	send(t, client, &pgproto3.Parse{Query: "SELECT id FROM bound"}, &pgproto3.Bind{DestinationPortal: "page"}, &pgproto3.Sync{})
	receiveUntil(t, client, "ReadyForQuery")
	writer.MustRun("INSERT INTO bound VALUES (1)")
	client.Expect("FETCH ALL page; COMMIT", "FETCH 0\nCOMMIT")
}

func bindPage(text string) messages {
	return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{DestinationPortal: "page"}}
}

func testBoundBeforeKeyCheck(t *testing.T, _ *cluster.Cluster, client, writer *sqltest.Client) {
	writer.MustRun(`CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); CREATE TABLE events (id int);
		CREATE TABLE children (parent_id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED)`)
	client.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM parents")
	writer.MustRun("INSERT INTO events VALUES (1)")
	send(t, client, slices.Concat(bindPage("TABLE events"), execute("SET CONSTRAINTS ALL IMMEDIATE"), messages{&pgproto3.Sync{}})...)
	receiveUntil(t, client, "ReadyForQuery")
	client.Expect("FETCH ALL page; COMMIT", "FETCH 0\nCOMMIT")
}

func testBoundBeforeFirstWrite(t *testing.T, _ *cluster.Cluster, client, writer *sqltest.Client) {
	writer.MustRun("CREATE TABLE counters (value int); INSERT INTO counters VALUES (0)")
	writer.MustRun("BEGIN; UPDATE counters SET value = 1")
	client.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ")
	send(t, client, slices.Concat(bindPage("TABLE counters"), execute("UPDATE counters SET value = value + 1"), messages{&pgproto3.Sync{}})...)
	writer.WaitUntil(fmt.Sprintf("SELECT cardinality(pg_blocking_pids(%d))", client.PID()), "1")
	writer.MustRun("COMMIT")
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "ErrorResponse 40001")
}

func testStalledTimeout(t *testing.T, c *cluster.Cluster, client, observer *sqltest.Client) {
	client.MustRun("SET statement_timeout = '1s'")
	send(t, client, &pgproto3.Query{String: endlessQuery})
	observer.WaitUntil(fmt.Sprintf("SELECT state FROM pg_stat_activity WHERE query = '%s'", endlessQuery), "idle")
	requireNoReservation(t, c)
	summaries := receiveUntil(t, client, "ReadyForQuery")
	require.Equal(t, "ErrorResponse 57014", summaries[len(summaries)-2])
	client.Expect("RESET ALL; SELECT 1", "RESET\n1")
}

func testStalledCopy(t *testing.T, _ *cluster.Cluster, client, _ *sqltest.Client) {
	client.MustRun("SET statement_timeout = '500ms'")
	send(t, client, &pgproto3.Query{String: "COPY big FROM STDIN"})
	row := []byte("2000\tbody\n")
	message, err := (&pgproto3.CopyData{Data: row}).Encode(nil)
	require.NoError(t, err)
	require.NoError(t, client.Frontend().SendUnbufferedEncodedCopyData(message[:len(message)-3]))
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "ErrorResponse 57014")
	require.NoError(t, client.Frontend().SendUnbufferedEncodedCopyData(message[len(message)-3:]))
	send(t, client, &pgproto3.CopyDone{})
	client.Expect("RESET ALL; SELECT count(*) FROM big", "RESET\n1000")
}

func testBrokenCopy(t *testing.T, c *cluster.Cluster, client, observer *sqltest.Client) {
	send(t, client, &pgproto3.Query{String: "COPY big FROM STDIN"}, &pgproto3.CopyData{Data: []byte("2000\tbody\n")})
	receiveUntil(t, client, "CopyInResponse")
	require.NoError(t, client.Conn().Close())
	observer.WaitUntil(getState(client), "")
	observer.Expect("SELECT count(*) FROM big", "1000")
	requireNoReservation(t, c)
}

func testOversizedMessage(t *testing.T, _ *cluster.Cluster, client, _ *sqltest.Client) {
	result := client.ExecParams(t.Context(), "SELECT length($1)", [][]byte{bytes.Repeat([]byte("x"), 33<<20)}, nil, nil, nil).Read()
	require.Equal(t, "54000", sqltest.GetCode(result.Err))
	client.Expect("SELECT 1", "1")
}

func testIdleTimeout(t *testing.T, _ *cluster.Cluster, client, observer *sqltest.Client) {
	client.MustRun("SET idle_in_transaction_session_timeout = '50ms'; BEGIN; DELETE FROM big WHERE id = 1")
	require.Equal(t, []string{"ErrorResponse 25P03"}, receiveUntil(t, client, "ErrorResponse"))
	observer.Expect("UPDATE big SET id = 1 WHERE id = 1", "UPDATE 1")
}

func testHalfClose(t *testing.T, c *cluster.Cluster, _, observer *sqltest.Client) {
	for _, text := range []string{"BEGIN; DELETE FROM big WHERE id = 2", "SELECT 1"} {
		client := sqltest.Connect(t, c.DSNs[0])
		// The request and the end of the stream arrive together, while the gateway is not reading.
		send(t, client, &pgproto3.Query{String: "SELECT pg_sleep(0.05)"})
		time.Sleep(10 * time.Millisecond)
		send(t, client, &pgproto3.Query{String: text})
		conn := client.Conn()
		if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
			conn = encrypted.NetConn()
		}
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		observer.WaitUntil(getState(client), "")
	}
	observer.Expect("UPDATE big SET id = 2 WHERE id = 2", "UPDATE 1")
}

// testLateSync relies on DECLARE, which fails exactly if it is taken for the last statement of its transaction.
func testLateSync(t *testing.T, _ *cluster.Cluster, client, observer *sqltest.Client) {
	for _, rest := range []messages{{}, {&pgproto3.Close{ObjectType: 'P'}, &pgproto3.Close{ObjectType: 'S'}}, {&pgproto3.Flush{}}} {
		send(t, client, execute("DECLARE c CURSOR FOR SELECT 1")...)
		time.Sleep(20 * time.Millisecond)
		send(t, client, append(rest, &pgproto3.Sync{})...)
		require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "ErrorResponse 25P01")
	}
	send(t, client, execute("INSERT INTO big VALUES (1)")...)
	require.Contains(t, receiveUntil(t, client, "ErrorResponse"), "ErrorResponse 23505", "a statement runs without Sync or Flush")
	observer.Expect("SELECT count(*) FROM big", "1000")
}

func testWarningsAreSent(t *testing.T, _ *cluster.Cluster, client, observer *sqltest.Client) {
	send(t, client, &pgproto3.Query{String: "SELECT count(CASE WHEN n < 5000 THEN pg_advisory_unlock(n)::text ELSE pg_sleep(600)::text END) FROM generate_series(1, 5000) n"})
	receiveUntil(t, client, "NoticeResponse")
	observer.Expect(getState(client), "active")
	require.NoError(t, client.CancelRequest(t.Context()))
	require.Contains(t, receiveUntil(t, client, "ReadyForQuery"), "ErrorResponse 57014")
}

func testTermination(t *testing.T, c *cluster.Cluster, stalled, observer *sqltest.Client) {
	terminate := func(client *sqltest.Client, text, state string) {
		send(t, client, &pgproto3.Query{String: text})
		observer.WaitUntil(getState(client), state)
		observer.Expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", client.PID()), "t")
		observer.WaitUntil(getState(client), "")
	}
	for text, state := range map[string]string{"SELECT pg_sleep(600)": "active", "COPY big FROM STDIN": "active", "BEGIN": "idle in transaction"} {
		client := sqltest.Connect(t, c.DSNs[0])
		terminate(client, text, state)
		require.Contains(t, receiveUntil(t, client, "ErrorResponse"), "ErrorResponse 57P01", text)
	}
	terminate(stalled, endlessQuery, "active")
	requireNoReservation(t, c)
}
