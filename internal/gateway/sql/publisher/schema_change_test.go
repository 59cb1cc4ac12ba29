package publisher_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// readChanges consumes the slot "main". Each change has the definition that a subscriber knows when it arrives.
func readChanges(t *testing.T, client *sqltest.Client, publicationNames string) (changes []string) {
	relations := map[uint32]string{}
	formatRow := func(row *pglogrepl.TupleData) (values []string) {
		for index := 0; row != nil && index < len(row.Columns); index++ {
			values = append(values, fmt.Sprintf("%c:%s", row.Columns[index].DataType, row.Columns[index].Data))
		}
		return values
	}
	for line := range strings.FieldsSeq(client.MustRun(`SELECT encode(data, 'hex') FROM
		pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', '` + publicationNames + `')`)) {
		data, err := hex.DecodeString(line)
		require.NoError(t, err)
		message, err := pglogrepl.Parse(data)
		require.NoError(t, err)
		switch message := message.(type) {
		case *pglogrepl.RelationMessage:
			relations[message.RelationID] = fmt.Sprintf("%s.%s %c", message.Namespace, message.RelationName, message.ReplicaIdentity)
			for _, column := range message.Columns {
				relations[message.RelationID] += fmt.Sprintf(" %s/%d", column.Name, column.Flags)
			}
		case *pglogrepl.InsertMessage:
			changes = append(changes, fmt.Sprint("insert ", relations[message.RelationID], formatRow(message.Tuple)))
		case *pglogrepl.UpdateMessage:
			changes = append(changes, fmt.Sprint("update ", relations[message.RelationID], formatRow(message.OldTuple), formatRow(message.NewTuple)))
		case *pglogrepl.DeleteMessage:
			changes = append(changes, fmt.Sprint("delete ", relations[message.RelationID], formatRow(message.OldTuple)))
		case *pglogrepl.TruncateMessage:
			change := fmt.Sprint("truncate ", message.Option)
			for _, id := range message.RelationIDs {
				change += ", " + relations[id]
			}
			changes = append(changes, change)
		case *pglogrepl.CommitMessage:
			changes = append(changes, "commit")
		}
	}
	return changes
}

// publisherPair has a connection to Ordex and one to PostgreSQL, which get the same statements.
type publisherPair struct {
	t                *testing.T
	actual, expected *sqltest.Client
}

func startPublisherPair(t *testing.T) publisherPair {
	reference := clustertest.StartPostgres(t, "wal_level=logical", "max_wal_senders=4")
	p := publisherPair{t, sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0]), sqltest.Connect(t, reference.DSN)}
	p.mustRun("CREATE PUBLICATION shop; CREATE PUBLICATION other")
	p.mustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	return p
}

func (p publisherPair) mustRun(text string) {
	p.t.Helper()
	p.expected.MustRun(text)
	p.actual.MustRun(text)
}

func (p publisherPair) compareChanges(context string) (changeCount int) {
	p.t.Helper()
	expected := readChanges(p.t, p.expected, "shop")
	require.Equal(p.t, expected, readChanges(p.t, p.actual, "shop"), context)
	return len(expected)
}

func TestTransactionsArriveAsFromPostgreSQL(t *testing.T) {
	t.Parallel()
	p := startPublisherPair(t)
	for _, statements := range []string{
		// The order of the statements
		"INSERT INTO items VALUES (3, 3); DELETE FROM items WHERE id = 3",
		"UPDATE items SET code = -code; UPDATE items SET code = id",
		"UPDATE items SET code = 0 WHERE id = 1; UPDATE items SET code = 1 WHERE id = 2; UPDATE items SET code = 2 WHERE id = 1",
		"ALTER PUBLICATION shop SET (publish = 'insert, update'); COMMIT; UPDATE items SET id = 7 WHERE id = 2",
		"ALTER PUBLICATION shop SET (publish = 'insert'); COMMIT; UPDATE items SET id = 7 WHERE id = 2; INSERT INTO items VALUES (8, 8)",
		"INSERT INTO items VALUES (3, 3); UPDATE parts SET item_id = 3; DELETE FROM items WHERE id = 1",
		"INSERT INTO parts VALUES (2); UPDATE parts SET successor_id = 2 WHERE id = 1",
		"DELETE FROM items WHERE id = 1",
		"BEGIN; SAVEPOINT s; TRUNCATE visits; INSERT INTO visits VALUES ('lost'); ROLLBACK TO s; UPDATE visits SET count = 5; COMMIT",
		"ALTER TABLE items DROP CONSTRAINT items_code_key; UPDATE items SET code = 3 WHERE id = 2; UPDATE items SET code = 2 WHERE id = 1; ALTER TABLE items ADD UNIQUE (code)",
		// Changes of publications
		"UPDATE items SET amount = 1; ALTER PUBLICATION shop DROP TABLE items; UPDATE items SET amount = 2",
		"UPDATE items SET amount = 1; ALTER PUBLICATION shop SET TABLE items (id, amount) WHERE (id > 1); UPDATE items SET amount = 2",
		"ALTER PUBLICATION shop SET (publish = 'insert'); DELETE FROM parts; ALTER PUBLICATION shop SET (publish = 'insert, update, delete'); DELETE FROM tags",
		"ALTER PUBLICATION shop DROP TABLE visits; TRUNCATE visits; ALTER PUBLICATION shop ADD TABLE visits; INSERT INTO visits VALUES ('cart')",
		"ALTER PUBLICATION shop DROP TABLE visits; COMMIT; BEGIN; DELETE FROM visits; ALTER PUBLICATION shop ADD TABLE visits; COMMIT; DELETE FROM tags",
		"DELETE FROM tags; DROP PUBLICATION shop; CREATE PUBLICATION shop",
		// Changes of tables
		"UPDATE visits SET page = count; ALTER TABLE visits DROP count; DELETE FROM visits",
		"DELETE FROM tags WHERE tag = 2; ALTER TABLE tags ADD position int DEFAULT 4; DELETE FROM tags",
		"ALTER PUBLICATION shop SET (publish = 'insert'); COMMIT; DELETE FROM parts; ALTER TABLE parts REPLICA IDENTITY FULL; INSERT INTO parts VALUES (5)",
		"DELETE FROM items WHERE id = 2; ALTER TABLE items REPLICA IDENTITY USING INDEX items_code_key; UPDATE items SET code = 9",
		"SELECT FROM items FOR UPDATE; UPDATE items SET code = 0 WHERE false; ALTER TABLE items ALTER amount TYPE numeric; COMMIT; DELETE FROM tags",
		"UPDATE items SET amount = 1; ALTER TABLE items ALTER amount TYPE text; UPDATE items SET amount = 'x'; ALTER TABLE items ALTER code TYPE numeric",
		"UPDATE parts SET item_id = NULL; ALTER TABLE parts DROP CONSTRAINT parts_item_id_fkey; UPDATE items SET amount = 1; ALTER TABLE items ALTER amount TYPE text",
		"INSERT INTO visits VALUES ('cart'); DROP TABLE visits",
		"INSERT INTO visits VALUES ('cart'); TRUNCATE visits, tags; INSERT INTO visits VALUES ('last'); TRUNCATE visits; TRUNCATE items RESTART IDENTITY CASCADE",
		"ALTER PUBLICATION shop SET (publish = 'insert'); COMMIT; INSERT INTO visits VALUES ('cart'); TRUNCATE visits",
		"DELETE FROM tags; ALTER TABLE tags RENAME TO spare; ALTER TABLE visits RENAME TO tags; ALTER TABLE spare RENAME TO visits; DELETE FROM tags",
		"UPDATE visits SET count = 2; ALTER TYPE size RENAME VALUE 'small' TO 'tiny'; UPDATE visits SET count = 3",
		"CREATE TABLE drafts (id int); ALTER PUBLICATION shop ADD TABLE drafts; TRUNCATE drafts; INSERT INTO drafts VALUES (1); DROP TABLE drafts",
		"ALTER PUBLICATION shop ADD TABLES IN SCHEMA public; CREATE TABLE drafts AS SELECT 1 AS id",
	} {
		p.mustRun(`DROP TABLE IF EXISTS items, parts, visits, tags, drafts; DROP TYPE IF EXISTS size; CREATE TYPE size AS ENUM ('small');
			CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL UNIQUE, amount int); INSERT INTO items VALUES (1, 1), (2, 2);
			CREATE TABLE parts (id int PRIMARY KEY, item_id int REFERENCES items ON DELETE CASCADE, successor_id int REFERENCES parts); INSERT INTO parts VALUES (1, 1);
			CREATE TABLE visits (page text, count int, size size); ALTER TABLE visits REPLICA IDENTITY FULL; INSERT INTO visits VALUES ('home', 1, 'small');
			CREATE TABLE tags (id int, tag int, PRIMARY KEY (id, tag)); ALTER TABLE tags REPLICA IDENTITY FULL; INSERT INTO tags VALUES (1, 1), (1, 2);
			ALTER PUBLICATION shop SET TABLE items, parts, visits, tags; ALTER PUBLICATION shop SET (publish = 'insert, update, delete, truncate')`)
		p.mustRun(statements)
		require.Positive(t, p.compareChanges(statements), statements)
	}
}

func TestRandomSchemaChangesArriveAsFromPostgreSQL(t *testing.T) {
	t.Parallel()
	p := startPublisherPair(t)
	tableNames := []string{"by_key", "by_row"}
	p.mustRun(`CREATE TABLE by_key (id int PRIMARY KEY, code int NOT NULL UNIQUE, amount int); CREATE TABLE by_row (id int UNIQUE, code int NOT NULL UNIQUE, amount int);
		ALTER TABLE by_row REPLICA IDENTITY FULL; ALTER PUBLICATION shop ADD TABLE by_key, by_row`)
	// Each statement changes at most one row, since the two servers scan in different orders.
	writes := []string{
		"INSERT INTO $T VALUES ($A, $B)", "INSERT INTO $T VALUES ($A, $B) ON CONFLICT (id) DO UPDATE SET amount = $B", "DELETE FROM $T WHERE id = $A",
		"UPDATE $T SET code = $B WHERE id = $A", "UPDATE $T SET id = $B WHERE id = $A", "UPDATE $T SET amount = $B WHERE code = $A",
	}
	schemaChanges := []string{
		"TRUNCATE $T", "ALTER TABLE $T ALTER amount TYPE numeric", "ALTER TABLE $T ALTER amount TYPE int", "ALTER TABLE $T ADD extra int DEFAULT $A",
		"ALTER TABLE $T DROP IF EXISTS extra", "ALTER TABLE $T REPLICA IDENTITY FULL", "ALTER TABLE $T REPLICA IDENTITY USING INDEX $T_code_key",
		"ALTER TABLE $T REPLICA IDENTITY DEFAULT", "ALTER PUBLICATION shop DROP TABLE $T", "ALTER PUBLICATION shop SET TABLE by_key, by_row",
		"ALTER PUBLICATION shop SET TABLE by_key WHERE (id > $A), by_row", "ALTER PUBLICATION shop SET TABLE by_key (id, code), by_row", "ALTER PUBLICATION other SET TABLE $T",
		"ALTER PUBLICATION shop SET (publish = 'insert, update')", "ALTER PUBLICATION shop SET (publish = 'insert, update, delete, truncate')",
	}
	random, changeCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 8 {
		var history []string
		runOnBoth := func(text string) (isFailed bool) {
			history = append(history, text)
			output := p.expected.Run(text)
			require.Equal(t, output, p.actual.Run(text), history)
			return strings.Contains(output, "ERROR")
		}
		for range 8 {
			runOnBoth("BEGIN")
			for range 1 + random.IntN(12) {
				templates := [][]string{writes, writes, writes, schemaChanges}[random.IntN(4)]
				replacer := strings.NewReplacer("$T", tableNames[random.IntN(2)], "$A", strconv.Itoa(random.IntN(4)), "$B", strconv.Itoa(random.IntN(4)))
				if runOnBoth("SAVEPOINT s; "+replacer.Replace(templates[random.IntN(len(templates))])) || random.IntN(8) == 0 {
					runOnBoth("ROLLBACK TO s")
				}
			}
			require.False(t, runOnBoth("COMMIT"))
		}
		changeCount += p.compareChanges(strings.Join(history, "\n"))
	}
	require.Greater(t, changeCount, 50)
}

func TestPublicationChangeWaitsForWriters(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	owner, writer, observer := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1]), sqltest.Connect(t, started.DSNs[0])
	owner.MustRun("CREATE TABLE events (id int); INSERT INTO events SELECT generate_series(1, 9)")
	owner.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	for _, test := range [][2]string{
		{"", "ALTER PUBLICATION shop ADD TABLE events"}, {"", "ALTER PUBLICATION shop ADD TABLES IN SCHEMA public"},
		{"", "DROP PUBLICATION shop; CREATE PUBLICATION shop FOR ALL TABLES"},
		{"FOR TABLE events WITH (publish = 'insert')", "ALTER PUBLICATION shop SET (publish = 'delete')"},
	} {
		owner.MustRun("DROP PUBLICATION IF EXISTS shop; CREATE PUBLICATION shop " + test[0])
		writer.MustRun("BEGIN; DELETE FROM events WHERE id = (SELECT min(id) FROM events)")
		outcome := make(chan string, 1)
		go func() { outcome <- owner.Run(test[1]) }()
		observer.WaitUntil("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted", "t")
		writer.Expect("COMMIT", "COMMIT")
		require.NotContains(t, <-outcome, "ERROR")
		writer.Expect("DELETE FROM events", "ERROR 55000")
	}

	// A snapshot from before the change cannot write without an event.
	owner.MustRun("ALTER PUBLICATION shop DROP TABLE events")
	writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE events")
	owner.MustRun("ALTER PUBLICATION shop ADD TABLE events")
	require.Contains(t, writer.Run("DELETE FROM events; COMMIT"), "ERROR 40001")
	writer.Run("ROLLBACK")

	// A fixed snapshot cannot lock a later table.
	owner.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE PUBLICATION everything FOR ALL TABLES")
	writer.MustRun("CREATE TABLE visits (page text)")
	owner.Expect("COMMIT", "ERROR 40001")

	// A change that its transaction reverts stops no writer.
	writer.MustRun("BEGIN; INSERT INTO events VALUES (0)")
	owner.MustRun("ALTER PUBLICATION shop SET (publish = ''); DELETE FROM events; ALTER PUBLICATION shop SET (publish = 'delete')")
	writer.Expect("COMMIT", "COMMIT")
	require.Empty(t, readChanges(t, owner, "shop"))
}

func TestFixedSnapshotCannotMissChangeOfPublication(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	owner, writer := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1])
	owner.MustRun("CREATE SCHEMA app; CREATE TABLE app.items (id int); CREATE TABLE filtered (id int); CREATE PUBLICATION shop")
	for _, test := range [][2]string{
		{"INSERT INTO app.items VALUES (1)", "ERROR 40001"}, {"TRUNCATE app.items", "ERROR 40001"},
		{"CREATE TABLE app.copy AS SELECT 1", "ERROR 40001"}, {"INSERT INTO filtered VALUES (1)", "INSERT 0 1"},
	} {
		owner.MustRun("ALTER PUBLICATION shop SET TABLE filtered WHERE (id > 0)")
		writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE filtered")
		owner.MustRun("ALTER PUBLICATION shop ADD TABLES IN SCHEMA app")
		// The lock of an existing table would also update the view of the writer's gateway.
		sqltest.Connect(t, started.DSNs[1]).MustRun("TABLE filtered")
		writer.Expect(test[0], test[1])
		writer.MustRun("ROLLBACK")
	}
	writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE filtered; DROP TABLE app.items; DROP PUBLICATION shop")
	writer.Expect("COMMIT", "COMMIT")
}

// The second transaction reserves its units in a row that lacks those of the first.
func TestEscrowUpdateArrivesWithCommittedValue(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1])
	first.MustRun(`CREATE TABLE products (id int PRIMARY KEY, stock bigint NOT NULL, revenue numeric(9, 2) NOT NULL, name text);
		ALTER TABLE products ALTER stock SET (escrow = true), ALTER revenue SET (escrow = true); CREATE PUBLICATION shop`)
	first.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	const sell = "UPDATE products SET stock = stock - 2, revenue = revenue + 0.5 WHERE id = 1; "
	const rename, unpublish = "UPDATE products SET name = 'new', stock = 7; ", "ALTER PUBLICATION shop DROP TABLE products; "
	for statements, expectedValues := range map[string]string{
		unpublish: "",
		unpublish + "ALTER TABLE products DROP name; UPDATE products SET stock = 7; ALTER TABLE products ADD name text": "",
		unpublish + rename:           "",
		rename + sell:                "7 t:3.00 t:new,5 t:3.50 t:new",
		sell + sell:                  "87 t:3.50 t:old,85 t:4.00 t:old",
		sell + rename:                "87 t:3.50 t:old,7 t:3.50 t:new",
		"UPDATE products SET id = 2": "key",
		"SAVEPOINT s; " + sell + rename + "ROLLBACK TO s; " + sell: "87 t:3.50 t:old",
	} {
		first.MustRun("DELETE FROM products; INSERT INTO products VALUES (1, 100, 0, 'old'); ALTER PUBLICATION shop SET TABLE products")
		readChanges(t, first, "shop")
		first.MustRun("BEGIN; UPDATE products SET stock = stock - 1 WHERE id = 1")
		second.MustRun("UPDATE products SET stock = stock - 10, revenue = revenue + 3 WHERE id = 1")
		first.MustRun(statements + "; COMMIT")
		const update = "update public.products d id/1 stock/0 revenue/0 name/0"
		expected := []string{update + "[] [t:1 t:90 t:3.00 t:old]", "commit", update + "[] [t:1 t:89 t:3.00 t:old]"}
		if expectedValues == "key" {
			expected = append(expected, update+"[t:1 n: n: n:] [t:2 t:89 t:3.00 t:old]")
		} else if expectedValues != "" {
			for values := range strings.SplitSeq(expectedValues, ",") {
				expected = append(expected, update+"[] [t:1 t:"+values+"]")
			}
		}
		require.Equal(t, append(expected, "commit"), readChanges(t, first, "shop"), statements)
	}
}

func TestEscrowUpdateArrivesWithTimestampThatALaterOneReplaces(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1])
	first.MustRun(`CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, sold_at timestamp); ALTER TABLE products ALTER stock SET (escrow = true);
		INSERT INTO products VALUES (1, 1000, NULL); CREATE PUBLICATION shop FOR TABLE products`)
	first.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	const sell = "UPDATE products SET stock = stock - 1 WHERE id = 1; "
	sellInYear := func(year int) string {
		return fmt.Sprintf("UPDATE products SET stock = stock - 1, sold_at = '%d-01-01' WHERE id = 1; ", year)
	}
	for statements, expectedYears := range map[string][]string{
		sellInYear(2002): {"2002"},
		sell + sellInYear(2002) + sell + sellInYear(2003):                         {"2001", "2002", "2002", "2003"},
		sellInYear(2002) + "UPDATE products SET stock = 500":                      {"2002", "2002"},
		"SAVEPOINT s; " + sellInYear(2002) + "ROLLBACK TO s; " + sellInYear(2003): {"2003"},
	} {
		first.MustRun(sellInYear(2000))
		readChanges(t, first, "shop")
		first.MustRun("BEGIN; " + sell)
		second.MustRun(sellInYear(2001))
		first.MustRun(statements)
		// Its commit would precede all of the transaction's updates.
		second.Expect("SET lock_timeout = '100ms'; "+sellInYear(2009), "SET\nERROR 55P03")
		first.MustRun("COMMIT")
		years := regexp.MustCompile(`\b20\d\d\b`).FindAllString(strings.Join(readChanges(t, first, "shop"), " "), -1)
		require.Equal(t, append([]string{"2001", "2001"}, expectedYears...), years, statements)
	}
}

// Two holders of the row wait for the assignment of a third, and not for each other.
func TestLaterAssignmentsOfPublishedRowDoNotDeadlock(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	assigner := sqltest.Connect(t, dsn)
	assigner.MustRun(`CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, sold_at timestamp); ALTER TABLE products ALTER stock SET (escrow = true);
		INSERT INTO products VALUES (1, 1000, NULL); CREATE PUBLICATION shop FOR TABLE products`)
	const assign = "UPDATE products SET stock = stock - 1, sold_at = now() WHERE id = 1"
	assigner.MustRun("BEGIN; " + assign)
	waiters := []*sqltest.Client{sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)}
	for _, waiter := range waiters {
		waiter.MustRun("BEGIN; SET LOCAL lock_timeout = '3s'; UPDATE products SET stock = stock - 1 WHERE id = 1; SAVEPOINT s")
	}
	var tasks sync.WaitGroup
	for _, waiter := range waiters {
		tasks.Go(func() { assert.Equal(t, "ERROR 55P03", waiter.Run(assign)) })
	}
	tasks.Wait()
}

// A subscriber finds a row without a key by the label that its writer has seen.
func TestRenamingOfLabelWaitsForPublishedWriters(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	owner, writer := sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1])
	owner.MustRun(`CREATE TYPE size AS ENUM ('small'); CREATE TABLE boxes (size size); ALTER TABLE boxes REPLICA IDENTITY FULL;
		INSERT INTO boxes VALUES ('small'); CREATE PUBLICATION shop FOR TABLE boxes`)
	owner.MustRun("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
	writer.MustRun("BEGIN; DELETE FROM boxes")
	owner.MustRun("ALTER TYPE size ADD VALUE 'large'; SET lock_timeout = '100ms'")
	owner.Expect("ALTER TYPE size RENAME VALUE 'small' TO 'tiny'", "ERROR 55P03")
	writer.Expect("COMMIT", "COMMIT")
	writer.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE boxes")
	owner.MustRun("RESET lock_timeout; ALTER TYPE size RENAME VALUE 'small' TO 'tiny'")
	writer.MustRun("INSERT INTO boxes VALUES (NULL); COMMIT")
	require.Equal(t, []string{"delete public.boxes f size/1[t:small]", "commit", "insert public.boxes f size/1[n:]", "commit"}, readChanges(t, owner, "shop"))
}
