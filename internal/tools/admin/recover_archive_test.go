package admin_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// archiveFixture is a cluster with a continuous backup, of whose meta members the first has stopped.
type archiveFixture struct {
	*fixture
	options backup.Options
	archive *continuous.Archive
}

func newArchiveFixture(t *testing.T) archiveFixture {
	f := archiveFixture{fixture: newMetaLossFixture(t, 3, "--disable-balancer")}
	f.options = backup.Options{DSN: f.cluster.DSNs[0], Location: filepath.Join(t.TempDir(), "archive")}
	t.Cleanup(f.killAllProcesses)
	// No automatic update of the statistics then follows the last row.
	f.execute("ANALYZE")
	_, err := backup.StartContinuous(t.Context(), f.options, time.Hour)
	require.NoError(t, err)
	f.archive, err = continuous.Open(t.Context(), f.options.Location)
	require.NoError(t, err)
	f.stopMetaSurvivor()
	return f
}

func (f archiveFixture) killAllProcesses() {
	for _, process := range slices.Concat(f.cluster.Gateways, f.cluster.Stores, f.cluster.Metas) {
		process.Kill()
	}
}

// waitUntilArchived returns once the log has all commits so far, and three more files.
func (f archiveFixture) waitUntilArchived() {
	firstNumber, timestamp := f.findLastLogNumber(), f.getStatus().Timestamp
	require.Eventually(f.t, func() bool {
		last, err := f.archive.ReadLastLog(f.t.Context())
		return err == nil && last.Interval.Through >= timestamp && last.Progress.LogNumber >= firstNumber+3 && !last.AwaitsBase
	}, testTimeout, 100*time.Millisecond)
}

func (f archiveFixture) findLastLogNumber() uint64 {
	number, err := f.archive.FindLastLogNumber(f.t.Context())
	require.NoError(f.t, err)
	return number
}

func (f archiveFixture) restartAndRecoverMeta() {
	f.start(f.cluster.Stores...)
	plan, _ := f.loseMetaQuorum()
	f.start(f.cluster.Gateways...)
	f.runRecovery(plan)
}

// countRefusals returns how often an archiver has left the location to another cluster.
func (f archiveFixture) countRefusals() (count int) {
	for _, gateway := range f.cluster.Gateways {
		output, err := os.ReadFile(gateway.LogPath)
		assert.NoError(f.t, err)
		count += strings.Count(string(output), "another cluster has taken over the location")
	}
	return count
}

func TestArchiveResumesAfterMetaHasLostItsProgress(t *testing.T) {
	f := newArchiveFixture(t)
	f.executeWithRetries("UPDATE items SET owner = -1 WHERE id = 0")
	f.waitUntilArchived()
	f.killAllProcesses()
	// As if the update had followed the last heartbeat, only the logs of the groups have its timestamp.
	for _, store := range f.cluster.Stores {
		require.NoError(t, os.Remove(filepath.Join(store.DataDirectory, "dropped-groups-v1")))
	}
	previous, err := f.archive.ReadLastLog(t.Context())
	require.NoError(t, err)
	f.restartAndRecoverMeta()

	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		f.connection, err = pgx.Connect(t.Context(), f.options.DSN)
		require.NoError(collector, err)
	}, testTimeout, 100*time.Millisecond)
	f.executeWithRetries("UPDATE items SET owner = -2 WHERE id = 1")
	f.waitUntilArchived()
	next, err := f.archive.ReadLog(t.Context(), previous.Progress.LogNumber+1)
	require.NoError(t, err)
	require.Equal(t, next.Progress.LogNumber, next.Progress.ChainStart, "the commits after the recovery need their own base backup")
	_, err = backup.Restore(t.Context(), f.options, backup.Selection{TableName: "items", NewTableName: "restored"})
	require.NoError(t, err)
	const summary = "SELECT sum(owner * (id + 1))::bigint FROM "
	require.Equal(t, f.queryInteger(summary+"items"), f.queryInteger(summary+"restored"))
}

func TestRecoveredCopyLeavesTheArchiveToItsOriginal(t *testing.T) {
	f := newArchiveFixture(t)
	copyPaths := map[*cluster.Process]string{}
	for _, store := range f.cluster.Stores {
		store.Pause()
	}
	for _, store := range f.cluster.Stores {
		store.Kill()
		copyPaths[store] = filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(copyPaths[store], os.DirFS(store.DataDirectory)))
	}
	f.start(f.cluster.Stores...)
	f.executeWithRetries("UPDATE items SET owner = -1 WHERE id = 0")
	f.waitUntilArchived()
	f.killAllProcesses()
	lastNumber := f.findLastLogNumber()
	for store, path := range copyPaths {
		f.replaceDirectory(store, path)
	}
	f.restartAndRecoverMeta()

	// One attempt of each gateway may have begun before the groups reopened.
	minCount := f.countRefusals() + len(f.cluster.Gateways) + 1
	require.Eventually(t, func() bool { return f.countRefusals() >= minCount }, testTimeout, 100*time.Millisecond)
	require.Equal(t, lastNumber, f.findLastLogNumber())
}
