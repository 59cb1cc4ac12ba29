package migrate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// setSourceDefault applies to later connections.
func (f *fixture) setSourceDefault(assignment string) {
	f.source.MustRun("ALTER DATABASE " + f.source.MustRun("SELECT current_database()") + " SET " + assignment)
}

func TestDefaultsOfSourceDoNotAffectMigration(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE TABLE documents (body json); INSERT INTO documents VALUES ('1')")
	for _, assignment := range []string{"quote_all_identifiers = on", "array_nulls = off", "exit_on_error = on", "transform_null_equals = on",
		"default_tablespace = pg_global", "xmloption = document", "backslash_quote = off", "check_function_bodies = off", "session_replication_role = replica",
		"default_transaction_read_only = on", "default_transaction_deferrable = on", "default_transaction_isolation = serializable", "constraint_exclusion = on"} {
		f.setSourceDefault(assignment)
	}
	if f.hasSourceVersion(17) {
		f.setSourceDefault("event_triggers = off")
	}
	f.cutOverWithFailback()
	f.target.MustRun("INSERT INTO orders (total) VALUES (0); UPDATE documents SET body = '2'")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults("TABLE orders", "TABLE documents")
	f.source.Expect("SELECT nextval('orders_id_seq') > max(id) FROM orders", "t")
}

func TestConnectionsOfSourceHaveNoTransactionTimeout(t *testing.T) {
	f := newFixture(t, "SELECT")
	if f.hasSourceVersion(17) {
		f.setSourceDefault("transaction_timeout = '1h'")
	}
	for _, replication := range []string{"false", "database"} {
		connection, err := connect(f.ctx, f.options.SourceDSN, sourceSettings, map[string]string{"replication": replication})
		require.NoError(t, err)
		results, err := connection.PgConn().Exec(f.ctx, "SELECT name FROM pg_settings WHERE name = 'transaction_timeout' AND setting <> '0'").ReadAll()
		require.NoError(t, err)
		assert.Empty(t, results[0].Rows)
		require.NoError(t, connection.Close(f.ctx))
	}
}

func TestFailbackNeedsNullElementsOfArrays(t *testing.T) {
	f := newFixture(t, "CREATE DOMAIN words AS text[]; CREATE TABLE items (id int PRIMARY KEY, tags words); CREATE TABLE counts (id int PRIMARY KEY)")
	f.setSourceDefault("array_nulls = off")
	findings, err := Check(f.ctx, f.options)
	require.NoError(t, err)
	const message = "table public.items: it cannot fail back, since it has an array"
	assert.Contains(t, fmt.Sprint(findings), message)
	assert.NotContains(t, fmt.Sprint(findings), "public.counts")
	f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]), message)

	f.source.MustRun("ALTER ROLE CURRENT_USER SET array_nulls = on")
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	f.target.MustRun("INSERT INTO items VALUES (1, ARRAY['a', NULL])")
	f.source.WaitUntil("SELECT tags[2] IS NULL FROM items", "t")
}

func TestSequencesAreRestoredWithoutEventTriggers(t *testing.T) {
	t.Parallel()
	for name, dropFence := range map[string]func(f *fixture, printedStatement string){
		"printed statement": func(f *fixture, printedStatement string) {
			sqltest.Connect(f.t, f.options.SourceDSN).MustRun(printedStatement)
		},
		"cancel after interrupted failback": func(f *fixture, _ string) {
			f.target.MustRun("UPDATE ordex_migration.state SET phase = '" + phaseReturned + "'")
			require.NoError(f.t, Cancel(f.ctx, f.options))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "CREATE TABLE items (id serial PRIMARY KEY); INSERT INTO items DEFAULT VALUES")
			if f.hasSourceVersion(17) {
				f.setSourceDefault("event_triggers = off")
			}
			start := f.startFollowing()
			options, printedStatement := f.options, ""
			options.OnProgress = func(message string) {
				if statement, isFound := strings.CutPrefix(message, "The source refuses writes until 'ordex migrate failback', or "); isFound {
					printedStatement = statement
				}
			}
			require.NoError(t, Cutover(f.ctx, options, 0, ""))
			require.NoError(t, start.wait())
			dropFence(f, printedStatement)
			f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id", "2\nINSERT 0 1")
		})
	}
}
