package migrate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const createSchemaOwner = "CREATE ROLE app; GRANT CREATE ON DATABASE postgres TO app;"

func TestCutoverRefusesFenceOfOtherRole(t *testing.T) {
	f := newFixture(t, sequenceSchema+createSchemaOwner)
	f.startFollowing()
	for _, name := range []string{f.getFenceName(), f.getFenceName() + "_sequences"} {
		f.source.MustRun("CREATE SCHEMA " + name + " AUTHORIZATION app")
		require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "schema "+name+" belongs to role app")
		f.target.Expect("SELECT phase FROM ordex_migration.state", phaseFollowing)
		f.source.MustRun("INSERT INTO items DEFAULT VALUES; DROP SCHEMA " + name)
	}
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.Expect("INSERT INTO items VALUES (7)", "ERROR 25006")

	f.dropSourceFence()
	f.source.MustRun("INSERT INTO items VALUES (7); CREATE SCHEMA " + f.getFenceName() + " AUTHORIZATION app")
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "belongs to role app")
}

func TestSuperuserRepeatsCutoverOfOrdinaryRole(t *testing.T) {
	f := newFixture(t, "SELECT 1")
	superuserOptions := f.options
	client := f.useOrdinaryRole("CREATE TABLE items (id int PRIMARY KEY)")
	f.startFollowing()
	client.MustRun("CREATE SCHEMA " + f.getFenceName())
	require.ErrorContains(t, Cutover(f.ctx, superuserOptions, 0, ""), "belongs to role migrator")
	f.dropSourceFence()

	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	require.NoError(t, Cutover(f.ctx, superuserOptions, 0, ""))
	require.NoError(t, Start(f.ctx, superuserOptions, true))
	f.source.Expect("INSERT INTO items VALUES (7)", "ERROR 25006")

	// A role that may only create triggers cannot remove those of a fence.
	f.source.MustRun("ALTER TABLE items OWNER TO CURRENT_USER; GRANT TRIGGER ON items TO migrator")
	require.ErrorContains(t, Cutover(f.ctx, superuserOptions, 0, ""), "belongs to role migrator")
}

func TestFenceNamesNoProcedureOfOtherRole(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id int PRIMARY KEY);"+createSchemaOwner)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	const createProcedure = "SET LOCAL ROLE app; CREATE SCHEMA %[1]s; CREATE PROCEDURE %[1]s.%[2]s() LANGUAGE sql AS 'SELECT'"
	f.source.MustRun(fmt.Sprintf(createProcedure, f.getFenceName()+"_triggers", "drop_triggers"))
	options := f.options
	options.OnProgress = func(message string) { assert.NotContains(t, message, "CALL") }
	require.NoError(t, Cutover(f.ctx, options, 0, ""))

	f.source.MustRun(fmt.Sprintf(createProcedure, f.getFenceName()+"_sequences", "drop_fence"))
	assert.Contains(t, f.getRefusalHint(), "DROP SCHEMA "+f.getFenceName()+" CASCADE")
}

func TestHintNamesProcedureOfOrdinaryRole(t *testing.T) {
	f := newFixture(t, "SELECT 1")
	f.useOrdinaryRole(sequenceSchema)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	assert.Contains(t, f.getRefusalHint(), "CALL "+f.getFenceName()+"_sequences.drop_fence()")
}

// getRefusalHint returns the hint of a write to the source's table items.
func (f *fixture) getRefusalHint() string {
	f.source.MustRun(`CREATE FUNCTION pg_temp.get_hint() RETURNS text LANGUAGE plpgsql AS $$ DECLARE hint text; BEGIN
		DELETE FROM items; EXCEPTION WHEN read_only_sql_transaction THEN GET STACKED DIAGNOSTICS hint = PG_EXCEPTION_HINT; RETURN hint; END $$`)
	return f.source.MustRun("SELECT pg_temp.get_hint()")
}

func TestOtherRoleCannotChangeFence(t *testing.T) {
	f := newFixture(t, sequenceSchema+`CREATE ROLE app IN ROLE pg_read_all_data, pg_write_all_data;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC`)
	f.cutOverWithFailback()
	for statement, expected := range map[string]string{
		"UPDATE @_sequences.originals SET state_id = tableoid":                                                  "UPDATE 0",
		"DELETE FROM @_sequences.originals":                                                                     "DELETE 0",
		"INSERT INTO @_sequences.originals VALUES ('items')":                                                    "INSERT 0 0",
		"TRUNCATE @_sequences.originals":                                                                        "ERROR 42501",
		"CREATE PROCEDURE @.drop_fence() LANGUAGE sql AS 'SELECT'":                                              "ERROR 42501",
		"CREATE PROCEDURE @_sequences.drop_fence() LANGUAGE sql AS 'SELECT'":                                    "ERROR 42501",
		"CREATE TRIGGER t BEFORE UPDATE ON @_sequences.originals EXECUTE FUNCTION tsvector_update_trigger('a')": "ERROR 42501",
	} {
		f.source.MustRun("SET ROLE app")
		f.source.Expect(strings.ReplaceAll(statement, "@", f.getFenceName()), expected)
		f.source.MustRun("RESET ROLE")
	}
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(sequenceOptionsQuery)
	f.source.Expect("SELECT nextval('items_id_seq'), nextval('invoices')", "2|2")
}

func TestFailbackUsesNoSchemaOfOtherRole(t *testing.T) {
	f := newFixture(t, "CREATE TABLE amounts (amount numeric); INSERT INTO amounts VALUES (1.0), (1.00);"+createSchemaOwner)
	f.cutOverWithFailback()
	f.target.MustRun("DELETE FROM amounts WHERE amount::text = '1.00'")
	for _, kind := range []string{"failback", "deleted"} {
		name := strings.Replace(f.getFenceName(), "cutover", kind, 1)
		f.source.MustRun("CREATE SCHEMA " + name + " AUTHORIZATION app")
		require.ErrorContains(t, Failback(f.ctx, f.options, 0), "schema "+name+" belongs to role app")
		f.source.MustRun("DROP SCHEMA " + name)
	}
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("TABLE amounts", "1.0")
}
