package upgrade

import (
	"testing"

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
