package dump

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func writeDump(t *testing.T, dsn string) string {
	t.Helper()
	var dump strings.Builder
	_, err := Write(t.Context(), dsn, &dump)
	require.NoError(t, err)
	return dump.String()
}

func runPsql(t *testing.T, dsn, script string) {
	t.Helper()
	binaryDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	psql := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "psql"), "-X", "-v", "ON_ERROR_STOP=1", dsn)
	psql.Stdin = strings.NewReader(script)
	output, err := psql.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestLoadLeavesSequenceOfRenamedTable(t *testing.T) {
	t.Parallel()
	dsn, postgresDSN := sqltest.StartCluster(t).DSNs[0], clustertest.StartPostgres(t).DSN
	for _, columnType := range []string{"serial", "int GENERATED ALWAYS AS IDENTITY"} {
		var dump string
		for _, targetDSN := range []string{dsn, postgresDSN} {
			client := sqltest.Connect(t, targetDSN)
			client.MustRun("DROP TABLE IF EXISTS orders, old; CREATE TABLE orders (id " + columnType + " PRIMARY KEY, note text)")
			client.MustRun("INSERT INTO orders (note) VALUES (''), ('')")
			if targetDSN == dsn {
				dump = writeDump(t, dsn)
			}
			client.MustRun("INSERT INTO orders (note) SELECT '' FROM generate_series(1, 500)")
			client.MustRun("ALTER TABLE orders RENAME TO old; ALTER INDEX orders_pkey RENAME TO old_pkey")
			_, err := Restore(t.Context(), targetDSN, strings.NewReader(dump), 1)
			require.Equal(t, "42P07", sqltest.GetCode(err))
			runPsql(t, targetDSN, dump)
			client.Expect("INSERT INTO orders DEFAULT VALUES RETURNING id > 2; DROP TABLE orders", "t\nINSERT 0 1\nDROP TABLE")
			client.Expect("INSERT INTO old DEFAULT VALUES RETURNING id > 502", "t\nINSERT 0 1")
		}
	}
}

func TestLoadIgnoresSearchPathOfSession(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE SCHEMA ordex; CREATE TABLE public.orders (id serial PRIMARY KEY); CREATE SEQUENCE public.owner")
	dump := writeDump(t, dsn)
	client.MustRun("DROP TABLE public.orders; DROP SEQUENCE public.owner")
	runPsql(t, dsn, dump)
	client.Expect("SELECT schemaname FROM pg_tables WHERE tablename = 'orders'", "public")
}

func TestRelationsWithNamesOfSystemCatalogsHideNothing(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE VIEW class_count AS SELECT count(*) > 0 FROM pg_class;
		CREATE VIEW ordex_dump_statements (statement, is_after_tables) AS VALUES ('CREATE USER ' || 'intruder', false);
		CREATE TABLE ordex_tables (id serial PRIMARY KEY); CREATE TABLE pg_class (id int REFERENCES public.ordex_tables);
		INSERT INTO public.ordex_tables DEFAULT VALUES`)
	dump := writeDump(t, dsn)
	require.NotContains(t, dump, "CREATE USER intruder")
	client.MustRun("DROP TABLE public.pg_class, public.ordex_tables; DROP VIEW class_count, public.ordex_dump_statements")
	rowCount, err := Restore(t.Context(), dsn, strings.NewReader(dump), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, rowCount)
	client.Expect("TABLE class_count; SELECT count(*) > 0 FROM pg_class; SELECT 'public.pg_class'::regclass::text", "t\nt\npublic.pg_class")
	client.Expect("DELETE FROM pg_class", "ERROR 42501")
	client.Expect("SET search_path = public, pg_catalog; SELECT count(*) FROM pg_class; TABLE class_count", "SET\n0\nt")
}

func TestOnlySingleStatementsAreWritten(t *testing.T) {
	require.NoError(t, writeStatement(io.Discard, "COMMENT ON TABLE t IS ';--'"))
	for _, text := range []string{"CREATE VIEW v AS SELECT 1; CREATE USER u", "CREATE VIEW v AS SELECT 1 --", "CREATE VIEW v AS SELECT '", `SELECT 1 \! id`} {
		require.Error(t, writeStatement(io.Discard, text), text)
	}
}

func TestRestoreLeavesExistingRolesAndSchemas(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	listStatements := func() string { return client.MustRun("SELECT statement FROM ordex_dump_statements ORDER BY 1") }
	const properties = `GRANT payroll TO auditor; ALTER ROLE auditor SET lock_timeout = '1h'; GRANT CREATE ON DATABASE ordex TO auditor;
		ALTER DEFAULT PRIVILEGES FOR ROLE auditor GRANT SELECT ON TABLES TO payroll; ALTER ROLE CURRENT_USER SET lock_timeout = '2h';
		ALTER SCHEMA books OWNER TO auditor; GRANT USAGE ON SCHEMA books TO payroll; COMMENT ON SCHEMA books IS 'dumped';
		REVOKE USAGE ON SCHEMA public FROM PUBLIC`
	const objects = "CREATE ROLE payroll; CREATE ROLE auditor; CREATE SCHEMA books"
	client.MustRun(objects + ";" + properties)
	dump, dumped := writeDump(t, dsn), listStatements()
	restore := func(text string) error {
		_, err := Restore(t.Context(), dsn, strings.NewReader(text), 1)
		return err
	}
	client.MustRun("DROP SCHEMA books; DROP OWNED BY auditor, payroll; DROP ROLE auditor, payroll; ALTER ROLE CURRENT_USER RESET ALL")
	client.MustRun("GRANT USAGE ON SCHEMA public TO PUBLIC;" + objects)
	existing := listStatements()
	require.NoError(t, restore(dump))
	require.Equal(t, existing, listStatements())

	client.MustRun("DROP SCHEMA books; DROP ROLE auditor, payroll")
	empty := listStatements()
	require.ErrorIs(t, restore(strings.TrimSuffix(dump, "\n")), errTruncated)
	require.Equal(t, empty, listStatements())
	require.NoError(t, restore(dump))
	require.Equal(t, dumped, listStatements())
}

func TestInterruptedRestoreLeavesNoTable(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	const dump = headerLine + "CREATE TABLE orders (id int);\n-- End of dump: 1 rows\n"
	location, err := url.Parse(dsn)
	require.NoError(t, err)
	for _, losesReply := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		// The fault comes between the commit of CREATE TABLE and its reply.
		go relayConnections(listener, location.Host, func(reply []byte) (isForwarded bool) {
			if !bytes.Contains(reply, []byte("CREATE TABLE\x00")) {
				return true
			}
			if !losesReply {
				cancel()
				time.Sleep(100 * time.Millisecond)
			}
			return !losesReply
		})
		_, err = Restore(ctx, strings.Replace(dsn, location.Host, listener.Addr().String(), 1), strings.NewReader(dump), 1)
		require.Error(t, err)
		client.Expect("SELECT count(*) FROM ordex_tables", "0")
		cancel()
		require.NoError(t, listener.Close())
	}
}

// relayConnections closes a connection at the first data from the server that filter refuses.
func relayConnections(listener net.Listener, address string, filter func(reply []byte) bool) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			defer server.Close()
			go func() { _, _ = io.Copy(server, client) }()
			buffer := make([]byte, 1<<16)
			for byteCount, err := server.Read(buffer); err == nil && filter(buffer[:byteCount]); byteCount, err = server.Read(buffer) {
				_, _ = client.Write(buffer[:byteCount])
			}
		}()
	}
}

func TestDumpWithAmbiguousTypesAndExtensionLoads(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA billing; SET search_path = billing; CREATE TYPE state AS ENUM ('open', 'void');
		CREATE TYPE public.date AS ENUM ('first'); CREATE TYPE public.point AS ENUM ('start');
		CREATE TABLE invoices (id uuid DEFAULT uuid_generate_v4(), state state CHECK (state <> 'void'::state), due public.date DEFAULT 'first',
			stops public.point[] DEFAULT '{start}');
		CREATE INDEX ON invoices ((state = 'open'::state)) WHERE state <> 'void'::state;
		ALTER TABLE invoices ADD CHECK (state = 'open'::state) NOT VALID; INSERT INTO invoices (state) VALUES ('open');
		CREATE VIEW firsts AS SELECT 'first'::public.date AS due;
		CREATE ROLE dump_migrator; GRANT CREATE ON DATABASE ordex TO dump_migrator`)
	dump := writeDump(t, dsn)
	runPsql(t, clustertest.StartPostgres(t).DSN, "CREATE DATABASE renamed;\n\\connect renamed\n"+dump)
	client.MustRun("DROP SCHEMA billing CASCADE; DROP TYPE public.date, public.point; DROP OWNED BY dump_migrator; DROP ROLE dump_migrator")
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 1)
	require.NoError(t, err)
	require.Equal(t, dump, writeDump(t, dsn))
}

func TestDumpIgnoresTimeoutsOfDatabase(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE orders (id int); INSERT INTO orders SELECT generate_series(1, 50000)")
	client.MustRun("ALTER DATABASE ordex SET statement_timeout = 1")
	dump := writeDump(t, dsn)
	client.MustRun("DROP TABLE orders")
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 1)
	require.NoError(t, err)
}

func TestRowWithLongTextIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`SET ordex.query_memory_budget = '128MB'; CREATE TABLE series (samples float8[]);
		INSERT INTO series SELECT array_agg(-1 / (3 * n)::float8) FROM generate_series(1, 400000) n`)
	dump := writeDump(t, dsn)
	require.Greater(t, len(dump), 8<<20)
	client.MustRun("DROP TABLE series")
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 1)
	require.NoError(t, err)
	require.True(t, dump == writeDump(t, dsn), "the restored row differs")

	client.MustRun("CREATE TABLE powers (value numeric[]); INSERT INTO powers SELECT array_agg(1e100000) FROM generate_series(1, 340)")
	_, err = Write(t.Context(), dsn, io.Discard)
	require.ErrorContains(t, err, "a restore accepts at most")
}

func TestSerialWhoseBoundsExcludeOneIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	for options, expected := range map[string]string{"MINVALUE 1000 START 1000 RESTART": "1000", "INCREMENT -1 MINVALUE -9 MAXVALUE -1 START -1 RESTART": "-1"} {
		client.MustRun("CREATE TABLE orders (id serial); ALTER SEQUENCE orders_id_seq " + options)
		dump := writeDump(t, dsn)
		client.MustRun("DROP TABLE orders")
		_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 1)
		require.NoError(t, err)
		client.Expect("INSERT INTO orders DEFAULT VALUES RETURNING id; DROP TABLE orders", expected+"\nINSERT 0 1\nDROP TABLE")
	}
}
