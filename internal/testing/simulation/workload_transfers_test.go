package simulation

import (
	"fmt"
	"math/rand/v2"
)

// transfers moves money between accounts in each way that must not lose an update.
type transfers struct {
	ledger
	accountCount int
}

func init() {
	workloads["transfers"] = func(random *rand.Rand) workload {
		w := &transfers{accountCount: draw(random, 3, 8, 24)}
		return workload{
			setup: []string{
				`CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL); CREATE TABLE transfers (id bigint PRIMARY KEY)`,
				fmt.Sprintf("INSERT INTO accounts SELECT i, 0 FROM generate_series(0, %d) i", w.accountCount-1),
			},
			tables:  []string{"accounts", "transfers"},
			actions: []func(*client){w.transfer, w.transfer, w.transfer, w.sumBalances, w.auditBalances},
		}
	}
}

func (w *transfers) transfer(c *client) {
	accountIDs, amount := c.random.Perm(w.accountCount)[:2], 1+c.random.IntN(100)
	entry := w.addEntry(c, totals{accountIDs[0]: -amount, accountIDs[1]: amount})
	if c.random.IntN(3) == 0 {
		w.commit(c, entry, "INSERT INTO transfers VALUES ($4);"+draw(c.random,
			"UPDATE accounts SET balance = balance - $3 WHERE id = $1; UPDATE accounts SET balance = balance + $3 WHERE id = $2",
			"UPDATE accounts SET balance = balance + CASE id WHEN $1 THEN -$3 ELSE $3 END WHERE id IN ($1, $2)",
		), accountIDs[0], accountIDs[1], amount, entry.id)
		return
	}
	lockClause := " FOR UPDATE"
	if c.begin(readCommitted, repeatableRead) == repeatableRead {
		lockClause = draw(c.random, lockClause, "")
	}
	for _, id := range accountIDs {
		if c.random.IntN(2) == 0 {
			c.changeRow("UPDATE accounts SET balance = balance + $2 WHERE id = $1", id, entry.changes[id])
			continue
		}
		balance := c.queryRow("SELECT balance FROM accounts WHERE id = $1"+lockClause, id)[0]
		c.pause()
		c.changeRow("UPDATE accounts SET balance = $2 WHERE id = $1", id, balance+entry.changes[id])
	}
	c.changeRow("INSERT INTO transfers VALUES ($1)", entry.id)
	c.pause()
	if c.random.IntN(10) > 0 {
		w.commit(c, entry, "COMMIT")
	}
}

// sumBalances uses point reads, which caches and tentative reads serve. A lock must not change the snapshot of the others.
func (w *transfers) sumBalances(c *client) {
	const sumOthers = "SELECT sum(balance) FROM generate_series(0, $1) i JOIN accounts ON id = i WHERE i <> $2"
	sum, lockedID := 0, -1
	if c.random.IntN(3) == 0 {
		c.begin(repeatableRead)
		lockedID = c.random.IntN(w.accountCount)
		sum = c.queryRow("SELECT balance FROM accounts WHERE id = $1 FOR "+draw(c.random, rowLockModes...), lockedID)[0]
	}
	sum += c.queryRow(sumOthers, w.accountCount, lockedID)[0]
	c.check(sum == 0, snapshot, "the balances add up to %d, expected 0", sum)
}

func (w *transfers) auditBalances(c *client) {
	w.audit(c, "transfers", "SELECT id, balance FROM accounts")
}
