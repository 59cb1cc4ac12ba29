package transaction_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const createPayments = `CREATE TYPE state AS ENUM ('held', 'paid');
	CREATE TABLE payments (id int PRIMARY KEY, paid_at timestamp, state state, amount int); INSERT INTO payments VALUES (1)`

const changePaymentTypes = `ALTER TYPE state RENAME TO old_state; CREATE TYPE state AS ENUM ('paid');
	ALTER TABLE payments ALTER paid_at TYPE timestamptz USING paid_at AT TIME ZONE 'Europe/Berlin',
		ALTER state TYPE state USING state::text::state, ALTER amount TYPE bigint USING amount * 100;
	DROP TYPE old_state`

func TestParametersBesideTypeChange(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"text is parsed as the new type":       testParametersAreParsedAgain,
		"a binary value gives 40001":           testBinaryParameterOfOldType,
		"a described statement gives 40001":    testDescribedParameterOfOldType,
		"a change of the search path does not": testParameterUnderOtherSearchPath,
		"nor does an own change of the type":   testParameterAfterOwnTypeChange,
	})
}

// runAcrossTypeChange changes the types of payments after an update is bound, and before it writes.
func (c clientPair) runAcrossTypeChange(assignments string, values [][]byte, formats []int16) (err error) {
	c.second.MustRun(createPayments)
	c.second.MustRun("SELECT pg_advisory_lock(1)")
	var running sync.WaitGroup
	running.Go(func() {
		text := "UPDATE payments SET " + assignments + " WHERE pg_advisory_xact_lock(1)::text = ''"
		err = c.first.ExecParams(c.t.Context(), text, values, nil, formats, nil).Read().Err
	})
	c.waitForWaiters(1)
	c.second.MustRun(changePaymentTypes)
	c.second.MustRun("SELECT pg_advisory_unlock(1)")
	running.Wait()
	return err
}

func testParametersAreParsedAgain(c clientPair) {
	values := [][]byte{[]byte("2024-06-01 12:00:00+02"), []byte("paid")}
	require.NoError(c.t, c.runAcrossTypeChange("paid_at = $1, state = $2", values, nil))
	c.first.Expect("SELECT paid_at AT TIME ZONE 'UTC', state FROM payments", "2024-06-01 10:00:00|paid")
}

func testBinaryParameterOfOldType(c clientPair) {
	assert.ErrorContains(c.t, c.runAcrossTypeChange("amount = $1", [][]byte{{0, 0, 0, 7}}, []int16{1}), "40001")
	c.first.Expect("SELECT count(amount) FROM payments", "0")
}

func testDescribedParameterOfOldType(c clientPair) {
	c.second.MustRun(createPayments)
	c.first.MustRun("BEGIN; CREATE TABLE staging (id int)")
	_, err := c.first.Prepare(c.t.Context(), "update", "UPDATE payments SET paid_at = $1", nil)
	require.NoError(c.t, err)
	c.second.MustRun(changePaymentTypes)
	assert.ErrorContains(c.t, c.first.ExecPrepared(c.t.Context(), "update", [][]byte{[]byte("2024-06-01 12:00")}, nil, nil).Read().Err, "40001")
	c.first.MustRun("ROLLBACK")
}

func testParameterUnderOtherSearchPath(c clientPair) {
	c.first.MustRun(createPayments + "; CREATE SCHEMA tenant; CREATE TABLE tenant.payments (amount bigint)")
	c.first.MustRun("BEGIN; PREPARE pay AS UPDATE payments SET amount = $1; SET LOCAL search_path = tenant")
	c.first.Expect("EXECUTE pay(1)", "UPDATE 0")
	c.first.MustRun("ROLLBACK")
}

func testParameterAfterOwnTypeChange(c clientPair) {
	for _, change := range []string{
		"ALTER TABLE totals ALTER amount TYPE numeric",
		"ALTER TABLE totals ADD id int DEFAULT 1, ADD CHECK (amount > 0); CREATE INDEX ON totals (amount); ALTER TABLE totals ALTER amount TYPE bigint",
		"DROP TABLE totals; CREATE SEQUENCE ids; CREATE TABLE totals (amount numeric); INSERT INTO totals VALUES (nextval('ids'))",
	} {
		c.first.MustRun("CREATE TABLE totals (amount int)")
		c.first.MustRun("BEGIN; PREPARE add_total AS INSERT INTO totals VALUES ($1); EXECUTE add_total(1)")
		c.first.MustRun(change)
		c.first.MustRun("EXECUTE add_total(2); COMMIT")
		c.first.Expect("SELECT sum(amount) FROM totals", "3")
		c.first.MustRun("DROP TABLE totals; DEALLOCATE ALL")
	}
}
