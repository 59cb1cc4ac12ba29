package admin_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var (
	firstRecoverySeed = flag.Uint64("first-recovery-seed", 1, "first seed of the tests of random lost histories")
	recoverySeedCount = flag.Uint64("recovery-seed-count", 2, "number of seeds of the tests of random lost histories")
)

// listLostSteps returns changes, in random order, that keep every row of items and the table that holds it.
func (f *fixture) listLostSteps(random *rand.Rand, ownSteps ...func()) []func() {
	ctx := f.t.Context()
	execute := func(statement string) func() { return func() { f.executeWithRetries(statement) } }
	scatter := func() {
		require.NoError(f.t, f.Split(ctx, "items", 2+random.IntN(20), nil))
		require.NoError(f.t, f.Scatter(ctx, "items", nil))
	}
	steps := []func(){
		scatter, scatter,
		func() { require.NoError(f.t, f.Merge(ctx, "items", 1+random.IntN(4), nil)) },
		execute("ALTER TABLE items DROP COLUMN IF EXISTS note"),
		execute("ALTER TABLE items ADD COLUMN IF NOT EXISTS lost int DEFAULT 7"),
		execute("ALTER TABLE items DROP CONSTRAINT IF EXISTS has_owner; UPDATE items SET owner = -1 WHERE id % 3 = 0"),
		execute("DROP INDEX IF EXISTS items_by_owner"),
		execute("CREATE INDEX IF NOT EXISTS lost_index ON items (owner, id)"),
		execute(fmt.Sprintf("UPDATE items SET owner = owner WHERE id %% %d = 0", 1+random.IntN(5))),
	}
	steps = slices.Insert(steps, 2, ownSteps...)
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return steps
}

func (f *fixture) resize() {
	if len(f.cluster.Stores) == 3 {
		f.addStores(6)
		return
	}
	storeIDs, err := f.FindStores(f.t.Context(), []string{f.cluster.Stores[3].Address, f.cluster.Stores[4].Address, f.cluster.Stores[5].Address})
	require.NoError(f.t, err)
	require.NoError(f.t, f.Decommission(f.t.Context(), storeIDs, nil))
	f.waitUntil(func(status *admin.Status) bool { return status.GroupCount == 3 })
	f.waitForDroppedGroups(f.cluster.Stores[:3], 3)
}

func TestRecoveryFromRandomLostHistories(t *testing.T) {
	for seed := *firstRecoverySeed; seed < *firstRecoverySeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			// Odd seeds shrink the cluster, and even ones grow it.
			f, random := newMetaLossFixture(t, 3+3*int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			f.execute("ALTER TABLE items ALTER note SET NOT NULL, ADD CONSTRAINT has_owner CHECK (owner >= 0)")
			f.stopMetaSurvivor()
			for _, step := range f.listLostSteps(random, f.resize) {
				step()
			}
			plan, lostPaths := f.loseMetaQuorum()
			f.runRecovery(plan)
			f.executeWithRetries("ALTER TABLE items ADD COLUMN IF NOT EXISTS added int")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(DISTINCT id) FROM items WHERE added IS NULL"))
			f.executeWithRetries("ALTER TABLE items DROP CONSTRAINT IF EXISTS has_owner; DELETE FROM items WHERE id % 2 = 0")

			for index, member := range f.cluster.Metas[3:] {
				require.NoError(t, os.Rename(lostPaths[2+index], member.DataDirectory))
				f.start(member)
			}
			f.waitUntil(hasFiveVoters)
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			f.requireConsistent()
			assert.Equal(t, rowCount/2, f.queryInteger("SELECT count(DISTINCT id) FROM items WHERE added IS NULL"))
		})
	}
}

// The survivor has every row, so none may be missing, wherever the lost steps have moved it.
func TestRecoveryFromRandomLostHistoriesOfGroups(t *testing.T) {
	t.Parallel()
	for seed := *firstRecoverySeed; seed < *firstRecoverySeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixtureWith(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=1s"}}})
			random, firstStores := rand.New(rand.NewPCG(seed, 1)), slices.Clone(f.cluster.Stores)
			f.execute("ALTER TABLE items ALTER note SET NOT NULL, ADD CONSTRAINT has_owner CHECK (owner >= 0)")
			require.NoError(t, f.Split(t.Context(), "items", 1+random.IntN(12), nil))
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			require.NoError(t, f.Erase(t.Context(), nil)) // It returns only once every replica has saved its rows.
			// A cluster with a silent store creates no group, so the survivor returns on an old copy of its directory.
			copyPath := f.copyDirectory(firstStores[0])
			f.requireConsistent()
			// Every seed grows the cluster, and odd ones shrink it again.
			ownSteps := []func(){f.resize}
			if seed%2 == 1 {
				ownSteps = append(ownSteps, f.resize)
			}
			if random.IntN(2) == 0 {
				ownSteps = append(ownSteps, func() { f.executeWithRetries("ALTER TABLE items ALTER owner TYPE numeric") })
			}
			for _, step := range f.listLostSteps(random, ownSteps...) {
				step()
			}
			for _, store := range firstStores {
				store.Pause()
			}
			f.replaceDirectory(firstStores[0], copyPath)
			lostPaths := []string{f.replaceDirectory(firstStores[1], ""), f.replaceDirectory(firstStores[2], "")}
			f.start(firstStores...)
			plan := f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.Groups) > 0 && len(plan.UnreachableGroupIDs) == 0 })
			f.runRecovery(plan)
			f.executeWithRetries("ALTER TABLE items DROP CONSTRAINT IF EXISTS has_owner, DROP COLUMN IF EXISTS note")
			for _, rewrite := range plan.Rewrites {
				f.executeWithRetries("INSERT INTO items (id, owner) SELECT id, owner FROM " + rewrite.KeptTable.Name + " ON CONFLICT DO NOTHING")
			}
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(*) FROM items WHERE owner IN (-1, id % 97)"))
			f.executeWithRetries("DELETE FROM items WHERE id % 2 = 0; UPDATE items SET owner = 7")

			for index, store := range firstStores[1:] {
				f.requireConsistent()
				f.replaceDirectory(store, lostPaths[index])
				f.start(store)
				require.NoError(t, f.cluster.WaitUntilReady(t.Context(), store))
			}
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			f.requireConsistent()
			assert.Equal(t, rowCount/2, f.queryInteger("SELECT count(DISTINCT id) FROM items"))
			assert.Equal(t, 7*rowCount/2, f.queryInteger("SELECT sum(owner)::bigint FROM items"))
		})
	}
}
