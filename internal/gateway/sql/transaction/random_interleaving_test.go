package transaction_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const (
	createRandomTables = `CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, amount int DEFAULT 0); CREATE INDEX ON parents (amount);
		CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)`
	resetRandomTables = "DELETE FROM parents; INSERT INTO parents VALUES (1, 1), (2, 2); INSERT INTO children VALUES (1, 1)"
	// listFreeRows shows how strongly each row is held. In the shared modes, PostgreSQL would also skip the rows that have a waiter.
	listFreeRows = `SELECT 'update', id FROM parents ORDER BY id FOR UPDATE SKIP LOCKED; ` +
		`SELECT 'no key update', id FROM parents ORDER BY id FOR NO KEY UPDATE SKIP LOCKED; SELECT 'child', id FROM children ORDER BY id FOR UPDATE SKIP LOCKED`
)

// lockingStatements have a number from 1 to 3 in place of each #.
var lockingStatements = []string{
	"SELECT * FROM parents WHERE id = # FOR UPDATE",
	"SELECT * FROM parents WHERE id = # FOR NO KEY UPDATE",
	"SELECT * FROM parents WHERE code = # FOR SHARE",
	"SELECT id FROM parents WHERE id = # FOR KEY SHARE",
	"SELECT count(*) FROM (SELECT FROM parents WHERE id < 3 ORDER BY id DESC FOR UPDATE) locked",
	"SELECT * FROM parents WHERE id = # FOR SHARE NOWAIT",
	"UPDATE parents SET amount = amount + 1 WHERE id = # RETURNING *",
	"UPDATE parents SET amount = amount + 1 WHERE id = # AND amount = 0",
	"UPDATE parents SET code = -id WHERE id = #",
	"DELETE FROM parents WHERE id = #",
	"DELETE FROM parents WHERE id = # AND amount = 0",
	"INSERT INTO parents VALUES (3)",
	"INSERT INTO parents VALUES (3) ON CONFLICT DO NOTHING",
	"INSERT INTO parents VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET amount = parents.amount + #",
	"INSERT INTO parents SELECT generate_series(1, 2) ORDER BY 1 DESC ON CONFLICT (id) DO UPDATE SET amount = parents.amount + #",
	"INSERT INTO children VALUES (#, #)",
	"INSERT INTO children SELECT # + 1, id FROM parents WHERE id = # FOR KEY SHARE",
	"UPDATE children SET parent_id = # WHERE id = 1",
	"DELETE FROM children WHERE id = #",
}

// hasDocumentedDifference matches an upsert after the deletion of a parent. It restarts or gives 40001 where PostgreSQL inserts the key again,
// and a restarted statement finds the new row.
var hasDocumentedDifference = regexp.MustCompile(`(?s)DELETE FROM parents.*DO UPDATE`)

// drawScenario returns steps in which the statement of b may wait for the transaction of a.
func drawScenario(random *rand.Rand) string {
	drawStatement := func() string {
		return regexp.MustCompile("#").ReplaceAllStringFunc(lockingStatements[random.IntN(len(lockingStatements))], func(string) string {
			return fmt.Sprint(1 + random.IntN(3))
		})
	}
	return strings.Join([]string{
		"a: BEGIN; " + drawStatement(),
		"a: SAVEPOINT s; " + drawStatement(),
		"a: " + []string{"ROLLBACK TO s", "SELECT 1", "SELECT 1"}[random.IntN(3)],
		"b: BEGIN; " + drawStatement(),
		"c: " + listFreeRows,
		"a: " + []string{"COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(3)],
		"b: COMMIT",
		"c: SELECT * FROM parents ORDER BY id; SELECT * FROM children ORDER BY id",
	}, "\n")
}

func TestRandomInterleavingsMatchPostgres(t *testing.T) {
	const scenarioCount = 50
	for level := range levelSuffixes {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			postgres, ordex, random := startPostgres(t), startOrdex(t), rand.New(rand.NewPCG(1, 2))
			sqltest.Connect(t, postgres.dsns[0]).MustRun(createRandomTables)
			sqltest.Connect(t, ordex.dsns[0]).MustRun(createRandomTables)
			for index := range scenarioCount {
				steps := drawScenario(random)
				for hasDocumentedDifference.MatchString(steps) {
					steps = drawScenario(random)
				}
				t.Run(fmt.Sprint(index), func(t *testing.T) {
					finishedNames := map[int][]string{}
					expected := postgres.runScenario(t, level, resetRandomTables, steps, finishedNames)
					assert.Equal(t, expected, ordex.runScenario(t, level, resetRandomTables, steps, finishedNames))
				})
			}
		})
	}
}
