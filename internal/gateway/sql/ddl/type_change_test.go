package ddl_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// PostgreSQL refuses these changes, since it has no operator for the new type and the old one.
func TestEqualityWithLiteralSurvivesTypeChange(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TYPE phase AS ENUM ('open', 'done'); CREATE TYPE other AS ENUM ('done', 'open')")
	for _, test := range [][4]string{
		{"phase", "text", "value = 'open'", "open"},
		{"phase", "other", "value IN ('open', 'done')", "open"},
		{"text", "phase", "coalesce(value, 'done') <> 'done'", "open"},
		{"text", "phase", "CASE value WHEN 'open' THEN true END", "open"},
		{"phase", "text", "value = ANY ('{open}')", "open"},
		{"phase[]", "text[]", "value @> '{open}'", "{open}"},
		{"text", "integer", "value IS NOT DISTINCT FROM '7'", "7"},
	} {
		insert := "INSERT INTO items VALUES (1, '" + test[3] + "')"
		client.MustRun(fmt.Sprintf("CREATE TABLE items (id int, value %s); CREATE UNIQUE INDEX ON items (id) WHERE %s; %s", test[0], test[2], insert))
		client.MustRun(fmt.Sprintf("ALTER TABLE items ALTER value TYPE %[1]s USING value::text::%[1]s", test[1]))
		client.Expect(insert, "ERROR 23505")
		client.MustRun("DROP TABLE items")
	}
}

// PostgreSQL refuses ALTER TABLE while checks are pending.
func TestDeferredChecksEndWithTheirForeignKey(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const (
		addKey  = "ADD CONSTRAINT items_order FOREIGN KEY (order_id) REFERENCES orders DEFERRABLE INITIALLY DEFERRED"
		dropKey = "ALTER TABLE items DROP CONSTRAINT items_order"
		convert = "ALTER order_id TYPE numeric"
	)
	for migration, expected := range map[string]string{
		dropKey + "; ALTER TABLE orders ALTER id TYPE numeric; ALTER TABLE items " + convert + "; ALTER TABLE items " + addKey: "COMMIT",
		dropKey + "; ALTER TABLE orders ALTER id TYPE numeric; ALTER TABLE items " + addKey + " NOT VALID":                     "COMMIT",
		"ALTER TABLE orders ALTER id TYPE bigint; DELETE FROM orders":                                                          "ERROR 23503",
		"INSERT INTO items VALUES (2, 3); SAVEPOINT s; " + dropKey + "; ROLLBACK TO s":                                         "ERROR 23503",
		"INSERT INTO items VALUES (2, 3); ALTER TABLE orders RENAME TO renamed; ALTER TABLE items ALTER order_id TYPE bigint":  "ERROR 23503",
	} {
		client.MustRun(`DROP TABLE IF EXISTS items, orders; CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY, order_id int);
			INSERT INTO orders VALUES (1000000), (2); ALTER TABLE items ` + addKey)
		client.MustRun("BEGIN; INSERT INTO items VALUES (1, 1000000); DELETE FROM orders WHERE id = 2; " + migration)
		client.Expect("COMMIT", expected)
	}
}

// PostgreSQL keeps casts here that only refuse the values for which the constraint was written.
func TestTypeChangeOmitsCastsThatRefuseIntendedValues(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE prices (amount smallint CHECK (coalesce(amount, 0) >= 0), rate real CHECK (rate IN (0.07, 0.19))); INSERT INTO prices VALUES (1, 0.07)")
	client.MustRun("ALTER TABLE prices ALTER amount TYPE bigint, ALTER rate TYPE numeric")
	client.Expect("INSERT INTO prices VALUES (5000000000, 0.19)", "INSERT 0 1")
	client.Expect("INSERT INTO prices VALUES (1, 0.2)", "ERROR 23514")
}

// PostgreSQL refuses both changes.
func TestTypeChangeKeepsIndexesThatHaveTheSameMeaning(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TYPE phase AS ENUM ('open', 'done'); CREATE TABLE tasks (id int, state varchar, width int);
		CREATE UNIQUE INDEX ON tasks (nullif(state, 'done')); CREATE UNIQUE INDEX ON tasks (id) WHERE nullif(state, 'open') IS NOT NULL;
		CREATE UNIQUE INDEX ON tasks (left('abc', width::int))`)
	client.MustRun("ALTER TABLE tasks ALTER state TYPE phase USING state::phase, ALTER width TYPE numeric")
	client.Expect("INSERT INTO tasks VALUES (1, 'open', 1), (1, 'done', 2), (2, 'done', 3)", "INSERT 0 3")
	for _, row := range []string{"3, 'open', 0", "2, 'done', 0", "3, 'done', 4"} {
		client.Expect("INSERT INTO tasks VALUES ("+row+")", "ERROR 23505")
	}
}

// PostgreSQL does not store the cast while the column is a bigint, and so refuses the change to text.
func TestTypeChangesKeepAWrittenCast(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE payments (amount bigint); CREATE UNIQUE INDEX ON payments ((amount::bigint % 7)); INSERT INTO payments VALUES (1)")
	client.MustRun("ALTER TABLE payments ALTER amount TYPE numeric")
	client.MustRun("ALTER TABLE payments ALTER amount TYPE text")
	client.Expect("INSERT INTO payments VALUES ('2')", "INSERT 0 1")
	client.Expect("INSERT INTO payments VALUES ('8')", "ERROR 23505")
}

// PostgreSQL refuses each change to text or json.
func TestTypeChangeKeepsTheCastsThatItNeeds(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE payments (amount int CHECK (amount::int % 7 <> 1), details jsonb); CREATE UNIQUE INDEX ON payments ((details::jsonb -> 'id'))")
	client.MustRun("ALTER TABLE payments ALTER amount TYPE numeric(3, 0)")
	client.MustRun("ALTER TABLE payments ALTER amount TYPE text, ALTER details TYPE json")
	client.Expect(`INSERT INTO payments VALUES ('7000', '{"id": 1}')`, "INSERT 0 1")
	client.Expect(`INSERT INTO payments VALUES ('7001', '{"id": 2}')`, "ERROR 23514")
	client.Expect(`INSERT INTO payments VALUES ('7002', '{"id": 1.0}')`, "ERROR 23505")
}

func TestQueryWithCastMatchesIndexAfterChangeBetweenTextTypes(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE tasks (id int, state text); CREATE UNIQUE INDEX ON tasks (id) WHERE state::text = 'open'")
	client.MustRun("ALTER TABLE tasks ALTER state TYPE varchar(9)")
	client.Expect("INSERT INTO tasks VALUES (1, 'open'), (1, 'open') ON CONFLICT (id) WHERE state::text = 'open' DO NOTHING", "INSERT 0 1")
}

// PostgreSQL gives 42P10, since the index has a cast after the change.
func TestQueryWithoutCastMatchesIndexAfterChangeToPaddedTextOrInteger(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const target = `(id, (CASE state WHEN 'open' THEN 1 ELSE 2 END))
		WHERE state <> 'done' AND state IS DISTINCT FROM 'new' AND amount > 0 AND amount NOT IN (7, 8) AND (amount, id) < (9, 9)`
	client.MustRun("CREATE TABLE tasks (id int, state text, amount numeric); CREATE UNIQUE INDEX pending ON tasks " + target)
	client.MustRun("ALTER TABLE tasks ALTER state TYPE char(5), ALTER amount TYPE bigint")
	client.Expect("INSERT INTO tasks VALUES (1, 'open', 1), (1, 'open', 2), (1, 'open', 7) ON CONFLICT "+target+" DO NOTHING", "INSERT 0 2")
}

func TestTypeChangeFollowsAChildThatChangesDuringItsWait(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, writer, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	for _, change := range []string{"DROP TABLE lines", "ALTER TABLE lines RENAME TO renamed"} {
		other.MustRun(`DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE lines (order_id int REFERENCES orders);
			INSERT INTO orders VALUES (1, 1)`)
		writer.MustRun("BEGIN; UPDATE orders SET amount = 2")
		getOutput := startWaiting(migrator, other, "ALTER TABLE orders ALTER amount TYPE numeric")
		other.MustRun(change)
		writer.MustRun("COMMIT")
		require.Equal(t, "ALTER TABLE", getOutput(), change)
	}
}
