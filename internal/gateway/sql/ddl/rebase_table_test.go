package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const (
	createUnvalidatedItems = `DROP TABLE IF EXISTS items, kinds CASCADE; CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1);
		CREATE TABLE items (id serial PRIMARY KEY, kind_id int); INSERT INTO items (kind_id) VALUES (1);
		ALTER TABLE items ADD CONSTRAINT positive CHECK (kind_id > 0) NOT VALID, ADD CONSTRAINT has_kind FOREIGN KEY (kind_id) REFERENCES kinds NOT VALID`
	validatePositive     = "ALTER TABLE items VALIDATE CONSTRAINT positive"
	validateHasKind      = "ALTER TABLE items VALIDATE CONSTRAINT has_kind"
	listValidConstraints = "SELECT string_agg(conname, ',') FROM pg_constraint WHERE conname IN ('positive', 'has_kind') AND convalidated"
)

func TestChangeKeepsConcurrentStatisticsAndSetval(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, test := range []struct{ isolation, before, after, query, expected string }{
		{"REPEATABLE READ", validatePositive, "SELECT 1", listValidConstraints, "positive"},
		{"READ COMMITTED", validateHasKind, "UPDATE items SET kind_id = 1", listValidConstraints, "has_kind"},
		{"READ COMMITTED", validatePositive, "ALTER TABLE items ADD note text", listValidConstraints, "positive"},
		{"READ COMMITTED", validatePositive, "SAVEPOINT a; ALTER TABLE items ADD note text; ROLLBACK TO a", listValidConstraints, "positive"},
		{"READ COMMITTED", "ANALYZE items", "SELECT 1", "SELECT count(*) FROM items", "1"},
		{"READ COMMITTED", "CREATE MATERIALIZED VIEW copied AS SELECT id FROM items", "SELECT 1", "SELECT id FROM copied", "1"},
	} {
		migrator.MustRun(createUnvalidatedItems)
		migrator.MustRun("BEGIN ISOLATION LEVEL " + test.isolation + "; " + test.before)
		other.MustRun("ANALYZE items")
		other.MustRun("SELECT setval('items_id_seq', 5000)")
		migrator.MustRun(test.after)
		migrator.Expect("COMMIT", "COMMIT")
		other.Expect(test.query, test.expected)
		other.Expect("SELECT nextval('items_id_seq'), reltuples FROM pg_class WHERE relname = 'items'", "5001|1")
	}
}

func TestValidatingBlockKeepsSetvalDuringLockWait(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(createUnvalidatedItems)
	migrator.MustRun("BEGIN ISOLATION LEVEL READ COMMITTED; " + validatePositive)
	other.MustRun("BEGIN; INSERT INTO items (kind_id) VALUES (1)")
	getOutput := startWaiting(migrator, other, "ALTER TABLE items ADD note text")
	other.MustRun("SELECT setval('items_id_seq', 5000); COMMIT")
	assert.Equal(t, "ALTER TABLE", getOutput())
	migrator.Expect("COMMIT", "COMMIT")
	other.Expect("SELECT nextval('items_id_seq')", "5001")
}

func TestValidationFailsAfterOtherConcurrentChanges(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, test := range []struct{ concurrent, validation string }{
		// The first two restore the definition of the snapshot.
		{"ALTER TABLE items DROP CONSTRAINT positive; INSERT INTO kinds VALUES (-1); INSERT INTO items (kind_id) VALUES (-1); " +
			"ALTER TABLE items ADD CONSTRAINT positive CHECK (kind_id > 0) NOT VALID", validatePositive},
		{"ALTER TABLE items DROP CONSTRAINT has_kind; INSERT INTO items (kind_id) VALUES (2); " +
			"ALTER TABLE items ADD CONSTRAINT has_kind FOREIGN KEY (kind_id) REFERENCES kinds NOT VALID", validateHasKind},
		{"COMMENT ON TABLE items IS 'kept'", validatePositive},
	} {
		migrator.MustRun(createUnvalidatedItems)
		migrator.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		other.MustRun(test.concurrent)
		other.MustRun("ANALYZE items")
		assert.Contains(t, migrator.Run(test.validation+"; COMMIT"), "ERROR 40001", test.concurrent)
		migrator.MustRun("ROLLBACK")
		other.Expect(listValidConstraints+" HAVING count(*) > 0", "")
	}
}
