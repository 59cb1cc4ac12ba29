package admin_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func newMetaLossFixture(t *testing.T, storeCount int, metaFlags ...string) *fixture {
	metaFlags = append(metaFlags, "--gc-delay=1s", "--runtime-dir", t.TempDir())
	return newFixtureWith(t, cluster.Options{StoreCount: storeCount, Flags: map[cluster.Role][]string{cluster.RoleMeta: metaFlags}})
}

// stopMetaSurvivor kills the first member of meta once it has all commits so far.
func (f *fixture) stopMetaSurvivor() {
	f.waitUntil(hasFiveVoters)
	// An erasure returns only once every member has saved the state.
	require.NoError(f.t, f.Erase(f.t.Context(), nil))
	f.cluster.Metas[0].Kill()
	f.waitUntilMetaAnswers()
}

// loseMetaQuorum starts the survivor and two empty members. It returns the plan, and the directories of the other four members.
func (f *fixture) loseMetaQuorum() (plan *admin.RecoveryPlan, lostPaths []string) {
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	for _, member := range f.cluster.Metas[1:] {
		lostPaths = append(lostPaths, f.replaceDirectory(member, ""))
	}
	f.start(f.cluster.Metas[:3]...)
	require.Eventually(f.t, func() bool {
		var err error
		plan, err = f.PlanRecovery(f.t.Context())
		return err == nil && plan.Meta != nil && plan.CheckPreconditions() == nil
	}, testTimeout, 100*time.Millisecond)
	plan.WriteText(f.t.Output())
	return plan, lostPaths
}

// addStores returns three new stores, and the groups once all are healthy.
func (f *fixture) addStores(expectedGroupCount int) ([]*cluster.Process, []admin.GroupStatus) {
	stores, err := f.cluster.AddStores(f.t.Context(), 3)
	require.NoError(f.t, err)
	f.waitUntil(func(status *admin.Status) bool {
		return status.GroupCount == expectedGroupCount && status.UnderReplicatedGroupCount == 0
	})
	return stores, f.getStatus().Groups
}

func TestRecoveryReusesNoGroupOrStoreOfTheLostHistory(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.stopMetaSurvivor()
	lostStores, lostGroups := f.addStores(6)
	for _, store := range lostStores {
		store.Kill()
	}
	plan, _ := f.loseMetaQuorum()
	f.runRecovery(plan)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, lostStores[0].Command[0], lostStores[0].Command[1:]...).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "in a history that 'ordex admin recover' has discarded")
	_, groups := f.addStores(6)
	assert.Greater(t, groups[3].ID, lostGroups[5].ID)
}

func TestUnverifiedTableRefusesSchemaChanges(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.execute(`CREATE TYPE mood AS ENUM ('kept'); CREATE TYPE unused AS ENUM ('kept');
		CREATE TABLE people (id int PRIMARY KEY, email text UNIQUE, mood mood); CREATE TABLE dropped (id int PRIMARY KEY)`)
	f.stopMetaSurvivor()
	plan, _ := f.loseMetaQuorum()
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	require.NoError(t, f.WaitForReopening(t.Context()))
	f.executeWithRetries("CREATE TABLE IF NOT EXISTS visits (person int)")
	for _, statement := range []string{
		"ALTER TABLE people ADD COLUMN credit bigint", "ALTER TABLE people ADD CHECK (id > 0)", "ALTER TABLE people ALTER id TYPE numeric",
		"ALTER TABLE people DROP CONSTRAINT people_pkey", "CREATE INDEX ON people (mood)", "ALTER TYPE mood ADD VALUE 'new'",
		"ALTER TABLE visits ADD FOREIGN KEY (person) REFERENCES people", "ANALYZE people",
	} {
		_, err := f.connection.Exec(t.Context(), statement)
		assert.ErrorContains(t, err, "(SQLSTATE 55000)", statement)
	}
	for _, statement := range []string{
		"ALTER TYPE unused ADD VALUE 'new'", "ALTER TABLE people DROP CONSTRAINT people_email_key", "DROP INDEX items_by_owner", "ANALYZE",
		"TRUNCATE people", "DROP TABLE dropped",
	} {
		f.execute(statement)
	}
	f.runRecovery(f.planRecovery())
	f.execute("ALTER TABLE people ADD COLUMN credit bigint")
}

func TestRecoveryKeepsRowsThatFollowLostSchemaChanges(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.execute(`CREATE TYPE state AS ENUM ('open');
		CREATE TABLE orders (id int PRIMARY KEY, fax text NOT NULL UNIQUE, number int GENERATED ALWAYS AS IDENTITY, state state NOT NULL,
			price int CONSTRAINT is_positive CHECK (price > 0), code varchar(3), counts smallint[], weight real, total numeric(4, 1));
		CREATE INDEX ON orders (code);
		ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_fax_key;
		INSERT INTO orders (id, fax, state, price, code, counts, weight, total) SELECT n, n, 'open', 1, 'abc', '{1}', 0.1, 1 FROM generate_series(1, 2) n`)
	f.stopMetaSurvivor()
	for _, statement := range []string{
		"ALTER TABLE orders DROP COLUMN IF EXISTS fax, DROP COLUMN IF EXISTS number, DROP CONSTRAINT IF EXISTS is_positive",
		"ALTER TABLE orders ALTER id TYPE bigint, ALTER code TYPE text, ALTER counts TYPE int[], ALTER weight TYPE float8, ALTER total TYPE numeric",
		"ALTER TYPE state ADD VALUE IF NOT EXISTS 'sent'",
		"INSERT INTO orders (id, state) VALUES (5000000000, 'open') ON CONFLICT DO NOTHING",
		"UPDATE orders SET state = 'sent', price = -1, code = 'abcdef', counts = '{1,70000}', weight = 1e300, total = 1.25 WHERE id = 2",
		// The second write resolves the intents of the first, so those rows survive.
		"UPDATE orders SET price = price WHERE id > 1",
	} {
		f.executeWithRetries(statement)
	}
	plan, _ := f.loseMetaQuorum()
	output := f.runRecovery(plan)
	assert.Contains(t, output, "Deleting a row of orders that needs a lost change of type: ('5000000000', ")
	assert.Contains(t, output, "('2', NULL, NULL, <lost label>, '-1', 'abcdef', '{1,70000}', '1e+300', '1.25')")
	f.executeWithRetries("SELECT count(*) FROM orders")
	var rows string
	require.NoError(t, f.connection.QueryRow(t.Context(),
		"SELECT string_agg(concat_ws('|', id, fax, number, state, price, code, counts, weight, total), ' ' ORDER BY id) FROM orders").Scan(&rows))
	assert.Equal(t, "1|1|1|open|1|abc|{1}|0.1|1.0 2|-1|{1,NULL}|1.3", rows)
	assert.Equal(t, 1, f.queryInteger("SELECT count(*) FROM information_schema.columns WHERE table_name = 'orders' AND is_nullable = 'NO'"))
	assert.Equal(t, 1, f.queryInteger("SELECT count(*) FROM pg_constraint WHERE conname = 'is_positive' AND NOT convalidated"))
	f.requireConsistent()

	f.executeWithRetries("UPDATE orders SET fax = '2', number = DEFAULT, state = 'open', price = 1 WHERE id = 2")
	statements := regexp.MustCompile("ALTER TABLE .*;").FindAllString(output, -1)
	assert.Len(t, statements, 5)
	for _, statement := range statements {
		f.executeWithRetries(statement)
	}
}

func TestRecoveryNamesTheIndexesThatRowsAfterALostDropDoNotFit(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.execute(`CREATE TABLE notes (id int PRIMARY KEY, body text, divisor int);
		CREATE INDEX by_body ON notes (body); CREATE INDEX by_ratio ON notes ((id / divisor)); CREATE INDEX by_divisor ON notes (divisor)`)
	f.stopMetaSurvivor()
	f.executeWithRetries("DROP INDEX IF EXISTS by_body, by_ratio")
	f.executeWithRetries("INSERT INTO notes SELECT 1, string_agg(md5(n::text), ''), 0 FROM generate_series(1, 200) n ON CONFLICT DO NOTHING")
	// The second write resolves the intents of the first, so that row survives.
	f.executeWithRetries("UPDATE notes SET divisor = divisor")
	plan, _ := f.loseMetaQuorum()
	err := f.Recover(t.Context(), plan, t.Output(), nil)
	require.ErrorContains(t, err, "no entry in index by_body")
	require.ErrorContains(t, err, "no entry in index by_ratio")
	require.NotContains(t, err.Error(), "by_divisor")

	f.executeWithRetries("DROP INDEX IF EXISTS by_body, by_ratio")
	f.runRecovery(f.planRecovery())
	f.executeWithRetries("SELECT count(*) FROM notes")
	assert.Equal(t, 1, f.queryInteger("SELECT count(*) FROM notes WHERE divisor = 0"))
}

// stopStoresOfGroup kills the stores of the first group, which have no replica of some other groups.
func (f *fixture) stopStoresOfGroup() (stopped []*cluster.Process) {
	status := f.getStatus()
	for _, store := range status.Stores {
		if slices.Contains(status.Groups[0].StoreIDs, store.ID) {
			stopped = append(stopped, f.cluster.Stores[slices.IndexFunc(f.cluster.Stores, func(process *cluster.Process) bool { return process.Address == store.Address })])
			stopped[len(stopped)-1].Kill()
		}
	}
	return stopped
}

// createSmallTables returns enough tables of one row for each of six groups to own one.
func (f *fixture) createSmallTables() (names []string) {
	for number := range 6 {
		names = append(names, fmt.Sprint("table_", number))
		f.execute(fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY); INSERT INTO %[1]s VALUES (1)", names[number]))
	}
	return names
}

// countRowsOfOpenTables requires that each of names is unverified, or has its row.
func (f *fixture) countRowsOfOpenTables(names []string) (totalCount int) {
	f.executeWithRetries("SELECT count(*) FROM pg_class")
	for _, name := range names {
		var count int
		if err := f.connection.QueryRow(f.t.Context(), "SELECT count(*) FROM "+name).Scan(&count); err != nil {
			require.ErrorContains(f.t, err, "(SQLSTATE 55000)")
		} else {
			require.Equal(f.t, 1, count, name)
		}
		totalCount += count
	}
	return totalCount
}

func TestRecoveryWaitsForSilentGroupsOnlyWhereMovesWereLost(t *testing.T) {
	for _, hasLostMoves := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLostMoves=", hasLostMoves), func(t *testing.T) {
			f := newMetaLossFixture(t, 6, "--disable-balancer")
			names := f.createSmallTables()
			f.stopMetaSurvivor()
			if hasLostMoves {
				require.NoError(t, f.Split(t.Context(), "items", 12, nil))
				for _, name := range append(names, "items") {
					require.NoError(t, f.Scatter(t.Context(), name, nil))
				}
			}
			stopped := f.stopStoresOfGroup()
			plan, _ := f.loseMetaQuorum()
			require.ErrorContains(t, f.Recover(t.Context(), plan, t.Output(), nil), "is still closed")
			if openCount := f.countRowsOfOpenTables(names); !hasLostMoves {
				assert.Positive(t, openCount)
			}
			f.start(stopped...)
			f.runRecovery(f.planRecovery())
			assert.Equal(t, len(names), f.countRowsOfOpenTables(names))
			f.requireConsistent()
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
		})
	}
}

func TestRecoveryAbandonsSilentGroupsOnRequest(t *testing.T) {
	f := newMetaLossFixture(t, 6, "--disable-balancer")
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	f.stopMetaSurvivor()
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	stopped := f.stopStoresOfGroup()
	plan, _ := f.loseMetaQuorum()
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 3 })
	plan = f.planRecovery()
	require.Empty(t, plan.Groups)
	plan.AbandonUnreachableGroups()
	require.NotEmpty(t, plan.Groups)
	f.runRecovery(plan)
	f.executeWithRetries("SELECT count(*) FROM items")
	keptCount := f.queryInteger("SELECT count(note) FROM items")
	assert.Positive(t, keptCount)
	assert.Less(t, keptCount, rowCount)
	f.start(stopped...)
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 6 })
	f.requireConsistent()
	assert.Equal(t, keptCount, f.queryInteger("SELECT count(note) FROM items"))
}

func TestRecoveryWaitsForReplicasThatMovedToUnknownStores(t *testing.T) {
	t.Parallel()
	for _, hasFormerStores := range []bool{true, false} {
		t.Run(fmt.Sprint("hasFormerStores=", hasFormerStores), func(t *testing.T) {
			f := newMetaLossFixture(t, 3)
			f.stopMetaSurvivor()
			formerStores := slices.Clone(f.cluster.Stores)
			var newStores []*cluster.Process
			// The cluster never has the six stores at which it would create groups.
			for _, former := range formerStores {
				added, err := f.cluster.AddStores(t.Context(), 1)
				require.NoError(t, err)
				newStores = append(newStores, added...)
				f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 4 })
				storeIDs, err := f.FindStores(t.Context(), []string{former.Address})
				require.NoError(t, err)
				require.NoError(t, f.Decommission(t.Context(), storeIDs, nil))
				<-former.Exited()
			}
			for _, process := range slices.Concat(f.cluster.Metas[1:], newStores) {
				process.Pause()
			}
			for _, store := range newStores {
				store.Kill()
			}
			plan, _ := f.loseMetaQuorum()
			if hasFormerStores {
				f.start(formerStores...)
			}
			require.NoError(t, f.BeginRecovery(t.Context(), plan))
			require.Len(t, f.planRecovery().UnreachableGroupIDs, 3)

			// An empty store must not take the ID of one that has the replicas, and those return in any order.
			_, err := f.cluster.AddStores(t.Context(), 1)
			require.NoError(t, err)
			slices.Reverse(newStores)
			f.start(newStores[:2]...)
			require.Eventually(t, func() bool {
				plan, err = f.PlanRecovery(t.Context())
				return err == nil && len(plan.UnreachableGroupIDs) == 0
			}, testTimeout, 100*time.Millisecond)
			f.runRecovery(plan)
			f.executeWithRetries("SELECT count(*) FROM items")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
		})
	}
}

func TestRecoveryWaitsForGroupsThatOnlyLostEntriesHaveCreated(t *testing.T) {
	t.Parallel()
	for _, areSourcesSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("areSourcesSilent=", areSourcesSilent), func(t *testing.T) {
			f := newMetaLossFixture(t, 3)
			formerStores := slices.Clone(f.cluster.Stores)
			require.NoError(t, f.Split(t.Context(), "items", 12, nil))
			f.stopMetaSurvivor()
			newStores, _ := f.addStores(6)
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			for _, member := range f.cluster.Metas[1:] {
				member.Pause()
			}
			for _, store := range f.cluster.Stores {
				if areSourcesSilent || slices.Contains(newStores, store) {
					store.Kill()
				}
			}
			plan, _ := f.loseMetaQuorum()
			require.NoError(t, f.BeginRecovery(t.Context(), plan))
			if areSourcesSilent {
				f.start(formerStores...)
			}
			f.waitUntil(func(status *admin.Status) bool { return status.GroupCount > 3 && status.LiveStoreCount == 3 })
			require.NotEmpty(t, f.planRecovery().UnreachableGroupIDs)

			f.start(newStores...)
			f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs)+len(plan.Groups) == 0 }))
			f.executeWithRetries("SELECT count(*) FROM items")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
			f.requireConsistent()
		})
	}
}

func TestRecoveryFromBeforeAShrinkOpensTablesWithEmptyRanges(t *testing.T) {
	f := newMetaLossFixture(t, 6)
	f.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 24, split_min = 1, split_max = 2400); INSERT INTO orders VALUES (1)")
	f.stopMetaSurvivor()
	kept, removed := f.cluster.Stores[:3], f.cluster.Stores[3:]
	storeIDs, err := f.FindStores(t.Context(), []string{removed[0].Address, removed[1].Address, removed[2].Address})
	require.NoError(t, err)
	require.NoError(t, f.Decommission(t.Context(), storeIDs, nil))
	f.waitUntil(func(status *admin.Status) bool { return status.GroupCount == 3 })
	for _, store := range removed {
		<-store.Exited()
	}
	f.waitForDroppedGroups(kept, 3)
	plan, _ := f.loseMetaQuorum()
	f.runRecovery(plan)
	assert.Equal(t, 1, f.countRowsOfOpenTables([]string{"orders"}))
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}

// Meta can be lost between the drop of a group and the deletion of its last replica.
func TestRecoveryAssignsADroppedGroupWithAReplicaToRunningStores(t *testing.T) {
	f := newMetaLossFixture(t, 6)
	f.stopMetaSurvivor()
	members, kept := f.partitionStoresByFirstGroup()
	holder, removed, before := members[0], members[1:], f.getStatus()
	storeIDs, err := f.FindStores(t.Context(), []string{holder.Address, removed[0].Address, removed[1].Address})
	require.NoError(t, err)
	holder.Kill()
	require.NoError(t, f.Decommission(t.Context(), storeIDs, nil))
	f.waitUntil(func(status *admin.Status) bool { return status.GroupCount == 3 })
	for _, store := range removed {
		<-store.Exited()
	}
	f.waitForDroppedGroups(kept, 3)
	// The groups had moved to the kept stores, whose replicas would fill their records.
	for _, group := range before.Groups {
		isDropped := !slices.ContainsFunc(f.getStatus().Groups, func(other admin.GroupStatus) bool { return other.ID == group.ID })
		for _, store := range before.Stores {
			require.Eventually(t, func() bool {
				return !isDropped || !f.HasReplica(t.Context(), replication.Node{ID: store.ID, Address: store.Address}, group.ID)
			}, testTimeout, 100*time.Millisecond)
		}
	}
	plan, _ := f.loseMetaQuorum()
	f.start(holder)
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	for _, group := range f.getStatus().Groups {
		assert.NotContains(t, group.StoreIDs, storeIDs[1], "group %d", group.ID)
		assert.NotContains(t, group.StoreIDs, storeIDs[2], "group %d", group.ID)
	}
	f.runRecovery(f.planRecovery())
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}

func TestOldMetaMembersServeNothingAfterARecovery(t *testing.T) {
	f := newMetaLossFixture(t, 3, "--disable-balancer")
	f.stopMetaSurvivor()
	plan, lostPaths := f.loseMetaQuorum()
	f.runRecovery(plan)
	f.waitForDroppedGroups(f.cluster.Stores, 1)
	for _, member := range f.cluster.Metas {
		member.Kill()
	}
	// Four members can form an epoch without the records of their last processes.
	oldMembers := f.cluster.Metas[1:]
	for index, member := range oldMembers {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
		require.NoError(t, os.Rename(lostPaths[index], member.DataDirectory))
	}
	f.start(oldMembers...)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(oldMembers, func(member *cluster.Process) bool {
			output, _ := os.ReadFile(member.LogPath)
			return strings.Contains(string(output), "has a state that 'ordex admin recover' has discarded")
		})
	}, testTimeout, 100*time.Millisecond)
	restarted, err := admin.Open(f.cluster.ClientConfig)
	require.NoError(t, err)
	defer restarted.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = restarted.GetLayout(ctx, "items")
	require.Error(t, err)
}

func TestMetaOnOldCopiesOfItsDirectoriesWaitsForARecovery(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--disable-balancer"}}})
	member := f.cluster.Metas[0]
	copyPath := f.copyDirectory(member)
	for range 100 {
		f.executeWithRetries("UPDATE items SET owner = -1 WHERE id = 0")
	}
	timestamp := f.getStatus().Timestamp
	f.waitForSavedLists(f.cluster.Stores, func(saved *storepb.DroppedGroups) bool { return saved.Timestamp >= timestamp })
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	f.replaceDirectory(member, copyPath)
	f.start(append(f.cluster.Stores, member)...)

	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return plan.Meta != nil }))
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(t, -1, f.queryInteger("SELECT owner FROM items WHERE id = 0"))
	f.requireIntact()
}

// waitForDroppedGroups returns once each of stores has saved a list of groupCount dropped groups.
func (f *fixture) waitForDroppedGroups(stores []*cluster.Process, groupCount int) {
	f.waitForSavedLists(stores, func(saved *storepb.DroppedGroups) bool { return len(saved.GroupIds) == groupCount })
}

func (f *fixture) waitForSavedLists(stores []*cluster.Process, condition func(*storepb.DroppedGroups) bool) {
	for _, store := range stores {
		require.EventuallyWithT(f.t, func(t *assert.CollectT) {
			data, err := os.ReadFile(filepath.Join(store.DataDirectory, "dropped-groups-v1"))
			require.NoError(t, err)
			dropped := &storepb.DroppedGroups{}
			require.NoError(t, proto.Unmarshal(data[:len(data)-crc32.Size], dropped))
			require.True(t, condition(dropped), "%v", dropped)
		}, testTimeout, 100*time.Millisecond)
	}
}
