package exec

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// memoryWaitTimeout is how long a reservation waits while no waiting reservation succeeds. It also ends
	// a cycle of holders that wait for each other. While the queue moves, one that holds little waits up
	// to maxMemoryWaitCount times.
	memoryWaitTimeout  = time.Second
	maxMemoryWaitCount = 10
)

// Priority is the number of eighths of a MemoryPool that a reservation may fill. The longer a client can
// hold the memory, the lower it is, so idle and stalled sessions cannot lock out pages.
type Priority int64

const (
	// PrioritySpare is for read-ahead.
	PrioritySpare Priority = 4
	// PriorityNewWork is for parsing a long text. It leaves
	// memory for the statements that have been parsed to finish.
	PriorityNewWork Priority = 5
	// PriorityOrdinary is for large buffers, and for the state of sessions.
	PriorityOrdinary Priority = 6
	// PrioritySmall is for small buffers, such as the writes of a checkout.
	PrioritySmall Priority = 7
	// PriorityShortStatement is for small statements that finish without waiting for their client.
	PriorityShortStatement Priority = 8
)

// MemoryPool is the memory that all sessions of a gateway share (P4).
type MemoryPool struct {
	limitBytes    int64
	reservedBytes atomic.Int64

	mutex sync.Mutex
	// waiters is in order of arrival. hasWaiters lets Release skip the mutex.
	waiters    []*memoryWaiter
	hasWaiters atomic.Bool
	// grantCounts counts the waiting reservations of each priority that have succeeded.
	grantCounts         [PriorityShortStatement + 1]atomic.Int64
	shortStatementWaits wait.Meter
}

type memoryWaiter struct {
	byteCount, heldBytes int
	priority             Priority
	ceilingBytes         int64
	granted              chan struct{}
}

// NewMemoryPool returns a pool of limitBytes.
func NewMemoryPool(limitBytes int64) *MemoryPool { return &MemoryPool{limitBytes: limitBytes} }

func (p *MemoryPool) getCeilingBytes(priority Priority) int64 {
	return p.limitBytes * int64(priority) / int64(PriorityShortStatement)
}

// GetShortStatementBytes returns how much one purpose of a statement may reserve with PriorityShortStatement.
func (p *MemoryPool) GetShortStatementBytes() int { return max(1<<20, int(p.limitBytes/256)) }

// Reserve takes byteCount bytes with PriorityOrdinary. If they do not become free in time, it returns SQLSTATE 53000.
func (p *MemoryPool) Reserve(ctx context.Context, byteCount int) error {
	return p.reserveMore(ctx, PriorityOrdinary, byteCount, 0)
}

// reserveMore is Reserve for a caller that already holds heldBytes.
func (p *MemoryPool) reserveMore(ctx context.Context, priority Priority, byteCount, heldBytes int) error {
	ceilingBytes := p.getCeilingBytes(priority)
	if priority == PriorityNewWork {
		// A text that needs most of the pool can still be parsed when little else runs.
		ceilingBytes = min(max(ceilingBytes, int64(byteCount)+p.limitBytes/8), p.getCeilingBytes(PriorityOrdinary))
	}
	if p.tryReserveBelow(ceilingBytes, byteCount) {
		return nil
	}
	if int64(byteCount) <= ceilingBytes && p.waitForGrant(ctx, &memoryWaiter{byteCount, heldBytes, priority, ceilingBytes, make(chan struct{})}) {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return p.newExhaustionError(byteCount, ceilingBytes)
}

func (p *MemoryPool) newExhaustionError(byteCount int, ceilingBytes int64) error {
	return sqlerror.Newf(pgerrcode.InsufficientResources,
		"gateway memory is exhausted: %d bytes requested, %d bytes reserved, and this request may fill %d of %d bytes",
		byteCount, p.GetReservedBytes(), ceilingBytes, p.limitBytes).
		WithHint("Retry later, or raise the gateway's --memory-limit.")
}

// CheckBelow returns SQLSTATE 53000 if more is reserved than priority may fill.
func (p *MemoryPool) CheckBelow(priority Priority) error {
	if ceilingBytes := p.getCeilingBytes(priority); p.GetReservedBytes() > ceilingBytes {
		return p.newExhaustionError(0, ceilingBytes)
	}
	return nil
}

// addWaiter refuses a large holder if those that wait already hold so much that they probably wait for each other.
func (p *MemoryPool) addWaiter(waiter *memoryWaiter) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	heldBytes := 0
	for _, other := range p.waiters {
		heldBytes += other.heldBytes
	}
	if waiter.heldBytes > maxSmallBytes && waiter.priority <= PriorityOrdinary && int64(heldBytes) > p.limitBytes*3/8 {
		return false
	}
	p.waiters = append(p.waiters, waiter)
	p.hasWaiters.Store(true)
	return true
}

func (p *MemoryPool) waitForGrant(ctx context.Context, waiter *memoryWaiter) bool {
	if !p.addWaiter(waiter) {
		return false
	}
	if waiter.priority == PriorityShortStatement {
		defer func(startTime time.Time) { p.shortStatementWaits.Record(time.Since(startTime), 1) }(time.Now())
	}
	// A release may have missed the waiter.
	p.grantWaiters()
	grantCount := &p.grantCounts[waiter.priority]
	maxWaitCount := maxMemoryWaitCount
	if waiter.heldBytes > maxSmallBytes {
		maxWaitCount = 1
	}
	for waitCount, seenCount := 0, int64(-1); waitCount < maxWaitCount && grantCount.Load() != seenCount && ctx.Err() == nil; waitCount++ {
		seenCount = grantCount.Load()
		select {
		case <-waiter.granted:
			return true
		case <-time.After(memoryWaitTimeout):
		case <-ctx.Done():
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.waiters, waiter)
	if index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
	}
	return index < 0
}

func (p *MemoryPool) grantWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remaining := p.waiters[:0]
	for _, waiter := range p.waiters {
		if p.tryReserveBelow(waiter.ceilingBytes, waiter.byteCount) {
			p.grantCounts[waiter.priority].Add(1)
			close(waiter.granted)
		} else {
			remaining = append(remaining, waiter)
		}
	}
	p.waiters = remaining
	p.hasWaiters.Store(len(remaining) > 0)
}

func (p *MemoryPool) tryReserveBelow(ceilingBytes int64, byteCount int) bool {
	for {
		reservedBytes := p.reservedBytes.Load()
		if reservedBytes+int64(byteCount) > ceilingBytes {
			return false
		}
		if p.reservedBytes.CompareAndSwap(reservedBytes, reservedBytes+int64(byteCount)) {
			return true
		}
	}
}

// TryReserve takes byteCount bytes if they are free. It never waits.
func (p *MemoryPool) TryReserve(priority Priority, byteCount int) bool {
	return p.tryReserveBelow(p.getCeilingBytes(priority), byteCount)
}

// TryReserveSpare is TryReserve for PrioritySpare.
func (p *MemoryPool) TryReserveSpare(byteCount int) bool {
	return p.TryReserve(PrioritySpare, byteCount)
}

// getSpareBytes returns what PrioritySpare can still reserve. It is negative if more than its share is reserved.
func (p *MemoryPool) getSpareBytes() int {
	return int(p.getCeilingBytes(PrioritySpare) - p.GetReservedBytes())
}

// Release returns byteCount reserved bytes to the pool.
func (p *MemoryPool) Release(byteCount int) {
	if invariant.Enabled {
		invariant.Check(int64(byteCount) <= p.reservedBytes.Load(), "I16", "%d bytes are released without a reservation", byteCount)
	}
	p.reservedBytes.Add(-int64(byteCount))
	if p.hasWaiters.Load() {
		p.grantWaiters()
	}
}

// GetReservedBytes returns the number of bytes that are reserved now.
func (p *MemoryPool) GetReservedBytes() int64 { return p.reservedBytes.Load() }

// GetShortStatementWaits returns the meter of the reservations with PriorityShortStatement that have had to wait.
func (p *MemoryPool) GetShortStatementWaits() *wait.Meter { return &p.shortStatementWaits }

// GetLimitBytes returns the size of the pool.
func (p *MemoryPool) GetLimitBytes() int64 { return p.limitBytes }
