package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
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

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const writeInterval = 20 * time.Millisecond

// loadedCluster starts with the binary of a release, and has writers that run until the test ends.
type loadedCluster struct {
	*cluster.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	// Each writer commits the numbers from 0 in order, and acknowledgedCounts has how many it knows of.
	acknowledgedCounts [writerCount]atomic.Int64
	roundCount         int
	// checkouts is nil for a cluster of release 0.2, whose known bugs could fail its checks.
	checkouts *checkoutLoad
}

func startLoadedCluster(t *testing.T, commit string) *loadedCluster {
	t.Parallel()
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 3, StoreCount: 3, GatewayCount: 2, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--memory-limit=512MiB", "--settle-delay=1s"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	client := sqltest.Connect(t, c.DSNs[0])
	for _, statement := range setupStatements {
		client.MustRun(statement)
	}
	if commit != clustertest.Version2Commit {
		c.checkouts = startCheckoutLoad(t, c.DSNs)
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
	for range wait.Tick(ctx, writeInterval) {
		connection, err := pgconn.Connect(ctx, c.DSNs[writer%len(c.DSNs)])
		if err != nil {
			continue
		}
		for range wait.Tick(ctx, writeInterval) {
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

// clusterStatus is the output of admin status.
type clusterStatus struct {
	admin.Status
	ClusterVersion version.Cluster `json:"cluster_version"`
}

// waitUntilHealthy starts the stopped processes. It uses the binary of meta, since this build refuses a cluster of version 2.
func (c *loadedCluster) waitUntilHealthy() (status clusterStatus) {
	ctx, cancel := context.WithTimeout(c.t.Context(), sqltest.Timeout)
	defer cancel()
	require.NoError(c.t, c.StartProcesses(ctx))
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		output, err := exec.CommandContext(c.t.Context(), c.Metas[0].Command[0], "admin", "status", "--json", "--data-dir", c.DataDirectory).Output()
		require.NoError(t, err)
		status = clusterStatus{}
		require.NoError(t, json.Unmarshal(output, &status))
		require.Zero(t, status.UnderReplicatedGroupCount+status.UnavailableGroupCount)
		require.Len(t, status.MetaMembers, len(c.Metas))
		for _, member := range status.MetaMembers {
			require.Contains(t, []string{"leader", "follower"}, member.State)
		}
	}, sqltest.Timeout, 100*time.Millisecond)
	return status
}

func (c *loadedCluster) requireClusterVersion(expected version.Cluster) {
	c.t.Helper()
	require.Equal(c.t, expected, c.waitUntilHealthy().ClusterVersion)
}

// waitForMetaLog waits until a member has logged text.
func (c *loadedCluster) waitForMetaLog(text string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		return slices.ContainsFunc(c.Metas, func(member *cluster.Process) bool {
			log, _ := os.ReadFile(member.LogPath)
			return strings.Contains(string(log), text)
		})
	}, sqltest.Timeout, 100*time.Millisecond, text)
}

func (c *loadedCluster) restartInTurn(binary string, processes ...*cluster.Process) {
	for _, process := range processes {
		process.Terminate()
		process.Command[0] = binary
		c.waitUntilHealthy()
	}
}

// replaceBinary kills processes, whose next start runs binary.
func replaceBinary(binary string, processes ...*cluster.Process) {
	for _, process := range processes {
		process.Kill()
		process.Command[0] = binary
	}
}

// restartWithNewBinary kills all processes at once before it starts any.
func (c *loadedCluster) restartWithNewBinary() {
	c.KillProcesses()
	replaceBinary(c.newBinary, c.GetProcesses()...)
	c.waitUntilHealthy()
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
		c.verifyWrites(client)
	}
	tables := []string{"transfers"}
	if c.checkouts != nil {
		tables = append(tables, "products", "orders")
	}
	for _, table := range tables {
		runCommand(t, c.DataDirectory, binary, "admin", "scatter", "--data-dir", ".", "--table", table)
	}
	runCommand(t, c.DataDirectory, binary, "admin", "check", "--data-dir", ".")
}

// verifyWrites waits for another commit of each writer, and checks the rows of all.
func (c *loadedCluster) verifyWrites(client *sqltest.Client) {
	t := c.t
	t.Helper()
	for writer := range writerCount {
		count := c.acknowledgedCounts[writer].Load()
		require.Eventually(t, func() bool { return c.acknowledgedCounts[writer].Load() > count }, sqltest.Timeout, 10*time.Millisecond)
		client.Expect(fmt.Sprintf(`SELECT count(*) FILTER (WHERE number <= %d), count(*) + (SELECT balance FROM accounts WHERE id = %d)
				FROM transfers WHERE writer = %[2]d`, count, writer), fmt.Sprint(count+1, "|0"))
	}
	client.Expect("SELECT sum(balance), (SELECT count(*) FROM items) FROM accounts", "0|18462")
	if c.checkouts != nil {
		c.checkouts.verify(client)
	}
}
