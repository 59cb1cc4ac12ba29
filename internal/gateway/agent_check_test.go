package gateway_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestHAProxySendsNewClientsAwayFromASlowGateway(t *testing.T) {
	if _, err := exec.LookPath("haproxy"); err != nil && os.Getenv("CI") == "" {
		t.Skip("haproxy is not installed")
	}
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, CoreCount: 2})
	// The shipped configuration has fixed ports, so the test takes a loopback network of its own.
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	startChild := func(name string, arguments ...string) *cluster.Child {
		command := exec.Command(name, arguments...)
		command.Env = append(os.Environ(), "GATEWAY_1="+network+"1", "GATEWAY_2="+network+"2", "LISTEN_HOST="+network+"3")
		child, err := cluster.StartChild(command, syscall.SIGKILL)
		require.NoError(t, err)
		t.Cleanup(func() { child.Stop(syscall.SIGKILL, 0) })
		return child
	}
	startGateway := func(host string) *cluster.Child {
		return startChild(clustertest.BuildBinary(t), "gateway", "--meta", c.ClientConfig.MetaAddresses[0], "--listen", host+":5432", "--agent-listen", host+":7302")
	}
	fast, slow := startGateway(network+"1"), startGateway(network+"2")
	startChild("haproxy", "-f", "../../deploy/haproxy.cfg")
	connect := func(host string) (connection *pgconn.PgConn) {
		require.Eventually(t, func() bool {
			connection, _ = pgconn.Connect(t.Context(), cluster.FormatDSN(host+":5432", "", ""))
			return connection != nil
		}, time.Minute, 10*time.Millisecond)
		return connection
	}
	fastClient, slowClient := connect(network+"1"), connect(network+"2")
	defer fastClient.Close(t.Context())
	defer slowClient.Close(t.Context())

	go func() {
		for ; t.Context().Err() == nil; time.Sleep(30 * time.Millisecond) {
			slow.Signal(syscall.SIGSTOP)
			time.Sleep(200 * time.Millisecond)
			slow.Signal(syscall.SIGCONT)
		}
	}()
	// Each gateway numbers its sessions within a block of its own. Without weights, each would get 10 clients.
	countSlowClients := func() (count int) {
		for range 20 {
			client := connect(network + "3")
			defer client.Close(t.Context())
			if client.PID()-slowClient.PID() < client.PID()-fastClient.PID() {
				count++
			}
		}
		return count
	}
	for deadline, count := time.Now().Add(time.Minute), 0; count == 0 || count > 4; count = countSlowClients() {
		require.True(t, time.Now().Before(deadline), "the slow gateway still gets %d of 20 clients; 0 may mean that it counts as down", count)
	}

	fast.Signal(syscall.SIGTERM)
	require.Eventually(t, func() bool {
		agent, err := net.Dial("tcp", network+"1:7302")
		require.NoError(t, err)
		defer agent.Close()
		reply, _ := io.ReadAll(agent)
		return strings.HasPrefix(string(reply), "drain ")
	}, time.Minute, 10*time.Millisecond)
}
