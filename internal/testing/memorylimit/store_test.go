package memorylimit

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestStoreStaysWithinItsLimitWithLargeRows(t *testing.T) {
	t.Run("default caches", func(t *testing.T) { readLargeRows(t) })
	t.Run("small caches", func(t *testing.T) { readLargeRows(t, "--cache-size=32MiB") })
}

func readLargeRows(t *testing.T, storeFlags ...string) {
	const limitBytes, rowCount, clientCount = 384 << 20, 16, 128
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: append(storeFlags, fmt.Sprint("--memory-limit=", limitBytes)),
	}})
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text)")
	for id := range rowCount {
		owner.MustRun(fmt.Sprintf("INSERT INTO documents VALUES (%d, repeat('x', 3200000))", id))
	}
	var clients sync.WaitGroup
	connected := make(chan struct{})
	for index := range clientCount {
		client := sqltest.Connect(t, c.DSNs[0])
		clients.Go(func() {
			<-connected
			assert.NoError(t, client.Exec(t.Context(), fmt.Sprintf("SELECT body FROM documents WHERE id >= %d ORDER BY id LIMIT 2", index%rowCount)).Close())
		})
	}
	close(connected)
	clients.Wait()
	assertStoresStayedWithin(t, c, limitBytes)
}

// Each transaction and each group stays below its own limit of intents in memory.
func TestStoreStaysWithinItsLimitWithOpenTransactions(t *testing.T) {
	const limitBytes, transactionCount, statementCount, rowCount = 256 << 20, 24, 5, 200
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--memory-limit=", limitBytes)},
	}})
	clients := make([]*sqltest.Client, transactionCount)
	for index := range clients {
		clients[index] = sqltest.Connect(t, c.DSNs[0])
		clients[index].MustRun(fmt.Sprintf("CREATE TABLE documents%d (id int PRIMARY KEY, body text)", index))
	}
	for index, client := range clients {
		client.MustRun("BEGIN")
		for statement := range statementCount {
			client.MustRun(fmt.Sprintf("INSERT INTO documents%d SELECT %d + n, repeat('x', 10000) FROM generate_series(1, %d) n", index, statement*rowCount, rowCount))
		}
	}
	for index, client := range clients {
		client.MustRun("COMMIT")
		result := client.ExecParams(t.Context(), fmt.Sprintf("SELECT count(*) FROM documents%d", index), nil, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, fmt.Sprint(statementCount*rowCount), string(result.Rows[0][0]))
	}
	assertStoresStayedWithin(t, c, limitBytes)
}

func TestStoreStaysWithinItsLimitWithFullCacheAndBulkUpdate(t *testing.T) {
	const limitBytes = 200 << 20
	const documentCount, documentBytes = 50_000, 2400
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--memory-limit=", limitBytes), "--row-cache-percent=0"},
	}})
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE events (id int PRIMARY KEY, body text) WITH (hash_buckets = 4)")
	var rows []byte
	random, body := rand.NewChaCha8([32]byte{}), make([]byte, documentBytes)
	for id := range documentCount {
		_, _ = random.Read(body)
		rows = fmt.Appendf(rows, "%d\t%s\n", id, base64.StdEncoding.EncodeToString(body))
	}
	require.NoError(t, importRows(t, c, "documents", rows))
	owner.Expect("SELECT min(length(body)) FROM documents", fmt.Sprint(base64.StdEncoding.EncodedLen(documentBytes)))
	owner.MustRun("INSERT INTO events SELECT n, md5(n::text) FROM generate_series(1, 1000000) n")
	owner.MustRun("UPDATE events SET body = body || body")
	assertStoresStayedWithin(t, c, limitBytes)
}

func assertStoresStayedWithin(t *testing.T, c *cluster.Cluster, limitBytes uint64) {
	for _, store := range c.Stores {
		peakBytes := readPeakResidentBytes(t, store)
		t.Logf("%s had a peak resident size of %d MiB", store.Name, peakBytes>>20)
		assert.Less(t, peakBytes, limitBytes)
	}
}

func readPeakResidentBytes(t *testing.T, server *cluster.Process) uint64 {
	process, err := procfs.NewProc(server.GetPID())
	if !assert.NoError(t, err) {
		return 0
	}
	status, err := process.NewStatus()
	assert.NoError(t, err)
	return status.VmHWM
}
