package simulation

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// The delays cover each step of the publication's commit on a slow gateway.
func TestPublicationWaitsForWriterOfConcurrentlyCreatedTable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const latency = 10 * time.Millisecond
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query("CREATE TABLE orders (id int)")
		a.query("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
		writer, err := openSession(a.gateways[0], nil)
		require.NoError(t, err)
		defer writer.close()
		write := func(sql string) {
			_, err := writer.send(simpleQuery, sql)
			require.NoError(t, err, sql)
		}
		a.network.SlowDown(a.gateways[1].address, latency)
		publishedCount := 0
		for delay := time.Duration(0); publishedCount < 5; delay += latency {
			a.query("DROP PUBLICATION IF EXISTS shop; DROP TABLE IF EXISTS visits")
			published := make(chan struct{})
			go func() {
				defer close(published)
				_, err := sendQuery(a.gateways[1], "CREATE PUBLICATION shop FOR ALL TABLES")
				assert.NoError(t, err)
			}()
			time.Sleep(delay)
			write("CREATE TABLE visits (id int PRIMARY KEY)")
			write("BEGIN; INSERT INTO visits VALUES (1)")
			expectedCount := 0
			select {
			case <-published:
				write("INSERT INTO orders VALUES (1)")
				expectedCount, publishedCount = 2, publishedCount+1
			case <-time.After(time.Second):
			}
			write("COMMIT")
			<-published
			require.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), fmt.Sprint(a.query(`SELECT count(*) FROM
				pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop') WHERE encode(data, 'hex') LIKE '49%'`)), delay)
		}
	})
}

// The publication takes no lock of such a table, and the writer's gateway learns of its commit a second later.
func TestWriterOfMovedOrNewTableNoticesPublication(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
		writer, err := openSession(a.gateways[1], nil)
		require.NoError(t, err)
		defer writer.close()
		const fixed, move = "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO orders VALUES (1); ", "ALTER TABLE visits SET SCHEMA app; "
		for _, test := range []struct {
			before, after, expectedCode string
			expectedCount               int
		}{
			{fixed + move + "INSERT INTO app.visits VALUES (2)", "INSERT INTO app.visits VALUES (3)", "40001", 0},
			{fixed + move, "TRUNCATE app.visits", "40001", 0},
			{fixed + move, "DELETE FROM app.visits", "40001", 0},
			{fixed + "CREATE TABLE app.added (id int); INSERT INTO app.added VALUES (2)", "INSERT INTO app.added VALUES (3)", "40001", 0},
			{"BEGIN; " + move + "INSERT INTO app.visits VALUES (2)", "INSERT INTO app.visits VALUES (3)", "", 1},
			{"BEGIN; UPDATE visits SET id = 2; " + move, "COMMIT", "", 0},
		} {
			a.query(`DROP PUBLICATION IF EXISTS shop; DROP SCHEMA IF EXISTS app CASCADE; DROP TABLE IF EXISTS orders, visits; CREATE SCHEMA app;
				CREATE TABLE orders (id int); CREATE TABLE visits (id int); INSERT INTO visits VALUES (1); CREATE PUBLICATION shop FOR TABLE orders`)
			_, err := writer.send(simpleQuery, test.before)
			require.NoError(t, err, test)
			a.network.HoldLink(Link{a.metas[0].address, a.gateways[1].address}, time.Second)
			a.query("ALTER PUBLICATION shop ADD TABLES IN SCHEMA app")
			if _, err = writer.send(simpleQuery, test.after); test.expectedCode == "" {
				require.NoError(t, err, test)
			} else {
				require.True(t, sqlerror.HasCode(err, test.expectedCode), "%v: %v", test, err)
			}
			_, err = writer.send(simpleQuery, "COMMIT")
			require.NoError(t, err, test)
			require.Equal(t, fmt.Sprintf("[[%d]]", test.expectedCount), fmt.Sprint(a.query(`SELECT count(*) FROM
				pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop') WHERE encode(data, 'hex') ~ '^(49|55)'`)), test)
		}
	})
}

// The descriptors of all tables can exceed the size limit of a commit.
func TestPublicationChangeStoresNoTable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query("CREATE TABLE orders (id int)")
		node, err := transport.NewNode(transport.Config{Network: a.network.Attach("observer"), MetaAddresses: a.metaAddresses})
		require.NoError(t, err)
		defer node.Close()
		client, err := kv.Open(t.Context(), node, kv.Config{DisableHotCache: true})
		require.NoError(t, err)
		defer client.Close()
		listTables := func() []*metapb.Table {
			view, err := client.RefreshView(t.Context())
			require.NoError(t, err)
			return slices.DeleteFunc(slices.Clone(view.Catalog.Tables), func(table *metapb.Table) bool { return table.IsObject })
		}
		expectedVersion := listTables()[0].Version
		for _, sql := range []string{"CREATE PUBLICATION shop FOR ALL TABLES", "ALTER PUBLICATION shop SET (publish = 'insert')", "DROP PUBLICATION shop"} {
			a.query(sql)
			require.Equal(t, expectedVersion, listTables()[0].Version, sql)
		}
	})
}

func TestPublicationCommitsBesideChangesOfOtherObjects(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query("CREATE TABLE orders (id int)")
		a.network.SlowDown(a.gateways[1].address, 10*time.Millisecond)
		var isPublished atomic.Bool
		go func() {
			defer isPublished.Store(true)
			_, err := sendQuery(a.gateways[1], "BEGIN; CREATE PUBLICATION shop FOR ALL TABLES; COMMIT")
			assert.NoError(t, err)
		}()
		for index := 0; !isPublished.Load(); index++ {
			require.Less(t, index, 1000)
			a.query(fmt.Sprint("CREATE ROLE role_", index))
		}
	})
}
