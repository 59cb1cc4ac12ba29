package operations

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var connectionLifetime = flag.Duration("connection-lifetime", time.Second, "lifetime of pooled connections in the rolling restart")

// getPrivateHost returns a loopback address that no other process uses, since deploy/haproxy.cfg fixes the ports.
func getPrivateHost(number int) string {
	value := 1<<22 | os.Getpid()%(1<<20)<<2 | number
	return fmt.Sprintf("127.%d.%d.%d", value>>16, byte(value>>8), byte(value))
}

// startBalancedCluster returns a cluster and a pool that reaches its two gateways through HAProxy.
func startBalancedCluster(t *testing.T) (*testCluster, *pgxpool.Pool) {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") == "" {
		t.Skip("haproxy is not installed")
	}
	hosts := map[string]string{"gateway-1": getPrivateHost(1), "gateway-2": getPrivateHost(2), "haproxy": getPrivateHost(3)}
	c := connectToCluster(t, clustertest.Start(t, cluster.Options{
		MetaCount: 5, StoreCount: 3, GatewayCount: 2,
		GetProcessFlags: func(process cluster.ProcessInfo) []string {
			if process.Role != cluster.RoleGateway {
				return nil
			}
			// Local clusters override the default of --drain-delay.
			return []string{"--listen", hosts[process.Name] + ":5432", "--agent-listen", hosts[process.Name] + ":7302", "--drain-delay=15s"}
		},
	}))
	moduleDirectory, err := clustertest.GetModuleDirectory()
	require.NoError(t, err)
	command := exec.Command("haproxy", "-db", "-n", "100", "-f", filepath.Join(moduleDirectory, "deploy", "haproxy.cfg"))
	command.Env = []string{"LISTEN_HOST=" + hosts["haproxy"], "GATEWAY_1=" + hosts["gateway-1"], "GATEWAY_2=" + hosts["gateway-2"]}
	command.Stderr = t.Output()
	proxy, err := cluster.StartChild(command, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() { proxy.Stop(syscall.SIGKILL, time.Minute) })

	dsn := strings.Replace(c.DSNs[0], c.Gateways[0].Address, hosts["haproxy"]+":5432", 1)
	pool, err := pgxpool.New(t.Context(), fmt.Sprint(dsn, "&pool_max_conns=8&pool_max_conn_lifetime=", *connectionLifetime))
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	require.Eventually(t, func() bool { return pool.Ping(t.Context()) == nil }, sqltest.Timeout, 50*time.Millisecond)
	return c, pool
}

// incrementAndRead adds 2 to a counter that holds count, with and without a transaction block, and reads it back.
func incrementAndRead(ctx context.Context, pool *pgxpool.Pool, id, count int) (actualCount int, err error) {
	const increment = "UPDATE counters SET count = count + 1 WHERE id IN ($1::bigint, $1 + 100)"
	if _, err := pool.Exec(ctx, increment, id); err != nil {
		return count, fmt.Errorf("autocommit: %w", err)
	}
	err = pgx.BeginFunc(ctx, pool, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, increment, id)
		return err
	})
	if err != nil {
		return count + 1, fmt.Errorf("transaction: %w", err)
	}
	if err := pool.QueryRow(ctx, "SELECT min(count) FROM counters WHERE id IN ($1::bigint, $1 + 100)", id).Scan(&actualCount); err != nil {
		return count + 2, fmt.Errorf("read: %w", err)
	}
	if actualCount != count+2 {
		return actualCount, fmt.Errorf("counter %d is %d, expected %d", id, actualCount, count+2)
	}
	return actualCount, nil
}

func hasAllMembers(status *admin.Status) bool {
	return status.UnderReplicatedGroupCount == 0 && !slices.ContainsFunc(status.MetaMembers, func(member admin.MemberStatus) bool {
		return member.State != "leader" && member.State != "follower"
	})
}

func TestRollingRestartBehindHAProxyFailsNoRequest(t *testing.T) {
	t.Parallel()
	c, pool := startBalancedCluster(t)
	for _, statement := range []string{
		"CREATE TABLE counters (id bigint PRIMARY KEY, count bigint) WITH (split_count = 6, split_min = 0, split_max = 200)",
		"INSERT INTO counters SELECT id, 0 FROM generate_series(0, 199) id",
	} {
		_, err := pool.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	loadContext, stopLoad := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopLoad()
	for id := 0; id < 100; id += 13 {
		clients.Go(func() {
			var count int
			var err error
			for range wait.Tick(loadContext, 20*time.Millisecond) {
				count, err = incrementAndRead(t.Context(), pool, id, count)
				assert.NoError(t, err)
			}
			assert.Positive(t, count)
			t.Logf("counter %d reached %d", id, count)
		})
	}
	for _, process := range c.GetProcesses() {
		t.Log("restarting", process.Name)
		process.RequestTermination()
		<-process.Exited()
		require.Zero(t, process.GetExitCode())
		require.NoError(t, c.StartProcesses(t.Context()))
		c.waitForStatus(hasAllMembers)
	}
}
