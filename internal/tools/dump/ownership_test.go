package dump

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOwnedSequenceKeepsItsSchemaAndOwner(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE ROLE shop; CREATE SCHEMA archive; CREATE TABLE orders (id int); CREATE SEQUENCE numbers OWNED BY orders.id;
		ALTER TABLE orders OWNER TO shop; CREATE SEQUENCE codes START 7 OWNED BY orders.id; ALTER SEQUENCE numbers SET SCHEMA archive`)
	dumpAndRestore(t, dsn, "DROP TABLE orders")
	client.Expect("SELECT schemaname, sequencename, sequenceowner FROM pg_sequences ORDER BY 1", "archive|numbers|shop\npublic|codes|ordex")
	client.MustRun("ALTER TABLE orders SET SCHEMA archive")
	client.Expect("SELECT schemaname, sequencename FROM pg_sequences ORDER BY 2; SELECT nextval('archive.numbers')", "archive|codes\narchive|numbers\n1")
	dumpAndRestore(t, dsn, "DROP TABLE archive.orders")
	client.Expect("SELECT nextval('archive.numbers'), nextval('archive.codes')", "2|7")
	client.Expect("DROP TABLE archive.orders; SELECT count(*) FROM pg_sequences", "DROP TABLE\n0")
}

func TestDumpIsRestoredWithoutOriginalPublicSchema(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE ROLE reader; CREATE TABLE orders (id int)")
	dump := writeDump(t, dsn)
	client.MustRun("ALTER SCHEMA public RENAME TO previous")
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump[:len(dump)-1]), 2)
	require.ErrorIs(t, err, errTruncated)
	client.Expect("SELECT count(*) FROM pg_namespace WHERE nspname = 'public'", "0")
	_, err = Restore(t.Context(), dsn, strings.NewReader(dump), 2)
	require.NoError(t, err)
	dumpAndRestore(t, dsn, "DROP SCHEMA previous, public CASCADE")
	client.Expect("SELECT has_schema_privilege('reader', 'public', 'USAGE'), has_schema_privilege('reader', 'previous', 'USAGE')", "t|t")
}
