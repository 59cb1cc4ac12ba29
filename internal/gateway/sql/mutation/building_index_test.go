package mutation_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestDoNothingFollowsOutcomeOfIndexBuild(t *testing.T) {
	c := sqltest.StartCluster(t)
	builder, writer, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	writer.MustRun("SET default_transaction_isolation = 'read committed'")
	for _, test := range []struct{ secondCode, buildResult, insertResult, rowCount string }{
		{"2", "CREATE INDEX", "INSERT 0 1", "3"}, {"1", "ERROR 23505", "INSERT 0 2", "4"},
	} {
		observer.MustRun("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, code int); INSERT INTO items VALUES (1, 1), (2, " + test.secondCode + ")")
		writer.MustRun("BEGIN")
		// With the stores paused, the build stops after it has added the index, and the insert after it has been planned.
		clustertest.PauseStores(t, c)
		var statements sync.WaitGroup
		statements.Go(func() { builder.Expect("CREATE UNIQUE INDEX ON items (code)", test.buildResult) })
		observer.WaitUntil("SELECT building_index_count FROM ordex_tables WHERE name = 'items'", "1")
		statements.Go(func() {
			writer.Expect("INSERT INTO items VALUES (3, 9), (4, 9) ON CONFLICT DO NOTHING", test.insertResult)
		})
		observer.WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'INSERT%'", "1")
		for _, store := range c.Stores {
			store.Resume()
		}
		statements.Wait()
		writer.Expect("COMMIT", "COMMIT")
		observer.Expect("SELECT count(*) FROM items", test.rowCount)
	}
}

func TestAcceptedInsertCommitsBesideIndexBuild(t *testing.T) {
	c := sqltest.StartCluster(t)
	builder, writer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	writer.MustRun("CREATE TABLE items (id int PRIMARY KEY, code int); INSERT INTO items SELECT n, n FROM generate_series(1, 50000) n")
	cancelBuild := "SELECT pg_cancel_backend(" + builder.MustRun("SELECT pg_backend_pid()") + ")"
	for _, test := range []struct{ clause, beforeCommit, buildOutput string }{
		{"ON CONFLICT DO NOTHING", "", "ERROR 23505"}, {"", cancelBuild, "ERROR 57014"},
	} {
		builder.MustRun("DROP INDEX IF EXISTS by_code; DELETE FROM items WHERE id = 0")
		clustertest.PauseStores(t, c)
		getBuildOutput := sync.OnceValue(func() string { return builder.Run("CREATE UNIQUE INDEX by_code ON items (code)") })
		go getBuildOutput()
		writer.WaitUntil("SELECT building_index_count FROM ordex_tables WHERE name = 'items'", "1")
		for _, store := range c.Stores {
			store.Resume()
		}
		// An insert that finds the entry of row 5 waits for the build instead.
		if writer.Run("BEGIN; INSERT INTO items VALUES (0, 5) "+test.clause) != "BEGIN\nINSERT 0 1" {
			writer.MustRun("ROLLBACK")
			require.Equal(t, "CREATE INDEX", getBuildOutput())
			continue
		}
		// The build has added that entry once it waits for the writer.
		writer.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		if test.beforeCommit != "" {
			writer.MustRun(test.beforeCommit)
			getBuildOutput()
		}
		writer.Expect("COMMIT", "COMMIT")
		require.Equal(t, test.buildOutput, getBuildOutput())
	}
}

func TestIndexBuildKeepsNoEntryOfAReplacedRow(t *testing.T) {
	c := sqltest.StartCluster(t)
	builder, writer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	writer.MustRun("CREATE TABLE items (id int PRIMARY KEY, code int); INSERT INTO items SELECT n, n FROM generate_series(1, 50000) n")
	clustertest.PauseStores(t, c)
	getBuildOutput := sync.OnceValue(func() string { return builder.Run("CREATE UNIQUE INDEX ON items (code)") })
	go getBuildOutput()
	writer.WaitUntil("SELECT building_index_count FROM ordex_tables WHERE name = 'items'", "1")
	for _, store := range c.Stores {
		store.Resume()
	}
	// The insert fails if the build has already added the entry of row 5.
	writer.Run("BEGIN; INSERT INTO items VALUES (0, 5); DELETE FROM items WHERE id = 5")
	if writer.TxStatus() == 'T' {
		writer.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
	}
	writer.MustRun("COMMIT")
	require.Contains(t, []string{"CREATE INDEX", "ERROR 23505"}, getBuildOutput())
	writer.Expect("SELECT id FROM items WHERE code = 5", writer.MustRun("SELECT id FROM items WHERE code + 0 = 5"))
}
