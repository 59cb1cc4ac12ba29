package simulation

import "math/rand/v2"

// queue adds batches of tasks at random priorities, and so among deleted keys, and claims the first ones with SKIP LOCKED. Each
// snapshot must have exactly the tasks that were added and not claimed.
type queue struct{ ledger }

func init() {
	workloads["queue"] = func(*rand.Rand) workload {
		w := &queue{}
		return workload{
			setup: []string{`
				CREATE TABLE tasks (priority bigint, batch_id bigint, number bigint, PRIMARY KEY (priority, batch_id, number));
				CREATE TABLE queue_operations (id bigint PRIMARY KEY)`,
			},
			tables:  []string{"tasks", "queue_operations"},
			actions: []func(*client){w.addTasks, w.claimTasks, w.claimTasks, w.auditTasks},
		}
	}
}

func (w *queue) addTasks(c *client) {
	count := 1 + c.random.IntN(20)
	entry := w.addEntry(c, nil)
	c.begin(readCommitted)
	c.execute("INSERT INTO tasks SELECT $1, $2, generate_series(1, $3::bigint)", c.random.IntN(20), entry.id, count)
	w.recordAndCommit(c, entry, totals{entry.id: count})
}

func (w *queue) claimTasks(c *client) {
	entry := w.addEntry(c, nil)
	c.begin(readCommitted, readCommitted, readCommitted, repeatableRead)
	w.recordAndCommit(c, entry, sumRows(c.query(`DELETE FROM tasks WHERE (priority, batch_id, number) IN
		(SELECT * FROM tasks ORDER BY 1, 2, 3 LIMIT $1 FOR UPDATE SKIP LOCKED) RETURNING batch_id, -1`, 1+c.random.IntN(15))))
}

func (w *queue) recordAndCommit(c *client, entry *ledgerEntry, changes totals) {
	c.changeRow("INSERT INTO queue_operations VALUES ($1)", entry.id)
	c.pause()
	w.update(func() { entry.changes = changes })
	w.commit(c, entry, "COMMIT")
}

func (w *queue) auditTasks(c *client) {
	w.audit(c, "queue_operations", "SELECT batch_id, 1 AS change FROM tasks")
}
