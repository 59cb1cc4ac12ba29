package exec

import (
	"context"
	"errors"
)

// capacityStepBytes is the unit in which a stage draws on the pool, unless the budget is small.
const capacityStepBytes = 64 << 10

// errSpeculationRefused ends a speculative task. It never reaches a client, since the task starts again.
var errSpeculationRefused = errors.New("no spare memory for a speculative task")

// stageMemory is the memory of all operators of one stage.
type stageMemory struct {
	budget     *budget
	purpose    memoryPurpose
	isLookup   bool
	totalBytes int
	peakBytes  int
	// shareBytes is the capacity that the stage keeps until the query ends.
	shareBytes    int
	capacityBytes int
	// readAheadBytes is the usage above which a lookup is granted only required reservations.
	readAheadBytes int
	// flowBytes is what the stage has released since weight, a moving sum of that, was last updated.
	flowBytes, weight int
}

// account is the part of a stage's memory that one operator holds.
type account struct {
	*stageMemory
	usedBytes int
}

func (m *stageMemory) countCapacity(byteCount int) {
	if !m.isLookup {
		m.budget.unbufferedBytes -= byteCount
	}
	m.capacityBytes += byteCount
	m.budget.capacityBytes += byteCount
}

func (m *stageMemory) addCapacity(byteCount int) {
	m.countCapacity(byteCount)
	m.budget.updateReadAhead()
}

// hasCapacity reports whether read-ahead may reserve byteCount more bytes. If so, a following reserve of
// that size succeeds without waiting.
func (m *stageMemory) hasCapacity(byteCount int) bool {
	limitBytes := m.readAheadBytes
	if m.budget.isSpeculative {
		// The rest keeps the oldest task from falling to one row per round trip.
		limitBytes -= limitBytes / 4
	}
	return m.totalBytes+byteCount <= limitBytes && m.tryGrow(byteCount)
}

// tryGrow provides the capacity for byteCount more bytes if neither the budget nor the pool is short.
func (m *stageMemory) tryGrow(byteCount int) bool {
	if m.totalBytes+byteCount <= m.capacityBytes {
		return true
	}
	if m.totalBytes+byteCount <= m.shareBytes {
		return m.tryAddStep(byteCount, m.budget.getPriority(byteCount))
	}
	return m.tryAddStep(byteCount, PrioritySpare)
}

func (m *stageMemory) tryAddStep(byteCount int, priority Priority) bool {
	missingBytes := m.totalBytes + byteCount - m.capacityBytes
	if missingBytes <= 0 {
		return true
	}
	stepBytes := min(max(missingBytes, min(capacityStepBytes, m.budget.limitBytes/64)), m.budget.limitBytes-m.budget.capacityBytes)
	if stepBytes < missingBytes || !m.budget.pool.TryReserve(priority, stepBytes) {
		return false
	}
	m.addCapacity(stepBytes)
	return true
}

func (m *stageMemory) grow(ctx context.Context, byteCount int) error {
	if m.tryGrow(byteCount) {
		return nil
	}
	b := m.budget
	if b.isSpeculative {
		return b.refuseSpeculation()
	}
	b.releaseUnusedCapacity()
	if m.tryAddStep(byteCount, b.getPriority(byteCount)) {
		return nil
	}
	b.discardCount++
	b.discardReadAhead()
	b.releaseUnusedCapacity()
	if b.capacityBytes+m.totalBytes+byteCount-m.capacityBytes > b.limitBytes {
		if err := b.evictBuffers(); err != nil {
			return err
		}
		b.releaseUnusedCapacity()
	}
	missingBytes := m.totalBytes + byteCount - m.capacityBytes
	if missingBytes <= 0 {
		return nil
	}
	if b.capacityBytes+missingBytes > b.limitBytes && !b.tryRaiseLimit(missingBytes, byteCount) {
		if b.releaseUnusedShares(m); b.capacityBytes+missingBytes > b.limitBytes {
			return newBudgetError(b.capacityBytes+missingBytes, b.limitBytes)
		}
	}
	if err := b.pool.reserveMore(ctx, b.getPriority(missingBytes), missingBytes, b.capacityBytes); err != nil {
		return err
	}
	m.addCapacity(missingBytes)
	return nil
}

// reserve takes bytes without which the query cannot continue. When memory is short it discards the
// query's read-ahead, then waits for the pool, and then fails.
func (a *account) reserve(ctx context.Context, byteCount int) error {
	if a.totalBytes+byteCount > a.capacityBytes {
		if err := a.grow(ctx, byteCount); err != nil {
			return err
		}
	}
	a.add(byteCount)
	return nil
}

// add takes bytes for which the stage has the capacity.
func (a *account) add(byteCount int) {
	a.release(-byteCount)
	if a.purpose != memoryForReplies {
		a.budget.taskBufferBytes += byteCount
	}
	a.peakBytes = max(a.peakBytes, a.totalBytes)
	a.budget.peakBytes = max(a.budget.peakBytes, a.budget.usedBytes)
}

func (a *account) release(byteCount int) {
	a.usedBytes -= byteCount
	a.totalBytes -= byteCount
	a.budget.usedBytes -= byteCount
	if !a.isLookup {
		a.budget.bufferedBytes -= byteCount
	}
}

func (a *account) releaseAll() { a.release(a.usedBytes) }
