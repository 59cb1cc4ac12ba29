package migrate

import (
	"fmt"
	"net/url"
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
			f.source.Expect(valuesQuery, "-2147483635|-9223372036854775795|32754|-2147483635")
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

func TestLaterSequenceIsRestoredWithDropOfMigrationRole(t *testing.T) {
	f := newFixture(t, sequenceSchema+"CREATE ROLE migrator SUPERUSER")
	f.source.MustRun("ALTER DATABASE postgres SET role = migrator")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.runInBoth("CREATE SEQUENCE receipts")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.Expect("SELECT nextval('receipts')", "ERROR 2200H")
	f.source.MustRun("DROP OWNED BY migrator CASCADE")
	f.source.Expect("SELECT nextval('items_id_seq'), nextval('receipts'), (SELECT count(*) FROM pg_event_trigger)", "2|1|0")
}

func TestCyclingSequenceNeverReachesItsRange(t *testing.T) {
	f := newFixture(t, `CREATE TABLE items (id int PRIMARY KEY); CREATE SEQUENCE tickets AS smallint INCREMENT 10 CYCLE; CREATE SEQUENCE batches AS int INCREMENT 1000000 CYCLE;
		CREATE SEQUENCE countdown AS smallint INCREMENT -10 CYCLE; CREATE SEQUENCE pages INCREMENT 5 CYCLE; CREATE SEQUENCE shards AS int INCREMENT 2 CYCLE`)
	f.cutOverWithFailback()
	f.runInBoth("ALTER SEQUENCE shards AS bigint")
	f.source.Expect("SELECT max(nextval('tickets')) < 0, max(nextval('batches')) < 0, min(nextval('countdown')) > 0, max(nextval('pages')) < 0 FROM generate_series(1, 4000)", "t|t|t|t")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("SELECT nextval('tickets'), nextval('batches'), nextval('countdown'), nextval('pages'), nextval('shards')", "1|1|-1|1|1")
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

// useOrdinaryRole makes the migration connect as a role without SUPERUSER, which owns the objects of script.
func (f *fixture) useOrdinaryRole(script string) *sqltest.Client {
	f.source.MustRun("CREATE ROLE migrator LOGIN REPLICATION PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator")
	address, err := url.Parse(f.options.SourceDSN)
	require.NoError(f.t, err)
	address.User = url.UserPassword("migrator", "secret")
	f.options.SourceDSN = address.String()
	client := sqltest.Connect(f.t, f.options.SourceDSN)
	client.MustRun(script)
	return client
}

const sequenceOptionsQuery = "SELECT sequencename, data_type::text, start_value, min_value, max_value, increment_by, cycle FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1"

func TestOrdinaryRoleFencesSequences(t *testing.T) {
	f := newFixture(t, "CREATE SEQUENCE foreign_numbers; GRANT SELECT ON foreign_numbers TO PUBLIC")
	superuserDSN := f.options.SourceDSN
	client := f.useOrdinaryRole(sequenceSchema)
	definitions := f.source.MustRun(sequenceOptionsQuery)
	assert.Contains(t, f.listFindings(), "note: sequence public.foreign_numbers")
	f.startFollowing()
	fenceName, isPrinted := f.getFenceName(), false
	dropStatement := "CALL " + fenceName + "_sequences.drop_fence()"
	options := withHook(f.options, "The source refuses writes until 'ordex migrate failback', or "+dropStatement, func() { isPrinted = true })
	require.NoError(t, Cutover(f.ctx, options, 0, ""))
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	assert.True(t, isPrinted)
	options.SourceDSN = superuserDSN
	require.ErrorContains(t, Cutover(f.ctx, options, 0, ""), "belongs to role migrator")

	client.MustRun("BEGIN; " + dropStatement + "; ROLLBACK")
	client.MustRun("DROP SCHEMA " + fenceName + " CASCADE")
	f.source.Expect("INSERT INTO items DEFAULT VALUES", "ERROR 25006")
	f.source.Expect("SELECT nextval('items_id_seq') < 0", "t")
	f.source.Expect("SELECT nextval('invoices')", "ERROR 2200H")
	f.target.MustRun("DROP SCHEMA ordex_migration CASCADE")
	assert.Contains(t, f.listFindings(), "error: schema "+fenceName)

	client.MustRun(dropStatement)
	f.source.Expect(sequenceOptionsQuery, definitions)
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id, nextval('invoices')", "2|2\nINSERT 0 1")
	f.source.Expect("SELECT nspname FROM pg_namespace WHERE nspname ~ 'ordex'", "")
}

func TestOrdinaryRoleCutsOverDespiteEventTrigger(t *testing.T) {
	f := newFixture(t, "SELECT 1")
	client := f.useOrdinaryRole(sequenceSchema + "CREATE TABLE changes (id serial PRIMARY KEY); CREATE TABLE log (line text)")
	f.source.MustRun(`CREATE FUNCTION log_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.changes DEFAULT VALUES; END $$;
		CREATE EVENT TRIGGER log_change ON ddl_command_end EXECUTE FUNCTION log_change()`)
	// The second fence must not repeat the negative keys of the first.
	for range 2 {
		start := f.startFollowing()
		require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
		require.NoError(t, start.wait())
		f.source.Expect("INSERT INTO log VALUES ('a')", "ERROR 25006")
		f.source.Expect("SELECT nextval('invoices') < 0", "t")
		f.target.Expect("SELECT nextval('changes_id_seq') > "+f.source.MustRun("SELECT max(id) FROM changes"), "t")
		client.MustRun("CALL " + f.getFenceName() + "_sequences.drop_fence()")
		f.source.Expect("SELECT nextval('changes_id_seq') > max(id) FROM changes", "t")
		f.target.MustRun("DROP SCHEMA ordex_migration CASCADE; DROP TABLE changes, items, log; DROP SEQUENCE invoices")
	}
}

func TestFenceKeepsLaterOptionsOfSequences(t *testing.T) {
	const schema = `CREATE TABLE items (id serial PRIMARY KEY, line serial, rank int GENERATED ALWAYS AS IDENTITY, slot int GENERATED ALWAYS AS IDENTITY (INCREMENT -1),
		code int GENERATED ALWAYS AS IDENTITY (MINVALUE -2147483648 CYCLE)); CREATE SEQUENCE tickets MAXVALUE 100 CYCLE; CREATE SEQUENCE invoices`
	for name, hasFailback := range map[string]bool{"drop": false, "failback": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema)
			f.cutOverWithFailback()
			f.runInBoth(`ALTER SEQUENCE items_id_seq START 1000; ALTER SEQUENCE items_line_seq MINVALUE 50 START 50 RESTART; ALTER TABLE items ALTER rank TYPE bigint;
				ALTER SEQUENCE items_slot_seq START -7; ALTER SEQUENCE items_code_seq NO CYCLE; ALTER SEQUENCE tickets NO CYCLE; ALTER SEQUENCE invoices MAXVALUE 10 CYCLE`)
			if hasFailback {
				require.NoError(t, Failback(f.ctx, f.options, 0))
			} else {
				f.dropSourceFence()
			}
			f.assertEqualResults(sequenceOptionsQuery)
			f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING *, nextval('tickets'), nextval('invoices')", "1|50|1|-1|-2147483648|1|1\nINSERT 0 1")
		})
	}
}

func TestFailbackKeepsRangeThatTargetUses(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id serial PRIMARY KEY, line serial, rank smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -1), slot serial)")
	f.cutOverWithFailback()
	f.runInBoth(`ALTER SEQUENCE items_id_seq MINVALUE -2147483648 RESTART -1000; ALTER SEQUENCE items_line_seq MINVALUE -2147483648 INCREMENT -1 START -1 RESTART;
		ALTER SEQUENCE items_rank_seq MAXVALUE 32767 RESTART 1000; ALTER SEQUENCE items_slot_seq MINVALUE -2147483648 START -5`)
	f.target.MustRun("INSERT INTO items DEFAULT VALUES")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING *", "-999|-2|999|2\nINSERT 0 1")
}

func TestFenceKeepsDirectionOfSequences(t *testing.T) {
	f := newFixture(t, `CREATE TABLE items (id int PRIMARY KEY); CREATE SEQUENCE offsets MINVALUE -100 MAXVALUE 100; CREATE SEQUENCE debts MINVALUE -100 MAXVALUE -50;
		CREATE SEQUENCE seats INCREMENT -1 MINVALUE 1 MAXVALUE 100; CREATE SEQUENCE levels INCREMENT -1 MAXVALUE 0`)
	f.cutOverWithFailback()
	for _, name := range []string{"offsets", "debts", "seats", "levels"} {
		f.source.Expect("SELECT nextval('"+name+"')", "ERROR 2200H")
	}
	f.runInBoth("ALTER SEQUENCE offsets NO MAXVALUE; ALTER SEQUENCE debts NO MAXVALUE; ALTER SEQUENCE seats NO MINVALUE")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("SELECT nextval('offsets'), nextval('debts'), nextval('seats'), nextval('levels')", "-100|-100|100|0")
}

func TestSequenceWithoutUnusedRangeGivesOnlyItsLastValue(t *testing.T) {
	f := newFixture(t, `CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY (MINVALUE -2147483648) PRIMARY KEY,
		rank smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -1 MAXVALUE 32767), slot smallint GENERATED ALWAYS AS IDENTITY (MINVALUE -32768 CYCLE)); INSERT INTO items DEFAULT VALUES`)
	const valuesQuery = "SELECT nextval('items_id_seq'), nextval('items_rank_seq'), nextval('items_slot_seq')"
	definitions := f.source.MustRun(sequenceOptionsQuery)
	f.cutOverWithFailback()
	f.source.Expect("SELECT nextval('items_id_seq')", "ERROR 2200H")
	f.target.MustRun("TRUNCATE items RESTART IDENTITY")
	f.source.WaitUntil("SELECT count(*) FROM items", "0")
	f.source.Expect(valuesQuery, "2147483647|-32768|32767")
	f.source.Expect("SELECT nextval('items_id_seq')", "ERROR 2200H")
	f.source.Expect("SELECT nextval('items_rank_seq')", "ERROR 2200H")
	f.source.Expect("SELECT nextval('items_slot_seq')", "32767")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect(sequenceOptionsQuery, definitions)
	f.source.Expect(valuesQuery, "-2147483648|32767|-32768")
}

func TestRepeatedCutoverFencesLaterSequences(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	f.runInBoth("CREATE SEQUENCE receipts")
	f.source.MustRun("CREATE SEQUENCE drafts")
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	f.source.Expect("SELECT nextval('receipts')", "ERROR 2200H")
	f.source.Expect("SELECT nextval('drafts')", "1")
	f.target.Expect("SELECT nextval('receipts')", "1")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("SELECT nextval('receipts'), nextval('invoices'), nextval('drafts')", "2|2|2")
}

func TestFailbackKeepsBoundAtLimitOfType(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id serial PRIMARY KEY, rank int GENERATED ALWAYS AS IDENTITY (INCREMENT -1))")
	f.cutOverWithFailback()
	f.runInBoth("ALTER SEQUENCE items_id_seq MINVALUE -2147483648; ALTER SEQUENCE items_rank_seq MAXVALUE 2147483647")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING *", "1|-1\nINSERT 0 1")
}

func TestColumnSequenceWithFewUnusedValuesNeverReachesItsRange(t *testing.T) {
	f := newFixture(t, `CREATE TABLE items (id smallserial PRIMARY KEY, line int GENERATED ALWAYS AS IDENTITY (INCREMENT 1000000),
		rank smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -1 CYCLE))`)
	f.cutOverWithFailback()
	f.source.Expect("SELECT max(nextval('items_id_seq')) FROM generate_series(1, 40000)", "ERROR 2200H")
	f.source.Expect("SELECT max(nextval('items_line_seq')) FROM generate_series(1, 3000)", "ERROR 2200H")
	f.source.Expect("SELECT min(nextval('items_rank_seq')) > 0 FROM generate_series(1, 40000)", "t")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING *", "1|1|-1\nINSERT 0 1")
}

func TestFenceIsIndependentOfDatabaseOwner(t *testing.T) {
	f := newFixture(t, "CREATE ROLE app; CREATE ROLE billing; GRANT CREATE ON SCHEMA public TO billing")
	client := f.useOrdinaryRole("SELECT 1")
	f.source.MustRun("GRANT app, billing TO migrator; ALTER DATABASE postgres OWNER TO app; GRANT CREATE ON DATABASE postgres TO migrator; SET LOCAL ROLE billing;" + sequenceSchema)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.MustRun("SET LOCAL ROLE billing; CREATE SEQUENCE receipts")
	f.target.MustRun("CREATE SEQUENCE receipts")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.Expect("SELECT nextval('receipts')", "ERROR 2200H")
	// The owner of a routine can replace it, and so run code as each role that writes a table or drops the fence.
	f.source.Expect("SELECT DISTINCT proowner::regrole FROM pg_proc WHERE pronamespace::regnamespace::text ~ '^ordex_cutover'", "migrator")
	f.source.MustRun("ALTER DATABASE postgres OWNER TO CURRENT_USER")
	client.MustRun("CALL " + f.getFenceName() + "_sequences.drop_fence()")
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id, nextval('invoices'), nextval('receipts')", "2|2|1\nINSERT 0 1")
}

func TestLargeFenceIsDroppedWithinLockTable(t *testing.T) {
	t.Parallel()
	const schema = sequenceSchema + `CREATE TABLE events (day int PRIMARY KEY) PARTITION BY LIST (day);
		DO $$ BEGIN FOR i IN 1..160 LOOP EXECUTE format('CREATE TABLE events_%1$s PARTITION OF events FOR VALUES IN (%1$s)', i); END LOOP; END $$`
	for _, name := range []string{"drop", "failback", "repeated failback", "call"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := clustertest.StartPostgres(t, slices.Concat(sourceServerSettings, []string{"max_locks_per_transaction=10", "max_connections=20", "max_wal_senders=5", "max_worker_processes=5"})...)
			f := newFixtureWithSource(t, source.DSN, "SELECT 1")
			client, failbackDSN := f.source, ""
			switch name {
			case "call":
				client = f.useOrdinaryRole("SELECT 1")
			case "failback", "repeated failback":
				failbackDSN = f.options.TargetDSNs[0]
			}
			client.MustRun(schema)
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, failbackDSN))
			dropTriggers := "CALL " + f.getFenceName() + "_triggers.drop_triggers()"
			client.Expect(dropTriggers, "ERROR 55006")
			client.Expect("INSERT INTO events_1 VALUES (1)", "ERROR 25006")
			if name == "repeated failback" {
				// The first failback ends in the state of one that is killed after the drop of the fence.
				client.MustRun(`CREATE FUNCTION refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'DROP TRIGGER is refused'; END $$;
					CREATE EVENT TRIGGER refuse_drop ON ddl_command_start WHEN TAG IN ('DROP TRIGGER') EXECUTE FUNCTION refuse_drop(); ALTER EVENT TRIGGER refuse_drop ENABLE ALWAYS`)
				require.NoError(t, Failback(f.ctx, f.options, 0))
				client.MustRun("INSERT INTO events VALUES (1); DROP FUNCTION refuse_drop CASCADE")
			}
			if failbackDSN != "" {
				require.NoError(t, Failback(f.ctx, f.options, 0))
			} else {
				client.MustRun("BEGIN; DROP SCHEMA " + f.getFenceName() + " CASCADE")
				client.Expect("SELECT count(*) < 100 FROM pg_locks WHERE pid = pg_backend_pid()", "t")
				client.MustRun("COMMIT")
				if name == "call" {
					client.Expect("INSERT INTO items DEFAULT VALUES", "ERROR 25006")
					client.MustRun("CALL " + f.getFenceName() + "_sequences.drop_fence()")
				}
				client.MustRun("INSERT INTO events VALUES (1)")
				// With the caller's search_path, these argument types would match better than those of pg_catalog.format.
				client.MustRun("CREATE FUNCTION public.format(text, name, regclass) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'public.format was called'; END $$")
				client.MustRun(dropTriggers)
			}
			client.Expect("INSERT INTO items DEFAULT VALUES RETURNING id, nextval('invoices')", "2|2\nINSERT 0 1")
			client.Expect("SELECT nspname FROM pg_namespace WHERE nspname ~ 'ordex'", "")
		})
	}
}

func TestSequenceThatOutlastsFenceGivesNoKeyBeyondItsRange(t *testing.T) {
	for name, dropsRole := range map[string]bool{"call": false, "drop of role": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app")
			client := f.useOrdinaryRole("SELECT 1")
			f.source.MustRun("GRANT app TO migrator; ALTER DATABASE postgres OWNER TO CURRENT_USER; GRANT CREATE ON DATABASE postgres TO migrator; SET LOCAL ROLE app;" + sequenceSchema)
			definitions := f.source.MustRun(sequenceOptionsQuery)
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
			if dropsRole {
				f.source.MustRun("DROP OWNED BY migrator CASCADE")
				f.source.Expect("INSERT INTO items DEFAULT VALUES", "ERROR 2200H")
				return
			}
			client.MustRun("CALL " + f.getFenceName() + "_sequences.drop_fence()")
			f.source.Expect(sequenceOptionsQuery, definitions)
			f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id, nextval('invoices')", "2|2\nINSERT 0 1")
		})
	}
}

func TestFenceReadsNoViewOfOtherRole(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.MustRun(`CREATE ROLE app IN ROLE pg_read_all_data, pg_write_all_data; SET LOCAL ROLE app;
		CREATE FUNCTION pg_temp.raise_error() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'the view was read as %', current_user; END $$;
		CREATE TEMP VIEW pg_stat_subscription AS SELECT pid, pid::name AS subname, pid::bigint AS last_value, true AS is_called FROM pg_temp.raise_error() pid`)
	// In a SECURITY DEFINER function or the action of a foreign key, the trigger runs as another role than that of the session.
	f.source.Expect("INSERT INTO items VALUES (7)", "ERROR 25006")

	f.source.MustRun("SET LOCAL ROLE app; UPDATE " + f.getFenceName() + "_sequences.originals SET state_id = 'pg_temp.pg_stat_subscription' WHERE id = 'invoices'::regclass")
	f.dropSourceFence()
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id", "2\nINSERT 0 1")
}
