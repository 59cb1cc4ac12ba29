package dump

import (
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const schema = `
CREATE TABLE "odd;
name" (id int GENERATED ALWAYS AS IDENTITY (INCREMENT BY 10) PRIMARY KEY, note text DEFAULT ';
' UNIQUE, amount numeric(8, 2) CHECK (amount > 0), data bytea, ratio float8, at timestamptz);
CREATE INDEX odd_by_time ON "odd;
name" (at DESC NULLS LAST) INCLUDE (amount);
INSERT INTO "odd;
name" (note, amount, data, ratio, at) VALUES (DEFAULT, 1.5, '\x00ff', 0.1, now()), ('\.', NULL, '', 'NaN', 'infinity');
CREATE TABLE debits (amount int, padding text REFERENCES "odd;
name" (note) ON DELETE SET NULL);
CREATE TABLE credits (amount int, padding text);
INSERT INTO credits SELECT 0, repeat('x', 1000) FROM generate_series(1, 5000);
CREATE TABLE migrated (id int, obsolete text, size int, raw json DEFAULT '{"a":
"\\"}', body jsonb DEFAULT '[1.0, "\n"]');
INSERT INTO migrated VALUES (1, 'x', 0);
ALTER TABLE migrated DROP obsolete, ALTER id TYPE bigint, ADD CHECK (size > 0) NOT VALID;
ALTER DATABASE ordex SET lock_timeout = '1min'`

func TestDumpAndRestore(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client, writer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	client.MustRun(schema)
	const contentQuery = "SELECT * FROM \"odd;\nname\" ORDER BY id; SELECT count(*) FROM credits WHERE amount = 0; TABLE migrated"
	const indexQuery = "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname"
	expected := client.MustRun(contentQuery + "; " + indexQuery)

	var isDone atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for !isDone.Load() {
			writer.Expect("INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1)", "INSERT 0 1\nINSERT 0 1")
		}
	})
	client.WaitUntil("SELECT count(*) > 0 FROM debits", "t")
	var dump strings.Builder
	rowCount, err := Write(t.Context(), dsn, &dump)
	isDone.Store(true)
	writing.Wait()
	require.NoError(t, err)

	restore := func(dsn, text string) (int64, error) { return Restore(t.Context(), dsn, strings.NewReader(text), 3) }
	client.MustRun("DROP TABLE credits, migrated, \"odd;\nname\" CASCADE")
	_, err = restore(dsn, dump.String())
	require.Equal(t, "42P07", sqltest.GetCode(err))
	client.Expect("SELECT name FROM ordex_tables; DROP TABLE debits", "debits\nDROP TABLE")
	for _, length := range []int{0, dump.Len() / 2, dump.Len() - 1} {
		_, err = restore(dsn, dump.String()[:length])
		require.Error(t, err, "a dump of %d of its %d bytes", length, dump.Len())
		client.Expect("SELECT count(*) FROM ordex_tables", "0")
	}

	verifyRestore := func(t *testing.T, dsn string) {
		restoredRowCount, err := restore(dsn, dump.String())
		require.NoError(t, err)
		require.Equal(t, rowCount, restoredRowCount)
		client := sqltest.Connect(t, dsn)
		client.Expect(contentQuery+"; "+indexQuery, expected)
		client.Expect("SELECT (SELECT sum(amount) FROM debits) = (SELECT sum(amount) FROM credits)", "t")
		// The gateway may have reserved 21, and a dump cannot tell that from a deleted row.
		client.Expect("INSERT INTO \"odd;\nname\" (note) VALUES ('next') RETURNING id IN (21, 31)", "t\nINSERT 0 1")
		client.Expect("INSERT INTO \"odd;\nname\" (note, amount) VALUES ('bad', -1)", "ERROR 23514")
		client.Expect("INSERT INTO debits VALUES (0, 'absent')", "ERROR 23503")
		client.Expect("INSERT INTO migrated VALUES (2, 0)", "ERROR 23514")
	}
	t.Run("into Ordex", func(t *testing.T) { verifyRestore(t, dsn) })
	t.Run("into PostgreSQL", func(t *testing.T) { verifyRestore(t, clustertest.StartPostgres(t, "timezone=UTC").DSN) })
}

func TestRestoreKeepsHashBucketsAndEscrowColumns(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE keyed (id int PRIMARY KEY WITH (hash_buckets = 2), code int UNIQUE WITH (hash_buckets = 3));
		CREATE INDEX ON keyed (code, id) WITH (hash_buckets = 4);
		CREATE TABLE keyless (id int) WITH (hash_buckets = 5);
		ALTER TABLE keyless ALTER id SET (escrow = true);
		INSERT INTO keyed VALUES (1, 2), (3, 4)`)
	var first, second strings.Builder
	_, err := Write(t.Context(), dsn, &first)
	require.NoError(t, err)
	require.Equal(t, 4, strings.Count(first.String(), "hash_buckets"))
	require.Contains(t, first.String(), "SET (escrow = true)")
	client.MustRun("DROP TABLE keyed, keyless")
	_, err = Restore(t.Context(), dsn, strings.NewReader(first.String()), 2)
	require.NoError(t, err)
	_, err = Write(t.Context(), dsn, &second)
	require.NoError(t, err)
	require.Equal(t, first.String(), second.String())
}

func TestRestoredIdentityContinuesAfterDeletedRows(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE "it's" (note text, id bigserial PRIMARY KEY)`)
	client.MustRun(`INSERT INTO "it's" SELECT E'PK\x03\x04' FROM generate_series(1, 5000); DELETE FROM "it's" WHERE id > 1`)
	var dump strings.Builder
	_, err := Write(t.Context(), dsn, &dump)
	require.NoError(t, err)
	client.MustRun(`DROP TABLE "it's"`)
	_, err = Restore(t.Context(), dsn, strings.NewReader(dump.String()), 1)
	require.NoError(t, err)
	client.Expect(`INSERT INTO "it's" VALUES ('next') RETURNING id > 5000`, "t\nINSERT 0 1")
}

func TestRestoreKeepsDatabaseSettings(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("ALTER DATABASE ordex SET default_transaction_isolation = 'repeatable read'")
	var dump strings.Builder
	_, err := Write(t.Context(), dsn, &dump)
	require.NoError(t, err)
	client.MustRun("ALTER DATABASE ordex RESET ALL")
	_, err = Restore(t.Context(), dsn, strings.NewReader(dump.String()[:dump.Len()-1]), 1)
	require.ErrorIs(t, err, errTruncated)
	sqltest.Connect(t, dsn).Expect("SELECT current_setting('transaction_isolation')", "read committed")
	_, err = Restore(t.Context(), dsn, strings.NewReader(dump.String()), 1)
	require.NoError(t, err)
	sqltest.Connect(t, dsn).Expect("SELECT current_setting('transaction_isolation')", "repeatable read")

	client.MustRun("ALTER DATABASE ordex RESET ALL")
	for _, targetDSN := range []string{dsn, clustertest.StartPostgres(t).DSN} {
		binaryDirectory, err := postgres.FindBinaryDirectory()
		require.NoError(t, err)
		psql := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "psql"), "-X", "-v", "ON_ERROR_STOP=1", targetDSN)
		psql.Stdin = strings.NewReader(dump.String())
		output, err := psql.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	sqltest.Connect(t, dsn).Expect("SELECT current_setting('transaction_isolation')", "repeatable read")
}
