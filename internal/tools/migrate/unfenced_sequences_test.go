package migrate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesOfBothDatabasesAreReported(t *testing.T) {
	f := newFixture(t, sequenceSchema+"CREATE SEQUENCE tickets")
	f.cutOverWithFailback()
	for _, use := range []struct {
		name, script string
		isCertain    bool
	}{
		{"receipts", "CREATE SEQUENCE receipts; SELECT nextval('receipts')", true},
		// After 33 calls, log_cnt is 0 as after a setval.
		{"batches", "CREATE SEQUENCE batches; SELECT nextval('batches') FROM generate_series(1, 33)", false},
		{"invoices", "ALTER SEQUENCE invoices INCREMENT 10; SELECT nextval('invoices')", true},
		{"tickets", "ALTER SEQUENCE tickets RESTART WITH 100; SELECT nextval('tickets')", false},
		{"items_id_seq", "SELECT setval('items_id_seq', 500); SELECT nextval('items_id_seq')", true},
		{"lines", "CREATE SEQUENCE lines; ALTER TABLE items ADD line int; ALTER TABLE items ALTER line SET DEFAULT nextval('lines'); SELECT nextval('lines')", true},
	} {
		for statement := range strings.SplitSeq(use.script, ";") {
			f.runInBoth(statement)
		}
		if use.name == "lines" {
			f.target.MustRun("INSERT INTO items (line) VALUES (1)")
		}
		if !use.isCertain {
			// A checkpoint between the calls would have raised it. The failback would then give the last value again.
			f.source.MustRun("SELECT setval('" + use.name + "', last_value + 1) FROM " + use.name)
		}
		message := "values of public." + use.name + " (up to"
		results, err := Verify(f.ctx, f.options)
		require.ErrorContains(t, err, message)
		require.Len(t, results, 1)
		require.ErrorContains(t, Failback(f.ctx, f.options, 0), message)
		isReported := false
		err = Cutover(f.ctx, withHook(f.options, "Warning: since the cutover", func() { isReported = true }), 0, "")
		require.True(t, isReported, use.name)
		require.Equal(t, use.isCertain, err != nil, "%s: %v", use.name, err)
		require.Regexp(t, "^(ERROR 2200H|-)", f.source.Run("SELECT nextval('"+use.name+"')"))
		require.Empty(t, f.listDifferences())
	}
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
}

func TestSequenceChangesWithoutSharedValuesAllowFailback(t *testing.T) {
	f := newFixture(t, sequenceSchema+"INSERT INTO items DEFAULT VALUES")
	f.cutOverWithFailback()
	f.runInBoth(`CREATE TABLE colors (id serial PRIMARY KEY, rank int GENERATED ALWAYS AS IDENTITY); INSERT INTO colors DEFAULT VALUES`)
	f.runInBoth(`SELECT setval('items_id_seq', max(id)) FROM items; CREATE SEQUENCE receipts; ALTER SEQUENCE invoices RESTART WITH 100`)
	f.source.MustRun("CREATE SEQUENCE drafts; SELECT nextval('drafts')")
	f.target.MustRun("INSERT INTO items DEFAULT VALUES; SELECT nextval('receipts')")
	require.Empty(t, f.listDifferences())
	// A failed failback must not make the next one suspect a sequence.
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; INSERT INTO items VALUES (99)")
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "no copy of Ordex")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; DELETE FROM items WHERE id = 99")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("SELECT nextval('receipts'), nextval('invoices')", "2|100")
}

func TestFailbackAcceptsSetValuesThatTargetHasReached(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	// A failback that is killed before its commit leaves a later sequence in this state too.
	f.runInBoth("CREATE SEQUENCE credits INCREMENT -1; SELECT setval('credits', -10), setval('invoices', 1000)")
	_, err := Verify(f.ctx, f.options)
	require.ErrorContains(t, err, "been set to values of")
	for _, arguments := range []string{"-9", "-10, false"} {
		f.target.MustRun("SELECT setval('credits', " + arguments + ")")
		require.ErrorContains(t, Failback(f.ctx, f.options, 0), "public.credits (up to -10)")
	}
	f.target.MustRun("SELECT setval('credits', -11)")
	isReported := false
	require.NoError(t, Failback(f.ctx, withHook(f.options, "Warning: since the cutover", func() { isReported = true }), 0))
	require.True(t, isReported)
	f.source.Expect("SELECT nextval('credits'), nextval('invoices')", "-12|1001")
}

func TestSequenceCheckReadsNoTableOfOnlyTheSource(t *testing.T) {
	f := newFixture(t, sequenceSchema+createSchemaOwner)
	f.cutOverWithFailback()
	f.runInBoth("CREATE SEQUENCE receipts")
	// The planner calls the function in the predicate of the index as the role that reads the table.
	f.source.MustRun(`GRANT USAGE ON receipts TO app; SET LOCAL ROLE app; CREATE SCHEMA app; CREATE TABLE app.callers (name text);
		CREATE FUNCTION app.record_caller() RETURNS int LANGUAGE sql AS 'INSERT INTO app.callers VALUES (current_user) RETURNING 0';
		CREATE FUNCTION app.get_bound() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN app.record_caller(); END';
		CREATE TABLE app.drafts (id int DEFAULT nextval('receipts')); CREATE INDEX ON app.drafts (id) WHERE id > app.get_bound();
		INSERT INTO app.drafts DEFAULT VALUES`)
	_, err := Verify(f.ctx, f.options)
	f.source.Expect("SELECT DISTINCT name FROM app.callers", "app")
	require.ErrorContains(t, err, "has given values of public.receipts")
}

func TestRepeatedCutoverFencesChangedSequences(t *testing.T) {
	const schema = `CREATE TABLE items (id serial PRIMARY KEY, line serial, rank int GENERATED ALWAYS AS IDENTITY (INCREMENT -1), slot serial);
		CREATE SEQUENCE invoices; CREATE SEQUENCE tickets; CREATE SEQUENCE receipts; SELECT nextval('invoices')`
	for name, isSuperuser := range map[string]bool{"superuser": true, "ordinary role": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "SELECT 1")
			client, dropStatement := f.source, "DROP SCHEMA %s CASCADE"
			if !isSuperuser {
				client, dropStatement = f.useOrdinaryRole("SELECT 1"), "CALL %s_sequences.drop_fence()"
			}
			client.MustRun(schema)
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
			f.source.Expect("SELECT nextval('items_slot_seq')", "-2147483635")
			f.runInBoth(`ALTER SEQUENCE invoices INCREMENT 10; ALTER SEQUENCE tickets RESTART WITH 100; ALTER SEQUENCE receipts CYCLE;
				SELECT setval('items_id_seq', 500); ALTER SEQUENCE items_line_seq RESTART WITH 7; ALTER SEQUENCE items_rank_seq RESTART WITH -7`)
			for range 2 {
				require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
			}
			f.source.Expect("SELECT nextval('invoices')", "ERROR 2200H")
			f.source.Expect("SELECT nextval('tickets')", "ERROR 2200H")
			f.source.Expect("SELECT nextval('receipts') < 0, nextval('items_id_seq') < 0, nextval('items_line_seq') < 0, nextval('items_rank_seq') > 0, nextval('items_slot_seq')", "t|t|t|t|-2147483634")
			client.MustRun(fmt.Sprintf(dropStatement, f.getFenceName()))
			f.assertEqualResults(sequenceOptionsQuery)
			f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING *, nextval('invoices'), nextval('tickets'), nextval('receipts')", "501|7|-7|1|11|100|1\nINSERT 0 1")
		})
	}
}
