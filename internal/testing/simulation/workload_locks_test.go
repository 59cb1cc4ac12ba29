package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/jackc/pgerrcode"
)

const guardCount = 3

// rowLockModes is in the order of strength. Two modes conflict if their indexes add up to at least the last.
var rowLockModes = []string{"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"}

// locks checks mutual exclusion. A transaction may lose its locks, but then must not commit, even if it writes only in other groups.
type locks struct {
	mutex sync.Mutex
	// committed has the locks of the acknowledged transactions.
	committed []heldLock
}

// heldLock lasts from the reply that granted it until the commit was sent, in event times.
type heldLock struct {
	key, modeIndex     int
	startTime, endTime int64
}

func init() {
	workloads["locks"] = func(*rand.Rand) workload {
		w, expectedSQLStates := &locks{}, []string{pgerrcode.LockNotAvailable}
		if !requiresAvailability {
			// A session whose advisory locks have expired gets this.
			expectedSQLStates = append(expectedSQLStates, pgerrcode.ObjectNotInPrerequisiteState)
		}
		return workload{
			setup: []string{
				"CREATE TABLE guards (id bigint PRIMARY KEY); CREATE TABLE guarded_writes (id bigint PRIMARY KEY)",
				fmt.Sprintf("INSERT INTO guards SELECT generate_series(0, %d)", guardCount-1),
			},
			tables:            []string{"guards", "guarded_writes"},
			actions:           []func(*client){w.holdRowLock, w.holdRowLock, w.holdRowLock, w.holdRowLock, w.holdAdvisoryLock, w.holdAdvisoryLock},
			expectedSQLStates: expectedSQLStates,
		}
	}
}

func (w *locks) holdRowLock(c *client) {
	const lockRow = "SELECT id FROM guards WHERE id = $1 FOR "
	id, modeIndex := c.random.IntN(guardCount), c.random.IntN(len(rowLockModes))
	waitPolicy := draw(c.random, "", "", "", " NOWAIT", " SKIP LOCKED")
	c.begin(readCommitted, repeatableRead)
	if len(c.query(lockRow+rowLockModes[modeIndex]+waitPolicy, id)) == 0 {
		c.check(waitPolicy == " SKIP LOCKED", completeness, "guard %d is missing", id)
		return
	}
	held := heldLock{key: id, modeIndex: modeIndex, startTime: getEventTime()}
	// Undoing a stronger lock must keep the first.
	if c.random.IntN(6) == 0 {
		c.query("SAVEPOINT upgrade;"+lockRow+"UPDATE SKIP LOCKED; ROLLBACK TO upgrade", id)
	}
	w.commitAndCheck(c, held)
}

func (w *locks) holdAdvisoryLock(c *client) {
	modeIndex := draw(c.random, 0, len(rowLockModes)-1)
	c.begin(readCommitted)
	if modeIndex == 0 {
		c.query("SELECT pg_advisory_xact_lock_shared(1)")
	} else {
		c.query("SELECT pg_advisory_xact_lock(1)")
	}
	held := heldLock{key: guardCount, modeIndex: modeIndex, startTime: getEventTime()}
	w.commitAndCheck(c, held)
}

func (w *locks) commitAndCheck(c *client, held heldLock) {
	c.pause()
	c.pause()
	// The loss of an advisory lock is detected only by a commit that writes.
	if held.key == guardCount || c.random.IntN(4) > 0 {
		c.changeRow("INSERT INTO guarded_writes VALUES ($1)", int(held.startTime))
	}
	c.query("COMMIT")
	held.endTime = c.requestTime
	tracef("has held %+v", held)
	w.mutex.Lock()
	others := w.committed
	w.committed = append(w.committed, held)
	w.mutex.Unlock()
	for _, other := range others {
		conflicts := other.key == held.key && other.modeIndex+held.modeIndex >= len(rowLockModes)-1
		c.check(!conflicts || other.endTime < held.startTime || held.endTime < other.startTime, exclusion, "committed transactions have held both %+v and %+v", held, other)
	}
}
