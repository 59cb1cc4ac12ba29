package admin_test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
