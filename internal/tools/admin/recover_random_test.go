package admin_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/admin"
)

var (
	firstRecoverySeed = flag.Uint64("first-recovery-seed", 1, "first seed of TestRecoveryFromRandomLostHistories")
	recoverySeedCount = flag.Uint64("recovery-seed-count", 2, "number of seeds of TestRecoveryFromRandomLostHistories")
)

// listLostSteps returns changes, in random order, that keep every row of items and the table that holds it.
func (f *fixture) listLostSteps(random *rand.Rand) []func() {
	ctx := f.t.Context()
	execute := func(statement string) func() { return func() { f.executeWithRetries(statement) } }
	scatter := func() {
		require.NoError(f.t, f.Split(ctx, "items", 2+random.IntN(20), nil))
		require.NoError(f.t, f.Scatter(ctx, "items", nil))
	}
	resize := func() {
		if len(f.cluster.Stores) == 3 {
			f.addStores(6)
			return
		}
		storeIDs, err := f.FindStores(ctx, []string{f.cluster.Stores[3].Address, f.cluster.Stores[4].Address, f.cluster.Stores[5].Address})
		require.NoError(f.t, err)
		require.NoError(f.t, f.Decommission(ctx, storeIDs, nil))
		f.waitUntil(func(status *admin.Status) bool { return status.GroupCount == 3 })
		f.waitForDroppedGroups(f.cluster.Stores[:3], 3)
	}
	steps := []func(){
		scatter, scatter, resize,
		func() { require.NoError(f.t, f.Merge(ctx, "items", 1+random.IntN(4), nil)) },
		execute("ALTER TABLE items DROP COLUMN IF EXISTS note"),
		execute("ALTER TABLE items ADD COLUMN IF NOT EXISTS lost int DEFAULT 7"),
		execute("ALTER TABLE items DROP CONSTRAINT IF EXISTS has_owner; UPDATE items SET owner = -1 WHERE id % 3 = 0"),
		execute("DROP INDEX IF EXISTS items_by_owner"),
		execute("CREATE INDEX IF NOT EXISTS lost_index ON items (owner, id)"),
		execute(fmt.Sprintf("UPDATE items SET owner = owner WHERE id %% %d = 0", 1+random.IntN(5))),
	}
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return steps
}

func TestRecoveryFromRandomLostHistories(t *testing.T) {
	for seed := *firstRecoverySeed; seed < *firstRecoverySeed+*recoverySeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			// Odd seeds shrink the cluster, and even ones grow it.
			f, random := newMetaLossFixture(t, 3+3*int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			f.execute("ALTER TABLE items ALTER note SET NOT NULL, ADD CONSTRAINT has_owner CHECK (owner >= 0)")
			f.stopMetaSurvivor()
			for _, step := range f.listLostSteps(random) {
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
