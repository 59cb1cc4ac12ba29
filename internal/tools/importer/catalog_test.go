package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func testStandaloneSequences(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, `CREATE SEQUENCE @_id; CREATE SEQUENCE @_owned INCREMENT 10; CREATE SEQUENCE @_shared;
		CREATE SEQUENCE @_higher; CREATE SEQUENCE @_null; CREATE SEQUENCE @_bounded MAXVALUE 5;
		CREATE TABLE @ (id bigint PRIMARY KEY, owned int, shared_a int DEFAULT nextval('@_shared'), shared_b smallint DEFAULT nextval('@_shared'),
			higher int DEFAULT nextval('@_higher'), all_null int DEFAULT nextval('@_null'), bounded int DEFAULT nextval('@_bounded'));
		ALTER SEQUENCE @_id OWNED BY @.id; ALTER SEQUENCE @_owned OWNED BY @.owned;
		ALTER TABLE ONLY @ ALTER COLUMN id SET DEFAULT nextval('public.@_id'::regclass)`)
	// The gateway caches a block of values, which the import must invalidate.
	f.expect("SELECT nextval('@_id'), nextval('@_id'), setval('@_higher', 500)", "1|2|500")
	require.NoError(t, f.importContents("3,25,70,9,1,,9\n40,,2,30,2,,1\n"))
	f.expect("INSERT INTO @ (owned, bounded) VALUES (nextval('@_owned'), 0) RETURNING *", "41|31|71|72|501|1|0\nINSERT 0 1")
	f.expect("SELECT nextval('@_bounded')", "ERROR 2200H")
}

func TestImportOutlastsMoveOfItsSequence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sqltest.StartCluster(t), "CREATE TABLE @ (id serial PRIMARY KEY)")
	input, err := f.scanContents("1\n2\n")
	require.NoError(t, err)
	interceptPart(input, 0, func() error { return f.Exec(t.Context(), f.expand("SELECT setval('@_id_seq', 500)")).Close() })
	_, err = Run(t.Context(), f.options, input)
	require.NoError(t, err)
	f.expect("SELECT count(*), nextval('@_id_seq') FROM @", "2|501")
}

func testConcurrentGrantAndComment(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition+"; CREATE ROLE @_reader; GRANT DELETE ON @ TO @_reader")
	input, err := f.scanContents(formatRows(0, 100))
	require.NoError(t, err)
	interceptPart(input, 0, func() error {
		return f.Exec(t.Context(), f.expand(`GRANT SELECT ON @ TO @_reader; REVOKE DELETE ON @ FROM @_reader;
			GRANT USAGE ON SEQUENCE @_id_seq TO @_reader; COMMENT ON TABLE @ IS 'table'; COMMENT ON COLUMN @.note IS 'column';
			COMMENT ON INDEX @_pkey IS 'index'; COMMENT ON CONSTRAINT @_category_check ON @ IS 'check'`)).Close()
	})
	_, err = Run(t.Context(), f.options, input)
	require.NoError(t, err)
	f.expectRows(100)
	f.expect("SELECT has_table_privilege('@_reader', '@', 'SELECT'), has_table_privilege('@_reader', '@', 'DELETE')", "t|f")
	f.expect("SELECT obj_description('@'::regclass), col_description('@'::regclass, 2), obj_description('@_pkey'::regclass)", "table|column|index")
}

func TestImportAdvancesQualifiedAndRestartedSequences(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sqltest.StartCluster(t), `CREATE SEQUENCE @_a; CREATE SEQUENCE @_b; CREATE TABLE @ (id int GENERATED ALWAYS AS IDENTITY,
		a bigint DEFAULT pg_catalog.nextval('@_a'), b int DEFAULT CAST(nextval('@_b') AS int))`)
	f.options.Columns = []string{"a", "b"}
	input, err := f.scanContents("1,5\n2,6\n")
	require.NoError(t, err)
	// The lock delays only the publication.
	f.MustRun(f.expand("BEGIN; LOCK TABLE @ IN SHARE MODE"))
	result := make(chan error, 1)
	go func() {
		_, err := Run(t.Context(), f.options, input)
		result <- err
	}()
	sqltest.Connect(t, f.options.DSNs[0]).WaitUntil("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", "t")
	f.MustRun(f.expand("ALTER TABLE @ ALTER id RESTART; COMMIT"))
	require.NoError(t, <-result)
	f.expect("INSERT INTO @ DEFAULT VALUES RETURNING a, b", "3|7\nINSERT 0 1")
	f.expect("SELECT count(DISTINCT id) FROM @", "3")
}

func TestShardedImportWithoutRowsFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sqltest.StartCluster(t), "CREATE TABLE @ (id int PRIMARY KEY)")
	f.options.ShardCount = 2
	input, err := f.scanContents("")
	require.NoError(t, err)
	results := make(chan error, f.options.ShardCount)
	for index := range f.options.ShardCount {
		options := f.options
		options.ShardIndex = index
		go func() {
			_, err := Run(t.Context(), options, input)
			results <- err
		}()
	}
	require.ErrorContains(t, <-results, "nothing to import")
	require.ErrorContains(t, <-results, "nothing to import")
}
