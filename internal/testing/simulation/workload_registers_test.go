package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"
)

const registerCount = 4

// registers checks real-time order on single rows whose values only rise: no way of reading one may return less than a
// client has seen before.
type registers struct {
	lowerBounds lowerBounds
	// increments has the ID and the new value of each acknowledged increment.
	increments sync.Map
}

// lowerBounds has the highest committed value that any client has seen, by key.
type lowerBounds struct {
	mutex  sync.Mutex
	values map[int]int
}

// raise returns the bound of key, after raising it to at least value.
func (b *lowerBounds) raise(key, value int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.values == nil {
		b.values = map[int]int{}
	}
	b.values[key] = max(b.values[key], value)
	return b.values[key]
}

func (b *lowerBounds) get(key int) int { return b.raise(key, 0) }

func init() {
	workloads["registers"] = func(random *rand.Rand) workload {
		w := &registers{}
		return workload{
			setup: []string{
				"CREATE TABLE registers (id bigint PRIMARY KEY, alias bigint UNIQUE, value bigint NOT NULL)" + draw(random, "", "; CREATE INDEX ON registers (value)"),
				fmt.Sprintf("INSERT INTO registers SELECT i, i, 0 FROM generate_series(0, %d) i", registerCount-1),
			},
			tables:  []string{"registers"},
			actions: []func(*client){w.increment, w.increment, w.writeWithoutCommit, w.readWithLock, w.read, w.read},
		}
	}
}

func (w *registers) increment(c *client) {
	id := c.random.IntN(registerCount)
	minValue := w.lowerBounds.get(id) + 1
	value := c.queryRow(draw(c.random,
		"UPDATE registers SET value = value + 1 WHERE id = $1 RETURNING value",
		"UPDATE registers SET value = value + 1 WHERE alias = $1 RETURNING value",
		"INSERT INTO registers VALUES ($1, NULL, -1) ON CONFLICT (id) DO UPDATE SET value = registers.value + 1 RETURNING value",
	), id)[0]
	_, isRepeated := w.increments.LoadOrStore([2]int{id, value}, true)
	c.check(!isRepeated && value >= minValue, snapshot+" or "+durability, "an increment of register %d returned %d, expected a new value from %d", id, value, minValue)
	w.lowerBounds.raise(id, value)
	// The other gateway has had no time to learn of the commit.
	if c.random.IntN(4) == 0 {
		c.useGateway(draw(c.random, c.cluster.gateways...))
		c.connect()
	}
	w.checkValue(c, "SELECT value FROM registers WHERE id = $1"+draw(c.random, "", "", " FOR KEY SHARE"), id)
}

func (w *registers) writeWithoutCommit(c *client) {
	c.begin(readCommitted)
	c.changeRow("UPDATE registers SET value = -1 WHERE id = $1", c.random.IntN(registerCount))
	c.pause()
}

func (w *registers) checkValue(c *client, query string, id int) {
	minValue := w.lowerBounds.get(id)
	value := c.queryRow(query, id)[0]
	c.check(value >= minValue, snapshot+" or "+durability, "register %d has the value %d, expected at least %d", id, value, minValue)
	w.lowerBounds.raise(id, value)
}

func (w *registers) readWithLock(c *client) {
	id := c.random.IntN(registerCount)
	c.begin(readCommitted, repeatableRead)
	w.checkValue(c, "SELECT value FROM registers WHERE id = $1 FOR "+draw(c.random, rowLockModes...), id)
}

func (w *registers) read(c *client) {
	if c.random.IntN(3) == 0 {
		c.begin(readCommitted)
	}
	for id := range registerCount {
		w.checkValue(c, "SELECT value FROM registers WHERE "+draw(c.random, "id = $1", "id = $1", "alias = $1", "value > -2 AND id + 0 = $1"), id)
	}
}
