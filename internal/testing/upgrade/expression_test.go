package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestStoredExpressionsKeepTheirResults(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version2Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	const result = `concat_ws('|', power(factor, 7), lower(name), upper(name), initcap(name), name ILIKE U&'a\0264b', name ~* '^[a-z]+$', name ~ '^\w+$')`
	for _, statement := range []string{
		`CREATE TABLE samples (factor float8, name text, slug text CHECK (slug ~ '^[[:alnum:]-_][\w-_][[.]$'),
			body jsonb CHECK (json_typeof(JSON_OBJECT('body': body)) = 'object'))`,
		`INSERT INTO samples SELECT 1 + n / 1000.0, 'a' || chr(code) || 'b', 'a_.', '1'
			FROM unnest(ARRAY[383, 411, 612, 867, 2366, 8490, 42955]) WITH ORDINALITY characters (code, n)`,
		"CREATE UNIQUE INDEX ON samples (power(factor, 7))",
		`CREATE INDEX ON samples (lower(name), upper(name), initcap(name), (name ILIKE U&'a\0264b'), (name ~* '^[a-z]+$'), (name ~ '^\w+$'))`,
		"CREATE TABLE results (factor float8, name text, result text CHECK (result = " + result + "))",
		"INSERT INTO results SELECT factor, name, " + result + " FROM samples",
		`CREATE VIEW envelopes AS SELECT coalesce(JSON_OBJECT('body': body, 'a': 1), '{}'::json) AS envelope FROM samples`,
		`CREATE VIEW lists AS SELECT s."?column?" AS list FROM (SELECT ARRAY(SELECT 1)) s`,
	} {
		client.MustRun(statement)
	}
	expectedOutcomes := map[string]string{}
	for _, statement := range []string{
		"INSERT INTO samples SELECT * FROM samples ON CONFLICT DO NOTHING",
		"INSERT INTO results SELECT DISTINCT * FROM results",
		"SELECT * FROM envelopes",
		"SELECT * FROM lists",
	} {
		expectedOutcomes[statement] = client.MustRun(statement)
	}

	c.restartWithNewBinary()
	client = sqltest.Connect(t, c.DSNs[0])
	for statement, expected := range expectedOutcomes {
		client.Expect(statement, expected)
	}
}

func TestIndexesWithCorrectedFunctionsAreRebuilt(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version2Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	lookups := []struct{ key, value, expectedCount string }{
		{`(code::"char"::int)`, "53", "1"}, {"width_bucket(weight, 0, 1.5e-323, 3)", "2", "1"}, {"(code ~ '^5{01}$')", "true", "1"},
	}
	client.MustRun("CREATE TABLE samples (id int PRIMARY KEY, code text, weight float8)")
	client.MustRun("INSERT INTO samples SELECT n, '7', -1 FROM generate_series(2, 2000) n; INSERT INTO samples VALUES (1, '5', 5e-324)")
	for index, lookup := range lookups {
		client.MustRun(fmt.Sprintf("CREATE INDEX samples_%d ON samples (%s)", index, lookup.key))
	}
	c.restartWithNewBinary()
	client = sqltest.Connect(t, c.DSNs[0])
	for index, lookup := range lookups {
		query := fmt.Sprintf("SELECT count(*) FROM samples WHERE %s = %s", lookup.key, lookup.value)
		require.Eventually(t, func() bool {
			client.Expect(query, lookup.expectedCount)
			return strings.Contains(client.Run("EXPLAIN "+query), fmt.Sprint("samples_", index))
		}, 3*sqltest.Timeout, 200*time.Millisecond, query)
		client.Expect(query, lookup.expectedCount)
	}
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")
}
