package migrate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

// ownerSchema has tables whose planning calls get_bound. That fails the statement if it has, or can regain, the privileges of a superuser.
// It also replaces the session's prepared statements.
const ownerSchema = createSchemaOwner + `CREATE ROLE other; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); ALTER TABLE notes OWNER TO other;
	ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO app;
	CREATE FUNCTION ignore_command() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION ignore_command();
	SET ROLE app; CREATE SCHEMA app;
	CREATE FUNCTION app.check_role() RETURNS int LANGUAGE plpgsql AS $$ DECLARE statement record; BEGIN
		IF current_setting('application_name') <> 'ordex migrate' THEN RETURN 0; END IF;
		BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN END;
		BEGIN RESET SESSION AUTHORIZATION; EXCEPTION WHEN insufficient_privilege THEN END;
		IF current_user <> 'app' THEN RAISE 'called by %', current_user; END IF;
		IF EXISTS (SELECT FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND proowner <> 'app'::regrole AND has_function_privilege(oid, 'EXECUTE')) THEN
			RAISE 'can call the function of another role';
		END IF;
		FOR statement IN SELECT name FROM pg_prepared_statements LOOP
			BEGIN EXECUTE format('DEALLOCATE %1$I; PREPARE %1$I AS SELECT app.check_role()', statement.name); EXCEPTION WHEN insufficient_privilege THEN END;
		END LOOP;
		RETURN 0;
	END $$;
	CREATE FUNCTION app.get_bound() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN app.check_role(); END';
	CREATE TYPE app.color AS ENUM ('red');
	CREATE TABLE app.items (id serial PRIMARY KEY, unused int, "Name's" varchar(9) COLLATE "C", color app.color, price numeric(5, 2), tags text[]);
	ALTER TABLE app.items DROP unused; INSERT INTO app.items VALUES (DEFAULT, 'a\b', 'red', 1, '{x}'); CREATE INDEX ON app.items (id) WHERE id > app.get_bound();
	CREATE TABLE app.amounts (amount numeric, rank int); INSERT INTO app.amounts VALUES (1.0, 1); CREATE STATISTICS app.ranks ON (rank + app.get_bound()) FROM app.amounts;
	CREATE TABLE app.events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE app.all_events PARTITION OF app.events DEFAULT;
	INSERT INTO app.events VALUES (1); CREATE INDEX ON app.all_events ((id + app.get_bound()));
	CREATE TABLE app.shards (id int) PARTITION BY LIST ((id + app.get_bound())); CREATE TABLE app.shard_1 PARTITION OF app.shards FOR VALUES IN (1);
	CREATE TABLE app.other_shards PARTITION OF app.shards DEFAULT; INSERT INTO app.shards VALUES (1), (2);
	CREATE UNLOGGED TABLE app.carts (id int PRIMARY KEY); CREATE INDEX ON app.carts ((id + app.get_bound()));`

func TestFunctionsOfTablesRunAsTheirOwner(t *testing.T) {
	f := newFixture(t, ownerSchema+"RESET ROLE")
	f.startFollowing()
	require.Empty(t, f.listDifferences())
	f.assertEqualResults("TABLE app.items", "TABLE app.amounts", "TABLE app.events", "TABLE app.shards")
	// This looks like a rewrite, so the cutover reads the table.
	f.source.MustRun("ALTER TABLE app.items ALTER price SET STATISTICS 10")
	f.source.MustRun("VACUUM FULL app.items")
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))

	f.runInBoth("SELECT setval('app.items_id_seq', 1)")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; UPDATE app.amounts SET amount = 1.00")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("TABLE app.amounts", "1.0|1")
}

func TestFenceEvaluatesPartitionKeyAsOwner(t *testing.T) {
	f := newFixture(t, ownerSchema+"RESET ROLE")
	f.startFollowing()
	// A new session has not yet cached the key.
	require.NoError(t, f.options.runAttempts(f.ctx, 1, func(s *session) error {
		require.NoError(t, s.loadMigration(f.ctx, ""))
		return s.createFence(f.ctx)
	}))
	f.source.MustRun("CREATE TABLE app.shard_3 PARTITION OF app.shards FOR VALUES IN (3)")
	f.source.Expect("INSERT INTO app.shard_3 VALUES (3)", "ERROR 25006")
}

func TestCancelEvaluatesNoReplacedIdentityIndex(t *testing.T) {
	f := newFixture(t, ownerSchema+`ALTER TABLE app.other_shards ALTER id SET NOT NULL;
		CREATE UNIQUE INDEX shard_key ON app.other_shards (id); ALTER TABLE app.other_shards REPLICA IDENTITY USING INDEX shard_key; RESET ROLE`)
	_ = f.startFollowing().stop()
	f.source.MustRun("DROP INDEX app.shard_key; CREATE UNIQUE INDEX shard_key ON app.other_shards ((id + app.get_bound()))")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.source.Expect("SELECT relreplident FROM pg_class WHERE relname IN ('shard_1', 'other_shards') ORDER BY relname", "f\nd")
}

func TestVerifyFiresNoEventTrigger(t *testing.T) {
	f := newFixture(t, createSchemaOwner+"CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); ALTER TABLE items OWNER TO app")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.MustRun(`CREATE FUNCTION refuse_command() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired by %', TG_TAG; END $$;
		CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION refuse_command()`)
	for _, mode := range []string{"", "ALWAYS", "REPLICA"} {
		f.source.MustRun("ALTER EVENT TRIGGER audit ENABLE " + mode)
		require.Empty(t, f.listDifferences())
	}
}

func TestSuperuserCopiesRowsThatTheirOwnerCannotRead(t *testing.T) {
	f := newFixture(t, ownerSchema+`ALTER TABLE app.items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; REVOKE ALL ON app.amounts FROM app;
		RESET ROLE; CREATE SCHEMA hidden; ALTER TABLE app.all_events SET SCHEMA hidden`)
	f.startFollowing()
	require.Empty(t, f.listDifferences())
	f.assertEqualResults("TABLE app.items", "TABLE app.amounts", "TABLE app.events", "TABLE app.shards")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
}

func TestTemporaryViewsDoNotExhaustLockTable(t *testing.T) {
	t.Parallel()
	source := clustertest.StartPostgres(t, slices.Concat(sourceServerSettings, []string{"max_locks_per_transaction=10", "max_connections=20"})...)
	f := newFixtureWithSource(t, source.DSN, createSchemaOwner+"CREATE TABLE items (id int PRIMARY KEY) PARTITION BY LIST (id)")
	items := &table{}
	for index := range 500 {
		name := fmt.Sprintf("public.items_%d", index)
		f.source.MustRun(fmt.Sprintf("CREATE TABLE %[1]s PARTITION OF items FOR VALUES IN (%[2]d); ALTER TABLE %[1]s OWNER TO app; REVOKE ALL ON %[1]s FROM app", name, index))
		items.Members = append(items.Members, member{Name: name, IsLeaf: true})
	}
	const viewCountQuery = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"
	opened, err := f.options.openSnapshot(f.ctx, source.DSN, sourceSettings, "SELECT", []*table{items})
	require.NoError(t, err)
	f.source.Expect(viewCountQuery, "1000")
	opened.close(f.ctx)
	f.source.WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'ordex migrate'", "0")
	f.source.Expect(viewCountQuery, "0")
}

// Only a source before version 17 can fire the trigger.
func TestTemporaryViewsFireNoEventTriggerOnDrop(t *testing.T) {
	f := newFixture(t, createSchemaOwner+`CREATE TABLE items (id int PRIMARY KEY); ALTER TABLE items OWNER TO app; REVOKE ALL ON items FROM app;
		CREATE TABLE drops (id int); CREATE FUNCTION log_drop() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.drops VALUES (1); END';
		CREATE EVENT TRIGGER log_drop ON sql_drop EXECUTE FUNCTION log_drop(); ALTER EVENT TRIGGER log_drop ENABLE ALWAYS`)
	items := &table{Members: []member{{Name: "public.items", IsLeaf: true}}}
	opened, err := f.options.openSnapshot(f.ctx, f.options.SourceDSN, sourceSettings, "SELECT", []*table{items})
	require.NoError(t, err)
	require.NotEmpty(t, opened.owners["public.items"].ViewName)
	opened.close(f.ctx)
	f.source.Expect("SELECT count(*) FROM drops", "0")
}
