package meta

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// newForeignDirectory returns a member's directory of another cluster, with a high epoch and no checkpoint.
func newForeignDirectory(t *testing.T) string {
	c := startTestCluster(t, 1, Config{})
	for range 4 {
		c.restartMember(0, false)
		c.waitForLeader(c.newClient())
	}
	c.stops[0]()
	require.NoFileExists(t, filepath.Join(c.configs[0].DataDirectory, "checkpoint"))
	return c.configs[0].DataDirectory
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// version1Directory has a log of format version 1 at epoch 5, and no checkpoint.
const version1Directory = "testdata/version1"

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, Config{})
	g := c.newGateway()
	for _, directory := range []string{newForeignDirectory(t), copyDirectory(t, version1Directory)} {
		_, before, err := g.commitEmpty(c.newContext())
		require.NoError(t, err)
		c.waitForLeader(g.Client)
		c.stops[0]()
		config := c.configs[0]
		config.DataDirectory = directory
		require.ErrorContains(t, Run(c.newContext(), config), "belongs to another cluster than 2 of the 3 meta members")
		c.startMember(0)
		after, _, err := g.commitEmpty(c.newContext())
		require.NoError(t, err)
		require.GreaterOrEqual(t, after, before)
	}
}

func TestVersion1DirectoryKeepsItsClusterID(t *testing.T) {
	t.Parallel()
	addresses := reserveAddresses(t, 1)
	c := &testCluster{t: t, stops: []func(){func() {}}, configs: []Config{{
		Config: transport.Config{ListenAddress: addresses[0], MetaAddresses: addresses}, DataDirectory: copyDirectory(t, version1Directory),
	}}}
	for range 2 {
		c.restartMember(0, false)
		status, err := c.newClient().GetClusterStatus(c.newContext())
		require.NoError(t, err)
		require.EqualValues(t, uint64(0x9fe5da9819750a75), status.ClusterId)
	}
}

// Four rolled-back disks are more than P5 covers. The fifth member then has the only copy of later commits.
func TestAbandonedStateIsSaved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, Config{})
	c.waitForLeader(c.newClient())
	var backups []string
	for _, config := range c.configs[:4] {
		backups = append(backups, copyDirectory(t, config.DataDirectory))
	}
	directory := c.configs[4].DataDirectory
	c.configs[4].Replication.SegmentBytes = 1 << 10
	c.restartMember(4, false)
	g := c.newGateway()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, _, err := g.commitEmpty(c.newContext())
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(directory, "checkpoint"))
	}, testTimeout, time.Millisecond)
	for _, stop := range c.stops {
		stop()
	}
	for i, backup := range backups {
		c.configs[i].DataDirectory = backup
		c.startMember(i)
	}
	rolledBack, _, err := c.newGateway().commitEmpty(c.newContext())
	require.NoError(t, err)
	c.startMember(4)
	c.waitForLeader(c.newClient())

	paths, err := filepath.Glob(filepath.Join(directory, "checkpoint.abandoned-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	rescued := t.TempDir()
	require.NoError(t, os.Rename(paths[0], filepath.Join(rescued, "checkpoint")))
	machine, err := state.Open(vfs.Default, rescued)
	require.NoError(t, err)
	require.Greater(t, machine.GetView().Timestamp, rolledBack)
}
