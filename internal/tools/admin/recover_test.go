package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func (f *fixture) start(processes ...*cluster.Process) {
	for _, process := range processes {
		require.NoError(f.t, process.Start())
	}
}

// replaceDirectory kills process, gives it the directory at path or else an empty one, and returns the new path of its own.
func (f *fixture) replaceDirectory(process *cluster.Process, path string) string {
	process.Kill()
	savedPath := filepath.Join(f.t.TempDir(), "saved")
	require.NoError(f.t, os.Rename(process.DataDirectory, savedPath))
	if path != "" {
		require.NoError(f.t, os.Rename(path, process.DataDirectory))
	}
	return savedPath
}

// copyDirectory restarts process, and returns the path of a copy of its directory.
func (f *fixture) copyDirectory(process *cluster.Process) string {
	process.Kill()
	path := filepath.Join(f.t.TempDir(), "copy")
	require.NoError(f.t, os.CopyFS(path, os.DirFS(process.DataDirectory)))
	f.start(process)
	require.NoError(f.t, f.cluster.WaitUntilReady(f.t.Context(), process))
	return path
}

// executeWithRetries is for a statement that may be repeated, and that an election can fail.
func (f *fixture) executeWithRetries(statement string) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		_, err := f.connection.Exec(f.t.Context(), statement)
		assert.NoError(t, err)
	}, testTimeout, 100*time.Millisecond)
}

func (f *fixture) queryInteger(query string) (value int) {
	require.NoError(f.t, f.connection.QueryRow(f.t.Context(), query).Scan(&value))
	return value
}

func (f *fixture) planRecovery() *admin.RecoveryPlan {
	plan, err := f.PlanRecovery(f.t.Context())
	require.NoError(f.t, err)
	plan.WriteText(f.t.Output())
	return plan
}

func (f *fixture) runRecovery(plan *admin.RecoveryPlan) string {
	var output strings.Builder
	require.NoError(f.t, f.Recover(f.t.Context(), plan, &output, nil))
	f.t.Log(output.String())
	return output.String()
}

// confirmPlans runs the recovery with a plan that meets condition. A group whose replica was moving when meta was lost can have four
// voters, and then needs a confirmation of its own. If the error names such a group and no plan has listed it, the next plan must.
func (f *fixture) confirmPlans(condition func(*admin.RecoveryPlan) bool) {
	pattern := regexp.MustCompile(`group (\d+) is still closed: its replicas may have been replaced`)
	isConfirmed := map[string]bool{}
	for expectedID := ""; ; {
		plan := f.waitForPlan(condition)
		for _, loss := range plan.Groups {
			isConfirmed[fmt.Sprint(loss.Survivor.GroupId)] = true
		}
		require.True(f.t, expectedID == "" || isConfirmed[expectedID], "the plan omits group %s", expectedID)
		err := f.Recover(f.t.Context(), plan, f.t.Output(), nil)
		if err == nil {
			return
		}
		match := pattern.FindStringSubmatch(err.Error())
		require.True(f.t, match != nil && !isConfirmed[match[1]], "unexpected error: %v", err)
		f.t.Log(err)
		expectedID = match[1]
	}
}

func (f *fixture) requireConsistent() {
	f.waitUntil(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 && status.IsBalanced })
	report, err := f.Check(f.t.Context(), "", nil)
	require.NoError(f.t, err)
	require.Empty(f.t, report.Problems)
	require.True(f.t, f.planRecovery().IsEmpty())
}

func TestRecoverContinuesFromALaggingStore(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--disable-balancer"}}})
	survivor, lost := f.cluster.Stores[0], f.cluster.Stores[1:]
	f.execute("CREATE TABLE parts (item bigint PRIMARY KEY REFERENCES items)")
	f.execute("CREATE TABLE rewritten (id int PRIMARY KEY, amount int); INSERT INTO rewritten VALUES (1, 1)")
	require.NoError(t, f.Split(t.Context(), "items", 4, nil))
	f.requireConsistent()
	survivor.Terminate()
	f.executeWithRetries("ALTER TABLE rewritten ALTER amount TYPE numeric")
	f.executeWithRetries("UPDATE items SET owner = -1 WHERE id < 100")
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	lostPaths := []string{f.replaceDirectory(lost[0], ""), f.replaceDirectory(lost[1], "")}
	f.start(f.cluster.Stores...)

	var plan *admin.RecoveryPlan
	require.Eventually(t, func() bool {
		plan = f.planRecovery()
		return len(plan.Groups) == 3
	}, testTimeout, 100*time.Millisecond)
	assert.Contains(t, plan.Groups[0].TableNames, "items")
	require.Len(t, plan.Rewrites, 1)
	keptTableName := plan.Rewrites[0].KeptTable.Name
	var report strings.Builder
	plan.WriteText(&report)
	assert.Regexp(t, "a later schema change rewrote(.|\n)*has no row in its ranges of .*rewritten", report.String())
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	for _, statement := range []string{"SELECT count(*) FROM items", "INSERT INTO items VALUES (-1, 0, '')"} {
		_, err := f.connection.Exec(t.Context(), statement)
		require.ErrorContains(t, err, "unavailable until 'ordex admin recover' has finished (SQLSTATE 55000)")
	}
	plan = f.planRecovery()
	require.Equal(t, &admin.RecoveryPlan{IsUnfinished: true}, plan)
	assert.Contains(t, f.runRecovery(plan), "ALTER TABLE public.parts VALIDATE CONSTRAINT parts_item_fkey;")
	f.requireConsistent()
	assert.Equal(t, 1, f.queryInteger("SELECT amount FROM "+keptTableName))
	f.executeWithRetries("DROP TABLE IF EXISTS " + keptTableName)
	f.requireIntact()
	assert.Zero(t, f.queryInteger("SELECT count(*) FROM items WHERE owner = -1"))

	f.executeWithRetries("DELETE FROM items; INSERT INTO items SELECT n, 7, '' FROM generate_series(0, 3900, 100) n")
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	for index, store := range lost {
		f.replaceDirectory(store, lostPaths[index])
		f.start(store)
		require.NoError(t, f.cluster.WaitUntilReady(t.Context(), store))
		f.requireConsistent()
		assert.Equal(t, 40, f.queryInteger("SELECT count(note) FROM items"))
		assert.Equal(t, 40, f.queryInteger("SELECT count(*) FROM items WHERE owner = 7"))
	}
}

func TestRecoveryReportsALostGroupThatItsPlanOmits(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--disable-balancer"}}})
	// Each table is in one group, so that its verification needs no other.
	f.execute("DROP TABLE items")
	tableNames := []string{"first", "second", "third"}
	for _, name := range tableNames {
		f.execute("CREATE TABLE " + name + " AS SELECT 1 AS amount")
	}
	f.requireConsistent()
	f.cluster.Stores[0].Terminate()
	for _, name := range tableNames {
		f.executeWithRetries("INSERT INTO " + name + " VALUES (2)")
	}
	for _, store := range f.cluster.Stores[1:] {
		f.replaceDirectory(store, "")
	}
	f.start(f.cluster.Stores...)
	plan := f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.Groups) == 3 })

	// A late report of a lost store can raise the required position of a group after the plan has found it complete.
	omittedID := plan.Groups[0].Survivor.GroupId
	plan.Groups = plan.Groups[1:]
	require.ErrorContains(t, f.Recover(t.Context(), plan, t.Output(), nil), fmt.Sprintf("group %d has lost entries too", omittedID))
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.Groups) == 1 }))
	for _, name := range tableNames {
		f.executeWithRetries("SELECT count(*) FROM " + name)
		assert.Equal(t, 1, f.queryInteger("SELECT sum(amount) FROM "+name))
	}
}

func TestRecoveryKeepsTheOldRowsOfRewrittenTables(t *testing.T) {
	t.Parallel()
	// After the shorter delay, meta has forgotten the ranges of the old rows.
	for _, delay := range []string{"100ms", "1h"} {
		t.Run("delay="+delay, func(t *testing.T) {
			f := newFixtureWith(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--disable-balancer", "--gc-delay=" + delay}}})
			f.execute(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE keyless (id int, mood mood, moods mood[]); INSERT INTO keyless VALUES (7, 'glad', '{sad}');
				CREATE TABLE truncated (id int PRIMARY KEY, amount int); INSERT INTO truncated VALUES (1, 1)`)
			require.NoError(t, f.Split(t.Context(), "items", 6, nil))
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			f.requireConsistent()
			f.cluster.Stores[0].Terminate()
			for _, statement := range []string{
				"ALTER TABLE items ALTER owner TYPE text", "UPDATE items SET note = note WHERE id % 100 = 0",
				"ALTER TABLE keyless ALTER mood TYPE text, ALTER moods TYPE text[]", "DROP TYPE IF EXISTS mood",
				"ALTER TABLE truncated ALTER amount TYPE text", "TRUNCATE truncated",
			} {
				f.executeWithRetries(statement)
			}
			timestamp := f.getStatus().Timestamp
			f.waitUntil(func(status *admin.Status) bool { return delay == "1h" || status.GCWatermark >= timestamp })
			for _, store := range f.cluster.Stores[1:] {
				f.replaceDirectory(store, "")
			}
			f.start(f.cluster.Stores...)
			plan := f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.Groups) > 0 && len(plan.UnreachableGroupIDs) == 0 })
			require.Len(t, plan.Rewrites, 2)
			for _, loss := range plan.Groups {
				loss.Required.Index-- // A late report of a lost store can raise the position after the plan.
			}
			assert.Contains(t, f.runRecovery(plan), "Insert those that are missing")

			items, keyless := plan.Rewrites[0].KeptTable.Name, plan.Rewrites[1].KeptTable.Name
			f.executeWithRetries("INSERT INTO items SELECT * FROM " + items + " ON CONFLICT DO NOTHING")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(*) FROM items WHERE owner = (id % 97)::text"))
			assert.Equal(t, 7, f.queryInteger("SELECT id FROM "+keyless+" WHERE mood > moods[1]"))
			f.requireConsistent()
			f.executeWithRetries("DROP TABLE IF EXISTS " + items + ", " + keyless)
			f.executeWithRetries("INSERT INTO keyless VALUES (8)")
		})
	}
}

func (f *fixture) waitForPlan(condition func(*admin.RecoveryPlan) bool) (plan *admin.RecoveryPlan) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var err error
		plan, err = f.PlanRecovery(f.t.Context())
		require.NoError(t, err)
		require.True(t, condition(plan), "%+v", plan)
	}, testTimeout, 100*time.Millisecond)
	plan.WriteText(f.t.Output())
	return plan
}

func TestRecoverContinuesFromALaggingMetaMember(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--disable-balancer", "--gc-delay=1s", "--runtime-dir", t.TempDir()}}})
	survivor, lost := f.cluster.Metas[0], f.cluster.Metas[1:]
	f.execute("CREATE SEQUENCE numbers")
	f.execute("CREATE TYPE mood AS ENUM ('kept')")
	f.execute("CREATE TABLE altered (id int PRIMARY KEY, amount int NOT NULL UNIQUE, one mood, many mood[])")
	f.waitUntil(hasFiveVoters)
	// An erasure returns only once every member has saved the state.
	require.NoError(t, f.Erase(t.Context(), nil))
	survivor.Kill()
	f.waitUntilMetaAnswers()
	_, err := f.cluster.AddStores(t.Context(), 3)
	require.NoError(t, err)
	f.waitUntil(func(status *admin.Status) bool {
		return status.GroupCount == 6 && status.UnderReplicatedGroupCount == 0
	})
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	f.executeWithRetries("ALTER TABLE items ADD COLUMN IF NOT EXISTS lost bigint; CREATE TABLE IF NOT EXISTS lost (id bigint PRIMARY KEY)")
	f.executeWithRetries("INSERT INTO lost VALUES (1) ON CONFLICT DO NOTHING")
	f.executeWithRetries("ALTER TABLE altered ADD COLUMN IF NOT EXISTS lost bigint, ALTER amount DROP NOT NULL")
	f.executeWithRetries("ALTER TYPE mood ADD VALUE IF NOT EXISTS 'lost'")
	f.executeWithRetries(`INSERT INTO altered VALUES (1, 1, 'kept', '{kept,NULL}', 7), (2, NULL, NULL, NULL, 7), (3, 3, 'lost', NULL, 7), (4, 4, NULL, '{lost}', 7)
		ON CONFLICT DO NOTHING`)
	// The second write resolves the intents of the first, so those rows survive.
	f.executeWithRetries("UPDATE altered SET lost = 8")
	lostValue := f.queryInteger("SELECT nextval('numbers')")
	var lostPaths []string
	for _, member := range lost {
		member.Pause()
	}
	for _, member := range lost {
		lostPaths = append(lostPaths, f.replaceDirectory(member, ""))
	}
	f.cluster.Stores[5].Kill()
	f.start(survivor, lost[0], lost[1], f.cluster.Stores[5])

	var plan *admin.RecoveryPlan
	require.Eventually(t, func() bool {
		plan, err = f.PlanRecovery(t.Context())
		return err == nil && plan.CheckPreconditions() == nil
	}, testTimeout, 100*time.Millisecond)
	plan.WriteText(t.Output())
	assert.Equal(t, survivor.Address, plan.Meta.Address)
	assert.Greater(t, plan.Meta.NewestTimestamp, plan.Meta.Timestamp)
	f.runRecovery(plan)
	f.executeWithRetries("ALTER TABLE altered ADD COLUMN IF NOT EXISTS added bigint")
	assert.Equal(t, 1+2+3+4, f.queryInteger("SELECT sum(id + coalesce(added, 0))::bigint FROM altered"))
	assert.Equal(t, 3, f.queryInteger("SELECT count(*) FROM altered WHERE amount IN (1, 3, 4)"))
	assert.Equal(t, 2, f.queryInteger("SELECT (count(one) + count(many))::bigint FROM altered"))
	f.executeWithRetries("DROP TABLE IF EXISTS altered")
	f.requireConsistent()
	f.requireIntact()
	assert.Equal(t, 6, f.getStatus().StoreCount)
	assert.Greater(t, f.queryInteger("SELECT min(nextval('numbers')) FROM generate_series(1, 5000)"), lostValue)
	f.executeWithRetries("ALTER TABLE items ADD COLUMN IF NOT EXISTS kept bigint DEFAULT 2; CREATE TABLE IF NOT EXISTS lost (id bigint PRIMARY KEY)")

	for index := 2; index < len(lost); index++ {
		require.NoError(t, os.Rename(lostPaths[index], lost[index].DataDirectory))
		f.start(lost[index])
	}
	f.waitUntil(hasFiveVoters)
	survivor.Kill()
	lost[0].Kill()
	f.waitUntilMetaAnswers()
	assert.Equal(t, 0, f.queryInteger("SELECT count(*) FROM lost"))
	assert.Equal(t, 2*rowCount, f.queryInteger("SELECT sum(kept) FROM items"))
}

func TestRecoverRepairsIndexesAndDeletesRowsWithOneUniqueKey(t *testing.T) {
	f := newFixture(t, "--disable-balancer")
	f.execute(`CREATE TABLE users (id numeric PRIMARY KEY, email text UNIQUE, name text);
		CREATE INDEX users_by_name ON users (lower(name)) INCLUDE (email) WHERE name <> '';
		CREATE INDEX users_by_word ON users USING gin (to_tsvector('simple', name));
		INSERT INTO users VALUES (1, 'first', 'O''Neil'), (2, 'second', NULL), (3, NULL, 'Third')`)
	before := f.readRows("users")
	f.execute(`DELETE FROM users WHERE id = 1; UPDATE users SET email = 'changed', name = 'Second' WHERE id = 2;
		DELETE FROM users WHERE id = 3; INSERT INTO users VALUES (4, 'first', 'Fourth')`)
	output, err := f.RestoreRowsAndRepair(t.Context(), "users", before)
	require.NoError(t, err)
	assert.Contains(t, output, "Deleting a row of users that repeats a key of users_email_key: ('1', 'first', 'O''Neil')")
	report, err := f.Check(t.Context(), "users", nil)
	require.NoError(t, err)
	assert.Empty(t, report.Problems)
	assert.Equal(t, 2+3+4, f.queryInteger("SELECT sum(id) FROM users"))
	assert.Equal(t, 2, f.queryInteger("SELECT id FROM users WHERE email = 'second'"))
}

func (f *fixture) readRows(tableName string) []admin.KeyValue {
	rows, err := f.ReadRows(f.t.Context(), tableName)
	require.NoError(f.t, err)
	return rows
}

func TestRecoveryOfAGroupRelaxesConstraintsThatItsOlderRowsViolate(t *testing.T) {
	f := newFixture(t, "--disable-balancer")
	f.execute("CREATE TABLE prices (id int PRIMARY KEY, price int, unit text); INSERT INTO prices VALUES (1, -1, NULL)")
	before := f.readRows("prices")
	f.execute("UPDATE prices SET price = 1, unit = 'kg'")
	f.execute("ALTER TABLE prices ADD CONSTRAINT is_positive CHECK (price > 0), ADD CONSTRAINT is_low CHECK (price < 9), ALTER unit SET NOT NULL")
	output, err := f.RestoreRowsAndRepair(t.Context(), "prices", before)
	require.NoError(t, err)
	assert.Contains(t, output, "ALTER TABLE public.prices ALTER COLUMN unit SET NOT NULL;\n  ALTER TABLE public.prices VALIDATE CONSTRAINT is_positive;\n")
	assert.Equal(t, 1, f.queryInteger("SELECT count(*) FROM prices WHERE unit IS NULL AND price < 0"))
	assert.Equal(t, 1, f.queryInteger("SELECT count(*) FROM pg_constraint WHERE conname IN ('is_low', 'is_positive') AND convalidated"))
}
