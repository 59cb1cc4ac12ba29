package roundtrip

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/backup"
)

func TestMaterializedViewsAndCopiedTablesAreRestored(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	options := backup.Options{DSN: startCluster(t), Location: filepath.Join(directory, "archive")}
	source := sqltest.Connect(t, options.DSN)
	_, err := backup.StartContinuous(t.Context(), options, time.Hour)
	require.NoError(t, err)
	waitForArchive := func() {
		now := continuous.FormatTime(time.Now().UnixMicro())
		require.Eventually(t, func() bool {
			listing, err := backup.List(t.Context(), options.Location)
			return err == nil && len(listing.Ranges) > 0 && listing.Ranges[0].To > now
		}, sqltest.Timeout, 50*time.Millisecond)
	}
	// Everything after the base backup goes through the change log.
	waitForArchive()
	for _, text := range []string{
		`CREATE SCHEMA shop; SET search_path = shop; CREATE TYPE phase AS ENUM ('open', 'paid'); CREATE ROLE readers; CREATE ROLE analyst IN ROLE readers;
		CREATE TABLE orders (id int PRIMARY KEY, state phase, code int UNIQUE NULLS NOT DISTINCT); GRANT SELECT ON orders TO readers;
		INSERT INTO orders SELECT n, (enum_range(NULL::phase))[n % 2 + 1], nullif(n, 100) FROM generate_series(1, 100) n`,
		"CREATE MATERIALIZED VIEW totals AS SELECT state, count(*) FROM orders GROUP BY state",
		"CREATE UNIQUE INDEX ON totals (state)",
		`CREATE VIEW paid AS SELECT count FROM totals WHERE state = 'paid'; CREATE MATERIALIZED VIEW a_copy AS TABLE paid;
		CREATE MATERIALIZED VIEW pending AS TABLE orders WITH NO DATA; COMMENT ON MATERIALIZED VIEW pending IS 'later';
		ALTER MATERIALIZED VIEW totals OWNER TO analyst; GRANT SELECT ON a_copy TO readers; GRANT USAGE ON SCHEMA shop TO readers`,
		"CREATE TABLE archive AS SELECT * FROM orders WHERE id <= 10",
		"WITH moved AS (DELETE FROM orders WHERE id <= 20 RETURNING *) INSERT INTO archive SELECT * FROM moved WHERE id > 10",
		"REFRESH MATERIALIZED VIEW totals; REFRESH MATERIALIZED VIEW a_copy",
	} {
		source.MustRun(text)
	}
	waitForArchive()
	_, err = backup.StopContinuous(t.Context(), options)
	require.NoError(t, err)
	dumpPath := filepath.Join(directory, "dump.sql")
	dump, _ := writeDump(t, options.DSN, dumpPath)
	source.MustRun("REVOKE readers FROM analyst")
	deniedDumpPath := filepath.Join(directory, "denied.sql")
	writeDump(t, options.DSN, deniedDumpPath)

	verifyAndDrop := func(dsn string) {
		target := sqltest.Connect(t, dsn)
		target.Expect("SET search_path = shop; TABLE totals ORDER BY 1; TABLE a_copy; SELECT count(*) FROM archive", "SET\nopen|40\npaid|40\n40\n20")
		target.Expect("SELECT matviewname, matviewowner = 'analyst', hasindexes, ispopulated FROM pg_matviews ORDER BY 1", "a_copy|f|f|t\npending|f|f|f\ntotals|t|t|t")
		target.Expect("SELECT obj_description('pending'::regclass, 'pg_class'), has_table_privilege('analyst', 'a_copy', 'SELECT')", "later|t")
		target.Expect("INSERT INTO orders VALUES (1)", "ERROR 23505")
		target.MustRun("INSERT INTO archive VALUES (1); INSERT INTO orders VALUES (1, 'paid', 1); REFRESH MATERIALIZED VIEW CONCURRENTLY totals")
		target.Expect("TABLE paid; DROP TABLE orders", "41\nERROR 2BP01")
		target.MustRun("DROP SCHEMA shop CASCADE; DROP ROLE analyst, readers")
	}
	options.DSN = startCluster(t)
	runCommand(t, "", getBinary(t), "restore", "--dsn", options.DSN, "--file", dumpPath)
	verifyAndDrop(options.DSN)
	_, err = backup.Restore(t.Context(), options, backup.Selection{})
	require.NoError(t, err)
	verifyAndDrop(options.DSN)
	require.Contains(t, runCommand(t, "", getBinary(t), "restore", "--dsn", options.DSN, "--file", deniedDumpPath), "stays unpopulated")
	sqltest.Connect(t, options.DSN).Expect("SELECT count(*) FROM shop.orders; TABLE shop.totals", "80\nERROR 55000")

	postgresDSN := clustertest.StartPostgres(t).DSN
	loadWithPsql(t, postgresDSN, dump)
	verifyAndDrop(postgresDSN)
}
