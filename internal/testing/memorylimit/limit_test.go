package memorylimit

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const memoryLimitBytes = 256 << 20

// fixture has a fresh gateway, and a client that must be served whatever the others do.
type fixture struct {
	*testing.T
	dsn    string
	reader *sqltest.Client
}

// Each trigger would take a gateway that did not count it to a multiple of its limit (P4).
func TestResidentMemoryStaysWithinTheLimit(t *testing.T) {
	const gatewayCount = 4
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: gatewayCount, CoreCount: 8, Flags: map[cluster.Role][]string{
		cluster.RoleGateway: {fmt.Sprint("--memory-limit=", memoryLimitBytes), "--slow-query-threshold=-1s"},
	}})
	freeGatewayIndexes := make(chan int, gatewayCount)
	for index := range gatewayCount {
		freeGatewayIndexes <- index
	}
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun(`CREATE TABLE pages (id int PRIMARY KEY, body text); CREATE TABLE blobs (id int PRIMARY KEY, body bytea);
		CREATE TABLE sink (a int, b text); INSERT INTO pages SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n`)
	for id := range 10 {
		owner.MustRun(fmt.Sprintf("INSERT INTO blobs VALUES (%d, repeat('x', 3000000)::bytea)", id))
	}
	for _, trigger := range triggers {
		t.Run(trigger.name, func(t *testing.T) {
			t.Parallel()
			index := <-freeGatewayIndexes
			t.Cleanup(func() { freeGatewayIndexes <- index })
			gateway := c.Gateways[index]
			gateway.Kill()
			require.NoError(t, gateway.Start())
			require.NoError(t, c.WaitUntilReady(t.Context(), gateway))
			f := fixture{T: t, dsn: c.DSNs[index], reader: sqltest.Connect(t, c.DSNs[index])}
			trigger.run(f)
			f.requirePagesAreServed(f.reader)
			f.requirePagesAreServed(sqltest.Connect(t, f.dsn))

			process, err := procfs.NewProc(gateway.GetPID())
			require.NoError(t, err)
			status, err := process.NewStatus()
			require.NoError(t, err)
			for range 2 {
				_, err := c.Fetch(t.Context(), gateway, "/debug/pprof/heap?gc=1")
				require.NoError(t, err)
			}
			metrics, err := c.FetchMetrics(t.Context(), gateway)
			require.NoError(t, err)
			t.Logf("peak resident size %d MiB; now %.0f MiB live and %.0f MiB reserved",
				status.VmHWM>>20, metrics["go_memstats_heap_alloc_bytes"]/(1<<20), metrics["ordex_gateway_reserved_bytes"]/(1<<20))
			require.Less(t, status.VmHWM, uint64(memoryLimitBytes))
		})
	}
}

func (f fixture) requirePagesAreServed(client *sqltest.Client) {
	_, err := client.Prepare(f.Context(), "", "SELECT body FROM pages WHERE id > $1 ORDER BY id LIMIT 50", nil)
	assert.NoError(f, err)
	result := client.ExecPrepared(f.Context(), "", [][]byte{[]byte("7")}, nil, nil).Read()
	assert.NoError(f, result.Err)
	assert.Len(f, result.Rows, 50)
	client.MustRun("SELECT pid, state FROM pg_stat_activity")
}

// runClients runs action on new connections at once, while pages are read. The connections stay open. An
// action may be refused for lack of memory. It returns how many succeeded.
func (f fixture) runClients(clientCount int, action func(client *sqltest.Client, index int) error) int {
	clients := make([]*sqltest.Client, clientCount)
	for i := range clients {
		clients[i] = sqltest.Connect(f, f.dsn)
	}
	var succeededCount, finishedCount atomic.Int64
	for index, client := range clients {
		go func() {
			defer finishedCount.Add(1)
			if err := action(client, index); err == nil {
				succeededCount.Add(1)
			} else {
				assert.Contains(f, []string{"53000", "53200", "54000", "54001"}, sqltest.GetCode(err), err)
			}
		}()
	}
	for int(finishedCount.Load()) < clientCount {
		f.requirePagesAreServed(f.reader)
		time.Sleep(50 * time.Millisecond)
	}
	f.Logf("%d of %d clients succeeded", succeededCount.Load(), clientCount)
	return int(succeededCount.Load())
}

// runText replaces each # in text by the index of the client.
func (f fixture) runText(clientCount int, text string) int {
	return f.runClients(clientCount, func(client *sqltest.Client, index int) error {
		return client.Exec(f.Context(), strings.ReplaceAll(text, "#", fmt.Sprint(index))).Close()
	})
}

// stallClients sends text on connections that never read.
func (f fixture) stallClients(clientCount int, text string) {
	f.runClients(clientCount, func(client *sqltest.Client, _ int) error {
		client.Frontend().Send(&pgproto3.Query{String: text})
		defer time.Sleep(2 * time.Second)
		return client.Frontend().Flush()
	})
}
