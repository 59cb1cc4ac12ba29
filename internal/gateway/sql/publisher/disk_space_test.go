package publisher_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// The simulation has no full disks.
func TestStalledSlotDoesNotKeepDeletedRowsOnNearlyFullDisks(t *testing.T) {
	t.Parallel()
	const diskBytes, tableBytes = 200 << 20, 30 << 20
	started := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--max-disk-size=200MiB"}, cluster.RoleMeta: {"--gc-delay=1s"},
	}})
	var input []byte
	content, random := make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
	for id := range tableBytes / len(content) {
		_, _ = random.Read(content)
		input = fmt.Appendf(input, "%d,\\x%x\n", id, content)
	}
	path, client := filepath.Join(t.TempDir(), "files.csv"), sqltest.Connect(t, started.DSNs[0])
	require.NoError(t, os.WriteFile(path, input, 0o600))
	client.MustRun("CREATE TABLE files (id int PRIMARY KEY, content bytea)")
	client.MustRun("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
	runOrdex(t, started.DSNs[0], "import", "--table", "files", path)
	client.MustRun("DELETE FROM files")
	// With the table, these files leave less than a fifth of each disk beyond the reserve.
	for _, store := range started.Stores {
		require.NoError(t, os.WriteFile(filepath.Join(store.DataDirectory, "filler"), make([]byte, diskBytes*11/20), 0o600))
	}
	require.Eventually(t, func() bool {
		return client.Run("SELECT wal_status FROM pg_replication_slots") == "lost"
	}, 5*time.Minute, time.Second, "the slot stays valid")
}
