package memorylimit

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Each restore has one step, whose file is nearly as large as an import makes any.
func TestStoreStaysWithinItsLimitWithConcurrentRestores(t *testing.T) {
	const limitBytes, restoreCount, rowCount = 200 << 20, 48, 7800
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {fmt.Sprint("--memory-limit=", limitBytes)},
	}})
	sqltest.Connect(t, c.DSNs[0]).MustRun("CREATE TABLE images (id int PRIMARY KEY, content bytea)")
	var rows []byte
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for id := range rowCount {
		_, _ = random.Read(content)
		rows = fmt.Appendf(rows, "%d\t\\\\x%x\n", id, content)
	}
	require.NoError(t, importRows(t, c, "images", rows))
	options := backup.Options{DSN: c.DSNs[0], Location: t.TempDir()}
	_, err := backup.Write(t.Context(), options)
	require.NoError(t, err)
	var restores sync.WaitGroup
	for index := range restoreCount {
		restores.Go(func() {
			_, err := backup.Restore(t.Context(), options, backup.Selection{TableName: "images", NewTableName: fmt.Sprint("images", index)})
			assert.NoError(t, err)
		})
	}
	restores.Wait()
	assertStoresStayedWithin(t, c, limitBytes)
}
