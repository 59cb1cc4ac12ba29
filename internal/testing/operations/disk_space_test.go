package operations

import (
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
	// The log's space is freed at the reserve, so a file keeps the disks full.
	c.restartStores(func(directory string) error {
		usedBytes := diskspace.SumFileBytes(directory)
		require.Less(t, usedBytes, uint64(diskBytes))
		return os.WriteFile(filepath.Join(directory, "filler"), make([]byte, diskBytes/2), 0o600)
	})
	c.waitForStatus(func(status *admin.Status) bool {
		// A replica that had fallen behind stays behind while its snapshot does not fit.
		return status.UnavailableGroupCount == 0 && strings.Contains(fmt.Sprint(status.Warnings), "disks at their reserve")
	})
	c.Expect("UPDATE first SET body = 'changed'", "ERROR 53100")
	c.Expect("DELETE FROM first WHERE id > 100", "DELETE 200")
	c.Expect("SELECT count(*) FROM first", "100")
	c.MustRun("DROP TABLE large")
	require.Eventually(t, func() bool { return c.Run("UPDATE first SET body = 'changed'") == "UPDATE 100" }, sqltest.Timeout, 100*time.Millisecond)
	c.waitForStatus(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 })
}
