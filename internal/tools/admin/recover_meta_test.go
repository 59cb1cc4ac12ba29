package admin_test

import (
	"context"
	"os/exec"
	"regexp"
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
