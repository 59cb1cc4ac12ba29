package ddl_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testMigrationsUnderWrites(t *testing.T, writer, migrator *sqltest.Client) {
	migrator.MustRun("CREATE TABLE live (id int PRIMARY KEY, a int, b int, c text); INSERT INTO live SELECT n, 1, 1, 'c' FROM generate_series(1, 5000) n")
	updateCount := 0
	runDuring(func() {
		updateCount++
		assert.Equal(t, "UPDATE 1", writer.Run(fmt.Sprintf("UPDATE live SET a = a + 1 WHERE id = %d", updateCount%5000+1)))
	}, func() {
		for _, change := range []string{
			"ALTER a SET NOT NULL", "ADD CHECK (a > 0)", "ADD CONSTRAINT has_b CHECK (b IS NOT NULL) NOT VALID",
			"ALTER a TYPE bigint USING a::bigint", "RENAME c TO d", "DROP d",
		} {
			assert.Equal(t, "ALTER TABLE", migrator.Run("ALTER TABLE live "+change), change)
		}
		assert.NotContains(t, migrator.Run("BEGIN; ALTER TABLE live VALIDATE CONSTRAINT has_b; ALTER TABLE live ALTER b SET NOT NULL; COMMIT"), "ERROR")
	})
	migrator.Expect("SELECT sum(a) FROM live", strconv.Itoa(5000+updateCount))

	// A rewrite must not lose a write that it has not copied.
	migrator.MustRun(beginWithFixedSnapshot)
	writer.MustRun("INSERT INTO live VALUES (0, 1, 1)")
	migrator.MustRun("ALTER TABLE live ALTER a TYPE numeric")
	migrator.Expect("COMMIT", "ERROR 40001")
	migrator.Expect("SELECT count(*) FROM live", "5001")
}

// testConstraintRacesWithViolation inserts one violation at a varying point of the change. Exactly one of the two must fail.
func testConstraintRacesWithViolation(t *testing.T, writer, migrator *sqltest.Client) {
	migrator.MustRun("CREATE TABLE checked (id int PRIMARY KEY, a int); INSERT INTO checked SELECT n, n FROM generate_series(1, 5000) n")
	for delay := range 16 {
		var insertResult string
		var inserter sync.WaitGroup
		inserter.Go(func() {
			for range delay * delay / 4 {
				writer.Run("SELECT 1")
			}
			insertResult = writer.Run("INSERT INTO checked VALUES (0, NULL)")
		})
		changeResult := migrator.Run("ALTER TABLE checked " + []string{"ALTER a SET NOT NULL", "ADD CONSTRAINT has_a CHECK (coalesce(a, 0) > 0)"}[delay%2])
		inserter.Wait()
		require.Regexp(t, "^(INSERT 0 1, ERROR 235(02|14)|ERROR 235(02|14), ALTER TABLE)$", insertResult+", "+changeResult)
		if changeResult != "ALTER TABLE" {
			writer.Expect("INSERT INTO checked VALUES (-1, NULL)", "INSERT 0 1")
		}
		migrator.MustRun("ALTER TABLE checked ALTER a DROP NOT NULL, DROP CONSTRAINT IF EXISTS has_a; DELETE FROM checked WHERE id <= 0")
	}
}
