package migrate

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync"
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
