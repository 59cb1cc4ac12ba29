package dump

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// restoreOnBothServers runs definitions, and returns a client of Ordex and one of PostgreSQL that have loaded the dump.
func restoreOnBothServers(t *testing.T, definitions, dropStatements string) []*sqltest.Client {
	dsn, postgresDSN := sqltest.StartCluster(t).DSNs[0], clustertest.StartPostgres(t).DSN
	sqltest.Connect(t, dsn).MustRun(definitions)
	runPsql(t, postgresDSN, dumpAndRestore(t, dsn, dropStatements))
	return []*sqltest.Client{sqltest.Connect(t, dsn), sqltest.Connect(t, postgresDSN)}
}

func TestCommentsOfKeyAndIndexAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, name text UNIQUE);
		COMMENT ON CONSTRAINT items_pkey ON items IS 'key'; COMMENT ON INDEX items_pkey IS 'index';
		COMMENT ON CONSTRAINT items_code_key ON items IS 'code'; COMMENT ON INDEX items_name_key IS 'name'`, "DROP TABLE items") {
		client.Expect(`SELECT obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint
			WHERE conrelid = 'items'::regclass AND contype IN ('p', 'u') ORDER BY conname`, "code|NULL\nNULL|name\nkey|index")
	}
}

func TestTypesOfIdentitySequencesAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (
			bounded int GENERATED ALWAYS AS IDENTITY, narrow bigint GENERATED ALWAYS AS IDENTITY, wide int GENERATED ALWAYS AS IDENTITY);
		ALTER SEQUENCE items_bounded_seq AS bigint MINVALUE 3000000000 MAXVALUE 4000000000 START 3000000001 RESTART;
		ALTER SEQUENCE items_narrow_seq AS smallint; ALTER SEQUENCE items_wide_seq AS bigint;
		SELECT setval('items_narrow_seq', 7), setval('items_wide_seq', 5000000000)`, "DROP TABLE items") {
		client.Expect("SELECT data_type, min_value, max_value FROM pg_sequences ORDER BY sequencename",
			"bigint|3000000000|4000000000\nsmallint|1|32767\nbigint|1|9223372036854775807")
		client.Expect("SELECT nextval('items_bounded_seq'), nextval('items_narrow_seq'), nextval('items_wide_seq')", "3000000001|8|5000000001")
	}
}

func TestTypesOfSerialSequencesAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (narrow bigserial, renamed serial, wide serial);
		ALTER SEQUENCE items_narrow_seq AS smallint; ALTER SEQUENCE items_renamed_seq AS bigint; ALTER SEQUENCE items_wide_seq AS bigint;
		ALTER SEQUENCE items_renamed_seq RENAME TO numbers; SELECT setval('items_wide_seq', 5000000000), setval('numbers', 6000000000)`, "DROP TABLE items") {
		client.Expect("SELECT data_type FROM pg_sequences ORDER BY sequencename", "smallint\nbigint\nbigint")
		client.Expect("SELECT data_type FROM information_schema.columns WHERE table_name = 'items' ORDER BY column_name", "bigint\ninteger\ninteger")
		client.Expect("SELECT nextval('items_wide_seq'), nextval('numbers')", "5000000001|6000000001")
	}
}

func TestDefaultThatNamesOwnSequenceIsRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (id serial, copy int DEFAULT currval('items_id_seq'), other int);
		ALTER TABLE items ALTER other SET DEFAULT nextval('items_id_seq')`, "DROP TABLE items") {
		client.Expect("INSERT INTO items DEFAULT VALUES RETURNING *", "1|1|2\nINSERT 0 1")
	}
}
