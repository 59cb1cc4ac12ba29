package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"
)

// sequences checks that no value is handed out twice, while the sequence is altered.
type sequences struct{ values sync.Map }

func init() {
	workloads["sequences"] = func(*rand.Rand) workload {
		w := &sequences{}
		return workload{
			setup:   []string{"CREATE TABLE tickets (id bigserial PRIMARY KEY)"},
			tables:  []string{"tickets"},
			actions: []func(*client){w.alterSequence, w.takeValues, w.takeValues, w.takeValues},
		}
	}
}

func (w *sequences) takeValues(c *client) {
	c.begin(readCommitted, repeatableRead)
	for _, values := range c.query(draw(c.random,
		"INSERT INTO tickets DEFAULT VALUES RETURNING id",
		"SELECT nextval('tickets_id_seq') FROM generate_series(1, $1)",
	), draw(c.random, 1, 3, 70)) {
		_, isRepeated := w.values.LoadOrStore(values[0], true)
		c.check(!isRepeated, durability, "the sequence has returned %d twice", values[0])
	}
	c.pause()
	c.query(draw(c.random, "COMMIT", "COMMIT", "ROLLBACK"))
}

func (w *sequences) alterSequence(c *client) {
	alter := fmt.Sprint("ALTER SEQUENCE tickets_id_seq INCREMENT BY ", 1+c.random.IntN(3))
	switch c.random.IntN(16) {
	case 0:
		c.query(alter)
	case 1:
		c.begin(readCommitted)
		c.query(alter)
		c.pause()
		// Nobody else takes a value under the lock, so this cannot set the sequence back.
		c.query("SELECT setval('tickets_id_seq', nextval('tickets_id_seq') + 10); COMMIT")
	case 2:
		c.begin(readCommitted)
		c.query("ALTER SEQUENCE tickets_id_seq RESTART")
		c.pause()
		c.query("ROLLBACK")
	}
}
