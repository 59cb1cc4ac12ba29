package upgrade

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// loadedCluster starts with the binary of cluster version 2, and has writers that run until the test ends.
type loadedCluster struct {
	*cluster.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	// Each writer commits the numbers from 0 in order, and acknowledgedCounts has how many it knows of.
	acknowledgedCounts [writerCount]atomic.Int64
	roundCount         int
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	t.Parallel()
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Version2Commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 3, StoreCount: 3, GatewayCount: 2, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--memory-limit=512MiB", "--settle-delay=1s"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	client := sqltest.Connect(t, c.DSNs[0])
	for _, statement := range setupStatements {
		client.MustRun(statement)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() { c.runWriter(ctx, writer) })
	}
	t.Cleanup(func() {
		cancel()
		writers.Wait()
	})
	return c
}

// runWriter repeats each transfer until it is acknowledged. Its key keeps a repeat from taking effect twice.
func (c *loadedCluster) runWriter(ctx context.Context, writer int) {
	for range wait.Tick(ctx, 20*time.Millisecond) {
		connection, err := pgconn.Connect(ctx, c.DSNs[writer%len(c.DSNs)])
		if err != nil {
			continue
		}
		for range wait.Tick(ctx, 20*time.Millisecond) {
			err := connection.Exec(ctx, fmt.Sprintf(`INSERT INTO transfers VALUES (%d, %d, 'paid');
				UPDATE accounts SET balance = balance - 1 WHERE id = %[1]d; UPDATE accounts SET balance = balance + 1 WHERE id = 9`,
				writer, c.acknowledgedCounts[writer].Load())).Close()
			if err != nil && sqltest.GetCode(err) != "23505" {
				break
			}
			c.acknowledgedCounts[writer].Add(1)
		}
		_ = connection.Close(ctx)
	}
}

func (c *loadedCluster) waitUntilHealthy() {
	require.NoError(c.t, c.StartProcesses(c.t.Context()))
	client, err := admin.Open(c.ClientConfig)
	require.NoError(c.t, err)
	defer client.Close()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, err := client.GetStatus(c.t.Context())
		require.NoError(t, err)
		require.Zero(t, status.UnderReplicatedGroupCount+status.UnavailableGroupCount)
		for _, member := range status.MetaMembers {
			require.Contains(t, []string{"leader", "follower"}, member.State)
		}
	}, sqltest.Timeout, 100*time.Millisecond)
}

func (c *loadedCluster) restartInTurn(binary string, processes ...*cluster.Process) {
	for _, process := range processes {
		process.Terminate()
		process.Command[0] = binary
		c.waitUntilHealthy()
	}
}

// verify changes schemas and sequences, moves ranges and runs bulk jobs through both gateways, and checks all writes so far.
func (c *loadedCluster) verify(binary string) {
	t := c.t
	t.Helper()
	for _, dsn := range c.DSNs {
		c.roundCount++
		client, name := sqltest.Connect(t, dsn), fmt.Sprint("round_", c.roundCount)
		run := func(text string) string { return client.MustRun(strings.ReplaceAll(text, "@", name)) }
		run("CREATE TABLE @ (id serial PRIMARY KEY, day timestamptz CHECK (day > '2020-01-01')); CREATE SEQUENCE @_numbers")
		path := filepath.Join(t.TempDir(), "rows")
		require.NoError(t, os.WriteFile(path, []byte("1\t2024-01-01\n2\t2024-01-02\n"), 0o600))
		runCommand(t, c.DataDirectory, binary, "import", "--dsn", dsn, "--table", name, "--format", "text", path)
		run("CREATE INDEX ON @ (day)")
		run("CREATE VIEW @_view AS SELECT id, count(*) FROM @ GROUP BY id")
		run("SELECT nextval('@_numbers'), setval('@_numbers', 1000), pg_advisory_xact_lock(1)")
		run("INSERT INTO @ (day) VALUES (now())")
		require.Equal(t, "3|1001", run("SELECT count(*), nextval('@_numbers') FROM @_view"))
		run("DROP SEQUENCE @_numbers")
		for round := 1; round <= c.roundCount; round++ {
			client.Expect(fmt.Sprintf("SELECT count(*) FROM round_%d_view", round), "3")
		}
		for writer := range writerCount {
			count := c.acknowledgedCounts[writer].Load()
			require.Eventually(t, func() bool { return c.acknowledgedCounts[writer].Load() > count }, sqltest.Timeout, 10*time.Millisecond)
			client.Expect(fmt.Sprintf(`SELECT count(*) FILTER (WHERE number <= %d), count(*) + (SELECT balance FROM accounts WHERE id = %d)
				FROM transfers WHERE writer = %[2]d`, count, writer), fmt.Sprint(count+1, "|0"))
		}
		client.Expect("SELECT sum(balance), (SELECT count(*) FROM items) FROM accounts", "0|18462")
	}
	runCommand(t, c.DataDirectory, binary, "admin", "scatter", "--data-dir", ".", "--table", "transfers")
	runCommand(t, c.DataDirectory, binary, "admin", "check", "--data-dir", ".")
}

func TestRollingUpgradeIsReversibleUntilItIsActivated(t *testing.T) {
	c := startLoadedCluster(t)
	firstHalf := []*cluster.Process{c.Metas[0], c.Metas[1], c.Stores[0], c.Gateways[0]}
	secondHalf := []*cluster.Process{c.Stores[1], c.Stores[2], c.Metas[2], c.Gateways[1]}
	c.restartInTurn(c.newBinary, firstHalf...)
	c.verify(c.newBinary)
	c.restartInTurn(c.newBinary, secondHalf...)
	c.verify(c.newBinary)

	c.restartInTurn(c.oldBinary, firstHalf...)
	c.verify(c.oldBinary)
	c.restartInTurn(c.oldBinary, secondHalf...)
	c.verify(c.oldBinary)

	c.restartInTurn(c.newBinary, slices.Concat(secondHalf, firstHalf)...)
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	c.verify(c.newBinary)
	store := c.Stores[0]
	store.Terminate()
	store.Command[0] = c.oldBinary
	require.NoError(t, store.Start())
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Metas, func(member *cluster.Process) bool {
			log, _ := os.ReadFile(member.LogPath)
			return strings.Contains(string(log), "the peer implements cluster version 2")
		})
	}, sqltest.Timeout, 100*time.Millisecond)
	_, err := c.Fetch(t.Context(), store, "/ready")
	require.Error(t, err)
	c.restartInTurn(c.newBinary, store)
	c.verify(c.newBinary)
}

func TestDataAndBackupsOfVersion2OpenAfterKill(t *testing.T) {
	c := startLoadedCluster(t)
	const itemsQuery = "SELECT * FROM items ORDER BY added_at DESC"
	expectedItems := sqltest.Connect(t, c.DSNs[0]).MustRun(itemsQuery)
	c.verify(c.oldBinary)
	directory := t.TempDir()
	runCommand(t, directory, c.oldBinary, "backup", "--dsn", c.DSNs[0], "--to", "backup")
	runCommand(t, directory, c.oldBinary, "dump", "--dsn", c.DSNs[0], "--file", "dump")
	sqltest.Connect(t, c.DSNs[0]).MustRun("BEGIN; " + fmt.Sprintf(documentInsert, 10000))
	sqltest.Connect(t, c.DSNs[0]).MustRun(fmt.Sprintf(documentInsert, 0))
	c.KillProcesses()
	for _, process := range c.GetProcesses() {
		process.Command[0] = c.newBinary
	}
	c.waitUntilHealthy()
	c.verify(c.newBinary)
	client := sqltest.Connect(t, c.DSNs[0])
	client.Expect(itemsQuery, expectedItems)
	client.Expect("SELECT count(*), max(id) FROM documents", "2000|1999")

	for _, source := range [][]string{{"--from", "backup"}, {"--file", "dump"}} {
		dsn := sqltest.StartCluster(t).DSNs[0]
		runCommand(t, directory, c.newBinary, "restore", "--dsn", dsn, source[0], source[1])
		client := sqltest.Connect(t, dsn)
		client.Expect(itemsQuery, expectedItems)
		client.Expect("SELECT sum(balance), (SELECT count(*) FROM round_2_view) FROM accounts", "0|3")
		checkItemConstraints(client)
	}
}

// The version is then usually only in the log, since meta has written no checkpoint yet.
func TestOldMetaMemberExitsRightAfterUpgrade(t *testing.T) {
	c := startLoadedCluster(t)
	restartAll := func(binary string) {
		c.KillProcesses()
		for _, process := range c.GetProcesses() {
			process.Command[0] = binary
		}
	}
	restartAll(c.newBinary)
	c.waitUntilHealthy()
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	restartAll(c.oldBinary)
	for _, member := range c.Metas {
		require.NoError(t, member.Start())
	}
	// The members that have not learned of the command's commit may then be left without a leader.
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Metas, func(member *cluster.Process) bool {
			log := cluster.ReadLogExcerpt(member.LogPath)
			return !member.IsRunning() && (strings.Contains(log, "written by a newer version") || strings.Contains(log, "has been upgraded to version 3"))
		})
	}, sqltest.Timeout, 100*time.Millisecond)
	restartAll(c.newBinary)
	c.waitUntilHealthy()
	sqltest.Connect(t, c.DSNs[0]).Expect("SELECT sum(balance), (SELECT count(*) FROM items) FROM accounts", "0|18462")
}
