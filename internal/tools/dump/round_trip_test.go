package dump

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// dumpAndRestore dumps the database, runs dropStatements and restores the dump, which it returns.
func dumpAndRestore(t *testing.T, dsn, dropStatements string) string {
	dump := writeDump(t, dsn)
	sqltest.Connect(t, dsn).MustRun(dropStatements)
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 8)
	require.NoError(t, err)
	return dump
}

func TestEnumsOfSameNameAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).MustRun(`CREATE SCHEMA billing; CREATE TYPE status AS ENUM ('open', 'closed'); CREATE TYPE billing.status AS ENUM ('due');
		CREATE TABLE orders (id int, status status DEFAULT 'open'::status CHECK (status <> 'closed'::status),
			payment billing.status DEFAULT 'due'::billing.status);
		CREATE INDEX ON orders (id) WHERE status = 'open'::status;
		CREATE TABLE invoices (payment billing.status, status status DEFAULT 'open'::status)`)
	dump := dumpAndRestore(t, dsn, "DROP TABLE orders, invoices; DROP TYPE status; DROP SCHEMA billing CASCADE")
	require.Equal(t, dump, writeDump(t, dsn))
}

func TestEnumsRenamedToBuiltInNamesAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA school; CREATE TYPE grade AS ENUM ('a'); CREATE TYPE school.term AS ENUM ('spring');
		CREATE TABLE results (grade grade DEFAULT 'a'::grade CHECK (grade = 'a'::grade), term school.term DEFAULT 'spring');
		ALTER TYPE grade RENAME TO text; ALTER SCHEMA school RENAME TO serial4`)
	dumpAndRestore(t, dsn, "DROP TABLE results; DROP TYPE public.text; DROP SCHEMA serial4 CASCADE")
	client.Expect("INSERT INTO results DEFAULT VALUES RETURNING grade = 'a' AND term = 'spring'", "t\nINSERT 0 1")
}

func TestLargeRowsAreRestoredOnSmallGateway(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0]
	const rowCount = 12
	dump := headerLine + "CREATE TABLE files (content bytea);\nCOPY files" + copySuffix +
		strings.Repeat(`\\x`+strings.Repeat("ab", 4_000_000)+"\n", rowCount) + endOfDataLine + fmt.Sprintf(trailerFormat, rowCount)
	restoredRowCount, err := Restore(t.Context(), dsn, strings.NewReader(dump), 8)
	require.NoError(t, err)
	require.EqualValues(t, rowCount, restoredRowCount)
}

func TestSerialColumnsSurviveRepeatedRestores(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id serial, number serial); ALTER SEQUENCE orders_number_seq START 10 RESTART INCREMENT 10;
		CREATE ROLE application; GRANT INSERT ON orders TO application`)
	for range 2 {
		dumpAndRestore(t, dsn, "DROP TABLE orders")
	}
	client.MustRun("SET ROLE application; INSERT INTO orders DEFAULT VALUES; RESET ROLE")
	client.Expect("SELECT number % 10 FROM orders", "0")
}

func TestDumpIgnoresDefaultRoleOfSuperuser(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).MustRun("CREATE USER application PASSWORD 'secret'; ALTER DATABASE ordex SET role = application")
	require.Contains(t, writeDump(t, dsn), "CREATE ROLE application LOGIN PASSWORD")
}

func TestClockLiteralsOfLegacyDumpKeepAdvancing(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	definitions := `CREATE TABLE events (created_at timestamptz DEFAULT ('now'), label text DEFAULT ('now'), seen_at timestamptz CHECK (seen_at <= 'now'));
ALTER TABLE events ADD CONSTRAINT is_past CHECK (created_at <= 'now') NOT VALID;
CREATE VIEW clock AS SELECT 'now'::timestamptz AS read_at, 'today' AS label;
` + fmt.Sprintf(trailerFormat, 0)
	restoreAndCheck := func(dump string) {
		_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 3)
		require.NoError(t, err)
		client.Expect("INSERT INTO events (seen_at) VALUES (now())", "INSERT 0 1")
		client.Expect("SELECT read_at = now() AND label = 'today' FROM clock", "t")
		client.Expect("SELECT count(*) FROM events WHERE created_at <> seen_at OR label <> 'now'", "0")
	}
	const dropStatements = "DROP TABLE events; DROP VIEW clock"
	restoreAndCheck(headerLine + definitions)
	secondDump := writeDump(t, dsn)
	client.MustRun(dropStatements)
	restoreAndCheck(secondDump)
	client.MustRun(dropStatements)
	// This build's dump of an older cluster has the same definitions.
	restoreAndCheck(headerLine + sessionStatements + definitions)
}
