package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"
)

const counterCount, initialCounterValue = 4, 5

// savepoints runs random nestings of savepoints. Each step changes a shared counter and records that in a row, and a step
// that fails, also by a timeout, is undone by ROLLBACK TO.
type savepoints struct{ ledger }

func init() {
	workloads["savepoints"] = func(*rand.Rand) workload {
		w := &savepoints{}
		return workload{
			setup: []string{`
				CREATE TABLE counters (id bigint PRIMARY KEY, value bigint NOT NULL CHECK (value >= 0));
				CREATE TABLE programs (id bigint PRIMARY KEY);
				CREATE TABLE steps (program_id bigint, number bigint, counter_id bigint, amount bigint, padding text, PRIMARY KEY (program_id, number))`,
				fmt.Sprintf("INSERT INTO counters SELECT i, %d FROM generate_series(0, %d) i", initialCounterValue, counterCount-1),
			},
			tables:            []string{"counters", "programs", "steps"},
			actions:           []func(*client){w.runProgram, w.runProgram, w.runProgram, w.auditCounters},
			expectedSQLStates: []string{pgerrcode.CheckViolation},
		}
	}
}

func (w *savepoints) runProgram(c *client) {
	entry, changes := w.addEntry(c, nil), totals{}
	c.begin(readCommitted, readCommitted, repeatableRead)
	if c.random.IntN(3) == 0 {
		// A transaction's first prepare presents no grant, so only the fence refuses its late copy.
		c.query("SAVEPOINT s0")
		w.writeManyRows(c, entry.id)
		c.query("ROLLBACK TO s0")
	}
	c.query("INSERT INTO programs VALUES ($1); SAVEPOINT s0", entry.id)
	// saved has the changes at each open savepoint.
	saved := []totals{{}}
	rollBackTo := func(depth int) {
		c.query(fmt.Sprint("ROLLBACK TO s", depth))
		saved, changes = saved[:depth+1], maps.Clone(saved[depth])
	}
	for number := range 3 + c.random.IntN(8) {
		switch choice := c.random.IntN(10); {
		case choice < 2:
			c.query(fmt.Sprint("SAVEPOINT s", len(saved)))
			saved = append(saved, maps.Clone(changes))
		case choice < 4:
			if c.random.IntN(40) == 0 {
				w.writeManyRows(c, entry.id)
			}
			rollBackTo(c.random.IntN(len(saved)))
		case choice == 4 && len(saved) > 1:
			saved = saved[:len(saved)-1]
			c.query(fmt.Sprint("RELEASE s", len(saved)))
		case choice == 5:
			actual := sumRows(c.query("SELECT counter_id, amount FROM steps WHERE program_id = $1", entry.id))
			c.check(maps.Equal(actual, changes), snapshot, "transaction %d reads its changes as %v, expected %v", entry.id, actual, changes)
		default:
			id, amount := c.random.IntN(counterCount), c.random.IntN(11)-5
			if c.succeeds("INSERT INTO steps VALUES ($1, $2, $3, $4); UPDATE counters SET value = value + $4 WHERE id = $3", entry.id, number, id, amount) {
				changes.add(id, amount)
			} else {
				rollBackTo(len(saved) - 1)
			}
		}
	}
	c.pause()
	w.update(func() { entry.changes = changes })
	w.commit(c, entry, "COMMIT")
}

// writeManyRows exceeds the limits for buffered writes and small prepares. The caller undoes the rows.
func (w *savepoints) writeManyRows(c *client, programID int) {
	c.succeeds("INSERT INTO steps SELECT $1, -i, 0, 1, repeat('x', 1000) FROM generate_series(1, 300) i", programID)
}

func (w *savepoints) auditCounters(c *client) {
	minValue := c.queryRow("SELECT min(value) FROM counters")[0]
	c.check(minValue >= 0, constraints, "a counter has the value %d", minValue)
	w.audit(c, "programs", fmt.Sprintf("SELECT id, value - %d AS change FROM counters", initialCounterValue), "SELECT counter_id, amount FROM steps")
}
