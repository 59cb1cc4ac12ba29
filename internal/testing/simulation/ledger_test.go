package simulation

import (
	"cmp"
	"maps"
	"math"
	"sync"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// ledger records the write transactions of a workload, each of which stores its ID in the database. From the IDs in a
// snapshot it checks atomicity, durability, real-time order, and that all snapshots are prefixes of one order.
type ledger struct {
	mutex   sync.Mutex
	entries []*ledgerEntry
}

// ledgerEntry is one transaction.
type ledgerEntry struct {
	id int
	// changes is what the transaction adds to each total.
	changes      totals
	isCommitSent bool
	// committedAt and abortedAt are the event times at which a client learned the outcome, or 0.
	committedAt, abortedAt int64
	// The smallest snapshot with the transaction had minSizeWith transactions, and the largest without it maxSizeWithout.
	minSizeWith, maxSizeWithout int
}

// totals has sums by a key of the workload's choice.
type totals map[int]int

func (t totals) add(key, amount int) {
	if t[key] += amount; t[key] == 0 {
		delete(t, key)
	}
}

// sumRows adds up rows of a key and an amount.
func sumRows(rows []row) totals {
	sums := totals{}
	for _, values := range rows {
		sums.add(values[0], values[1])
	}
	return sums
}

// addEntry records the transaction of c's current action.
func (l *ledger) addEntry(c *client, changes totals) *ledgerEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := &ledgerEntry{id: len(l.entries), changes: changes, minSizeWith: math.MaxInt}
	l.entries = append(l.entries, entry)
	tracef("transaction %d has the changes %v", entry.id, changes)
	c.onAbort = func() {
		var wasVisible bool
		l.update(func() { entry.abortedAt, wasVisible = getEventTime(), entry.committedAt != 0 })
		c.check(!wasVisible, snapshot, "transaction %d has failed, but was visible", entry.id)
	}
	return entry
}

// update calls change while the entries are locked.
func (l *ledger) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

// commit sends sql, which is COMMIT or a whole transaction, and records the outcome. An error ends the action.
func (l *ledger) commit(c *client, entry *ledgerEntry, sql string, parameters ...int) {
	l.update(func() { entry.isCommitSent = true })
	_, err := c.send(sql, parameters...)
	if err == nil || sqlerror.HasCode(err, pgerrcode.StatementCompletionUnknown) || sqlerror.HasCode(err, pgerrcode.ConnectionFailure) {
		c.onAbort = nil
	}
	c.abortOnError(err)
	l.update(func() { entry.committedAt = cmp.Or(entry.committedAt, getEventTime()) })
}

// checkSnapshot checks the IDs, in the first column of rows, of a snapshot that was requested at requestTime. It returns their totals.
func (l *ledger) checkSnapshot(c *client, rows []row, requestTime int64) totals {
	isVisible := map[int]bool{}
	for _, values := range rows {
		c.check(!isVisible[values[0]], completeness, "transaction %d appears twice", values[0])
		isVisible[values[0]] = true
	}
	sums := totals{}
	for _, entry := range l.recordSnapshot(isVisible) {
		c.check(entry.maxSizeWithout < entry.minSizeWith, snapshot, "transaction %d is in a snapshot of %d transactions, and not in one of %d",
			entry.id, entry.minSizeWith, entry.maxSizeWithout)
		if !isVisible[entry.id] {
			c.check(entry.committedAt == 0 || entry.committedAt > requestTime, snapshot+" or "+durability,
				"transaction %d is missing, although it was acknowledged or visible before the query began", entry.id)
			continue
		}
		c.check(entry.isCommitSent && entry.abortedAt == 0, snapshot, "transaction %d is visible without a commit", entry.id)
		for key, amount := range entry.changes {
			sums.add(key, amount)
		}
		delete(isVisible, entry.id)
	}
	c.check(len(isVisible) == 0, snapshot, "no client has run the transactions %v", isVisible)
	return sums
}

// recordSnapshot returns copies of the updated entries, so that a failing check holds no mutex.
func (l *ledger) recordSnapshot(isVisible map[int]bool) (entries []ledgerEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := getEventTime()
	for _, entry := range l.entries {
		if isVisible[entry.id] {
			entry.committedAt, entry.minSizeWith = cmp.Or(entry.committedAt, now), min(entry.minSizeWith, len(isVisible))
		} else {
			entry.maxSizeWithout = max(entry.maxSizeWithout, len(isVisible))
		}
		entries = append(entries, *entry)
	}
	return entries
}

// audit checks one snapshot. The column id of table has the transactions, and the rows of each of totalQueries must add up to their totals.
func (l *ledger) audit(c *client, table string, totalQueries ...string) {
	results, requestTime := c.querySnapshot(append([]string{"SELECT id, 0 AS amount FROM " + table}, totalQueries...)...)
	expected := l.checkSnapshot(c, results[0], requestTime)
	for index, query := range totalQueries {
		actual := sumRows(results[index+1])
		c.check(maps.Equal(actual, expected), snapshot, "%s adds up to %v, expected %v", query, actual, expected)
	}
}

// getLowerBound returns the least total that key can have had since startTime, with any of the open transactions.
func (l *ledger) getLowerBound(key int, startTime int64) (total int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isEarlier := func(eventTime int64) bool { return eventTime != 0 && eventTime < startTime }
	for _, entry := range l.entries {
		if amount := entry.changes[key]; isEarlier(entry.committedAt) || amount < 0 && !isEarlier(entry.abortedAt) {
			total += amount
		}
	}
	return total
}
