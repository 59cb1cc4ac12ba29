package admin_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func newFixtureWithFiveMembers(t *testing.T) *fixture {
	return newFixtureWith(t, cluster.Options{MetaCount: 5, StoreCount: 4, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=100ms"}}})
}

func (f *fixture) countRanges(tableName string) int {
	layout, err := f.GetLayout(f.t.Context(), tableName)
	require.NoError(f.t, err)
	return layout.CountRanges()
}

func TestEraseRemovesDeletedKeysFromRangeBounds(t *testing.T) {
	// Each marker follows a hash, so that no prefix compression hides it.
	const deleted, dropped = "@zq7Xk2", "@Lf6nV3"
	f := newFixtureWithFiveMembers(t)
	f.execute(fmt.Sprintf(`CREATE TABLE customers (email text PRIMARY KEY, id int, country text);
		CREATE INDEX ON customers (country, email); CREATE INDEX ON customers (email, id) WITH (hash_buckets = 3);
		INSERT INTO customers SELECT md5(n::text) || CASE WHEN n %% 200 = 0 THEN '@kept' ELSE '%s' END, n, 'country' || n %% 2 FROM generate_series(1, 3000) n;
		CREATE TABLE leads (email text PRIMARY KEY); INSERT INTO leads SELECT md5(n::text) || '%s' FROM generate_series(1, 1000) n`, deleted, dropped))
	for _, tableName := range []string{"customers", "leads", "items"} {
		require.NoError(t, f.Split(t.Context(), tableName, 12, nil))
		require.NoError(t, f.Scatter(t.Context(), tableName, nil))
	}
	moveCount := f.getStatus().CompletedMoveCount
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Equal(t, moveCount, f.getStatus().CompletedMoveCount, "the bounds of live keys stay")
	for _, member := range f.cluster.Metas {
		require.Contains(t, f.findText(deleted), filepath.Join(member.DataDirectory, "checkpoint"))
	}

	f.execute("DELETE FROM customers WHERE id % 200 <> 0")
	f.execute("DROP TABLE leads")
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Empty(t, f.findText(deleted))
	require.Empty(t, f.findText(dropped))
	require.Greater(t, f.countRanges("customers"), 18, "the ranges with rows stay")
	require.Equal(t, 24, f.countRanges("items"))
	report, err := f.Check(t.Context(), "customers", nil)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.EqualValues(t, 3*15, report.KeyCount)
	sqltest.Connect(t, f.cluster.DSNs[0]).Expect(fmt.Sprintf("SELECT id FROM customers WHERE email = '%x@kept'", md5.Sum([]byte("400"))), "400")
}

func TestEraseRemovesTheBoundsOfATableThatIsDroppedMeanwhile(t *testing.T) {
	checkErasureBesideDrop(newFixture(t, "--gc-delay=3s"))
}

func TestEraseReleasesTheHistoryOfATableThatIsDroppedMeanwhile(t *testing.T) {
	checkErasureBesideDrop(newFixture(t, "--gc-delay=100ms", "--history-retention=1h"))
}

func checkErasureBesideDrop(f *fixture) {
	const deleted = "@zq7Xk2"
	f.execute("CREATE TABLE leads (email text PRIMARY KEY); INSERT INTO leads SELECT md5(n::text) || '" + deleted + "' FROM generate_series(1, 1000) n")
	require.NoError(f.t, f.Split(f.t.Context(), "leads", 4, nil))
	f.execute("DELETE FROM leads")
	require.NoError(f.t, f.Erase(f.t.Context(), func(stage string, _, _ int) {
		if stage == "replacing the bounds of ranges" {
			f.execute("DROP TABLE IF EXISTS leads")
		}
	}))
	require.Empty(f.t, f.findText(deleted))
}

func TestEraseWaitsForALaterImportThatHasInheritedABound(t *testing.T) {
	const inherited, indexID = "@zq7Xk2", 1 << 20
	f := newFixture(t, "--gc-delay=100ms")
	client := metaclient.New(f.newNode())
	defer client.Close()
	var jobID uint64
	updateJob := func(state metapb.JobState, splitKeys ...[]byte) {
		_, err := client.UpdateJob(t.Context(), &metapb.UpdateJobRequest{JobId: jobID, State: state, SplitKeys: splitKeys})
		require.NoError(t, err)
	}
	require.NoError(t, f.Erase(t.Context(), func(stage string, _, _ int) {
		if stage == "replacing the bounds of ranges" && jobID == 0 {
			reply, err := client.BeginJob(t.Context(), &metapb.BeginJobRequest{Job: &metapb.Job{
				Kind: metapb.JobKind_JOB_KIND_IMPORT, Key: "later", State: metapb.JobState_JOB_STATE_SAMPLING, IndexIds: []uint32{indexID}, TimeoutSeconds: 3600,
			}})
			require.NoError(t, err)
			jobID = reply.Job.Id
			updateJob(metapb.JobState_JOB_STATE_PLANNING, append(rangemap.GetIndexStart(indexID), inherited...))
		} else if strings.HasPrefix(stage, "waiting for job") {
			updateJob(metapb.JobState_JOB_STATE_FAILED)
		}
	}))
	require.NotZero(t, jobID)
	require.Empty(t, f.findText(inherited))
}

func TestEraseLosesNoRowThatIsInsertedBesideABound(t *testing.T) {
	const deleted = "@zq7Xk2"
	f := newFixture(t, "--gc-delay=100ms", "--max-range-size=64KiB")
	f.execute("CREATE TABLE leads (email text PRIMARY KEY); INSERT INTO leads SELECT md5(n::text) || '" + deleted + "' FROM generate_series(1, 10000) n")
	f.waitUntil(func(*admin.Status) bool { return f.countRanges("leads") > 4 })
	f.execute("DELETE FROM leads")
	result := make(chan error, 1)
	go func() { result <- f.Erase(t.Context(), nil) }()
	insertedCount := 0
	for ; len(result) == 0; insertedCount++ {
		f.execute(fmt.Sprintf("INSERT INTO leads VALUES (md5('%d') || '@kept')", insertedCount))
	}
	require.NoError(t, <-result)
	require.Empty(t, f.findText(deleted))
	sqltest.Connect(t, f.cluster.DSNs[0]).Expect("SELECT count(*) FROM leads", fmt.Sprint(insertedCount))
}

func TestEraseKeepsTheEmptyRangesOfSplitCountAndHashBuckets(t *testing.T) {
	f := newFixture(t, "--gc-delay=100ms")
	f.execute("CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int) WITH (split_count = 16, split_min = 1, split_max = 1000000)")
	f.execute("CREATE INDEX ON orders (customer_id DESC) WITH (hash_buckets = 4, split_count = 10, split_min = 1, split_max = 5000)")
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Equal(t, 26, f.countRanges("orders"))
}

func TestEraseRemovesDeletedValuesFromStatisticsAndJobErrors(t *testing.T) {
	const deletedPhone, droppedPhone, keptPhone, surname = "4915731", "4917642", "4916053", "Qzxjvkwy"
	f := newFixtureWithFiveMembers(t)
	f.execute(fmt.Sprintf(`CREATE TABLE customers (id int PRIMARY KEY, phone bigint, fax bigint, surname text);
		INSERT INTO customers SELECT n, CASE WHEN n <= 500 THEN %s0000 ELSE %s0000 END + n, %s0000 + n, CASE WHEN n <= 500 THEN '%s' ELSE n::text END
		FROM generate_series(1, 1000) n`, deletedPhone, keptPhone, droppedPhone, surname))
	f.execute("ANALYZE customers")
	client := sqltest.Connect(t, f.cluster.DSNs[0])
	client.Expect("CREATE UNIQUE INDEX ON customers (surname)", "ERROR 23505")
	texts := []string{deletedPhone, droppedPhone, surname, fmt.Sprint(catalog.HashValue(types.Text, types.NewText(surname)))}
	for _, text := range texts {
		require.Contains(t, fmt.Sprint(f.findText(text)), "/meta-", text)
	}
	f.execute("DELETE FROM customers WHERE id <= 500")
	f.execute("ALTER TABLE customers DROP COLUMN fax")
	require.NoError(t, f.Erase(t.Context(), nil))
	for _, text := range texts {
		require.Empty(t, f.findText(text), text)
	}
	require.NotEmpty(t, f.findText(keptPhone), "the table has a new histogram")
	client.Expect("SELECT reltuples FROM pg_class WHERE relname = 'customers'", "500")
}

func TestAnalyzeDuringAnErasureSamplesNoDroppedColumn(t *testing.T) {
	const droppedPhone = "4917642"
	f := newFixture(t, "--gc-delay=100ms")
	f.execute("CREATE TABLE customers (id int PRIMARY KEY, fax bigint); INSERT INTO customers SELECT n, " + droppedPhone + "0000 + n FROM generate_series(1, 1000) n")
	f.execute("ALTER TABLE customers DROP COLUMN fax")
	var analysis sync.Once
	require.NoError(t, f.Erase(t.Context(), func(string, int, int) { analysis.Do(func() { f.execute("ANALYZE customers") }) }))
	require.Empty(t, f.findText(droppedPhone))
}

func TestEraseCoversEveryMetaMemberAndItsEarlierCheckpoints(t *testing.T) {
	f := newFixtureWithFiveMembers(t)
	member := f.cluster.Metas[4]
	previousPath, abandonedPath := filepath.Join(member.DataDirectory, "checkpoint.previous"), filepath.Join(member.DataDirectory, "checkpoint.abandoned-1-9")
	for _, path := range []string{previousPath, abandonedPath} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.ErrorContains(t, f.Erase(t.Context(), nil), abandonedPath)
	require.NoError(t, os.Remove(abandonedPath))
	require.NoError(t, f.Erase(t.Context(), nil))
	require.NoFileExists(t, previousPath)
	member.Kill()
	require.ErrorContains(t, f.Erase(t.Context(), nil), "meta member "+member.Address+" may still hold deleted values")
}

func TestEraseFailsWhileALostGroupHasATable(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 3, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=100ms"}}})
	for _, tableName := range []string{"dropped", "retained"} {
		f.execute("CREATE TABLE " + tableName + " (id int PRIMARY KEY) WITH (split_count = 6, split_min = 1, split_max = 3000); " +
			"INSERT INTO " + tableName + " SELECT generate_series(1, 3000)")
	}
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	for _, store := range f.cluster.Stores {
		require.NoError(t, os.RemoveAll(store.DataDirectory))
		require.NoError(t, store.Start())
	}
	f.execute("DROP TABLE dropped")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, f.Erase(ctx, nil), "drop its tables")
}

func TestEraseRemovesContendedKeys(t *testing.T) {
	f := newFixture(t, "--gc-delay=100ms")
	holder, waiter := sqltest.Connect(t, f.cluster.DSNs[0]), sqltest.Connect(t, f.cluster.DSNs[0])
	holder.MustRun("CREATE TABLE customers (email text PRIMARY KEY); INSERT INTO customers VALUES ('deleted')")
	holder.MustRun("BEGIN; DELETE FROM customers")
	var waiting sync.WaitGroup
	waiting.Go(func() { waiter.Run("DELETE FROM customers WHERE email = 'deleted'") })
	holder.WaitUntil("SELECT key FROM ordex_contention", "(email)=(deleted)")
	holder.MustRun("COMMIT")
	waiting.Wait()
	require.NoError(t, f.Erase(t.Context(), nil))
	holder.Expect("SELECT count(*) FROM ordex_contention", "0")
}
