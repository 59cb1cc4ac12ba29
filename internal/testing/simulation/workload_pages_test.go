package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	customerCount, purchaseCount = 4, 40
	// purchaseTime is getPurchaseTime in SQL. It has ties, and puts new entries anywhere in the index.
	purchaseTime = "number * 7919 % 61"
)

func getPurchaseTime(number int) int { return number * 7919 % 61 }

// pages reads ordered pages through a secondary index. At revision r a customer has the purchases r + 1 to
// r + purchaseCount, so each page is checked in full.
type pages struct{ revisions lowerBounds }

func init() {
	workloads["pages"] = func(*rand.Rand) workload {
		w := &pages{}
		return workload{
			setup: []string{`
				CREATE TABLE customers (id bigint PRIMARY KEY, revision bigint NOT NULL);
				CREATE TABLE purchases (number bigint, customer_id bigint, created_at bigint NOT NULL, address text, PRIMARY KEY (number, customer_id));
				CREATE INDEX ON purchases (customer_id, created_at, number)`,
				fmt.Sprintf("INSERT INTO customers SELECT i, 0 FROM generate_series(0, %d) i", customerCount-1),
				fmt.Sprintf("INSERT INTO purchases SELECT number, id, %s, repeat('a', 200 + number) FROM customers, generate_series(1, %d) number", purchaseTime, purchaseCount),
			},
			tables:  []string{"customers", "purchases"},
			actions: []func(*client){w.replacePurchase, w.replacePurchase, w.readPage, w.readPage, w.readThroughCursor},
		}
	}
}

func (w *pages) replacePurchase(c *client) {
	id := c.random.IntN(customerCount)
	c.begin(readCommitted, repeatableRead)
	revision := c.queryRow("UPDATE customers SET revision = revision + 1 WHERE id = $1 RETURNING revision", id)[0]
	number := revision + purchaseCount
	// A transaction that has lost its lock may meet the changes of the next, but cannot commit then.
	changedCount := c.execute("DELETE FROM purchases WHERE number = $1 AND customer_id = $2", revision, id) +
		c.execute("INSERT INTO purchases VALUES ($1, $2, $3, repeat('a', 200 + $1::int)) ON CONFLICT DO NOTHING", number, id, getPurchaseTime(number))
	c.pause()
	c.query("COMMIT")
	c.check(changedCount == 2, snapshot, "revision %d of customer %d changed %d rows, expected 2", revision, id, changedCount)
	w.revisions.raise(id, revision)
}

// page is a query of one customer's purchases, and the least revision that it may see.
type page struct {
	customerID, minTime, limit, minRevision int
	direction                               string
}

func (w *pages) drawPage(c *client) page {
	id := c.random.IntN(customerCount)
	return page{id, draw(c.random, 0, 20), draw(c.random, 5, 20, 100), w.revisions.get(id), draw(c.random, "ASC", "DESC")}
}

func (p page) getQuery() string {
	return fmt.Sprintf(`SELECT created_at, number, length(address), (SELECT revision FROM customers WHERE id = $1) FROM purchases
		WHERE customer_id = $1 AND created_at >= $2 ORDER BY created_at %s, number %[1]s LIMIT $3`, p.direction)
}

func (w *pages) readPage(c *client) {
	p := w.drawPage(c)
	reply, err := c.send(p.getQuery(), p.customerID, p.minTime, p.limit)
	w.checkPage(c, p, reply.rows, err)
}

// readThroughCursor keeps a snapshot while ranges move and versions are collected.
func (w *pages) readThroughCursor(c *client) {
	p := w.drawPage(c)
	c.begin(readCommitted)
	c.query("SET LOCAL ordex.query_memory_budget = '128kB'; DECLARE page CURSOR FOR "+p.getQuery(), p.customerID, p.minTime, p.limit)
	for rows := []row{}; ; c.pause() {
		reply, err := c.send("FETCH 8 FROM page")
		if rows = append(rows, reply.rows...); err != nil || len(reply.rows) == 0 {
			w.checkPage(c, p, rows, err)
			return
		}
	}
}

// checkPage requires the whole page, or a prefix of it before the error err.
func (w *pages) checkPage(c *client, p page, rows []row, err error) {
	defer c.abortOnError(err)
	if len(rows) == 0 {
		c.check(err != nil, completeness, "the page %+v is empty", p)
		return
	}
	revision := rows[0][3]
	c.check(revision >= p.minRevision, snapshot+" or "+durability, "the page %+v has revision %d", p, revision)
	w.revisions.raise(p.customerID, revision)
	compareRows := slices.Compare[row]
	if p.direction == "DESC" {
		compareRows = func(a, b row) int { return slices.Compare(b, a) }
	}
	c.check(slices.IsSortedFunc(rows, compareRows), order, "the page %+v is %v", p, rows)
	var expected []row
	for number := revision + 1; number <= revision+purchaseCount; number++ {
		if getPurchaseTime(number) >= p.minTime {
			expected = append(expected, row{getPurchaseTime(number), number, 200 + number, revision})
		}
	}
	slices.SortFunc(expected, compareRows)
	expected = expected[:min(len(expected), p.limit)]
	if err != nil {
		expected = expected[:min(len(expected), len(rows))]
	}
	c.check(slices.EqualFunc(rows, expected, slices.Equal), completeness, "the page %+v is %v, expected %v", p, rows, expected)
}
