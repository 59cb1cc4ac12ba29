package upgrade

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestEraseRewritesSymbolTablesOfVersion2(t *testing.T) {
	t.Parallel()
	const surname = "Qzxjvkwy"
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Version2Commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, StoreCount: 3, GatewayCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=500ms"}, cluster.RoleStore: {"--memory-limit=512MiB"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	listFilesWithSurname := func() []string {
		paths, err := filepath.Glob(filepath.Join(c.DataDirectory, "store-*", "data", "segments", "*.seg"))
		require.NoError(t, err)
		return slices.DeleteFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path) // A store may have removed the file.
			return !bytes.Contains(content, []byte(surname))
		})
	}
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE orders (id int PRIMARY KEY, surname text)")
	// The first erasure trains a symbol table on the surname, and the second one reuses it for a file without that value.
	for _, statement := range []string{
		"INSERT INTO orders SELECT n, CASE WHEN n % 50 = 7 THEN '" + surname + "' ELSE 'name ' || n * 7919 % 10007 END FROM generate_series(1, 30000) n",
		"DELETE FROM orders WHERE id % 50 = 7",
	} {
		client.MustRun(statement)
		runCommand(t, c.DataDirectory, c.oldBinary, "admin", "erase", "--data-dir", c.DataDirectory)
	}
	// Without this step through 0.3, the data would go straight to the newest version.
	replaceBinary(clustertest.BuildRelease(t, clustertest.Version3Commit), c.GetProcesses()...)
	c.waitUntilHealthy()
	runCommand(t, c.DataDirectory, c.Metas[0].Command[0], "admin", "upgrade", "--data-dir", ".")
	c.restartWithNewBinary()
	require.NotEmpty(t, listFilesWithSurname())

	operator, err := admin.Open(c.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.ErrorContains(t, operator.Erase(t.Context(), nil), "run 'ordex admin upgrade'", "version 3 cannot erase in meta")
	require.Empty(t, listFilesWithSurname())
	_, err = operator.UpgradeCluster(t.Context())
	require.NoError(t, err)
	require.NoError(t, operator.Erase(t.Context(), nil))
	sqltest.Connect(t, c.DSNs[0]).Expect("SELECT count(*) FROM orders", "29400")
}
