package simulation

import (
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"
)

// The parent with the ID parentCount is never deleted.
const parentCount = 4

// Each life of a parent has its own generation, which its children copy under their lock. So a child also reveals a
// parent that was deleted and inserted again.
func init() {
	workloads["foreign_keys"] = func(random *rand.Rand) workload {
		return workload{
			setup: []string{
				`CREATE TABLE parents (id bigint PRIMARY KEY, generation bigint NOT NULL, update_count bigint NOT NULL DEFAULT 0);
				CREATE TABLE children (id bigint PRIMARY KEY, generation bigint, parent_id bigint NOT NULL REFERENCES parents ON DELETE ` +
					draw(random, "CASCADE", "RESTRICT", "NO ACTION") + ")" + draw(random, "", "; CREATE INDEX ON children (parent_id)"),
				fmt.Sprintf("INSERT INTO parents SELECT i, 0 FROM generate_series(0, %d) i", parentCount),
			},
			tables:            []string{"parents", "children"},
			actions:           []func(*client){insertChild, insertChild, changeParent, changeParent, findOrphans},
			expectedSQLStates: []string{pgerrcode.ForeignKeyViolation, pgerrcode.RestrictViolation},
		}
	}
}

func insertChild(c *client) {
	id, parentID := int(getEventTime()), c.random.IntN(parentCount+1)
	c.begin(readCommitted, repeatableRead)
	if c.failsWith(pgerrcode.ForeignKeyViolation, "INSERT INTO children VALUES ($1, NULL, $2)", id, parentID) {
		c.check(parentID != parentCount, constraints, "a reference to the permanent parent was refused")
		return
	}
	// A transaction that has lost its lock may miss the parent, but must not commit then.
	c.changeRow("UPDATE children SET generation = coalesce((SELECT generation FROM parents WHERE id = $2), -1) WHERE id = $1", id, parentID)
	c.pause()
	c.query("COMMIT")
}

func changeParent(c *client) {
	const insertParent = "INSERT INTO parents VALUES ($1, $2) ON CONFLICT DO NOTHING"
	c.begin(readCommitted, repeatableRead)
	c.query(draw(c.random,
		insertParent,
		"UPDATE parents SET update_count = update_count + 1 WHERE id = $1",
		"DELETE FROM parents WHERE id = $1",
		"DELETE FROM children WHERE parent_id = $1; DELETE FROM parents WHERE id = $1;"+insertParent,
	), c.random.IntN(parentCount), int(getEventTime()))
	c.pause()
	c.query("COMMIT")
}

func findOrphans(c *client) {
	orphans := c.query(`SELECT c.id, c.parent_id, c.generation, p.generation FROM children c LEFT JOIN parents p ON p.id = c.parent_id + 0
		WHERE p.id IS NULL OR p.generation <> c.generation`)
	c.check(len(orphans) == 0, constraints, "the children %v have lost their parents", orphans)
}
