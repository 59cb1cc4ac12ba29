package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// backUpNewCluster runs definition in a new cluster, and writes a backup of it.
func backUpNewCluster(t *testing.T, definition string) (*sqltest.Client, Options) {
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun(definition)
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
	return client, options
}

func TestRestoredTableUsesTheRightExistingObjects(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE TABLE orders (id serial PRIMARY KEY);
		CREATE SCHEMA staging; CREATE TABLE staging.orders (id int PRIMARY KEY);
		CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TYPE priority AS ENUM ('low', 'high');
		CREATE ROLE contractor SUPERUSER; GRANT USAGE ON SCHEMA staging TO contractor;
		CREATE TABLE refunds (id int DEFAULT nextval('orders_id_seq'), state state, priority priority, order_id int REFERENCES orders ON DELETE CASCADE);
		INSERT INTO orders VALUES (1); INSERT INTO staging.orders VALUES (1); INSERT INTO refunds VALUES (7, 'paid', 'low', 1)`)
	client.MustRun("DROP TABLE refunds; DROP OWNED BY contractor; DROP ROLE contractor; ALTER DATABASE ordex SET search_path = staging, public")
	for _, selection := range []Selection{{TableName: "refunds"}, {TableName: "staging.orders", NewTableName: "staging.copies"}} {
		_, err := Restore(t.Context(), options, selection)
		require.NoError(t, err)
	}
	client.MustRun("DELETE FROM staging.orders")
	client.Expect("SELECT state, priority FROM public.refunds; TABLE staging.copies", "paid|low\n1")
	client.Expect("SELECT count(*) FROM pg_roles WHERE rolname = 'contractor'", "0")
	_, err := Restore(t.Context(), options, Selection{TableName: "refunds", NewTableName: "staging.refunds"})
	require.Equal(t, "22023", sqltest.GetCode(err))
}

func TestOnlyEmptyClusterTakesBuiltInObjectsFromBackup(t *testing.T) {
	t.Parallel()
	const query = `SELECT has_schema_privilege('service', 'public', 'CREATE'), has_schema_privilege('outsider', 'public', 'USAGE'), current_setting('lock_timeout')`
	for _, reset := range []string{"REVOKE ALL ON SCHEMA public FROM PUBLIC", "DROP SCHEMA public; CREATE SCHEMA public"} {
		_, options := backUpNewCluster(t, reset+`; CREATE ROLE service; CREATE ROLE outsider; GRANT CREATE ON SCHEMA public TO service;
			ALTER ROLE ordex SET lock_timeout = '5s'; CREATE TABLE public.orders (id int)`)
		for _, test := range []struct {
			definition, expected string
			warningCount         int
		}{{"", "t|f|5s", 0}, {"CREATE ROLE outsider", "f|t|0", 2}} {
			options.DSN = sqltest.StartCluster(t).DSNs[0]
			sqltest.Connect(t, options.DSN).MustRun("SELECT;" + test.definition)
			result, err := Restore(t.Context(), options, Selection{})
			require.NoError(t, err)
			require.Len(t, result.Warnings, test.warningCount)
			sqltest.Connect(t, options.DSN).Expect(query, test.expected)
		}
	}
}

func TestRestoreEndsAfterReusedObjectsChange(t *testing.T) {
	t.Parallel()
	servers := sqltest.StartCluster(t)
	options := Options{DSN: servers.DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun("CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (state state); INSERT INTO orders VALUES ('open')")
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
	clustertest.PauseStores(t, servers)
	result := make(chan error, 1)
	go func() {
		_, err := Restore(t.Context(), options, Selection{TableName: "orders", NewTableName: "copies"})
		result <- err
	}()
	require.Eventually(t, func() bool { return strings.Contains(client.MustRun("CALL ordex_list_jobs()"), "|restore|") }, sqltest.Timeout, 10*time.Millisecond)
	client.MustRun("ALTER TYPE state ADD VALUE 'paid'")
	for _, store := range servers.Stores {
		store.Resume()
	}
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(sqltest.Timeout):
		t.Fatal("the restore has not ended")
	}
	client.Expect("INSERT INTO copies VALUES ('paid'); TABLE copies ORDER BY 1", "INSERT 0 1\nopen\npaid")
}

func TestRestoreOfTableWithSchemaInItsName(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE TABLE "public.z" (id int); INSERT INTO "public.z" VALUES (1)`)
	client.MustRun(`DROP TABLE "public.z"`)
	_, err := Restore(t.Context(), options, Selection{TableName: "public.z"})
	require.NoError(t, err)
	client.Expect(`TABLE "public.z"`, "1")
}

func TestNewNameOfTableCannotBeThatOfEnum(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, "CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (state state)")
	client.MustRun("DROP TABLE orders; DROP TYPE state; CREATE TYPE stage AS ENUM ()")
	for _, name := range []string{"stage", "state"} {
		_, err := Restore(t.Context(), options, Selection{TableName: "orders", NewTableName: name})
		require.ErrorContains(t, err, `type "`+name+`" already exists`)
	}
}

func TestRenamedTableKeepsDefinitionsWithQualifiedColumns(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, "CREATE TABLE orders (total int CHECK (orders.total >= 0)); CREATE INDEX ON orders (total) WHERE orders.total > 100")
	_, err := Restore(t.Context(), options, Selection{TableName: "orders", NewTableName: "copies"})
	require.NoError(t, err)
	client.Expect("INSERT INTO copies VALUES (1)", "INSERT 0 1")
	client.Expect("INSERT INTO copies VALUES (-1)", "ERROR 23514")
	client.Expect("SELECT count(*) FROM pg_indexes WHERE tablename = 'copies' AND indexdef LIKE '%orders%'", "0")
}

func TestRestoredTableKeepsItsConstraintsAndAdvancesAnUnusedSequence(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, `CREATE SEQUENCE ids START 1000; CREATE TABLE customers (id int PRIMARY KEY);
		CREATE TABLE staging (id bigint PRIMARY KEY DEFAULT nextval('ids'), code int CONSTRAINT staging_code UNIQUE CONSTRAINT buyer REFERENCES customers, CONSTRAINT orders_code CHECK (code > 0));
		COMMENT ON CONSTRAINT buyer ON staging IS 'who''s paying'`)
	const constraintQuery = "SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'staging'::regclass ORDER BY 1"
	expected := client.MustRun(constraintQuery)
	client.MustRun("DROP TABLE staging; DROP SEQUENCE ids; CREATE SEQUENCE ids")
	for _, name := range []string{"public.staging", "orders"} {
		_, err := Restore(t.Context(), options, Selection{TableName: "staging", NewTableName: name})
		require.NoError(t, err)
	}
	client.Expect(constraintQuery, expected)
	client.Expect("SELECT count(*) - count(DISTINCT conname) FROM pg_constraint WHERE conrelid = 'orders'::regclass", "0")
	client.Expect("SELECT nextval('ids')", "1000")
}

func TestRestoreOfPublicationWaitsForWriters(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client, writer := sqltest.Connect(t, options.DSN), sqltest.Connect(t, options.DSN)
	client.MustRun("CREATE PUBLICATION shop FOR ALL TABLES")
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("DROP PUBLICATION shop; CREATE TABLE visits (id int)")
	writer.MustRun("BEGIN; INSERT INTO visits VALUES (1)")
	outcome := make(chan error, 1)
	go func() {
		_, err := Restore(t.Context(), options, Selection{})
		outcome <- err
	}()
	client.WaitUntil("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", "t")
	writer.Expect("COMMIT", "COMMIT")
	require.NoError(t, <-outcome)
}

func TestListContinuesAfterAnUnreadableFile(t *testing.T) {
	t.Parallel()
	client, options := backUpNewCluster(t, "CREATE TABLE visits (id int); INSERT INTO visits VALUES (1)")
	client.MustRun("CALL ordex_start_continuous_backup('" + options.Location + "', '1h')")
	_, err := StopContinuous(t.Context(), options)
	require.NoError(t, err)
	for _, pattern := range []string{"files/*/*", "continuous/bases/*/files/*/*"} {
		paths, err := filepath.Glob(filepath.Join(options.Location, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		// Even root cannot open a link to itself.
		require.NoError(t, os.Remove(paths[0]))
		require.NoError(t, os.Symlink(paths[0], paths[0]))
	}
	client.MustRun("TRUNCATE visits")
	_, err = Write(t.Context(), options)
	require.NoError(t, err)
	listing, err := List(t.Context(), options.Location)
	require.NoError(t, err)
	require.Len(t, listing.BackupNames, 1)
	require.Empty(t, listing.Ranges)
	require.Len(t, listing.Warnings, 2)
}
