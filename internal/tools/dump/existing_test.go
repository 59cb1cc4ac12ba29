package dump

import (
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
