package session_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSessions(t *testing.T) {
	dsns := sqltest.StartCluster(t).DSNs
	t.Run("same results as PostgreSQL", func(t *testing.T) { sqltest.CompareScripts(t, dsns[0]) })
	for name, test := range map[string]func(t *testing.T, first, second *sqltest.Client){
		"a block reads one snapshot":                     testSnapshot,
		"a read sees the latest commit":                  testFreshness,
		"single statements are retried":                  testRetry,
		"FOR UPDATE conflicts with writers":              testRowLocks,
		"ROLLBACK TO keeps earlier writes":               testSavepointIsolation,
		"ROLLBACK TO keeps the locks of a bound portal":  testPortalLocksAcrossRollback,
		"ROLLBACK TO undoes large writes":                testLargeSavepoints,
		"a prepared statement follows a schema":          testReplanning,
		"a prepared statement keeps its parameter types": testWidenedParameter,
		"COPY keeps U+FEFF that can be data":             testCopyByteOrderMark,
		"a small budget gives all or an error":           testBudgetSweep,
		"plans follow the data without ANALYZE":          testSampling,
		"identity values are unique":                     testIdentity,
		"unsupported features are refused":               testRefusals,
		"DO refuses what it cannot run":                  testDoLimits,
		"DO counts what it keeps outside of variables":   testDoMemory,
		"DO refuses a label that was rolled back":        testDoUndoneLabel,
		"writes in WITH restart together":                testConcurrentParts,
		"writes in WITH can exceed the budget":           testLargeParts,
		"error positions count characters":               testErrorPosition,
		"COPY names the line of a bad row":               testCopyLine,
		"COPY refuses a table of another database":       testCopyDatabase,
		"EXPLAIN ANALYZE runs the statement":             testExplain,
		"a restarted DECLARE keeps its parameters":       testRestartedCursor,
		"a prepared FETCH has its cursor's columns":      testPreparedFetch,
		"a result column names its table":                testColumnOrigins,
		"an unsupported construct gives 0A000":           testUnsupportedConstructs,
		"subqueries share their round trips":             testRoundTrips,
		"a catalog query reads only its table":           testCatalogLookups,
	} {
		t.Run(name, func(t *testing.T) { test(t, sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1])) })
	}
	for name, dsn := range map[string]string{"its own gateway": dsns[0], "another gateway": dsns[1]} {
		t.Run("a statement can be listed and canceled from "+name, func(t *testing.T) { testCancellation(t, dsns[0], dsn) })
	}
}

func testCancellation(t *testing.T, sleeperDSN, operatorDSN string) {
	const sleeperCondition = " FROM pg_stat_activity WHERE application_name = 'sleeper'"
	sleeper, operator := sqltest.Connect(t, sleeperDSN+"&application_name=sleeper"), sqltest.Connect(t, operatorDSN)
	cancelSleep := func(cancel func()) {
		var running sync.WaitGroup
		running.Go(func() { sleeper.Expect("SELECT pg_sleep(600)", "ERROR 57014") })
		operator.WaitUntil("SELECT state, query"+sleeperCondition, "active|SELECT pg_sleep(600)")
		cancel()
		running.Wait()
		sleeper.Expect("SELECT 1", "1")
	}
	cancelSleep(func() { operator.Expect("SELECT pg_cancel_backend(pid)"+sleeperCondition, "t") })
	cancelSleep(func() {
		// A load balancer can take the cancel request to any gateway.
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", operator.Conn().RemoteAddr().String())
		require.NoError(t, err)
		defer conn.Close()
		frontend := pgproto3.NewFrontend(conn, conn)
		frontend.Send(&pgproto3.CancelRequest{ProcessID: sleeper.PID(), SecretKey: sleeper.SecretKey()})
		require.NoError(t, frontend.Flush())
		_, err = frontend.Receive()
		require.Error(t, err, "the gateway closes the connection without a reply")
	})
	operator.Expect(fmt.Sprintf("SELECT pg_terminate_backend(%d), pg_cancel_backend(0)", sleeper.PID()), "t|f")
	operator.WaitUntil("SELECT count(*)"+sleeperCondition, "0")
}

func testSampling(t *testing.T, loader, other *sqltest.Client) {
	loader.MustRun(`CREATE TABLE jobs (id int PRIMARY KEY, state text NOT NULL, created_at int NOT NULL, note text);
		CREATE INDEX jobs_by_state ON jobs (state); CREATE INDEX jobs_by_time ON jobs (created_at)`)
	const query = "SELECT id FROM jobs WHERE state = %s ORDER BY created_at LIMIT 2"
	other.MustRun("PREPARE oldest AS " + fmt.Sprintf(query, "$1") + "; EXECUTE oldest('done')")
	loader.MustRun("INSERT INTO jobs SELECT i, CASE WHEN i % 1000 = 0 THEN 'failed' ELSE 'done' END, i FROM generate_series(1, 5000) i")
	for client, statement := range map[*sqltest.Client]string{loader: query, other: "EXECUTE oldest(%s)"} {
		for value, index := range map[string]string{"'done'": "jobs_by_time", "'failed'": "jobs_by_state"} {
			require.Eventually(t, func() bool {
				return strings.Contains(client.Run("EXPLAIN "+fmt.Sprintf(statement, value)), index)
			}, sqltest.Timeout, 20*time.Millisecond, "state %s", value)
		}
		client.Expect(fmt.Sprintf(statement, "'done'"), "1\n2")
		client.Expect(fmt.Sprintf(statement, "'failed'"), "1000\n2000")
	}
}

func testSnapshot(_ *testing.T, reader, writer *sqltest.Client) {
	writer.MustRun("CREATE TABLE versions (id int PRIMARY KEY, version int)")
	reader.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ")
	writer.MustRun("INSERT INTO versions VALUES (1, 1)")
	reader.Expect("SELECT version FROM versions", "1")
	writer.MustRun("UPDATE versions SET version = 2")
	reader.Expect("SELECT version FROM versions", "1")
	reader.Expect("UPDATE versions SET version = version + 10", "ERROR 40001")
	reader.Expect("COMMIT; SELECT version FROM versions", "ROLLBACK\n2")
}

// testFreshness makes the reader's gateway start each query at a timestamp before the last write.
func testFreshness(_ *testing.T, reader, writer *sqltest.Client) {
	writer.MustRun("CREATE TABLE fresh (id int PRIMARY KEY, version int); INSERT INTO fresh VALUES (1, 0)")
	reader.MustRun("SET app.versions = ''")
	versions := ""
	for version := 1; version < 30; version += 3 {
		writer.MustRun("UPDATE fresh SET version = version + 1")
		reader.Expect("SELECT version FROM fresh WHERE id = 1", fmt.Sprint(version))
		writer.MustRun("UPDATE fresh SET version = version + 1")
		reader.Expect(fmt.Sprintf("SELECT 1 / (version - %d) FROM fresh WHERE id = 1", version), "1")
		writer.MustRun("UPDATE fresh SET version = version + 1")
		versions += fmt.Sprint(version + 2)
		reader.Expect("SELECT set_config('app.versions', current_setting('app.versions') || version, false) FROM fresh WHERE id = 1", versions)
	}
}

func testRetry(_ *testing.T, first, second *sqltest.Client) {
	const updateCount = 50
	first.MustRun("CREATE TABLE hot (id int PRIMARY KEY, total int); INSERT INTO hot VALUES (1, 0)")
	var writers sync.WaitGroup
	for _, client := range []*sqltest.Client{first, second} {
		writers.Go(func() {
			for range updateCount {
				client.Expect("UPDATE hot SET total = total + 1 RETURNING id", "1\nUPDATE 1")
			}
		})
	}
	writers.Wait()
	first.Expect("SELECT total FROM hot", fmt.Sprint(2*updateCount))
}

func testRowLocks(_ *testing.T, locker, writer *sqltest.Client) {
	locker.MustRun("CREATE TABLE seats (id int PRIMARY KEY, owner text); INSERT INTO seats VALUES (1, NULL)")
	locker.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	writer.MustRun("UPDATE seats SET owner = 'writer'")
	locker.Expect("SELECT owner FROM seats FOR UPDATE", "ERROR 40001")
	locker.Expect("ROLLBACK; BEGIN; SELECT owner FROM seats FOR UPDATE", "ROLLBACK\nBEGIN\nwriter")
	writer.MustRun("INSERT INTO seats VALUES (2, NULL); SET statement_timeout = '200ms'")
	writer.Expect("DELETE FROM seats WHERE id = 1", "ERROR 57014")
	locker.Expect("COMMIT", "COMMIT")
	writer.Expect("RESET statement_timeout; DELETE FROM seats WHERE id = 1", "RESET\nDELETE 1")
}

func testReplanning(t *testing.T, reader, owner *sqltest.Client) {
	owner.MustRun("CREATE TABLE replaced (id int); INSERT INTO replaced VALUES (1)")
	_, err := reader.Prepare(t.Context(), "all", "SELECT * FROM replaced", nil)
	require.NoError(t, err)
	execute := func() *pgconn.Result { return reader.ExecPrepared(t.Context(), "all", nil, nil, nil).Read() }
	owner.MustRun("DROP TABLE replaced; CREATE TABLE replaced (id int); INSERT INTO replaced VALUES (2)")
	require.Equal(t, [][][]byte{{[]byte("2")}}, execute().Rows)
	owner.MustRun("DROP TABLE replaced; CREATE TABLE replaced (id text)")
	require.Equal(t, "0A000", sqltest.GetCode(execute().Err))
	var cause *pgconn.PgError
	require.ErrorAs(t, execute().Err, &cause)
	require.Equal(t, "RevalidateCachedQuery", cause.Routine)
	owner.MustRun("DROP TABLE replaced")
	require.Equal(t, "42P01", sqltest.GetCode(execute().Err))
}

func testWidenedParameter(t *testing.T, client, owner *sqltest.Client) {
	owner.MustRun("CREATE TABLE widened (id int PRIMARY KEY, amount int, note varchar(5))")
	_, err := client.Prepare(t.Context(), "insert", "INSERT INTO widened VALUES (1, $1, $2)", nil)
	require.NoError(t, err)
	client.MustRun("PREPARE find AS SELECT id FROM widened WHERE amount = $1 AND note = $2")
	owner.MustRun("ALTER TABLE widened ALTER amount TYPE bigint, ALTER note TYPE text")
	require.NoError(t, client.ExecPrepared(t.Context(), "insert", [][]byte{{0, 0, 0, 7}, []byte("longer")}, []int16{1, 0}, nil).Read().Err)
	client.Expect("EXECUTE find(7, 'longer')", "1")
}

func testCopyByteOrderMark(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE marked (code text, id int)")
	const rows = "\ufeffa\t1\n\ufeffb\t2\n"
	client.Expect("COPY marked FROM STDIN\n"+rows, "\nERROR 22P04")
	for setting, escape := range map[string]string{"'ordex.dump_mode', 'on'": "", "'search_path', ''": "", "'search_path', 'public'": `\`} {
		client.MustRun("DELETE FROM marked; SELECT set_config(" + setting + ", false)")
		client.Expect("COPY public.marked (code, id) FROM STDIN\n"+escape+rows, "COPY 2")
		client.MustRun("RESET ALL")
		client.Expect("COPY (TABLE marked ORDER BY id) TO STDOUT", rows+"COPY 2")
	}
	client.Expect("COPY (TABLE marked ORDER BY id) TO STDOUT (FORMAT csv)", "\"\ufeffa\",1\n\"\ufeffb\",2\nCOPY 2")
	client.MustRun("COPY marked (id, code) FROM STDIN\n\ufeff3\tc\n")
	client.MustRun("COPY marked FROM STDIN (HEADER MATCH)\n\ufeffcode\tid\nd\t4\n")
	client.MustRun("COPY marked FROM STDIN (FORMAT csv)\n\ufeffe,5\n")
	client.Expect("SELECT string_agg(code, '' ORDER BY id) FROM marked", "\ufeffa\ufeffbcde")
}

func testBudgetSweep(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE wide (id int PRIMARY KEY, a int, body text); CREATE INDEX ON wide (a)")
	client.MustRun("INSERT INTO wide SELECT n, n * 7 % 500, repeat('x', n) FROM generate_series(1, 500) n")
	for _, text := range []string{"SELECT * FROM wide WHERE a >= 0 ORDER BY a", "UPDATE wide SET a = a WHERE id > 0 RETURNING body"} {
		client.MustRun("RESET ALL")
		expected, errorCount := client.MustRun(text), 0
		for budgetBytes := 16; budgetBytes <= 4<<20; budgetBytes *= 4 {
			client.MustRun(fmt.Sprintf("SET ordex.query_memory_budget = %d; SET ordex.max_batch_rows = %d", budgetBytes, budgetBytes%13*10))
			actual := client.Run(text)
			prefix, isError := strings.CutSuffix(actual, "ERROR 53200")
			require.True(t, actual == expected || isError && strings.HasPrefix(expected, prefix), "budget %d: %s", budgetBytes, text)
			if isError {
				errorCount++
			}
		}
		require.Positive(t, errorCount)
		client.Expect(text, expected)
	}
	client.Expect("SELECT body, body, body FROM (SELECT repeat('x', 12000000 + id) AS body FROM wide) w", "ERROR 53200")
	client.Expect("SELECT id FROM (SELECT id, repeat('x', 12000000 + id) a, repeat('y', 12000000 + id) b, repeat('z', 12000000 + id) c FROM wide OFFSET 0) w "+
		"WHERE a < b AND b < c LIMIT 1", "ERROR 53200")
}

func testIdentity(_ *testing.T, first, second *sqltest.Client) {
	first.MustRun("CREATE TABLE tickets (id bigserial PRIMARY KEY, n int)")
	var writers sync.WaitGroup
	for _, client := range []*sqltest.Client{first, second} {
		writers.Go(func() {
			client.Expect("INSERT INTO tickets (n) SELECT generate_series FROM generate_series(1, 5000)", "INSERT 0 5000")
		})
	}
	writers.Wait()
	first.Expect("SELECT count(*), min(id) FROM tickets", "10000|1")
}

func testRefusals(_ *testing.T, client, _ *sqltest.Client) {
	for _, text := range []string{
		"COMMIT AND CHAIN", "LISTEN news",
		"SET client_encoding = 'LATIN1'", "SET DateStyle = German", "COPY t FROM '/etc/hostname'",
		"EXPLAIN (FORMAT yaml) SELECT 1",
	} {
		client.Expect(text, "ERROR 0A000")
	}
	client.Expect("SET ordex.misspelled = 1", "ERROR 42704")
	client.Expect("SELECT ' ' ~ '[[.space.]]'", "ERROR 0A000")
	client.Expect(`SELECT '1-b' ~ '^[\d-a-c]+$'`, "t")
}

func testErrorPosition(t *testing.T, client, _ *sqltest.Client) {
	var cause *pgconn.PgError
	require.ErrorAs(t, client.Exec(t.Context(), "SELECT 'äöü'; SELECT missing").Close(), &cause)
	require.EqualValues(t, len([]rune("SELECT 'äöü'; SELECT "))+1, cause.Position)
}

func testCopyLine(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE copied (id int PRIMARY KEY CHECK (id >= 0)); INSERT INTO copied VALUES (0)")
	var manyRows strings.Builder
	for id := 1; id <= 600_000; id++ {
		fmt.Fprintln(&manyRows, id)
	}
	for _, test := range []struct{ data, expected string }{
		{"1\n-1\n", "line 2"}, {"1\nx\n", `line 2, column id: "x"`}, {"1\n0\n2\n", "line 2"}, {"1\n2\n1\n1\n", "line 3"},
		{"0\n" + manyRows.String(), "line 1"}, {manyRows.String() + "599999\n600001\n", "line 600001"},
	} {
		_, err := client.CopyFrom(t.Context(), strings.NewReader(test.data), "COPY copied FROM STDIN")
		var cause *pgconn.PgError
		require.ErrorAs(t, err, &cause)
		require.Equal(t, "COPY copied, "+test.expected, cause.Where, cause.Message)
	}
}

func testCopyDatabase(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE qualified (id int PRIMARY KEY)")
	_, err := client.CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY other.public.qualified FROM STDIN")
	require.ErrorContains(t, err, "0A000")
	_, err = client.CopyFrom(t.Context(), strings.NewReader("2\n"), "COPY ordex.public.qualified FROM STDIN")
	require.NoError(t, err)
	client.Expect("SELECT id FROM qualified", "2")
}

func testExplain(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE explained (id int PRIMARY KEY); INSERT INTO explained VALUES (1)")
	require.Contains(t, client.MustRun("EXPLAIN DELETE FROM explained"), "Delete on explained")
	require.Contains(t, client.MustRun("EXPLAIN ANALYZE SELECT * FROM explained"), "rows=1")
	require.Contains(t, client.MustRun("EXPLAIN SELECT * FROM explained WHERE id = $1"), "$1")
	require.Contains(t, client.MustRun("PREPARE one AS SELECT * FROM explained WHERE id = $1; EXPLAIN ANALYZE EXECUTE one(1)"), "rows=1")
	require.Contains(t, client.MustRun("EXPLAIN (ANALYZE true) DELETE FROM explained"), "Execution Time")
	client.Expect("SELECT count(*) FROM explained", "0")
}
