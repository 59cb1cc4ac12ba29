package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
)

const categoryCount, itemCount = 5, 30

// schemaChanges builds and drops indexes, and adds and rewrites columns, of a table that is being written.
type schemaChanges struct {
	ledger
	// lastColumn is the number, and the default, of the last column whose addition was acknowledged.
	lastColumn atomic.Int64
}

func init() {
	workloads["schema_changes"] = func(*rand.Rand) workload {
		w := &schemaChanges{}
		return workload{
			setup: []string{
				"CREATE TABLE items (id bigint PRIMARY KEY, category bigint NOT NULL, amount bigint NOT NULL, weight int, added0 bigint DEFAULT 0)",
				fmt.Sprintf("INSERT INTO items SELECT -i, i %% %d, 0 FROM generate_series(1, %d) i", categoryCount, itemCount),
			},
			tables:  []string{"items"},
			actions: []func(*client){w.changeSchema, w.writeItems, w.writeItems, w.auditItems},
		}
	}
}

// writeItems changes one of the initial rows, and adds a row with the transaction's ID.
func (w *schemaChanges) writeItems(c *client) {
	number, category := 1+c.random.IntN(itemCount), c.random.IntN(categoryCount)
	changes := totals{category: 1}
	changes.add(number%categoryCount, 10)
	entry := w.addEntry(c, changes)
	c.begin(readCommitted, repeatableRead)
	c.changeRow("UPDATE items SET amount = amount + 10 WHERE id = $1", -number)
	c.pause()
	c.changeRow("INSERT INTO items (id, category, amount) VALUES ($1, $2, 1)", entry.id, category)
	w.commit(c, entry, "COMMIT")
}

func (w *schemaChanges) changeSchema(c *client) {
	const dropIndex, createIndex = "DROP INDEX IF EXISTS by_category", "INDEX IF NOT EXISTS by_category ON items (category, amount, id)"
	switch c.random.IntN(12) {
	case 0, 1:
		c.query(dropIndex)
		c.query(draw(c.random, "CREATE ", "CREATE UNIQUE ") + createIndex)
	case 2:
		c.begin(readCommitted)
		c.query(dropIndex + "; CREATE " + createIndex)
		c.pause()
		c.query(draw(c.random, "COMMIT", "ROLLBACK"))
	case 3:
		number := getEventTime()
		c.query(fmt.Sprintf("ALTER TABLE items ADD COLUMN added%d bigint NOT NULL DEFAULT %[1]d", number))
		w.lastColumn.Store(number)
	case 4:
		c.query("ALTER TABLE items ALTER COLUMN weight TYPE " + draw(c.random, "int", "numeric"))
	}
}

func (w *schemaChanges) auditItems(c *client) {
	w.audit(c, "items WHERE id >= 0",
		fmt.Sprintf("SELECT category, amount FROM items WHERE added%d = %[1]d", w.lastColumn.Load()),
		fmt.Sprintf("SELECT category, amount FROM items WHERE category BETWEEN 0 AND %d", categoryCount))
}
