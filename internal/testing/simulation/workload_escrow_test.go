package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"
)

// escrowSales moves the quantities of a few items under escrow locks, beside ordinary locks of the same rows, savepoints and reads
// of own updates. Each snapshot must agree with the recorded movements, and nothing may be oversold or refused while in stock.
type escrowSales struct {
	ledger
	itemCount, initialQuantity int
}

func init() {
	workloads["escrow"] = func(random *rand.Rand) workload {
		w := &escrowSales{itemCount: draw(random, 1, 2, 4), initialQuantity: draw(random, 5, 5, 1000)}
		return workload{
			setup: []string{`
				CREATE TABLE sale_items (id bigint PRIMARY KEY, quantity bigint NOT NULL CHECK (quantity >= 0), revenue numeric(12, 2) NOT NULL,
					updated_at timestamptz);
				CREATE TABLE sales (id bigint PRIMARY KEY);
				CREATE TABLE movements (sale_id bigint, number bigint, item_id bigint REFERENCES sale_items, amount bigint, padding text,
					PRIMARY KEY (sale_id, number));
				ALTER TABLE sale_items ALTER quantity SET (escrow = true), ALTER revenue SET (escrow = true)`,
				fmt.Sprintf("INSERT INTO sale_items SELECT i, %d, 0 FROM generate_series(0, %d) i", w.initialQuantity, w.itemCount-1),
			},
			tables:  []string{"sale_items", "sales", "movements"},
			actions: []func(*client){w.sell, w.sell, w.sell, w.sell, w.sell, w.restockTwice, w.auditItems},
		}
	}
}

func (w *escrowSales) sell(c *client) {
	itemIDs, changes := c.random.Perm(w.itemCount)[:min(w.itemCount, draw(c.random, 1, 2))], totals{}
	for _, id := range itemIDs {
		changes[id] = draw(c.random, -1, -2, -3, 5)
	}
	entry := w.addEntry(c, maps.Clone(changes))
	c.begin(readCommitted, readCommitted, readCommitted, readCommitted, readCommitted, readCommitted, readCommitted, repeatableRead)
	startTime := c.requestTime
	for number, id := range itemIDs {
		if !w.addQuantity(c, id, changes[id]) {
			minQuantity := w.initialQuantity + w.getLowerBound(id, startTime)
			c.check(minQuantity < 0, snapshot, "item %d is sold out, although at least %d would have remained", id, minQuantity)
			return
		}
		c.changeRow("INSERT INTO movements VALUES ($1, $2, $3, $4)", entry.id, number, id, changes[id])
		c.pause()
		w.readOwnUpdatesRarely(c, id)
		if c.random.IntN(4) == 0 {
			w.revertAndRollBack(c, entry.id, id, -changes[id])
		}
	}
	if c.random.IntN(60) == 0 {
		c.execute("INSERT INTO movements SELECT $1, -i, NULL, 0, repeat('x', 1000) FROM generate_series(2, 300) i", entry.id)
	}
	c.changeRow("INSERT INTO sales VALUES ($1)", entry.id)
	if c.random.IntN(10) > 0 {
		w.commit(c, entry, "COMMIT")
	}
}

// restockTwice updates an item in the first and the last of many prepares.
func (w *escrowSales) restockTwice(c *client) {
	itemID := c.random.IntN(w.itemCount)
	entry := w.addEntry(c, totals{itemID: 2})
	c.begin(readCommitted)
	w.addQuantity(c, itemID, 1)
	for number := 2; number < 10; number++ {
		c.changeRow("INSERT INTO movements VALUES ($1, $2, NULL, 0)", entry.id, -number)
		c.query("SELECT count(*) FROM movements WHERE sale_id = $1", entry.id)
	}
	w.addQuantity(c, itemID, 1)
	c.changeRow("INSERT INTO movements VALUES ($1, 0, $2, 2)", entry.id, itemID)
	c.changeRow("INSERT INTO sales VALUES ($1)", entry.id)
	w.commit(c, entry, "COMMIT")
}

// addQuantity reports false if the item lacks the quantity. The transaction may then have failed.
func (w *escrowSales) addQuantity(c *client, itemID, amount int) bool {
	update := "UPDATE sale_items SET quantity = quantity + $2::bigint, revenue = revenue - $2::bigint, updated_at = now() WHERE id = $1"
	ordinarySuffix := draw(c.random, "", "", "", "", "", "", "", " RETURNING quantity")
	if c.random.IntN(2) == 0 {
		return !c.failsWith(pgerrcode.CheckViolation, update+ordinarySuffix, itemID, amount)
	}
	return c.execute(update+" AND quantity + $2::bigint >= 0"+ordinarySuffix, itemID, amount) == 1
}

// revertAndRollBack brings the transaction's total to zero for a while. Other transactions must not take what that seems to free.
func (w *escrowSales) revertAndRollBack(c *client, saleID, itemID, amount int) {
	c.query("SAVEPOINT s")
	if w.addQuantity(c, itemID, amount) {
		c.changeRow("INSERT INTO movements VALUES ($1, -1, $2, $3)", saleID, itemID, amount)
		w.readOwnUpdatesRarely(c, itemID)
		c.pause()
	}
	c.query("ROLLBACK TO s")
}

// readOwnUpdatesRarely also makes the gateway prepare them.
func (w *escrowSales) readOwnUpdatesRarely(c *client, itemID int) {
	if c.random.IntN(4) > 0 {
		return
	}
	for _, values := range c.query(`SELECT quantity, (SELECT coalesce(sum(amount), 0)::bigint FROM movements WHERE item_id = id)
			FROM sale_items WHERE id `+draw(c.random, "=", "<=")+" $1", itemID) {
		c.check(values[0] == w.initialQuantity+values[1] && values[0] >= 0, snapshot, "a writer reads the quantity %d after movements of %d", values[0], values[1])
	}
}

func (w *escrowSales) auditItems(c *client) {
	c.check(len(c.query("SELECT id FROM sale_items WHERE quantity < 0")) == 0, constraints, "an item is oversold")
	w.audit(c, "sales", fmt.Sprintf("SELECT id, quantity - %d AS change FROM sale_items", w.initialQuantity),
		"SELECT id, -revenue::bigint AS change FROM sale_items", "SELECT item_id, amount FROM movements WHERE number >= -1")
}
