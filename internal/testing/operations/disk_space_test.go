package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

// insertUntilFull adds rows that hardly compress, 1 MB at a time, until a statement fails.
func (c *testCluster) insertUntilFull(table string) {
	for first := 1000; ; first += 500 {
		output := c.Run(fmt.Sprintf(`INSERT INTO %s SELECT id, string_agg(gen_random_uuid()::text, '')
			FROM generate_series(%d, %d) id, generate_series(1, 56) part GROUP BY id`, table, first, first+499))
		if output != "INSERT 0 500" {
			require.Equal(c.t, "ERROR 53100", output)
			return
		}
	}
}

func TestFullDisksRefuseOnlyWritesThatAddData(t *testing.T) {
	const diskBytes = 48 << 20
	c := startCluster(t, 3, fmt.Sprint("--max-disk-size=", diskBytes), "--log-segment-size=512KiB")
	c.createTable("large")
	c.insertUntilFull("large")
	// The log's space is freed at the reserve, so files keep the disks full. The second is for a store that holds little else.
	c.restartStores(func(directory string) error {
		usedBytes := diskspace.SumFileBytes(directory)
		require.Less(t, usedBytes, uint64(diskBytes))
		filler := make([]byte, diskBytes/2)
		return errors.Join(os.WriteFile(filepath.Join(directory, "filler"), filler, 0o600), os.WriteFile(filepath.Join(directory, "second_filler"), filler, 0o600))
	})
	c.waitForStatus(func(status *admin.Status) bool {
		// A replica that had fallen behind stays behind while its snapshot does not fit.
		return status.UnavailableGroupCount == 0 && strings.Contains(fmt.Sprint(status.Warnings), "disks at their reserve")
	})
	c.Expect("UPDATE first SET body = 'changed'", "ERROR 53100")
	c.Expect("DELETE FROM first WHERE id > 100", "DELETE 200")
	c.Expect("SELECT count(*) FROM first", "100")
	c.MustRun("DROP TABLE large")
	for _, store := range c.Stores {
		require.NoError(t, os.Remove(filepath.Join(store.DataDirectory, "second_filler")))
	}
	require.Eventually(t, func() bool { return c.Run("UPDATE first SET body = 'changed'") == "UPDATE 100" }, sqltest.Timeout, 100*time.Millisecond)
	c.waitForStatus(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 })
}

// The full store lacks more entries than fit, so no quorum of the old stores can commit the admission of the new one.
func TestReplacementRepairsGroupsWithAFullAndALostStore(t *testing.T) {
	c := startCluster(t, 3)
	full, lost := c.Stores[0], c.Stores[1]
	full.Kill()
	full.Command = append(full.Command, "--max-disk-size=32MiB")
	require.NoError(t, full.Start())
	require.NoError(t, c.WaitUntilReady(t.Context(), full))
	c.waitForStatus(isBalanced)
	c.MustRun("CREATE TABLE large (id bigint PRIMARY KEY, body text) WITH (hash_buckets = 6)")
	for batch := range int64(50) {
		c.MustRun("INSERT INTO large VALUES " + formatRows(batch, "(%d, '%s')", ","))
	}
	lost.Kill()
	require.NoError(t, os.RemoveAll(lost.DataDirectory))
	require.NoError(t, lost.Start())
	require.Eventually(t, func() bool { return c.Run("UPDATE first SET body = 'changed'") == "UPDATE 300" }, sqltest.Timeout, 100*time.Millisecond)
	c.Expect("SELECT count(*) FROM large", "25000")

	c.MustRun("DROP TABLE large")
	c.waitForStatus(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 })
	require.NoError(t, c.GetCrashError())
}
