package upgrade

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestResetByPreviousReleaseRefusesOpenUsers(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	earlyUser, lateUser, migrator := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const (
		use             = "BEGIN; SELECT nextval('items_id_seq')"
		reset           = "BEGIN; SET LOCAL lock_timeout = 1000; ALTER SEQUENCE items_id_seq RESTART; SELECT setval('items_id_seq', (SELECT max(id) FROM items)); COMMIT"
		insert, refusal = "INSERT INTO items VALUES (currval('items_id_seq')); COMMIT", "INSERT 0 1\nERROR 40001"
	)
	migrator.MustRun("CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
	earlyUser.MustRun(use)
	lateUser.MustRun(use)
	migrator.MustRun(reset)
	earlyUser.Expect(insert, refusal)
	earlyUser.Expect(reset, "BEGIN\nSET\nERROR 55000")
	earlyUser.MustRun("ROLLBACK")

	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways[1:], c.Stores, c.Metas)...)
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	observer := kvtest.OpenClient(t, c.Cluster, nil, kv.Config{})
	isEntryRemoved := func() bool {
		view, err := observer.RefreshView(t.Context())
		return err == nil && !slices.ContainsFunc(view.Catalog.Tables, func(entry *metapb.Table) bool { return metapb.IsSequenceLockEntryID(entry.Id) })
	}
	require.Eventually(t, func() bool {
		return isEntryRemoved() || earlyUser.MustRun("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0"
	}, sqltest.Timeout, 50*time.Millisecond, "expected an attempt to remove the record of the reset")
	lateUser.Expect(insert, refusal)
	require.Eventually(t, isEntryRemoved, sqltest.Timeout, 50*time.Millisecond)
}
