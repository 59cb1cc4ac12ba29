package upgrade

import (
	"sync"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// Job 1 changes while the claim waits. A store of 0.4 does not report that it has skipped such a row.
func TestClaimReturnsAChangedJobFromAStoreOfVersion4(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version4Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	worker, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0])
	other.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2); SELECT pg_advisory_lock(1)")
	var running sync.WaitGroup
	running.Go(func() {
		worker.Expect("SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED", "1\n2")
	})
	other.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", "1")
	other.MustRun("UPDATE jobs SET id = id WHERE id = 1")
	other.MustRun("SELECT pg_advisory_unlock(1)")
	running.Wait()
}
