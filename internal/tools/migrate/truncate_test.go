package migrate

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestTruncationSurvivesLostCommitsAndVerify(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE TABLE queue (order_id int REFERENCES orders); INSERT INTO queue VALUES (1), (1)")
	proxy, options := startCommitProxy(t, f.options.TargetDSNs[0]), f.options
	options.TargetDSNs = []string{proxy.dsn}
	require.ErrorIs(t, f.startUntil(options, "The copy is complete").stop(), context.Canceled)
	f.source.MustRun("TRUNCATE queue; INSERT INTO queue VALUES (2), (2); INSERT INTO log VALUES ('once')")
	proxy.faultCount.Store(4)
	f.startUntil(options, "Following")
	f.target.WaitUntil("SELECT sum(order_id) FROM queue", "4")

	// The tables are compared in order, so this TRUNCATE lies between the snapshot and the scan.
	f.options.ConnectionCount = 1
	f.options = withHook(f.options, "Compared public.log", func() {
		assert.NotContains(t, f.source.Run("TRUNCATE queue; INSERT INTO queue VALUES (3)"), "ERROR")
	})
	assert.Empty(t, f.listDifferences())
	f.target.Expect("TABLE queue", "3")
}

func TestPartitionsAreDetachedAndTruncated(t *testing.T) {
	f, collation := newFixture(t, "SELECT"), `"en-x-icu"`
	if f.source.MustRun("SELECT to_regcollation('"+collation+"') IS NULL") == "t" {
		collation = "ucs_basic" // The server lacks ICU.
	}
	f.source.MustRun(`CREATE TABLE names (name text COLLATE "C" PRIMARY KEY) PARTITION BY RANGE (name);
		CREATE TABLE names_low PARTITION OF names FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE names_other PARTITION OF names DEFAULT;
		CREATE TABLE words (word text) PARTITION BY RANGE (word COLLATE ` + collation + `);
		CREATE TABLE words_low PARTITION OF words FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE words_other PARTITION OF words DEFAULT;
		INSERT INTO names VALUES ('a'), ('Z'), ('z'); INSERT INTO words TABLE names`)
	require.ErrorIs(t, f.startUntil(f.options, "The copy is complete").stop(), context.Canceled)
	f.source.MustRun("ALTER TABLE names DETACH PARTITION names_other")
	f.source.MustRun("DELETE FROM names_other; INSERT INTO names_other VALUES ('y')")
	f.source.MustRun("ALTER TABLE names ATTACH PARTITION names_other DEFAULT; TRUNCATE names_low")
	start := f.startFollowing()
	assert.Empty(t, f.listDifferences())
	f.target.Expect("TABLE names", "y")

	f.source.MustRun("TRUNCATE words_low")
	assert.ErrorContains(t, start.wait(), "public.words_low, whose bounds need a collation")
	f.target.Expect("SELECT count(*) FROM words", "3")
}

func TestTruncationKeepsReferencingRows(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE TABLE lines (order_id int CONSTRAINT lines_order REFERENCES orders ON DELETE CASCADE); INSERT INTO lines VALUES (1)")
	f.startFollowing()
	f.source.MustRun(`ALTER TABLE lines DROP CONSTRAINT lines_order; TRUNCATE orders, log; INSERT INTO orders VALUES (1);
		ALTER TABLE lines ADD CONSTRAINT lines_order FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE`)
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE lines", "TABLE orders", "TABLE log")
}

func TestPartitionBoundsInOtherEncodingAreNotEvaluated(t *testing.T) {
	f := newFixture(t, "CREATE DATABASE shop TEMPLATE template0 ENCODING 'WIN1251'")
	f.options.SourceDSN = strings.Replace(f.options.SourceDSN, "/postgres?", "/shop?", 1)
	f.source = sqltest.Connect(t, f.options.SourceDSN)
	f.source.MustRun(`CREATE TABLE words (word text) PARTITION BY RANGE (word); CREATE TABLE words_high PARTITION OF words FOR VALUES FROM (U&'\043C') TO (MAXVALUE);
		CREATE TABLE words_low PARTITION OF words DEFAULT; INSERT INTO words VALUES (U&'\0451')`)
	start := f.startFollowing()
	f.source.MustRun("TRUNCATE words_high")
	assert.ErrorContains(t, start.wait(), "whose bounds need a collation or an encoding")
	f.target.Expect("SELECT count(*) FROM words", "1")
}

func TestTemporarilyRenamedColumnsKeepTheirValues(t *testing.T) {
	f := newFixture(t, "CREATE TABLE pairs (id int PRIMARY KEY, a text, b text)")
	f.startFollowing()
	const swapNames = "ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a; ALTER TABLE pairs RENAME c TO b;"
	f.source.MustRun(swapNames + "INSERT INTO pairs VALUES (1, 'a', 'b');" + swapNames)
	f.target.WaitUntil("SELECT count(*) FROM pairs", "1")
	f.source.MustRun("ALTER TABLE pairs RENAME a TO c; INSERT INTO pairs VALUES (2, 'a', 'b'); ALTER TABLE pairs RENAME c TO a")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE pairs")
}

func TestTruncationsOfBatchAreMerged(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE TABLE events (id int PRIMARY KEY, state int) PARTITION BY RANGE (id);
		CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE events_other PARTITION OF events DEFAULT;
		INSERT INTO events SELECT generate_series(0, 19), 0`)
	var truncationCount atomic.Int64
	f.options.TargetDSNs = []string{startProxy(t, f.options.TargetDSNs[0], func(client, server net.Conn, _ *sync.WaitGroup) {
		_, _ = io.Copy(hookWriter{server, "SAVEPOINT truncation", func() { truncationCount.Add(1) }}, client)
	})}
	f.startFollowing()
	f.source.MustRun(strings.Repeat(`UPDATE events SET state = state + 1; DELETE FROM events WHERE id IN (3, 13); UPDATE events SET id = 30 WHERE id = 4; DELETE FROM log;
		TRUNCATE events_low, log; INSERT INTO events VALUES (2, 0), (3, 0); INSERT INTO log VALUES ('a'), ('a');`, 20))
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.assertEqualResults("TABLE events", "TABLE log")
	// The batch may be retried.
	assert.Positive(t, truncationCount.Load())
	assert.Less(t, truncationCount.Load(), int64(20))
}

func TestTruncationThatDependsOnLocaleFailsCutover(t *testing.T) {
	t.Parallel()
	dsn := clustertest.StartPostgres(t, sourceServerSettings...).DSN
	if server := sqltest.Connect(t, dsn); strings.Contains(server.Run("CREATE DATABASE plain TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C'"), "ERROR 42601") {
		server.MustRun("CREATE DATABASE plain TEMPLATE template0 LOCALE 'C'") // PostgreSQL 14 has only that provider.
	}
	f := newFixtureWithSource(t, dsn+"&dbname=plain", `CREATE TABLE words (name text) PARTITION BY LIST (lower(name));
		CREATE TABLE words_e PARTITION OF words FOR VALUES IN ('é'); CREATE TABLE words_other PARTITION OF words DEFAULT; INSERT INTO words VALUES ('é'), ('É')`)
	f.startFollowing()
	f.source.MustRun("TRUNCATE words_e")
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "row (name)=(É) is missing in Ordex")
}
