package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

// waitForOutput repeats a statement that full disks may refuse until space has been reclaimed.
func (c *testCluster) waitForOutput(statement, expected string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { require.Equal(t, expected, c.Run(statement)) }, sqltest.Timeout, 100*time.Millisecond)
}

func TestLargeDeletionOrLockFillsNoDisk(t *testing.T) {
	t.Parallel()
	const diskMiB, partCount, partRowCount = 48, 30, 50_000
	for name, test := range map[string]struct {
		isMounted bool
		statement string
	}{
		"delete":          {true, "DELETE FROM events"},
		"lock":            {true, "SELECT count(*) FROM (SELECT FROM events FOR UPDATE) locked"},
		"delete_at_limit": {false, "DELETE FROM events"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			if test.isMounted {
				directory = mountStoreDisks(t, diskMiB, diskMiB, diskMiB)
			}
			c := startClusterIn(t, directory, 3, fmt.Sprint("--max-disk-size=", diskMiB<<20), "--settle-delay=1s")
			// The rows take little space in segment files, and far more as intents.
			c.MustRun("CREATE TABLE events (id bigint PRIMARY KEY); CREATE INDEX ON events (id DESC)")
			input := importer.Input{GetSample: func() []byte { return nil }}
			for part := range partCount {
				input.Parts = append(input.Parts, importer.Part{Open: func(context.Context) (io.ReadCloser, error) {
					var rows bytes.Buffer
					for index := range partRowCount {
						fmt.Fprintln(&rows, part*partRowCount+index)
					}
					return io.NopCloser(&rows), nil
				}})
			}
			_, err := importer.Run(t.Context(), importer.Options{DSNs: c.DSNs, Table: "events", ConnectionCount: 2}, input)
			require.NoError(t, err)
			c.createTable("large")
			c.insertUntilFull("large")
			c.Expect(test.statement, "ERROR 53100")
			require.NoError(t, c.GetCrashError())
			for _, store := range c.Stores {
				require.Less(t, diskspace.SumFileBytes(store.DataDirectory), uint64(diskMiB<<20))
			}
			c.restartStores(func(string) error { return nil })
			c.waitForOutput("DELETE FROM first WHERE id > 100", "DELETE 200")
			c.MustRun("DROP TABLE large")
			c.waitForOutput("UPDATE first SET body = 'changed'", "UPDATE 100")
			c.Expect("SELECT count(*) FROM events", fmt.Sprint(partCount*partRowCount))
		})
	}
}

func TestStoresRestartOnDisksWithoutFreeByte(t *testing.T) {
	t.Parallel()
	c := startClusterIn(t, mountStoreDisks(t, 64, 64, 64), 3)
	c.createTable("large")
	c.insertUntilFull("large")
	c.restartStores(func(directory string) error {
		if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("filling the disk gave %w, expected ENOSPC", err)
		}
		return nil
	})
	c.waitForStatus(func(status *admin.Status) bool { return status.UnavailableGroupCount == 0 })
	c.waitForOutput("SELECT count(*) FROM first", "300")
	c.MustRun("DROP TABLE large")
	c.waitForOutput("UPDATE first SET body = 'changed'", "UPDATE 300")
}

func TestSeparateVolumeKeepsItsReserve(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for number := range 3 {
		path := filepath.Join(directory, fmt.Sprint("store-", number+1), "data")
		require.NoError(t, os.MkdirAll(path, 0o700))
		mountDisk(t, path, 64)
	}
	c := startClusterIn(t, directory, 3)
	c.createTable("large")
	c.insertUntilFull("large")
	c.Expect("SELECT count(*) FROM first", "300")
}

func TestWriteWaitsForSpaceThatOnlyIntentsTake(t *testing.T) {
	c := startCluster(t, 3, "--max-disk-size=64MiB", "--memory-limit=2GiB")
	c.MustRun("BEGIN")
	for row := range 300 {
		start := time.Now()
		if output := c.Run(fmt.Sprintf("UPDATE first SET body = repeat('x', 200000) WHERE id = %d", row*53%300+1)); output == "ERROR 53100" {
			require.Greater(t, time.Since(start), 2*time.Second, "the intents could have been resolved meanwhile")
			return
		}
	}
	t.Fatal("no write was refused")
}
