package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestStoresReturnFromEmptyDirectoriesToTheirOwn(t *testing.T) {
	c := startCluster(t, 3)
	c.restartStores(func(directory string) error { return os.Rename(directory, directory+".own") })
	c.restartStores(func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".own", directory))
	})
	c.Expect("UPDATE first SET body = 'changed'", "UPDATE 300")
	for _, group := range c.waitForStatus(isBalanced).Groups {
		require.ElementsMatch(t, []uint32{1, 2, 3}, group.StoreIDs)
	}
	c.createTable("second")
}

func TestNewTablesWorkAfterAllReplicasAreLost(t *testing.T) {
	c := startCluster(t, 3)
	c.restartStores(os.RemoveAll)
	c.Expect("SELECT count(*) FROM first", "ERROR 58000")
	c.waitForStatus(func(status *admin.Status) bool { return status.GroupCount == 6 && status.UnavailableGroupCount == 3 })
	c.createTable("second")
	c.Expect("SELECT count(*) FROM first", "ERROR 58000")
	c.MustRun("TRUNCATE first")
	c.Expect("INSERT INTO first SELECT * FROM second", "INSERT 0 300")
	c.waitForStatus(func(status *admin.Status) bool {
		return isBalanced(status) && status.GroupCount == 3 && status.ActiveMoveCount+status.TransactionRecordCount == 0
	})
}

func TestCopyOfAStoreTakesOverOnlyFromASilentOriginal(t *testing.T) {
	c := startCluster(t, 3)
	original, directory := c.Stores[0], t.TempDir()
	original.Pause()
	require.NoError(t, original.WaitUntilPaused(t.Context()))
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.DataDirectory)))
	original.Resume()
	duplicate := &cluster.Process{ProcessInfo: original.ProcessInfo}
	duplicate.LogPath += ".duplicate"
	duplicate.Command = slices.Concat(original.Command, []string{"--data-dir", directory, "--listen", clustertest.ReserveAddress(t), "--http="})
	defer duplicate.Kill()

	require.NoError(t, duplicate.Start())
	require.Eventually(t, func() bool { return !duplicate.IsRunning() }, sqltest.Timeout, 10*time.Millisecond)
	require.ErrorContains(t, duplicate.GetCrashError(), "is already running at "+original.Address)
	c.Expect("UPDATE first SET body = 'refused'", "UPDATE 300")

	original.Pause()
	require.NoError(t, duplicate.Start())
	c.waitForStatus(func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool { return store.Address == original.Address })
	})
	original.Resume()
	require.Eventually(t, func() bool { return !original.IsRunning() }, sqltest.Timeout, 10*time.Millisecond)
	require.ErrorContains(t, original.GetCrashError(), "has taken over")
	c.Expect("UPDATE first SET body = 'taken over' WHERE body = 'refused'", "UPDATE 300")

	duplicate.Kill()
	require.NoError(t, original.Start())
	c.Expect("UPDATE first SET body = 'returned' WHERE body = 'taken over'", "UPDATE 300")
}

func TestDecommissionedStoreDeletesItsRows(t *testing.T) {
	c := startCluster(t, 5)
	running, stopped := c.Stores[0], c.Stores[2]
	stopped.Kill()
	storeIDs, err := c.admin.FindStores(t.Context(), []string{running.Address, stopped.Address})
	require.NoError(t, err)
	require.NoError(t, c.admin.Decommission(t.Context(), storeIDs, nil))
	require.NoError(t, stopped.Start())
	for _, store := range []*cluster.Process{running, stopped} {
		require.Eventually(t, store.WasRemoved, sqltest.Timeout, 10*time.Millisecond)
		paths, err := filepath.Glob(filepath.Join(store.DataDirectory, "*", "*"))
		require.NoError(t, err)
		require.Empty(t, paths)
	}
	c.Expect("SELECT count(*) FROM first", "300")
	status := c.waitForStatus(isBalanced)
	require.Equal(t, status.GroupCount, status.SingleZoneGroupCount, "the last store of a zone is gone")
}

func TestPublishedTableIsTruncatedAfterAllReplicasAreLost(t *testing.T) {
	c := startCluster(t, 3)
	c.MustRun("CREATE PUBLICATION shop FOR ALL TABLES")
	c.restartStores(os.RemoveAll)
	c.waitForStatus(func(status *admin.Status) bool { return status.GroupCount == 6 && status.UnavailableGroupCount == 3 })
	c.createTable("second")
	c.MustRun("TRUNCATE first")
	c.Expect("INSERT INTO first SELECT * FROM second", "INSERT 0 300")
}
