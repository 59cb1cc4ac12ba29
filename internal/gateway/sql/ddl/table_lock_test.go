package ddl_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSchemaChangeInTransactionMakesWritersWait(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, writer, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(`CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1);
		CREATE TABLE live (id int, kind_id int DEFAULT 1, amount int); INSERT INTO live SELECT -n, 1, 1 FROM generate_series(1, 2000) n`)
	insertCount := 0
	runDuring(func() {
		insertCount++
		writer.Expect(fmt.Sprintf("INSERT INTO live VALUES (%d, 1, 1)", insertCount), "INSERT 0 1")
	}, func() {
		for _, change := range []string{
			"CREATE INDEX ON live (amount)", "ALTER TABLE live ADD PRIMARY KEY (id)", "ALTER TABLE live ADD FOREIGN KEY (kind_id) REFERENCES kinds",
			"ALTER TABLE live ALTER amount SET NOT NULL, ALTER amount TYPE numeric", "CREATE INDEX ON kinds (id DESC)",
		} {
			assert.NotContains(t, migrator.Run("BEGIN; UPDATE live SET amount = 1 WHERE id = -1; "+change+"; SELECT count(*) FROM live; COMMIT"), "ERROR", change)
		}
	})
	migrator.Expect("SELECT count(*), sum(kind_id) FROM live WHERE amount = 1", fmt.Sprintf("%d|%[1]d", 2000+insertCount))

	expectAfterWait := func(end func(), expected string) {
		migrator.MustRun("DELETE FROM live WHERE id = 0; ALTER TABLE live DROP CONSTRAINT IF EXISTS positive")
		migrator.MustRun("BEGIN; ALTER TABLE live ADD CONSTRAINT positive CHECK (amount > 0)")
		var writing sync.WaitGroup
		writing.Go(func() { writer.Expect("INSERT INTO live VALUES (0, 1, 0)", expected) })
		observer.WaitUntil("SELECT count(*) FROM pg_locks WHERE relation = 'live'::regclass AND NOT granted", "1")
		observer.Expect("SELECT amount FROM live WHERE id = -1", "1")
		end()
		writing.Wait()
	}
	expectAfterWait(func() { migrator.MustRun("COMMIT") }, "ERROR 23514")
	expectAfterWait(func() { migrator.MustRun("ROLLBACK") }, "INSERT 0 1")

	// A writer that did not wait gives way.
	writer.MustRun("BEGIN; DELETE FROM live WHERE id = 0")
	migrator.MustRun("BEGIN; CREATE INDEX ON live (kind_id)")
	writer.Expect("COMMIT", "ERROR 40001")
	migrator.MustRun("COMMIT")

	expectAfterWait(c.Gateways[0].Kill, "INSERT 0 1")
}
