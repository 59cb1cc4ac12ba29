package upgrade

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const upgradeStep = "stop every process of the cluster"

// hashFiles returns nil for a gateway, whose directory is "".
func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	if directory == "" {
		return nil
	}
	hashes, files := map[string][sha256.Size]byte{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = fs.ReadFile(files, path)
		}
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// requireRefusal runs the current build, which must name the upgrade step and exit without a change to directory.
func requireRefusal(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	binary, expectedHashes := clustertest.BuildBinary(t), hashFiles(t, directory)
	ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1", "%s", output)
	require.Contains(t, string(output), upgradeStep)
	require.Equal(t, expectedHashes, hashFiles(t, directory))
}

func TestRunningClusterOfVersion1IsRefused(t *testing.T) {
	t.Parallel()
	released, err := cluster.StartExternal(t.Context(), []string{clustertest.BuildRelease(t, clustertest.Version1Commit)}, t.TempDir())
	require.NoError(t, err)
	defer released.Kill()
	for _, role := range []cluster.Role{cluster.RoleMeta, cluster.RoleStore, cluster.RoleGateway} {
		process := released.Processes[slices.IndexFunc(released.Processes, func(p cluster.ProcessInfo) bool { return p.Role == role })]
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
		require.Eventually(t, func() bool { return syscall.Kill(process.PID, 0) != nil }, sqltest.Timeout, time.Millisecond)
		requireRefusal(t, process.DataDirectory, process.Command[1:]...)
	}
}

func TestRunningClusterOfVersion2IsRefused(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{clustertest.Version2Commit, clustertest.Version3Commit} {
		t.Run(commit, func(t *testing.T) {
			c := startLoadedCluster(t, clustertest.Version2Commit)
			c.oldBinary = clustertest.BuildRelease(t, commit)
			replaceBinary(c.oldBinary, c.GetProcesses()...)
			c.waitUntilHealthy()
			requireRefusal(t, "", "admin", "upgrade", "--data-dir", c.DataDirectory)
			for _, process := range slices.Concat(c.Metas, c.Stores[:1], c.Gateways[:1]) {
				process.Kill()
				requireRefusal(t, process.DataDirectory, process.Command[1:]...)
				c.waitUntilHealthy()
			}

			// No member is left to refuse these, so their leader has to find the old stores.
			replaceBinary(c.newBinary, c.Metas...)
			for _, member := range c.Metas {
				require.NoError(t, member.Start())
			}
			c.waitForMetaLog(upgradeStep)
			replaceBinary(c.oldBinary, c.Metas...)
			c.requireClusterVersion(2)
			c.verifyWrites(sqltest.Connect(t, c.DSNs[0]))

			c.restartWithNewBinary()
			c.requireClusterVersion(version.Supported.Newest)
			c.verify(c.newBinary)
		})
	}
}
