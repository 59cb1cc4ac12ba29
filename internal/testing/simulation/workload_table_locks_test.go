package simulation

import (
	"math/rand/v2"

	"github.com/jackc/pgerrcode"
)

// The workload table_locks derives IDs from a table's maximum under a lock of the table or its sequence. No constraint makes them unique.
func init() {
	workloads["table_locks"] = func(*rand.Rand) workload {
		return workload{
			setup:             []string{"CREATE TABLE invoices (id bigserial); CREATE TABLE receipts (id bigint); INSERT INTO invoices DEFAULT VALUES; INSERT INTO receipts VALUES (1)"},
			tables:            []string{"invoices", "receipts"},
			actions:           []func(*client){addInvoice, addInvoice, addInvoice, resetInvoiceSequence, addReceipt, auditIDs},
			expectedSQLStates: []string{pgerrcode.LockNotAvailable},
		}
	}
}

func addInvoice(c *client) {
	c.begin(readCommitted, repeatableRead)
	if c.random.IntN(2) == 0 {
		c.changeRow("INSERT INTO invoices DEFAULT VALUES")
	} else {
		id := c.queryRow("SELECT nextval('invoices_id_seq')")[0]
		c.pause()
		c.changeRow("INSERT INTO invoices VALUES ($1)", id)
	}
	c.pause()
	c.query(draw(c.random, "COMMIT", "COMMIT", "ROLLBACK"))
}

func resetInvoiceSequence(c *client) {
	c.pause()
	c.begin(readCommitted, repeatableRead)
	c.query(draw(c.random, "", "SELECT 1; ") + "ALTER SEQUENCE invoices_id_seq RESTART")
	maximum := c.queryRow("SELECT max(id) FROM invoices")[0]
	c.pause()
	c.query("SELECT setval('invoices_id_seq', $1)", maximum)
	c.query("COMMIT")
}

// addReceipt also checks that no invoice is committed while it holds their shared lock.
func addReceipt(c *client) {
	const countInvoices = "SELECT count(*) FROM invoices"
	c.pause()
	c.begin(readCommitted, repeatableRead)
	c.query("LOCK receipts IN " + draw(c.random, "SHARE ROW", "", "ACCESS") + " EXCLUSIVE MODE; LOCK invoices IN SHARE MODE" + draw(c.random, "", "", " NOWAIT"))
	firstCount := c.queryRow(countInvoices)[0]
	c.changeRow("INSERT INTO receipts SELECT max(id) + 1 FROM receipts")
	c.pause()
	secondCount := c.queryRow(countInvoices)[0]
	c.query("COMMIT")
	c.check(firstCount == secondCount, exclusion, "a locked table had %d rows, and then %d", firstCount, secondCount)
}

func auditIDs(c *client) {
	for _, table := range []string{"invoices", "receipts"} {
		repeated := c.query("SELECT id FROM " + table + " GROUP BY id HAVING count(*) > 1")
		c.check(len(repeated) == 0, exclusion, "%s repeats the IDs %v", table, repeated)
	}
	c.pause()
}
