package migrate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func (f *fixture) getFenceName() string {
	return f.target.MustRun("SELECT replace(name, 'migration', 'cutover') FROM ordex_migration.state")
}

// dropSourceFence runs the statement that Cutover prints.
func (f *fixture) dropSourceFence() {
	f.source.MustRun("DROP SCHEMA " + f.getFenceName() + " CASCADE")
}

func TestColumnSequencesOfSourceRepeatNoValueOfTarget(t *testing.T) {
	const definitionsQuery = "SELECT sequencename, min_value, max_value, increment_by, cycle FROM pg_sequences ORDER BY 1"
	const valuesQuery = "SELECT nextval('items_id_seq'), nextval('items_line_seq'), nextval('items_rank_seq'), nextval('items_slot_seq')"
	for name, hasFailback := range map[string]bool{"drop": false, "failback": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE items (id serial PRIMARY KEY, line bigint GENERATED ALWAYS AS IDENTITY, rank smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -1),
				slot int GENERATED ALWAYS AS IDENTITY (CYCLE)); SELECT nextval('items_id_seq')`)
			definitions, failbackDSN := f.source.MustRun(definitionsQuery), ""
			if hasFailback {
				failbackDSN = f.options.TargetDSNs[0]
			}
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, failbackDSN))
			f.source.Expect(valuesQuery, "-2147483648|-9223372036854775808|32767|-2147483648")
			f.target.Expect(valuesQuery, "2|1|-1|1")
			if hasFailback {
				require.NoError(t, Failback(f.ctx, f.options, 0))
				f.source.Expect(valuesQuery, "3|2|-2|2")
			} else {
				f.dropSourceFence()
				f.source.Expect(valuesQuery, "2|1|-1|1")
			}
			f.source.Expect(definitionsQuery, definitions)
		})
	}
}

const sequenceSchema = "CREATE TABLE items (id serial PRIMARY KEY); CREATE SEQUENCE invoices; SELECT nextval('items_id_seq'), nextval('invoices');"

func TestFenceOfSequencesOutlastsRollbackAndRestart(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	f.source.MustRun("BEGIN; DROP SCHEMA " + f.getFenceName() + " CASCADE; ROLLBACK")
	f.source.Expect("SELECT nextval('items_id_seq') < 0", "t")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; TRUNCATE items RESTART IDENTITY")
	f.source.Expect("SELECT nextval('items_id_seq') < 0", "t")
	f.runInBoth("ALTER SEQUENCE invoices INCREMENT 10")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("SELECT nextval('items_id_seq'), nextval('invoices'), max(start_value), min(start_value) FROM pg_sequences", "2|11|1|1")
}

func TestSequencesAreRestoredWithDropOfBothSchemas(t *testing.T) {
	f := newFixture(t, sequenceSchema+"CREATE ROLE app")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.MustRun("SET SESSION AUTHORIZATION app; DROP SCHEMA IF EXISTS " + f.getFenceName() + "_sequences_copy; RESET SESSION AUTHORIZATION")
	f.source.Expect("SELECT nextval('invoices')", "ERROR 2200H")
	f.source.MustRun(fmt.Sprintf("DROP SCHEMA %[1]s, %[1]s_sequences CASCADE", f.getFenceName()))
	f.source.Expect("SELECT nextval('items_id_seq'), nextval('invoices'), (SELECT count(*) FROM pg_event_trigger)", "2|2|0")
}

func TestFenceIsDroppedDespiteLogOfSchemaChanges(t *testing.T) {
	f := newFixture(t, `CREATE TABLE changes (id serial PRIMARY KEY);
		CREATE FUNCTION log_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.changes DEFAULT VALUES; END $$;
		CREATE EVENT TRIGGER log_change ON ddl_command_end EXECUTE FUNCTION log_change(); ALTER EVENT TRIGGER log_change ENABLE ALWAYS`)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.dropSourceFence()
	f.source.Expect("SELECT nextval('changes_id_seq') > max(id) FROM changes", "t")
	// The next fence must not repeat the negative keys of the first.
	f.target.MustRun("DROP SCHEMA ordex_migration CASCADE; DROP TABLE changes")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.Expect("SELECT nextval('changes_id_seq') < 0", "t")
}

func TestSequencesAreRestoredWithDropOfMigrationRole(t *testing.T) {
	f := newFixture(t, sequenceSchema+"CREATE ROLE migrator SUPERUSER")
	f.source.MustRun("ALTER DATABASE postgres SET role = migrator")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.MustRun("DROP OWNED BY migrator CASCADE")
	f.source.Expect("SELECT nextval('items_id_seq'), nextval('invoices'), (SELECT count(*) FROM pg_event_trigger)", "2|2|0")
}

func TestCutoverAndFailbackPublishNoTableOfTheirOwn(t *testing.T) {
	f := newFixture(t, sequenceSchema+"CREATE TABLE amounts (amount numeric); INSERT INTO amounts VALUES (1.0), (1.00); CREATE PUBLICATION everything FOR ALL TABLES")
	f.source.MustRun("SELECT pg_create_logical_replication_slot('replica', 'pgoutput')")
	f.cutOverWithFailback()
	f.target.MustRun("INSERT INTO items DEFAULT VALUES; DELETE FROM amounts WHERE amount::text = '1.00'")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	// A subscriber stops at a change of a table that it lacks.
	f.source.Expect(`SELECT bool_or(position('items' IN data) > 0), bool_or(position('ordex_' IN data) > 0)
		FROM pg_logical_slot_get_binary_changes('replica', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')`, "t|f")
}

func TestFailedFailbackKeepsSequencesOfSourceFenced(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id serial PRIMARY KEY); CREATE SEQUENCE invoices")
	f.cutOverWithFailback()
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; INSERT INTO items VALUES (1)")
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "no copy of Ordex")
	f.source.Expect("SELECT nextval('items_id_seq') < 0", "t")
	f.source.Expect("SELECT nextval('invoices')", "ERROR 2200H")
	f.target.Expect("SELECT nextval('items_id_seq'), nextval('invoices')", "1|1")
}

func TestCutoverNamesTransactionThatUsesSequence(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE SEQUENCE invoices")
	f.startFollowing()
	client := sqltest.Connect(t, f.options.SourceDSN)
	client.MustRun("BEGIN; SELECT nextval('invoices')")
	options := withHook(f.options, "Waiting for the application to stop writing: the processes", func() {
		assert.Equal(t, "2", client.Run("SELECT nextval('invoices')"))
		client.Run("COMMIT")
	})
	require.NoError(t, Cutover(f.ctx, options, 0, ""))
	f.target.Expect("SELECT nextval('invoices')", "3")
}

func TestEventTriggersOfSourceDoNotStopCutover(t *testing.T) {
	f := newFixture(t, `CREATE TABLE changes (id serial PRIMARY KEY, number bigint); CREATE SEQUENCE numbers;
		CREATE FUNCTION log_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.changes (number) VALUES (nextval('public.numbers')); END $$;
		CREATE EVENT TRIGGER log_change ON ddl_command_end EXECUTE FUNCTION log_change()`)
	f.cutOverWithFailback()
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; ALTER TABLE changes ADD note text; DELETE FROM changes WHERE id < 0")
	f.target.MustRun("ALTER TABLE changes ADD note text")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults("TABLE changes")
}

func TestTargetRefusesNextvalAfterFailback(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id serial PRIMARY KEY, line int GENERATED ALWAYS AS IDENTITY); CREATE SEQUENCE invoices")
	f.target.MustRun("CREATE SEQUENCE invoices; CREATE SEQUENCE drafts")
	f.cutOverWithFailback()
	names := []string{"items_id_seq", "items_line_seq", "invoices"}
	earlierClient := sqltest.Connect(t, f.options.TargetDSNs[0])
	earlierClient.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")
	waitingClient, waitingResult := sqltest.Connect(t, f.options.TargetDSNs[0]), make(chan string, 1)
	options := withHook(f.options, "Compared public.items", func() {
		go func() { waitingResult <- waitingClient.Run("SELECT nextval('items_id_seq')") }()
		f.target.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
	})
	require.NoError(t, Failback(f.ctx, options, 0))
	assert.Contains(t, <-waitingResult, "ERROR 25006")
	assert.Regexp(t, "ERROR (25006|40001)", earlierClient.Run("SELECT nextval('invoices')"))
	earlierClient.MustRun("ROLLBACK")
	for _, name := range names {
		f.target.Expect("SELECT nextval('"+name+"')", "ERROR 25006")
		f.source.Expect("SELECT nextval('"+name+"')", "1")
	}
	f.target.MustRun("SELECT nextval('drafts')")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.target.MustRun("SELECT nextval('invoices')")
}

func TestCutoverRefusesMoreSequencesThanTheSourceCanLock(t *testing.T) {
	t.Parallel()
	source := clustertest.StartPostgres(t, slices.Concat(sourceServerSettings, []string{"max_locks_per_transaction=10", "max_connections=20"})...)
	f := newFixtureWithSource(t, source.DSN, `CREATE TABLE orders (id int PRIMARY KEY);
		DO $$ BEGIN FOR i IN 1..300 LOOP EXECUTE format('CREATE SEQUENCE numbers_%s', i); END LOOP; END $$`)
	f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "set max_locks_per_transaction to at least")
	f.source.MustRun("INSERT INTO orders VALUES (1)")
	f.target.WaitUntil("SELECT count(*) FROM orders", "1")
}
