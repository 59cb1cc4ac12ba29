package dump

import (
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// dumpAndRestore dumps the database, runs dropStatements and restores the dump, which it returns.
func dumpAndRestore(t *testing.T, dsn, dropStatements string) string {
	dump := writeDump(t, dsn)
	sqltest.Connect(t, dsn).MustRun(dropStatements)
	_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 8)
	require.NoError(t, err)
	return dump
}

func TestEnumsOfSameNameAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).MustRun(`CREATE SCHEMA billing; CREATE TYPE status AS ENUM ('open', 'closed'); CREATE TYPE billing.status AS ENUM ('due');
		CREATE TABLE orders (id int, status status DEFAULT 'open'::status CHECK (status <> 'closed'::status),
			payment billing.status DEFAULT 'due'::billing.status);
		CREATE INDEX ON orders (id) WHERE status = 'open'::status;
		CREATE TABLE invoices (payment billing.status, status status DEFAULT 'open'::status)`)
	dump := dumpAndRestore(t, dsn, "DROP TABLE orders, invoices; DROP TYPE status; DROP SCHEMA billing CASCADE")
	require.Equal(t, dump, writeDump(t, dsn))
}

func TestEnumsRenamedToBuiltInNamesAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA school; CREATE TYPE grade AS ENUM ('a'); CREATE TYPE school.term AS ENUM ('spring');
		CREATE TABLE results (grade grade DEFAULT 'a'::grade CHECK (grade = 'a'::grade), term school.term DEFAULT 'spring');
		ALTER TYPE grade RENAME TO text; ALTER SCHEMA school RENAME TO serial4`)
	dumpAndRestore(t, dsn, "DROP TABLE results; DROP TYPE public.text; DROP SCHEMA serial4 CASCADE")
	client.Expect("INSERT INTO results DEFAULT VALUES RETURNING grade = 'a' AND term = 'spring'", "t\nINSERT 0 1")
}

func TestLargeRowsAreRestoredOnSmallGateway(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0]
	const rowCount = 12
	dump := headerLine + "CREATE TABLE files (content bytea);\nCOPY files" + copySuffix +
		strings.Repeat(`\\x`+strings.Repeat("ab", 4_000_000)+"\n", rowCount) + endOfDataLine + fmt.Sprintf(trailerFormat, rowCount)
	restoredRowCount, err := Restore(t.Context(), dsn, strings.NewReader(dump), 8)
	require.NoError(t, err)
	require.EqualValues(t, rowCount, restoredRowCount)
}

func TestSerialColumnsSurviveRepeatedRestores(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id serial, number serial); ALTER SEQUENCE orders_number_seq START 10 RESTART INCREMENT 10;
		CREATE ROLE application; GRANT INSERT ON orders TO application`)
	for range 2 {
		dumpAndRestore(t, dsn, "DROP TABLE orders")
	}
	client.MustRun("SET ROLE application; INSERT INTO orders DEFAULT VALUES; RESET ROLE")
	client.Expect("SELECT number % 10 FROM orders", "0")
}

func TestDumpIgnoresDefaultRoleOfSuperuser(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).MustRun("CREATE USER application PASSWORD 'secret'; ALTER DATABASE ordex SET role = application")
	require.Contains(t, writeDump(t, dsn), "CREATE ROLE application LOGIN PASSWORD")
}

func TestClockLiteralsOfLegacyDumpKeepAdvancing(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	definitions := `CREATE TABLE events (created_at timestamptz DEFAULT ('now'), label text DEFAULT ('now'), seen_at timestamptz CHECK (seen_at <= 'now'));
ALTER TABLE events ADD CONSTRAINT is_past CHECK (created_at <= 'now') NOT VALID;
CREATE VIEW clock AS SELECT 'now'::timestamptz AS read_at, 'today' AS label;
` + fmt.Sprintf(trailerFormat, 0)
	restoreAndCheck := func(dump string) {
		_, err := Restore(t.Context(), dsn, strings.NewReader(dump), 3)
		require.NoError(t, err)
		client.Expect("INSERT INTO events (seen_at) VALUES (now())", "INSERT 0 1")
		client.Expect("SELECT read_at = now() AND label = 'today' FROM clock", "t")
		client.Expect("SELECT count(*) FROM events WHERE created_at <> seen_at OR label <> 'now'", "0")
	}
	const dropStatements = "DROP TABLE events; DROP VIEW clock"
	restoreAndCheck(headerLine + definitions)
	secondDump := writeDump(t, dsn)
	client.MustRun(dropStatements)
	restoreAndCheck(secondDump)
	client.MustRun(dropStatements)
	// This build's dump of an older cluster has the same definitions.
	restoreAndCheck(headerLine + sessionStatements + definitions)

	client.MustRun(`CREATE TABLE launches (id int, launched_at timestamptz DEFAULT 'now' CHECK (launched_at <= 'now'));
		CREATE VIEW launch AS SELECT 'now'::timestamptz AS launched_at`)
	const fixedTimesQuery = "INSERT INTO launches (id) VALUES (1) RETURNING launched_at; TABLE launch"
	fixedTimes := client.MustRun(fixedTimesQuery)
	dumpAndRestore(t, dsn, dropStatements+"; DROP TABLE launches; DROP VIEW launch")
	client.Expect(fixedTimesQuery, fixedTimes)
	client.Expect("INSERT INTO launches VALUES (2, now())", "ERROR 23514")
}

func TestSerialColumnsWithOtherSequenceNamesStaySerial(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id serial); ALTER TABLE orders RENAME TO old_orders;
		CREATE TABLE orders (id serial);
		CREATE TABLE invoices (id int); CREATE SEQUENCE numbers OWNED BY invoices.id; ALTER TABLE invoices ALTER id SET DEFAULT nextval('numbers');
		CREATE ROLE application; GRANT INSERT ON orders, old_orders, invoices TO application`)
	const dropStatement = "DROP TABLE orders, old_orders, invoices"
	dump := dumpAndRestore(t, dsn, dropStatement)
	checkInserts := func() {
		client.MustRun("SET ROLE application")
		client.MustRun("INSERT INTO old_orders DEFAULT VALUES; INSERT INTO orders DEFAULT VALUES")
		client.Expect("INSERT INTO invoices DEFAULT VALUES", "ERROR 42501")
		client.Expect("RESET ROLE; SELECT currval('orders_id_seq'), currval('orders_id_seq1')", "RESET\n1|1")
	}
	checkInserts()
	client.MustRun(dropStatement + "; DROP ROLE application")
	runPsql(t, dsn, dump)
	checkInserts()
}

func TestRestoreIgnoresDefaultPrivilegesOfTarget(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE salaries (amount int); CREATE ROLE dashboard")
	client.MustRun(`CREATE VIEW totals AS TABLE salaries; CREATE SEQUENCE numbers; CREATE TABLE offices (id serial); GRANT SELECT ON offices TO dashboard;
		ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO dashboard, CURRENT_USER; ALTER DEFAULT PRIVILEGES GRANT SELECT ON SEQUENCES TO PUBLIC`)
	dumpAndRestore(t, dsn, "DROP TABLE salaries, offices CASCADE; DROP SEQUENCE numbers")
	client.Expect("SELECT relacl IS NULL FROM pg_class WHERE relname = 'salaries'", "t")
	client.MustRun("SET ROLE dashboard; TABLE offices")
	for _, relation := range []string{"salaries", "totals", "numbers", "offices_id_seq"} {
		client.Expect("TABLE "+relation, "ERROR 42501")
	}
}

func TestRowThatAddedColumnEnlargedIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("SET ordex.query_memory_budget = '128MB'; CREATE TABLE documents (id int PRIMARY KEY, body text)")
	client.MustRun("INSERT INTO documents VALUES (1, repeat('a', 4194200))")
	client.MustRun("ALTER TABLE documents ADD footer text DEFAULT repeat('b', 200)")
	dumpAndRestore(t, dsn, "DROP TABLE documents")
	client.Expect("SELECT length(body), length(footer) FROM documents", "4194200|200")
	client.Expect("COPY documents FROM STDIN\n2\t"+strings.Repeat("a", 4<<20)+"\tb\n", "\nERROR 54000")

	for i := range 5 {
		client.MustRun(fmt.Sprintf("ALTER TABLE documents ADD appendix_%d text DEFAULT repeat('c', 900000)", i))
	}
	dumpAndRestore(t, dsn, "DROP TABLE documents")
	client.Expect("SELECT length(body), length(appendix_4) FROM documents", "4194200|900000")

	const addition = "ALTER TABLE documents ADD %s text DEFAULT repeat('d', 5000000)"
	client.MustRun(fmt.Sprintf(addition, "notes"))
	client.Expect(fmt.Sprintf(addition, "remarks"), "ERROR 54000")
	client.MustRun("ALTER TABLE documents DROP notes; " + fmt.Sprintf(addition, "remarks"))
}

func TestViewWithUnresolvedLiteralIsLoadedByPostgres(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	// A dump of release 0.2 has such views, and psql loads it without a setting.
	client.MustRun(`CREATE VIEW early AS SELECT 'é', 'early'::regclass::text AS own, 'late'::regclass::text AS later,
			'missing'::regclass::text AS missing, cardinality('{late}'::regclass[]), pg_relation_size('missing'), 'state'::regtype::text;
		CREATE VIEW late AS SELECT 1`)
	postgresDSN := clustertest.StartPostgres(t).DSN
	runPsql(t, postgresDSN, dumpAndRestore(t, dsn, "DROP VIEW early, late"))
	for _, target := range []*sqltest.Client{client, sqltest.Connect(t, postgresDSN)} {
		target.MustRun("CREATE TABLE missing (id int); CREATE TYPE state AS ENUM ()")
		target.Expect("SELECT own, later, missing, cardinality FROM early", "early|late|missing|1")
	}
}

func TestNamesInViewOfOtherSearchPathAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id int); CREATE SCHEMA tenant; CREATE ROLE auditor; SET search_path = tenant;
		CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY);
		CREATE VIEW names AS SELECT pg_relation_size('items') >= 0 AS has_size, 'orders_pkey'::regclass::text AS index_name,
			'state[]'::regtype::text AS type_name, 'auditor'::regrole::text AS role_name,
			count(*) FILTER (WHERE indrelid = ANY ('{orders,items}'::regclass[])) AS by_literal,
			count(*) FILTER (WHERE indrelid = ANY (ARRAY['orders', 'items']::regclass[])) AS by_array,
			count(*) FILTER (WHERE indrelid::regclass IN ('orders', 'items')) AS by_list,
			count(*) FILTER (WHERE ARRAY[name] <@ '{orders,items}' AND name <> coalesce(nullif(name, name)::regclass, 'items')) AS by_context,
			count(*) FILTER (WHERE name IN ('orders', 'items')) AS by_column FROM (SELECT indrelid, indrelid::regclass AS name FROM pg_index) indexes;
		RESET search_path`)
	const query, expected = "TABLE tenant.names", "t|tenant.orders_pkey|tenant.state[]|auditor|2|2|2|1|2"
	postgresDSN := clustertest.StartPostgres(t).DSN
	runPsql(t, postgresDSN, dumpAndRestore(t, dsn, "DROP SCHEMA tenant CASCADE; DROP TABLE orders; DROP ROLE auditor"))
	sqltest.Connect(t, postgresDSN).Expect(query, expected)
	client.Expect(query, expected)

	// PostgreSQL refuses this comparison.
	client.MustRun(`SET search_path = tenant; CREATE VIEW index_count AS SELECT count(*) FROM (SELECT indrelid::regclass AS name FROM pg_index) indexes
		WHERE name = ANY ('{orders,items}'); RESET search_path`)
	dumpAndRestore(t, dsn, "DROP SCHEMA tenant CASCADE; DROP TABLE orders; DROP ROLE auditor")
	client.Expect("TABLE tenant.index_count", "2")
}

// The test is not parallel, since it replaces the default logger.
func TestObjectsThatPostgresRefusesAreRestoredAndReported(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	// Dump mode creates the names that earlier releases accepted.
	client.MustRun(`SET ordex.dump_mode = on; CREATE TABLE boxes (xmin int, id int); ALTER TABLE boxes RENAME id TO xmax; CREATE TYPE boxes AS ENUM ();
		CREATE VIEW corners AS SELECT 1 AS xmin, 'missing'::regclass::text; CREATE SCHEMA other; CREATE TYPE other.corners AS ENUM ();
		RESET ordex.dump_mode; CREATE SEQUENCE numbers OWNED BY boxes.xmin; ALTER SEQUENCE numbers SET SCHEMA other`)
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	dump := writeDump(t, dsn)
	require.Equal(t, []string{"column public.boxes.xmax", "column public.boxes.xmin", "relation public.boxes", "sequence other.numbers"},
		listReportedObjects(log.String()))
	const dropStatements = "DROP TABLE boxes; DROP TYPE boxes; DROP VIEW corners; DROP SCHEMA other CASCADE"
	client.MustRun(dropStatements)
	runPsql(t, dsn, dump)
	require.Equal(t, dump, dumpAndRestore(t, dsn, dropStatements))
	require.Equal(t, dump, writeDump(t, dsn))

	client.MustRun(dropStatements)
	const releasedDump = "CREATE TYPE boxes AS ENUM ();\nCREATE TABLE boxes (xmin int, ctid int);\n"
	runPsql(t, dsn, "SET ordex.dump_mode = on;\n"+headerLine+releasedDump)
}

func TestNewNamesThatPostgresRefusesAreRefused(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE boxes (id int); CREATE TYPE status AS ENUM (); CREATE SEQUENCE numbers; CREATE TYPE numbers AS ENUM ()")
	for _, statement := range []string{"CREATE TABLE bounds (xmin int)", "ALTER TABLE boxes ADD ctid int", "ALTER TABLE boxes RENAME id TO xmax"} {
		client.Expect(statement, "ERROR 42701")
	}
	for _, statement := range []string{
		"CREATE TYPE boxes AS ENUM ()", "CREATE TABLE status (id int)", "CREATE VIEW status AS SELECT 1", "ALTER TABLE boxes RENAME TO status",
		"ALTER TYPE status RENAME TO boxes",
	} {
		client.Expect(statement, "ERROR 42710")
	}
}

func listReportedObjects(log string) (objects []string) {
	for _, match := range regexp.MustCompile(`object="(.*?)"`).FindAllStringSubmatch(log, -1) {
		objects = append(objects, match[1])
	}
	return objects
}

func TestSmallMemoryBudgetOfDatabaseIsIgnored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, repeat('a', 2000000))")
	client.MustRun("ALTER DATABASE ordex SET ordex.query_memory_budget = '64kB'")
	dumpAndRestore(t, dsn, "DROP TABLE documents")
	client.Expect("SET ordex.query_memory_budget = '16MB'; SELECT length(body) FROM documents", "SET\n2000000")
}

func TestViewThatNamesItselfIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE VIEW labels AS SELECT ''::text AS name; CREATE VIEW outer_labels AS TABLE labels`)
	client.MustRun(`CREATE OR REPLACE VIEW labels AS SELECT 'labels'::regclass::text || ' ' || 'outer_labels'::regclass::text AS name`)
	client.Expect("CREATE OR REPLACE VIEW labels AS SELECT 'outer_labels'::regclass::text AS name FROM outer_labels", "ERROR 42P17")
	dumpAndRestore(t, dsn, "DROP VIEW labels CASCADE")
	client.Expect("TABLE outer_labels", "labels outer_labels")
}

func TestDumpNamesViewThatCannotBeLoaded(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY, details json); CREATE VIEW failing AS SELECT 1 / 0 AS quotient`)
	const creation = "CREATE VIEW counts AS SELECT a, b, count(*) FROM (orders CROSS JOIN generate_series(1, 2)) AS j (a, b) GROUP BY a"
	client.Expect(creation, "ERROR 0A000")
	client.MustRun("SET ordex.dump_mode = on; " + creation) // An earlier release accepted it.
	writeDump(t, dsn)
	client.MustRun("ALTER TABLE orders ADD currency text")
	_, err := Write(t.Context(), dsn, io.Discard)
	require.ErrorContains(t, err, "view public.counts")
}

func TestDumpNamesViewThatWouldReadAnotherRow(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE notes (note text);
		CREATE VIEW pairs AS SELECT * FROM (orders JOIN notes ON EXISTS (SELECT orders.*)) joined (a, b);
		ALTER TABLE orders ADD total int`)
	writeDump(t, dsn)
	for _, row := range []string{"orders", "orders.*"} {
		creation := "CREATE VIEW documents AS SELECT a FROM (orders JOIN notes ON to_jsonb(" + row + ") ? 'currency') joined (a)"
		client.Expect(creation, "ERROR 0A000")
		client.MustRun("SET LOCAL ordex.dump_mode = on; " + creation + "; ALTER TABLE orders ADD currency text")
		_, err := Write(t.Context(), dsn, io.Discard)
		require.ErrorContains(t, err, "view public.documents")
		client.MustRun("DROP VIEW documents; ALTER TABLE orders DROP currency")
	}
}

func TestViewWithNameOfJoinedTableAsColumnIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TABLE category (category_id int PRIMARY KEY, label text); INSERT INTO category VALUES (1, 'first');
		CREATE TABLE products (category_id int, category text); INSERT INTO products VALUES (1, 'toys');
		CREATE TABLE orders (category_id int); INSERT INTO orders VALUES (1)`)
	queries := []string{
		"SELECT a, category FROM (products JOIN category USING (category_id)) j (a)",
		"SELECT * FROM (products JOIN category ON category = 'toys') j (a, b, c, d)",
		"SELECT a, label AS category FROM (orders JOIN category USING (category_id)) j (a) ORDER BY category",
		"SELECT category FROM (category JOIN orders USING (category_id)) j (category)",
		"SELECT to_jsonb(category) FROM (category JOIN orders USING (category_id)) category",
		"SELECT category FROM (products JOIN category USING (category_id)) j WHERE EXISTS (SELECT * FROM orders)",
		"SELECT a, (SELECT to_jsonb(c) FROM category c) FROM (category c JOIN orders USING (category_id)) j (a)",
	}
	var reads string
	for index, query := range queries {
		client.MustRun(fmt.Sprintf("CREATE VIEW listing_%d AS %s", index, query))
		reads += fmt.Sprintf("TABLE listing_%d;", index)
	}
	client.MustRun("ALTER TABLE category ADD rank int")
	expected := client.MustRun(reads)
	dumpAndRestore(t, dsn, "DROP TABLE category, products, orders CASCADE")
	client.Expect(reads, expected)
}

func TestObsoleteDumpClientIsRefused(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const firstQuery = "SELECT name, definition FROM ordex_tables ORDER BY name"
	_, err := client.Prepare(t.Context(), "", firstQuery, nil)
	require.NoError(t, err)
	client.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
	_, err = client.Prepare(t.Context(), "", firstQuery, nil)
	require.Equal(t, "0A000", sqltest.GetCode(err))
}

func TestUnusualDefinitionsAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA shop; CREATE TABLE shop.items (id int PRIMARY KEY); ALTER TABLE shop.items ADD UNIQUE (id);
		CREATE TABLE items (id serial); ALTER SEQUENCE items_id_seq RENAME TO "back\slash"; CREATE VIEW has_items AS SELECT FROM items;
		SET search_path = shop; CREATE VIEW public.watched AS SELECT relname::text FROM pg_class WHERE oid = 'items'::regclass; RESET search_path;
		ALTER TABLE shop.items RENAME TO products; CREATE ROLE application; GRANT INSERT ON items TO application`)
	const query = "TABLE watched; SELECT count(*) FROM has_items; SELECT count(*) FROM pg_indexes WHERE tablename = 'products'"
	const expected = "products\n0\n2"
	client.Expect(query, expected)
	postgresDSN := clustertest.StartPostgres(t).DSN
	runPsql(t, postgresDSN, dumpAndRestore(t, dsn, "DROP SCHEMA shop CASCADE; DROP TABLE items CASCADE"))
	sqltest.Connect(t, postgresDSN).Expect(query, expected)
	client.Expect(query, expected)
	client.MustRun("SET ROLE application; INSERT INTO items DEFAULT VALUES")
}

func TestViewThatReadsViewNamingItIsRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE VIEW report AS SELECT ''::text AS name; CREATE VIEW labels AS SELECT 'report'::regclass::text AS name;
		CREATE VIEW outer_labels AS TABLE labels; CREATE VIEW reader AS SELECT 'report'::regclass::text AS name FROM labels, (TABLE report) r`)
	client.Expect("CREATE OR REPLACE VIEW report AS TABLE reader", "ERROR 42P17")
	client.Expect("DROP VIEW reader", "DROP VIEW")
	client.Expect("DROP VIEW report", "ERROR 2BP01")
	client.Expect("CREATE OR REPLACE VIEW report AS TABLE outer_labels", "CREATE VIEW")
	client.Expect("TABLE report", "report")
	dumpAndRestore(t, dsn, "DROP VIEW labels CASCADE")
	client.Expect("TABLE report", "report")
}

func TestExtremeTimestampsAreRestoredInAnyZone(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE periods (at timestamptz); INSERT INTO periods VALUES ('4714-11-24 00:00+00 BC'), ('294276-12-31 23:59:59.999999+00')")
	expected := client.MustRun("TABLE periods ORDER BY 1")
	for _, zone := range []string{"America/New_York", "Asia/Tokyo"} {
		client.MustRun("ALTER DATABASE ordex SET timezone = '" + zone + "'")
		dumpAndRestore(t, dsn, "DROP TABLE periods")
		client.Expect("SET timezone = 'UTC'; TABLE periods ORDER BY 1", "SET\n"+expected)
	}
	for _, literal := range []string{"date '4714-11-23 BC'", "timestamp '4714-11-23 23:59 BC'", "timestamptz '4714-11-23 18:59-05 BC'"} {
		client.Expect("SELECT "+literal, "ERROR 22008")
	}
}
