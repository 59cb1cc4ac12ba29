package backup

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	archive "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestBackupThatEndsLastKeepsTheNumberOfItsSnapshot(t *testing.T) {
	t.Parallel()
	servers := sqltest.StartCluster(t)
	options := Options{DSN: servers.DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
	clustertest.PauseStores(t, servers)
	result := make(chan error, 1)
	go func() {
		_, err := Write(t.Context(), options)
		result <- err
	}()
	// A backup plans its steps after its snapshot.
	require.Eventually(t, func() bool {
		jobs := client.ExecParams(t.Context(), "CALL ordex_list_jobs()", nil, nil, nil, nil).Read()
		const stepCountIndex = 5
		return len(jobs.Rows) > 0 && string(jobs.Rows[0][stepCountIndex]) != "0"
	}, sqltest.Timeout, 10*time.Millisecond)

	// This manifest is that of a backup with a later snapshot, which ends first.
	location, err := archive.Open(t.Context(), options.Location)
	require.NoError(t, err)
	number, err := location.GetNextNumber(t.Context())
	require.NoError(t, err)
	expectedName, err := location.WriteManifest(t.Context(), &bulkpb.Manifest{Timestamp: math.MaxUint64}, number, time.Now())
	require.NoError(t, err)
	for _, store := range servers.Stores {
		store.Resume()
	}
	require.NoError(t, <-result)
	_, latestName, err := location.ReadManifest(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, expectedName, latestName)
}
