package exec

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// lookupShareBytes is the capacity that admission gives each lookup. It holds a typical page of
	// results, so such a query makes one reservation in the pool.
	lookupShareBytes = 64 << 10
	// bufferShareBytes is the capacity that admission gives each other stage that keeps rows.
	bufferShareBytes = 8 << 10
)

// budget divides one query's memory limit among its stages.
//
// Admission reserves a share for every stage in one step, and no stage takes another's share unless it would fail, so the
// oldest position of every stage can always progress (I15). Read-ahead is confined to a part of what sorts
// and tables leave, which is divided between the lookups. So one stage cannot starve the next, and read-ahead
// shrinks as a table grows, instead of being discarded and fetched again.
type budget struct {
	pool       *MemoryPool
	limitBytes int
	lender     BudgetLender
	// capacityBytes is the output buffer plus the stages' capacities, all of which is reserved in pool.
	capacityBytes int
	peakBytes     int
	usedBytes     int
	stages        []*stageMemory
	// admittedCount is the number of leading stages that get a share at admission. The others are those of
	// branches that are not preferred.
	admittedCount int
	// unbufferedBytes is the limit less the output buffer and the capacity of the stages that are no lookups.
	unbufferedBytes int
	// workingBytes is the limit less what admission has reserved, and bufferedBytes what those stages use.
	workingBytes, bufferedBytes int
	// idleBytes is the size of the values in idleHolders.
	idleBytes   int
	idleHolders []idleHolder
	// taskBufferBytes sums what the operators of the running task have reserved, apart from reads.
	taskBufferBytes int
	// flowBytes sums that of the stages.
	flowBytes int

	// waitsForClient reports that the client decides how long the query holds its memory.
	waitsForClient bool
	// isSpeculative is set while a task runs that can be abandoned. A reservation then neither waits nor
	// discards anything, and refusalCount counts those that fail.
	isSpeculative bool
	refusalCount  int
	// discardReadAhead releases all that can be read again. discardCount counts its calls.
	discardReadAhead func()
	discardCount     int
	// evictBuffers stops workers, and moves the rows of unfinished sorts to the temporary file.
	evictBuffers func() error
}

func (b *budget) refuseSpeculation() error {
	b.refusalCount++
	return errSpeculationRefused
}

func (b *budget) addStage(purpose memoryPurpose) *stageMemory {
	result := &stageMemory{budget: b, purpose: purpose, isLookup: purpose != memoryForRows}
	result.shareBytes = b.getShareBytes(result)
	b.stages = append(b.stages, result)
	if b.pool != nil {
		b.updateReadAhead()
	}
	return result
}

func (b *budget) getShareBytes(m *stageMemory) int {
	maxShareBytes := b.unbufferedBytes / 2 / max(b.admittedCount, 1)
	if m.isLookup {
		return min(lookupShareBytes, maxShareBytes)
	}
	return min(bufferShareBytes, maxShareBytes)
}

// admit reserves the caller's output buffer and the share of every admitted stage, or nothing.
func (b *budget) admit(ctx context.Context, pool *MemoryPool, limitBytes, outputBytes int) error {
	if outputBytes > limitBytes/2 {
		return newBudgetError(2*outputBytes, limitBytes)
	}
	b.pool, b.limitBytes = pool, limitBytes
	b.usedBytes, b.peakBytes, b.capacityBytes = outputBytes, outputBytes, outputBytes
	b.unbufferedBytes, b.flowBytes = limitBytes-outputBytes, 0
	b.waitsForClient = false
	for _, m := range b.stages {
		*m = stageMemory{budget: b, purpose: m.purpose, isLookup: m.isLookup, shareBytes: b.getShareBytes(m)}
	}
	for _, m := range b.stages[:b.admittedCount] {
		m.countCapacity(m.shareBytes)
	}
	b.workingBytes, b.bufferedBytes = limitBytes-b.capacityBytes, 0
	b.dropIdleValues(b.getMaxIdleBytes())
	b.updateReadAhead()
	return pool.reserveMore(ctx, b.getPriority(0), b.capacityBytes, 0)
}

// getPriority returns the priority of a required reservation of byteCount more bytes.
func (b *budget) getPriority(byteCount int) Priority {
	if b.waitsForClient || b.capacityBytes+byteCount > b.pool.GetShortStatementBytes() {
		return PriorityOrdinary
	}
	return PriorityShortStatement
}

// tryRaiseLimit borrows what the limit lacks for missingBytes more capacity. It does so only for a wide row, or if replies
// fill the budget, since sorts and tables can use the temporary file.
func (b *budget) tryRaiseLimit(missingBytes, rowBytes int) bool {
	lentBytes := b.capacityBytes + missingBytes - b.limitBytes + capacityStepBytes
	if b.lender == nil || rowBytes < b.limitBytes/8 && b.usedBytes-b.bufferedBytes < b.limitBytes*7/8 || !b.lender.TryLendBudget(lentBytes) {
		return false
	}
	b.limitBytes += lentBytes
	b.unbufferedBytes += lentBytes
	b.workingBytes += lentBytes
	return true
}

// close returns the query's memory to the pool.
func (b *budget) close() {
	b.pool.Release(b.capacityBytes)
	b.capacityBytes, b.lender = 0, nil
	b.dropIdleValues(maxPooledIdleBytes)
}

// releaseUnusedCapacity returns to the pool what the stages hold beyond their usage and their shares.
func (b *budget) releaseUnusedCapacity() {
	for _, m := range b.stages {
		if unusedBytes := m.capacityBytes - max(m.totalBytes, m.shareBytes); unusedBytes > 0 {
			m.addCapacity(-unusedBytes)
			b.pool.Release(unusedBytes)
		}
	}
	b.dropIdleValues(b.getMaxIdleBytes())
}

// releaseUnusedShares is the last resort of requester. The other stages may have ended, as those of a competing plan that has lost.
func (b *budget) releaseUnusedShares(requester *stageMemory) {
	for _, m := range b.stages {
		if unusedBytes := m.capacityBytes - m.totalBytes; unusedBytes > 0 && m != requester {
			m.addCapacity(-unusedBytes)
			b.pool.Release(unusedBytes)
		}
	}
}

func newBudgetError(neededBytes, limitBytes int) error {
	return sqlerror.Newf(pgerrcode.OutOfMemory,
		"query needs at least %d bytes, which exceeds ordex.query_memory_budget (%d bytes)", neededBytes, limitBytes).
		WithHint("Raise ordex.query_memory_budget.")
}
