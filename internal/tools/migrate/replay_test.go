package migrate

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestChecksAreNotJudgedAgain(t *testing.T) {
	f := newFixture(t, `CREATE TABLE reservations (id int PRIMARY KEY, expires_at timestamptz CONSTRAINT is_open CHECK (expires_at >= now()),
			created_on date CONSTRAINT is_past CHECK (created_on <= current_date + 1));
		COMMENT ON CONSTRAINT is_open ON reservations IS 'open'; INSERT INTO reservations VALUES (1, now(), current_date);
		CREATE TABLE counts (quantity int); INSERT INTO counts VALUES (-1), (-1); ALTER TABLE counts ADD CONSTRAINT is_positive CHECK (quantity > 0) NOT VALID`)
	f.startFollowing()
	f.source.MustRun("INSERT INTO reservations VALUES (2, now()); DELETE FROM counts WHERE ctid = '(0,1)'")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE reservations", "TABLE counts")
	f.target.Expect("SELECT conname, convalidated, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE contype = 'c' ORDER BY 1",
		"is_open|f|open\nis_past|t|NULL\nis_positive|f|NULL")
	f.target.Expect("INSERT INTO reservations VALUES (3, '2000-01-01')", "ERROR 23514")
}

func TestTransactionIsNotDividedWithinDeferrableKey(t *testing.T) {
	f := newFixture(t, fmt.Sprintf(smallSchema+`; CREATE TABLE rankings (id int PRIMARY KEY, position int UNIQUE DEFERRABLE);
		INSERT INTO rankings SELECT n, n FROM generate_series(1, %d) n;
		CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, name text); INSERT INTO seats VALUES (1, 'a'), (2, 'b')`, maxBatchBytes/changeOverheadBytes+10))
	f.startFollowing()
	f.source.MustRun("UPDATE seats SET id = 2 WHERE name = 'a'; TRUNCATE log; UPDATE rankings SET position = position + 1; UPDATE seats SET id = 1 WHERE name = 'b'")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("SELECT count(*), min(position - id), max(position - id) FROM rankings", "TABLE seats", "TABLE log")
}

func TestDividedTransactionStagesRowsWithDeferrableKey(t *testing.T) {
	f := newFixture(t, `CREATE TABLE filler (body text); CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, name text);
		CREATE TABLE pages (id int, book int, position int, body text, PRIMARY KEY (id, book), UNIQUE (book, position) INITIALLY DEFERRED) PARTITION BY LIST (book);
		CREATE TABLE pages_1 PARTITION OF pages FOR VALUES IN (1); CREATE TABLE pages_2 PARTITION OF pages FOR VALUES IN (2); ALTER TABLE pages ALTER body SET STORAGE EXTERNAL;
		INSERT INTO pages SELECT n, 1, n, repeat(n::text, 9000) FROM generate_series(1, 4) n; INSERT INTO seats VALUES (1, 'a'), (2, 'a'), (3, 'c')`)
	var stagingCount atomic.Int64
	f.options.TargetDSNs[0] = startProxy(t, f.options.TargetDSNs[0], func(client, server net.Conn, _ *sync.WaitGroup) {
		_, _ = io.Copy(hookWriter{server, "CREATE TABLE ordex_migration.staging", func() { stagingCount.Add(1) }}, client)
	})
	f.startFollowing()
	divide := fmt.Sprintf("; INSERT INTO filler SELECT repeat('x', 1 << 20) FROM generate_series(0, %d); TRUNCATE filler;", maxBatchBytes>>20)
	f.source.MustRun(`INSERT INTO pages VALUES (5, 2, 1); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED;
		UPDATE pages SET position = 2 WHERE id = 1; UPDATE seats SET id = 2 WHERE id = 1` + divide + `
		TRUNCATE pages_2; UPDATE pages SET id = 6 WHERE id = 1; DELETE FROM pages WHERE id = 3; UPDATE seats SET id = 3 WHERE ctid = '(0,2)'` + divide + `
		UPDATE pages SET position = 1 WHERE id = 2; UPDATE seats SET id = 1 WHERE name = 'c'`)
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("SELECT id, book, position, md5(body) FROM pages", "TABLE seats")
	assert.Positive(t, stagingCount.Load())
	f.target.Expect("SELECT count(*) FROM pg_class WHERE relname ~ '^staging'", "0")
}

func TestMaintenanceIsToldFromRewriteOfValues(t *testing.T) {
	schema := smallSchema + "; ALTER TABLE orders ADD is_paid boolean DEFAULT false"
	t.Run("maintenance", func(t *testing.T) {
		f := newFixture(t, schema)
		start := f.startFollowing()
		f.source.MustRun("VACUUM FULL orders")
		f.source.MustRun("ALTER TABLE log ALTER line SET STATISTICS 5; TRUNCATE log; DELETE FROM orders WHERE id = 1")
		require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
		require.NoError(t, start.wait())
		f.assertEqualResults("TABLE orders", "TABLE log")
	})
	t.Run("hidden_rewrite", func(t *testing.T) {
		f := newFixture(t, schema)
		f.copyAndStop()
		f.source.MustRun("ALTER TABLE orders ALTER is_paid TYPE boolean USING NOT is_paid")
		f.source.MustRun("ALTER TABLE orders ALTER is_paid SET STATISTICS 5")
		f.startFollowing()
		require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "the source has rewritten table public.orders")
		f.source.Expect("DELETE FROM log", "DELETE 2")
	})
}

func TestTableThatIsAlwaysTruncatedIsCopiedAndVerified(t *testing.T) {
	f := newFixture(t, "CREATE TABLE queue (id serial PRIMARY KEY)")
	// Unless the table is locked, it is truncated between each snapshot and its read.
	writer := sqltest.Connect(t, f.options.SourceDSN)
	var mutex sync.Mutex
	truncate := func() {
		mutex.Lock()
		defer mutex.Unlock()
		writer.Run("SET LOCAL lock_timeout = '10ms'; TRUNCATE queue; INSERT INTO queue DEFAULT VALUES")
	}
	f.options.SourceDSN = startProxy(t, f.options.SourceDSN, func(client, server net.Conn, _ *sync.WaitGroup) {
		_, _ = io.Copy(hookWriter{server, "pg_relation_size", truncate}, client)
	})
	f.startFollowing()
	assert.Empty(t, f.listDifferences())
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE queue")
	f.target.Expect("SELECT count(*) FROM queue", "1")
}

// hookWriter calls hook before it writes data that contains text.
type hookWriter struct {
	output io.Writer
	text   string
	hook   func()
}

func (w hookWriter) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(w.text)) {
		w.hook()
	}
	return w.output.Write(data)
}

func TestStagingTableMayBePublished(t *testing.T) {
	f := newFixture(t, "CREATE TABLE filler (body text); CREATE TABLE pages (id int PRIMARY KEY, position int UNIQUE DEFERRABLE); INSERT INTO pages VALUES (1, 1)")
	f.target.MustRun("CREATE PUBLICATION everything FOR ALL TABLES")
	f.startFollowing()
	f.source.MustRun(fmt.Sprintf(`UPDATE pages SET position = 2; INSERT INTO filler SELECT repeat('x', 1 << 20) FROM generate_series(0, %d);
		UPDATE pages SET position = 3`, maxBatchBytes>>20))
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE pages")
}

func TestUnvalidatedNotNullBecomesCheck(t *testing.T) {
	f := newFixture(t, "CREATE TABLE users (email text UNIQUE, visit_count int); INSERT INTO users VALUES (NULL, 1), (NULL, 2), ('a', 3)")
	constraint := "CHECK (email IS NOT NULL)"
	if f.hasSourceVersion(18) {
		constraint = "NOT NULL email"
	}
	f.source.MustRun("ALTER TABLE users ADD CONSTRAINT has_email " + constraint + " NOT VALID; COMMENT ON CONSTRAINT has_email ON users IS 'required'")
	assert.NotContains(t, strings.Join(f.listFindings(), "\n"), SeverityUnsupported)
	f.startFollowing()
	f.source.MustRun("UPDATE users SET email = 'b' WHERE visit_count = 1")
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	f.target.Expect("SELECT conname, convalidated, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE contype = 'c'", "has_email|f|required")
	f.target.Expect("INSERT INTO users VALUES (NULL, 4)", "ERROR 23514")
	f.target.MustRun("UPDATE users SET email = 'c' WHERE visit_count = 2")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults("TABLE users")
}
