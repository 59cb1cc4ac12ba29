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
	// bufferShareBytes is the capacity that admission gives each other operator that keeps rows.
	bufferShareBytes = 8 << 10
	// capacityStepBytes is the unit in which an account draws on the pool.
	capacityStepBytes = 64 << 10
)

// budget divides one query's memory limit among the accounts of its operators.
//
// Admission reserves a share for every account in one step, and no account can take another's
// share, so the oldest position of every stage can always progress (I15). Read-ahead is confined to
// half of the limit, split evenly between the lookups, so one stage cannot starve the next.
type budget struct {
	pool       *MemoryPool
	limitBytes int
	// capacityBytes is the output buffer plus the accounts' capacities, all of which is reserved in pool.
	capacityBytes int
	peakBytes     int
	usedBytes     int
	accounts      []*account
	lookupCount   int
}

// account is the memory of one operator.
type account struct {
	budget    *budget
	isLookup  bool
	usedBytes int
	peakBytes int
	// shareBytes is the capacity that the account keeps until the query ends.
	shareBytes    int
	capacityBytes int
	// readAheadBytes is the usage above which the account grants only required reservations.
	readAheadBytes int
	// discardReadAhead releases the replies that the operator can request again. It may be nil.
	discardReadAhead func()
}

func (b *budget) addAccount(isLookup bool) *account {
	result := &account{budget: b, isLookup: isLookup}
	b.accounts = append(b.accounts, result)
	if isLookup {
		b.lookupCount++
	}
	return result
}

// admit reserves the caller's output buffer and the share of every account, or nothing.
func (b *budget) admit(ctx context.Context, pool *MemoryPool, limitBytes, outputBytes int) error {
	if outputBytes > limitBytes/2 {
		return newBudgetError(2*outputBytes, limitBytes)
	}
	b.pool, b.limitBytes, b.usedBytes, b.peakBytes = pool, limitBytes, outputBytes, outputBytes
	limitBytes -= outputBytes
	totalShareBytes := outputBytes
	for _, a := range b.accounts {
		a.shareBytes = bufferShareBytes
		if a.isLookup {
			a.shareBytes, a.readAheadBytes = lookupShareBytes, limitBytes/2/b.lookupCount
		}
		a.shareBytes = min(a.shareBytes, limitBytes/2/len(b.accounts))
		a.capacityBytes, a.usedBytes, a.peakBytes = a.shareBytes, 0, 0
		totalShareBytes += a.shareBytes
	}
	if err := pool.Reserve(ctx, totalShareBytes); err != nil {
		return err
	}
	b.capacityBytes = totalShareBytes
	return nil
}

// close returns the query's memory to the pool.
func (b *budget) close() {
	b.pool.Release(b.capacityBytes)
	b.capacityBytes = 0
}

// allowsRow bounds the one row that is being computed or sent, which no account holds. The minimum admits
// the old, new and returned values of any stored row.
func (b *budget) allowsRow(rowBytes int) bool {
	const minRowLimitBytes = 32 << 20
	return rowBytes <= max(b.limitBytes, minRowLimitBytes)
}

// reclaim discards all read-ahead and takes the unused capacity back from the accounts.
func (b *budget) reclaim() {
	for _, a := range b.accounts {
		if a.discardReadAhead != nil {
			a.discardReadAhead()
		}
		if unusedBytes := a.capacityBytes - max(a.usedBytes, a.shareBytes); unusedBytes > 0 {
			a.addCapacity(-unusedBytes)
			b.pool.Release(unusedBytes)
		}
	}
}

func (a *account) addCapacity(byteCount int) {
	a.capacityBytes += byteCount
	a.budget.capacityBytes += byteCount
}

// hasRoom reports whether read-ahead may reserve byteCount more bytes. If so, a following reserve of
// that size succeeds without waiting.
func (a *account) hasRoom(byteCount int) bool {
	neededBytes := a.usedBytes + byteCount
	return neededBytes <= a.readAheadBytes && (neededBytes <= a.capacityBytes || a.tryGrow(neededBytes))
}

// tryGrow raises the capacity to at least neededBytes if neither the budget nor the pool is short.
func (a *account) tryGrow(neededBytes int) bool {
	missingBytes := neededBytes - a.capacityBytes
	freeBytes := a.budget.limitBytes - a.budget.capacityBytes
	stepBytes := min(max(missingBytes, capacityStepBytes), freeBytes)
	if stepBytes < missingBytes || !a.budget.pool.TryReserveSpare(stepBytes) {
		return false
	}
	a.addCapacity(stepBytes)
	return true
}

// reserve takes bytes without which the query cannot continue. When memory is short it discards the
// query's read-ahead, then waits for the pool, and then fails.
func (a *account) reserve(ctx context.Context, byteCount int) error {
	if a.usedBytes+byteCount > a.capacityBytes {
		if err := a.grow(ctx, byteCount); err != nil {
			return err
		}
	}
	a.usedBytes += byteCount
	a.peakBytes = max(a.peakBytes, a.usedBytes)
	a.budget.usedBytes += byteCount
	a.budget.peakBytes = max(a.budget.peakBytes, a.budget.usedBytes)
	return nil
}

func (a *account) grow(ctx context.Context, byteCount int) error {
	if a.tryGrow(a.usedBytes + byteCount) {
		return nil
	}
	b := a.budget
	b.reclaim()
	missingBytes := a.usedBytes + byteCount - a.capacityBytes
	if missingBytes <= 0 {
		return nil
	}
	if b.capacityBytes+missingBytes > b.limitBytes {
		return newBudgetError(b.capacityBytes+missingBytes, b.limitBytes)
	}
	if err := b.pool.Reserve(ctx, missingBytes); err != nil {
		return err
	}
	a.addCapacity(missingBytes)
	return nil
}

func newBudgetError(neededBytes, limitBytes int) error {
	return sqlerror.Newf(pgerrcode.OutOfMemory,
		"query needs at least %d bytes, which exceeds ordex.query_memory_budget (%d bytes)", neededBytes, limitBytes).
		WithHint("Raise ordex.query_memory_budget, or add an index that gives the requested order or grouping.")
}

func (a *account) release(byteCount int) {
	a.usedBytes -= byteCount
	a.budget.usedBytes -= byteCount
}

func (a *account) releaseAll() { a.release(a.usedBytes) }
