package memorylimit

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

func startSettlingCluster(t *testing.T, limitBytes int) *cluster.Cluster {
	return clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--memory-limit=", limitBytes), "--settle-delay=1s"}, cluster.RoleMeta: {"--gc-delay=200ms"},
		cluster.RoleGateway: {"--memory-limit=2GiB"},
	}})
}

func importRows(t *testing.T, c *cluster.Cluster, table string, rows []byte) error {
	_, err := importer.Run(t.Context(), importer.Options{DSNs: c.DSNs, Table: table}, importer.Input{
		GetSample: func() []byte { return nil },
		Parts:     []importer.Part{{Open: func(context.Context) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(rows)), nil }}},
	})
	return err
}

func waitUntilSettled(t *testing.T, c *cluster.Cluster) {
	for _, store := range c.Stores {
		require.Eventually(t, func() bool {
			metrics, err := c.FetchMetrics(t.Context(), store)
			return err == nil && metrics["ordex_store_listed_segment_files"] > 0 && metrics["ordex_store_delta_bytes"] == 0
		}, 2*time.Minute, 100*time.Millisecond)
	}
}

func TestSmallestStoreRefusesRowsThatDoNotFit(t *testing.T) {
	t.Parallel()
	c := startSettlingCluster(t, 128<<20)
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text)")
	require.ErrorContains(t, importRows(t, c, "documents", []byte("1\t"+strings.Repeat("x", 3_500_000))), "row is too big for the smallest --memory-limit of a store")
	err := owner.Exec(t.Context(), "INSERT INTO documents VALUES (1, repeat('x', 3500000))").Close()
	require.Equal(t, pgerrcode.ProgramLimitExceeded, sqltest.GetCode(err), err)
	owner.Expect("INSERT INTO documents VALUES (1, repeat('x', 2700000))", "INSERT 0 1")
}

func TestSmallStoreStaysWithinItsLimitWithTheWidestRows(t *testing.T) {
	t.Parallel()
	const limitBytes, rowBytes, rowCount, clientCount = 160 << 20, 4_190_000, 16, 8
	c := startSettlingCluster(t, limitBytes)
	buildContent := func(id int) []byte {
		content := make([]byte, rowBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(content)
		return content
	}
	runForEachRow := func(run func(client *sqltest.Client, id int)) {
		var clients sync.WaitGroup
		for firstID := range clientCount {
			client := sqltest.Connect(t, c.DSNs[0])
			client.MustRun("SET ordex.query_memory_budget = '64MB'")
			clients.Go(func() {
				for id := firstID; id < rowCount; id += clientCount {
					run(client, id)
				}
			})
		}
		clients.Wait()
	}
	verifyRows := func(table string) {
		runForEachRow(func(client *sqltest.Client, id int) {
			assert.Equal(t, fmt.Sprintf("%x", md5.Sum(buildContent(id))), client.Run(fmt.Sprintf("SELECT md5(content) FROM %s WHERE id <= %d ORDER BY id DESC LIMIT 1", table, id)))
		})
	}
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun(fmt.Sprintf(`CREATE TABLE documents (id int PRIMARY KEY, revision int, content bytea) WITH (split_count = 4, split_min = 0, split_max = %d);
		CREATE TABLE imported (id int PRIMARY KEY, content bytea); CREATE TABLE orders (id int PRIMARY KEY, note text)`, rowCount))
	owner.MustRun("INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 600000) n")
	runForEachRow(func(client *sqltest.Client, id int) {
		assert.NoError(t, client.ExecParams(t.Context(), fmt.Sprintf("INSERT INTO documents VALUES (%d, 0, $1)", id), [][]byte{buildContent(id)}, nil, []int16{1}, nil).Read().Err)
	})
	verifyRows("documents")

	c.Stores[1].Pause()
	runForEachRow(func(client *sqltest.Client, id int) {
		assert.Equal(t, "UPDATE 1", client.Run(fmt.Sprint("UPDATE documents SET revision = 1 WHERE id = ", id)))
	})
	c.Stores[1].Resume()
	client, err := admin.Open(c.ClientConfig)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.WaitUntilHealthy(t.Context()))
	require.NoError(t, client.Scatter(t.Context(), "documents", nil))
	waitUntilSettled(t, c)

	options := backup.Options{DSN: c.DSNs[0], Location: t.TempDir()}
	_, err = backup.Write(t.Context(), options)
	require.NoError(t, err)
	_, err = backup.Restore(t.Context(), options, backup.Selection{TableName: "documents", NewTableName: "restored"})
	require.NoError(t, err)
	verifyRows("restored")

	var rows []byte
	for _, id := range rand.New(rand.NewPCG(1, 1)).Perm(2 * rowCount) {
		rows = fmt.Appendf(rows, "%d\t\\\\x%x\n", id, buildContent(id))
	}
	require.NoError(t, importRows(t, c, "imported", rows))
	verifyRows("imported")
	assertStoresStayedWithin(t, c, limitBytes)
}

// Only a dump can hold rows above encoding.MaxValueBytes.
func TestDumpedRowsNeedAMemoryLimitThatHoldsThem(t *testing.T) {
	t.Parallel()
	const limitBytes = 256 << 20
	c := startSettlingCluster(t, limitBytes)
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); SET ordex.dump_mode = on")
	copyRows := func(rowCount, rowBytes int) error {
		var rows []io.Reader
		body := strings.Repeat("x", rowBytes) + "\n"
		for id := range rowCount {
			rows = append(rows, strings.NewReader(fmt.Sprint(id, "\t")), strings.NewReader(body))
		}
		_, err := owner.CopyFrom(t.Context(), io.MultiReader(rows...), "COPY documents FROM STDIN")
		return err
	}
	err := copyRows(1, 12<<20)
	require.Equal(t, pgerrcode.ProgramLimitExceeded, sqltest.GetCode(err))
	require.ErrorContains(t, err, "--memory-limit")
	require.NoError(t, copyRows(24, 7_900_000))
	waitUntilSettled(t, c)
	assertStoresStayedWithin(t, c, limitBytes)

	// The store knows the rows from its own files, and its empty replacement from meta.
	store := c.Stores[0]
	store.Command = append(store.Command, "--memory-limit=128MiB")
	isStartRefused := func() bool {
		store.Terminate()
		assert.NoError(t, os.Truncate(store.LogPath, 0))
		assert.NoError(t, store.Start())
		return c.WaitUntilReady(t.Context(), store) != nil &&
			strings.Contains(cluster.ReadLogExcerpt(store.LogPath), "--memory-limit is 128 MiB, but the cluster has a row of at least")
	}
	require.True(t, isStartRefused())
	require.NoError(t, os.RemoveAll(store.DataDirectory))
	// Meta learns of the other stores' files with their next heartbeats.
	require.Eventually(t, isStartRefused, sqltest.Timeout, time.Second)
	store.Command = store.Command[:len(store.Command)-1]
	require.NoError(t, store.Start())
	require.NoError(t, c.WaitUntilReady(t.Context(), store))
}
