package upgrade

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// In these statements, @ is the name of a schema.
const (
	ticketSchema = `CREATE SCHEMA @; SET LOCAL search_path = @; CREATE TYPE phase AS ENUM ('open', 'done'); CREATE SEQUENCE numbers;
		CREATE TABLE tickets (id int PRIMARY KEY DEFAULT nextval('numbers'), title text CHECK (title = lower(title)), state phase DEFAULT 'open');
		CREATE UNIQUE INDEX ON tickets (lower(title)) WHERE state = 'open'::phase;
		CREATE VIEW open_tickets AS SELECT *, 'tickets'::regclass::text AS source FROM tickets NATURAL JOIN (VALUES ('a')) titles (title) WHERE state = ANY ('{open}');
		CREATE VIEW open_count AS SELECT (SELECT state = ANY ('{open}')), count(*) FROM open_tickets GROUP BY (SELECT state = ANY ('{open}'));
		CREATE TABLE notes (body text DEFAULT ''); INSERT INTO tickets (title) VALUES ('a')`
	ticketRenames = `ALTER TABLE @.tickets RENAME title TO subject; ALTER TABLE @.tickets ADD title int; ALTER TABLE @.tickets RENAME TO issues;
		ALTER TYPE @.phase RENAME TO stage; ALTER SEQUENCE @.numbers RENAME TO issue_numbers`
)

func checkRenamedTickets(client *sqltest.Client, schemaName, label string) {
	for statement, expected := range map[string]string{
		"TABLE @.open_count":                                  "t|1",
		"TABLE @.open_tickets":                                "a|1|" + label + "|" + schemaName + ".issues",
		"INSERT INTO @.issues (subject) VALUES ('a')":         "ERROR 23505",
		`INSERT INTO @.issues (subject) VALUES (U&'\A7CB')`:   "ERROR 23514",
		"INSERT INTO @.issues DEFAULT VALUES RETURNING state": label + "\nINSERT 0 1",
	} {
		client.Expect(strings.ReplaceAll(statement, "@", schemaName), expected)
	}
}

func TestGatewaysOfBothReleasesShareDefinitions(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	clients, schemaNames := []*sqltest.Client{sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])}, []string{"from_new", "from_old"}
	checkSchemas := func(client *sqltest.Client, label string) {
		for _, schemaName := range schemaNames {
			checkRenamedTickets(client, schemaName, label)
		}
	}
	for i, schemaName := range schemaNames {
		clients[i].MustRun(strings.ReplaceAll(ticketSchema, "@", schemaName))
		runSeparately(clients[1-i], strings.ReplaceAll(ticketRenames, "@", schemaName))
	}
	backupPath := t.TempDir()
	runCommand(t, c.DataDirectory, c.oldBinary, "backup", "--dsn", c.DSNs[1], "--to", backupPath)
	restored := restoreIntoNewCluster(t, "--from", backupPath)
	for _, binary := range []string{c.oldBinary, c.newBinary} {
		t.Run("Dumped", func(t *testing.T) {
			checkSchemas(restoreIntoNewCluster(t, "--file", writeDump(t, binary, c.DSNs[1])), "open")
		})
	}
	for _, client := range append(clients, restored) {
		checkSchemas(client, "open")
	}
	const renameLabels = "ALTER TYPE from_new.stage RENAME VALUE 'open' TO 'new'; ALTER TYPE from_old.stage RENAME VALUE 'open' TO 'new'"
	clients[0].Expect(renameLabels, "ERROR 55000")
	for _, text := range []string{
		"CREATE TABLE refused (id int UNIQUE NULLS NOT DISTINCT)", "CREATE TABLE refused (id int DEFAULT hashtext('a'))", "CREATE MATERIALIZED VIEW refused AS SELECT 1",
	} {
		clients[0].Expect(text, "ERROR 55000")
	}
	restored.MustRun(renameLabels)
	checkSchemas(restored, "new")

	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways[1:], c.Stores, c.Metas)...)
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	clients[0].MustRun(renameLabels)
	checkSchemas(clients[0], "new")
	c.waitUntilDefinitionsAreStored()
	c.restartWithNewBinary()
	checkSchemas(sqltest.Connect(t, c.DSNs[1]), "new")
	checkSchemas(restoreIntoNewCluster(t, "--file", writeDump(t, c.newBinary, c.DSNs[0])), "new")
}

func TestOpenMigrationsSurviveTheStoringOfBoundDefinitions(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY CHECK (id > 0)); INSERT INTO orders VALUES (6);
		CREATE TABLE items (id int PRIMARY KEY CHECK (id > 0)); CREATE VIEW recent AS SELECT id FROM orders WHERE id > 5;
		CREATE VIEW fixed AS SELECT id FROM orders; CREATE VIEW dropped AS SELECT 1; CREATE VIEW contested AS SELECT 1`)
	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways, c.Stores, c.Metas)...)
	beginMigration := func(text string) *sqltest.Client {
		migration := sqltest.Connect(t, c.DSNs[0])
		migration.MustRun(text)
		return migration
	}
	rebased := beginMigration("BEGIN; ALTER VIEW recent RENAME TO newest; DROP VIEW dropped")
	fixed := beginMigration("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders")
	written := beginMigration("BEGIN; COMMENT ON TABLE items IS 'sold'; INSERT INTO items VALUES (1)")
	outdated := beginMigration("BEGIN; ALTER VIEW contested RENAME TO lost")
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	c.waitUntilDefinitionsAreStored()

	client = sqltest.Connect(t, c.DSNs[1])
	client.MustRun("COMMENT ON VIEW contested IS 'kept'")
	outdated.Expect("COMMIT", "ERROR 40001")
	rebased.Expect("TABLE newest", "6")
	fixed.MustRun("ALTER VIEW fixed RENAME TO moved")
	for _, migration := range []*sqltest.Client{rebased, fixed, written} {
		migration.Expect("COMMIT", "COMMIT")
	}
	client.MustRun("ALTER TABLE orders RENAME TO sales")
	client.Expect("SELECT *, obj_description('items'::regclass), to_regclass('dropped') IS NULL FROM newest, moved, items", "6|6|1|sold|t")
	client.Expect("INSERT INTO items VALUES (0)", "ERROR 23514")
}

func TestVersion3RefusesWhatItsViewsCannotFollow(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun("ALTER DATABASE ordex SET ordex.keep_clock_literals = on")
	c.restartWithNewBinary()
	const definitions = `CREATE TYPE phase AS ENUM ('open', 'done'); CREATE TABLE notes (id int PRIMARY KEY);
		CREATE VIEW names AS SELECT 'open'::phase, 'phase'::regtype, 'notes_pkey'::regclass`
	sourceDSN, backupPath := sqltest.StartCluster(t).DSNs[0], t.TempDir()
	sqltest.Connect(t, sourceDSN).MustRun(definitions + "; ALTER TYPE phase RENAME VALUE 'open' TO 'new'")
	runCommand(t, c.DataDirectory, c.newBinary, "backup", "--dsn", sourceDSN, "--to", backupPath)
	output, _ := exec.CommandContext(t.Context(), c.newBinary, "restore", "--dsn", c.DSNs[0], "--from", backupPath).CombinedOutput()
	require.Contains(t, string(output), "requires cluster version 4")

	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(definitions)
	for _, statement := range []string{
		"ALTER TABLE notes ADD due time", "CREATE VIEW clock AS SELECT localtime::text", "CREATE VIEW hits AS SELECT 'a' @@ 'a'",
		"CREATE INDEX ON notes USING gin ((ARRAY[id]))", "DO 'DECLARE due time; BEGIN CREATE TABLE deadlines AS SELECT due; END'",
		"ALTER DATABASE ordex SET default_text_search_config = simple", "ALTER DATABASE ordex SET default_transaction_isolation = 'SERIALIZABLE'",
	} {
		client.Expect(statement, "ERROR 55000")
	}
	backupPath = t.TempDir()
	runCommand(t, c.DataDirectory, c.newBinary, "backup", "--dsn", c.DSNs[0], "--to", backupPath)
	runSeparately(client, "DROP VIEW names; DROP TABLE notes; DROP TYPE phase")
	runCommand(t, c.DataDirectory, c.newBinary, "restore", "--dsn", c.DSNs[0], "--from", backupPath)
	client.Expect("ALTER TYPE phase RENAME TO stage", "ERROR 55000")
	client.MustRun("ALTER INDEX notes_pkey RENAME TO notes_key")
	c.restartWithNewBinary()
	sqltest.Connect(t, c.DSNs[0]).Expect("TABLE names", "open|phase|notes_key")
}

func TestViewsThatUseIdentifiersAsTextKeepTheirRows(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TABLE notes (id int PRIMARY KEY, body text);
		CREATE VIEW types AS SELECT string_agg(atttypid::regtype, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 0;
		CREATE VIEW labels AS SELECT name || 1, coalesce(name, 'none'::varchar) FROM (SELECT 'notes'::regclass AS name) names;
		CREATE VIEW last_table AS SELECT max(indrelid::regclass) FROM pg_index;
		CREATE VIEW fallbacks AS SELECT coalesce(to_regclass('missing'), 'none'), CASE WHEN false THEN to_regtype('int4') ELSE 'no type' END;
		CREATE VIEW lengths AS SELECT length(max) FROM last_table`)
	const query, expected = "SELECT * FROM types, labels, last_table, lengths, fallbacks", "integer,text|notes1|notes|notes|5|none|no type"
	sqltest.Connect(t, c.DSNs[0]).Expect(query, expected)
	c.restartWithNewBinary()
	sqltest.Connect(t, c.DSNs[0]).Expect(query, expected)
	restoreIntoNewCluster(t, "--file", writeDump(t, c.newBinary, c.DSNs[0])).Expect(query, expected)
}

func TestViewsThatUseIdentifiersOfOtherViewsAsTextKeepTheirRows(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TABLE notes (id int PRIMARY KEY);
		CREATE VIEW names AS SELECT oid::regclass AS name, 'int4'::regtype AS type FROM pg_class WHERE relname = 'notes';
		CREATE VIEW summary AS SELECT string_agg(name, ','), max(type) FROM names WHERE name <> 'missing';
		CREATE VIEW counts AS SELECT name, count(*) FROM names WHERE name < 'p' AND type IN ('integer', 'missing') GROUP BY name`)
	const query, expected = "SELECT * FROM summary, counts", "notes|integer|notes|1"
	sqltest.Connect(t, c.DSNs[0]).Expect(query, expected)
	oldDumpPath := writeDump(t, c.oldBinary, c.DSNs[0])
	c.restartWithNewBinary()
	sqltest.Connect(t, c.DSNs[0]).Expect(query, expected)
	for _, path := range []string{oldDumpPath, writeDump(t, c.newBinary, c.DSNs[0])} {
		restoreIntoNewCluster(t, "--file", path).Expect(query, expected)
	}
}

// runSeparately runs each of statements as a transaction of its own, which needs no table lock at cluster version 3.
func runSeparately(client *sqltest.Client, statements string) {
	for statement := range strings.SplitSeq(statements, ";") {
		client.MustRun(statement)
	}
}

func (c *loadedCluster) waitUntilDefinitionsAreStored() {
	node, err := transport.NewNode(c.ClientConfig)
	require.NoError(c.t, err)
	defer node.Close()
	client, err := kv.Open(c.t.Context(), node, kv.Config{})
	require.NoError(c.t, err)
	defer client.Close()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		reader := client.NewReader()
		defer reader.End()
		require.NoError(t, reader.Begin(c.t.Context()))
		for _, stored := range reader.Snapshot().Catalog.Tables {
			entry, err := catalog.DecodeEntry(stored.Id, stored.Version, stored.Definition)
			require.NoError(t, err)
			catalog.VisitDefinitions(entry, func(definition *catalog.Definition) { require.False(t, definition.IsUnbound, stored.Name) })
		}
	}, sqltest.Timeout, 100*time.Millisecond)
}
