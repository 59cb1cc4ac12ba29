package transaction_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestLostAdvisoryLocksFailSchemaChangesAndImports(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	holder, waiter := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	holder.MustRun("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	reader := sqltest.Connect(t, c.DSNs[0])
	reader.MustRun("SELECT pg_advisory_lock(3)")
	holder.MustRun("CREATE TABLE numbers (id int PRIMARY KEY, value int); CREATE SEQUENCE counter")
	c.Gateways[0].Pause()
	waiter.MustRun("SELECT pg_advisory_lock(1)")
	c.Gateways[0].Resume()
	sqltest.Connect(t, c.DSNs[0]).WaitUntil("SELECT count(*) FROM numbers", "0")

	holder.Expect("SELECT count(*) FROM numbers", "0\nERROR 55000")
	// No command tag precedes the error.
	holder.Expect("COPY numbers TO STDOUT", "\nERROR 55000")
	holder.Expect("SELECT 1; SET application_name = 'report'", "1\nERROR 55000")
	// Nor does one that the client reads before it sends Sync.
	pipeline := holder.StartPipeline(t.Context())
	pipeline.SendQueryParams("TABLE numbers", nil, nil, nil, nil)
	pipeline.SendFlushRequest()
	require.NoError(t, pipeline.Flush())
	result, err := pipeline.GetResults()
	if rows, hasRows := result.(*pgconn.ResultReader); hasRows {
		_, err = rows.Close()
	}
	assert.Equal(t, pgerrcode.ObjectNotInPrerequisiteState, sqltest.GetCode(err))
	require.NoError(t, pipeline.Sync())
	require.NoError(t, pipeline.Close())
	holder.Expect("CREATE INDEX ON numbers (value)", "ERROR 55000")
	holder.Expect("CALL ordex_join_import('numbers', 0, 1, 1, 'fingerprint')", "ERROR 55000")
	for _, call := range []string{"pg_try_advisory_lock(1)", "pg_try_advisory_xact_lock(1)", "setval('counter', 500)"} {
		holder.Expect("SELECT "+call, "ERROR 55000")
	}
	holder.Expect("BEGIN READ ONLY; SELECT 1; ROLLBACK", "BEGIN\n1\nROLLBACK")
	holder.Expect("SELECT nextval('counter') < 500, pg_advisory_unlock(1)", "t|f")
	holder.MustRun("SELECT pg_advisory_unlock_all()")
	reader.Expect("SELECT count(*) FROM numbers; SELECT pg_advisory_unlock_all()", "0\nERROR 55000")
	reader.Expect("SELECT 1", "1")
	holder.MustRun("CREATE INDEX ON numbers (value)")
}

func TestOutdatedIndexIsNotReadAfterTheTableLockIsLost(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator := sqltest.Connect(t, c.DSNs[0])
	migrator.MustRun("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")
	migrator.MustRun("BEGIN; CREATE INDEX ON parcels (weight)")
	c.Gateways[0].Pause()
	sqltest.Connect(t, c.DSNs[1]).MustRun("INSERT INTO parcels VALUES (1, 5)")
	c.Gateways[0].Resume()
	migrator.Expect("SELECT id FROM parcels WHERE weight = 5", "ERROR 40001")
}

func TestLossOfATableLockIsRetryable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, reader := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(createItems)
	// The reader's snapshot keeps that of the migrator from expiring.
	reader.MustRun(beginFixedSnapshot)
	migrator.MustRun("BEGIN; ALTER TABLE items ADD CHECK (amount > 0)")
	c.Gateways[0].Pause()
	reader.WaitUntil("SELECT count(*) FROM pg_locks WHERE granted", "0")
	c.Gateways[0].Resume()
	migrator.Expect("COMMIT", "ERROR 40001")
}

func TestAdvisoryUnlockDoesNotHideALostTableLock(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	other := sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE reports (id int PRIMARY KEY)")
	holders := map[string]*sqltest.Client{}
	for _, unlock := range []string{"pg_advisory_unlock(1)", "pg_advisory_unlock_all()"} {
		holders[unlock] = sqltest.Connect(t, c.DSNs[0])
		holders[unlock].MustRun("BEGIN; LOCK reports IN SHARE MODE")
	}
	c.Gateways[0].Pause()
	other.MustRun("BEGIN; LOCK reports; COMMIT")
	c.Gateways[0].Resume()
	sqltest.Connect(t, c.DSNs[0]).WaitUntil("SELECT count(*) FROM reports", "0")
	for unlock, holder := range holders {
		assert.Contains(t, holder.Run("SELECT "+unlock+"; COMMIT"), "ERROR 40001", unlock)
	}
}

func TestTransactionWithoutWritesDoesNotCommitAfterLosingATableLock(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	other := sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
	const emptyUpdate = "UPDATE accounts SET balance = 0 WHERE id = 1"
	holders := map[string]*sqltest.Client{}
	for _, table := range []string{"reports", "totals"} {
		other.MustRun("CREATE TABLE " + table + " (id int PRIMARY KEY)")
	}
	for _, text := range []string{
		"LOCK reports IN SHARE MODE", "LOCK totals IN EXCLUSIVE MODE; " + emptyUpdate, "LOCK accounts IN ACCESS SHARE MODE", "LOCK accounts IN ROW EXCLUSIVE MODE", emptyUpdate,
	} {
		holders[text] = sqltest.Connect(t, c.DSNs[0])
		holders[text].MustRun("BEGIN; " + text + "; COMMIT; BEGIN; " + text)
	}
	c.Gateways[0].Pause()
	other.MustRun("BEGIN; LOCK accounts, reports, totals; COMMIT")
	c.Gateways[0].Resume()
	sqltest.Connect(t, c.DSNs[0]).WaitUntil("SELECT count(*) FROM accounts", "0")
	for text, holder := range holders {
		assert.Equal(t, "ERROR 40001", holder.Run("COMMIT"), text)
	}
}

func TestUpdateRevealsNoRowWhoseLockIsLost(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	other := sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0)); INSERT INTO accounts SELECT generate_series(0, 3), 0")
	updates := []string{
		"UPDATE accounts SET balance = balance - 5 WHERE id = 0", "UPDATE accounts SET balance = 0 WHERE id = 1 AND balance > 5",
		"UPDATE accounts SET balance = balance WHERE id = 2 RETURNING balance", "UPDATE accounts SET balance = 1 / (balance - 1) WHERE id = 3",
	}
	var holders []*sqltest.Client
	for id, update := range updates {
		holders = append(holders, sqltest.Connect(t, c.DSNs[0]))
		setBalance := fmt.Sprintf("UPDATE accounts SET balance = 1 WHERE id = %d", id)
		holders[id].MustRun("BEGIN; " + setBalance)
		holders[id].Expect(update, []string{"ERROR 23514", "UPDATE 0", "1\nUPDATE 1", "ERROR 22012"}[id])
		holders[id].MustRun("ROLLBACK; BEGIN; " + setBalance)
	}
	c.Gateways[0].Pause()
	other.MustRun("UPDATE accounts SET balance = 10")
	c.Gateways[0].Resume()
	sqltest.Connect(t, c.DSNs[0]).WaitUntil("SELECT sum(balance) FROM accounts", "40")
	for id, update := range updates {
		holders[id].Expect(update, "ERROR 40001")
	}
}

func TestFailedUpdateOfAnOwnRowCallsNextvalOnce(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	holder, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	holder.MustRun(`CREATE SEQUENCE counter; CREATE TABLE accounts (id int PRIMARY KEY, balance bigint DEFAULT 10 + nextval('counter') CHECK (balance < 5));
		INSERT INTO accounts VALUES (1, 0), (2, 0)`)
	for index, test := range []struct{ value, code string }{
		{"10 + nextval('counter')", "23514"}, {"DEFAULT", "23514"}, {"nextval('counter') / (balance - 3)", "22012"},
	} {
		holder.MustRun("BEGIN; UPDATE accounts SET balance = 3 WHERE id = 1")
		other.MustRun("UPDATE accounts SET balance = 1 WHERE id = 2")
		holder.Expect("UPDATE accounts SET balance = "+test.value+" WHERE id = 1", "ERROR "+test.code)
		holder.Expect("ROLLBACK; SELECT nextval('counter')", fmt.Sprint("ROLLBACK\n", 2*index+2))
	}
}

func TestLostLockOutranksTheErrorOfARow(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	other := sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0)); INSERT INTO accounts SELECT generate_series(0, 2), 10")
	statements := []string{
		"UPDATE accounts SET balance = balance - 5 WHERE id + 0 = 0", "SELECT 1 / balance FROM accounts WHERE id = 1",
		"INSERT INTO accounts SELECT 9, balance - 5 FROM accounts WHERE id = 2",
	}
	var holders []*sqltest.Client
	for id := range statements {
		holders = append(holders, sqltest.Connect(t, c.DSNs[0]))
		holders[id].MustRun(fmt.Sprintf("BEGIN; SELECT FROM accounts WHERE id = %d FOR UPDATE; SAVEPOINT attempt", id))
		holders[id].Expect("SELECT 1 / 0", "ERROR 22012")
		holders[id].MustRun("ROLLBACK TO attempt")
	}
	c.Gateways[0].Pause()
	other.MustRun("UPDATE accounts SET balance = 0")
	c.Gateways[0].Resume()
	sqltest.Connect(t, c.DSNs[0]).WaitUntil("SELECT sum(balance) FROM accounts", "0")
	for id, statement := range statements {
		holders[id].Expect(statement, "ERROR 40001")
	}
}
