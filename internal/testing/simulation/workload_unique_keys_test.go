package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
)

// uniqueKeys lets sessions compete for the values of a unique column. A claim of a positive code is permanent, and
// negative codes are inserted, changed and deleted all the time.
type uniqueKeys struct {
	// lastCode is the highest code that is known to be claimed.
	lastCode atomic.Int64
	// owners has the row ID of each acknowledged claim, by code.
	owners sync.Map
}

func init() {
	workloads["unique_keys"] = func(*rand.Rand) workload {
		w := &uniqueKeys{}
		return workload{
			setup:   []string{"CREATE TABLE claims (id bigint PRIMARY KEY, code bigint NOT NULL UNIQUE, note bigint)", "INSERT INTO claims VALUES (0, 0), (-1, -1)"},
			tables:  []string{"claims"},
			actions: []func(*client){w.claimCode, w.claimCode, w.claimCode, w.changeCodes, w.changeCodes, w.auditClaims},
		}
	}
}

func (w *uniqueKeys) claimCode(c *client) {
	id, lastCode := int(getEventTime()), w.lastCode.Load()
	code := draw(c.random, int(lastCode+1), int(lastCode+1), c.random.IntN(int(lastCode+1)))
	c.begin(readCommitted, repeatableRead)
	if !c.failsWith(pgerrcode.UniqueViolation, "INSERT INTO claims VALUES ($1, $2)", id, code) {
		c.pause()
		c.query("COMMIT")
		owner, isClaimed := w.owners.LoadOrStore(code, id)
		c.check(!isClaimed && code > int(lastCode), constraints, "row %d has claimed code %d after row %v", id, code, owner)
	}
	if code > int(lastCode) {
		w.lastCode.CompareAndSwap(lastCode, lastCode+1)
	}
}

func (w *uniqueKeys) changeCodes(c *client) {
	c.failsWith(pgerrcode.UniqueViolation, draw(c.random,
		"INSERT INTO claims VALUES ($3, $1)",
		"INSERT INTO claims VALUES ($3, $1) ON CONFLICT (code) DO UPDATE SET code = $2",
		"UPDATE claims SET code = $2 WHERE code = $1",
		"DELETE FROM claims WHERE code = $1",
		"DELETE FROM claims WHERE code = $1; INSERT INTO claims VALUES ($3, $2)",
	), -1-c.random.IntN(3), -1-c.random.IntN(3), int(getEventTime()))
}

// auditClaims also finds a refusal of a code that nobody had.
func (w *uniqueKeys) auditClaims(c *client) {
	lastCode := int(w.lastCode.Load())
	results, _ := c.querySnapshot("SELECT code, id FROM claims WHERE note IS NULL", "SELECT code, id FROM claims WHERE code > -9")
	owners := map[int]int{}
	for _, values := range results[0] {
		_, isRepeated := owners[values[0]]
		c.check(!isRepeated, constraints, "code %d has several rows", values[0])
		owners[values[0]] = values[1]
	}
	for code := range lastCode + 1 {
		owner, exists := owners[code]
		expected, isAcknowledged := w.owners.Load(code)
		c.check(exists && (!isAcknowledged || owner == expected), durability, "code %d has the row %d (exists: %t), expected %v", code, owner, exists, expected)
	}
	for _, rows := range results {
		slices.SortFunc(rows, slices.Compare)
	}
	c.check(slices.EqualFunc(results[0], results[1], slices.Equal), snapshot, "the table has %v, and its index %v", results[0], results[1])
}
