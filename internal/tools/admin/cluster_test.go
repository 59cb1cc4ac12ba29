package admin_test

import (
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const (
	rowCount    = 4000
	testTimeout = 90 * time.Second
)

// fixture is a cluster of four stores with a table of rowCount rows and one secondary index.
type fixture struct {
	*admin.Client
	t          *testing.T
	cluster    *cluster.Cluster
	connection *pgx.Conn
}

func newFixture(t *testing.T, metaFlags ...string) *fixture {
	return newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 4, Flags: map[cluster.Role][]string{cluster.RoleMeta: metaFlags}})
}

func newFixtureWith(t *testing.T, options cluster.Options) *fixture {
	t.Parallel()
	// The slow-query log quotes literals, and Erase does not cover the output of processes.
	flags := map[cluster.Role][]string{}
	maps.Copy(flags, options.Flags)
	flags[cluster.RoleGateway] = append(flags[cluster.RoleGateway], "--slow-query-threshold=-1s")
	options.Flags = flags
	f := &fixture{t: t, cluster: clustertest.Start(t, options)}
	var err error
	f.Client, err = admin.Open(f.cluster.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(f.Close)
	f.connection, err = pgx.Connect(t.Context(), f.cluster.DSNs[0])
	require.NoError(t, err)
	f.execute("CREATE TABLE items (id bigint PRIMARY KEY, owner bigint, note text); CREATE INDEX items_by_owner ON items (owner) WITH (hash_buckets = 2)")
	_, err = f.connection.CopyFrom(t.Context(), pgx.Identifier{"items"}, []string{"id", "owner", "note"},
		pgx.CopyFromSlice(rowCount, func(i int) ([]any, error) { return []any{i, i % 97, strings.Repeat("x", 100)}, nil }))
	require.NoError(t, err)
	return f
}

func (f *fixture) execute(statement string) {
	_, err := f.connection.Exec(f.t.Context(), statement)
	require.NoError(f.t, err)
}

func (f *fixture) getStatus() *admin.Status {
	status, err := f.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitUntil(condition func(*admin.Status) bool) {
	require.Eventually(f.t, func() bool { return condition(f.getStatus()) }, testTimeout, 100*time.Millisecond)
}

func (f *fixture) requireIntact() {
	report, err := f.Check(f.t.Context(), "", nil)
	require.NoError(f.t, err)
	require.Equal(f.t, admin.CheckReport{KeyCount: 2 * rowCount}, report)
}

func TestSplitScatterMergeAndDecommission(t *testing.T) {
	f, ctx := newFixture(t, "--disable-balancer"), t.Context()
	for _, count := range []int{5, 16} {
		require.NoError(t, f.Split(ctx, "items", count, nil))
		require.EqualValues(t, 2*count, f.getStatus().RangeCount)
	}
	require.NoError(t, f.Split(ctx, "public.items", 16, nil))
	report, err := f.Check(ctx, "public.items", nil)
	require.NoError(t, err)
	require.Equal(t, admin.CheckReport{KeyCount: 2 * rowCount}, report)
	require.ErrorContains(t, f.Split(ctx, "missing", 2, nil), `table "missing" does not exist`)

	require.NoError(t, f.Scatter(ctx, "items", nil))
	status := f.getStatus()
	require.NotZero(t, status.CompletedMoveCount)
	for _, group := range status.Groups {
		require.EqualValues(t, 8, group.RangeCount)
	}
	f.requireIntact()

	require.NoError(t, f.Merge(ctx, "items", 3, nil))
	require.EqualValues(t, 6, f.getStatus().RangeCount)
	require.ErrorContains(t, f.Decommission(ctx, []uint32{1, 2}, nil), "add a store first")
	storeIDs, err := f.FindStores(ctx, []string{f.cluster.Stores[3].Address})
	require.NoError(t, err)
	f.cluster.Stores[3].Kill()
	require.NoError(t, f.Decommission(ctx, storeIDs, nil))
	f.waitUntil(func(status *admin.Status) bool {
		return status.StoreCount == 3 && status.UnderReplicatedGroupCount == 0
	})
	f.requireIntact()

	var text strings.Builder
	require.NoError(t, f.getStatus().WriteText(&text, true))
	require.Regexp(t, `(?s)3 live of 3.*removed.*healthy.*items +2 +6 `, text.String())
}

func TestFreshTableSpreadsAndItsDropIsCollected(t *testing.T) {
	f := newFixture(t, "--max-range-size=512KiB", "--gc-delay=200ms")
	f.waitUntil(func(status *admin.Status) bool {
		return status.Tables[0].GroupCount == 4 && status.CompletedMoveCount >= 2
	})
	f.requireIntact()
	f.execute("DROP TABLE items")
	f.waitUntil(func(status *admin.Status) bool {
		return status.DroppedIndexCount+status.ActiveMoveCount+status.TransactionRecordCount == 0
	})
}

func TestCheckFindsAMissingIndexEntry(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	node, err := transport.NewNode(f.cluster.ClientConfig)
	require.NoError(t, err)
	defer node.Close()
	client, err := kv.Open(ctx, node, kv.Config{})
	require.NoError(t, err)
	defer client.Close()
	reader := client.NewReader()
	require.NoError(t, reader.Begin(ctx))
	defer reader.End()
	stored := reader.Snapshot().Catalog.Tables[0]
	table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
	require.NoError(t, err)
	key, _ := table.Indexes[1].Layout.AppendKey(nil, []types.Datum{types.NewInt(100), types.NewInt(3), {}})
	transaction := client.BeginTransaction(reader)
	transaction.Delete(key)
	require.NoError(t, transaction.Commit(ctx))

	report, err := f.Check(ctx, "items", nil)
	require.NoError(t, err)
	require.Len(t, report.Problems, 2)
	require.Contains(t, report.Problems[0], "3999 entries for 4000 rows")
	require.Contains(t, report.Problems[1], "is missing or wrong")
}

func TestCheckDoesNotTakeTheRangesOfAnExpiredSnapshotForEmpty(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 3, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=100ms", "--max-snapshot-age=5s"},
	}})
	// A group compares its indexes in turn, so some follow the first report of progress.
	f.execute("CREATE TABLE tags (id int PRIMARY KEY, name text); " + strings.Repeat("CREATE INDEX ON tags (name); ", 20) + "INSERT INTO tags VALUES (1, 'a')")
	var drop sync.Once
	report, err := f.Check(t.Context(), "tags", func(string, int, int) {
		drop.Do(func() {
			f.execute("DROP TABLE tags")
			assert.NoError(t, f.Erase(t.Context(), nil))
		})
	})
	require.NoError(t, err)
	require.Len(t, report.Problems, 1)
	require.Contains(t, report.Problems[0], "ranges are unchecked")
}
