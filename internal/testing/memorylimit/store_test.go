package memorylimit

import (
	"fmt"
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
	const limitBytes, rowCount, clientCount = 384 << 20, 16, 128
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--memory-limit=", limitBytes)},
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
	for _, store := range c.Stores {
		process, err := procfs.NewProc(store.GetPID())
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		t.Logf("%s had a peak resident size of %d MiB", store.Name, status.VmHWM>>20)
		assert.Less(t, status.VmHWM, uint64(limitBytes))
	}
}
