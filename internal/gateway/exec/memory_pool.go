package exec

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// memoryWaitTimeout is how long a reservation waits for other queries to release memory.
const memoryWaitTimeout = time.Second

// MemoryPool is the memory that all queries and transactions of a gateway share (P4).
//
// Read-ahead may fill only the first half of the pool. Stalled exports, which hold their read-ahead
// indefinitely, therefore leave room to admit other queries.
type MemoryPool struct {
	limitBytes    int64
	reservedBytes atomic.Int64
	available     *semaphore.Weighted
}

// NewMemoryPool returns a pool of limitBytes.
func NewMemoryPool(limitBytes int64) *MemoryPool {
	return &MemoryPool{limitBytes: limitBytes, available: semaphore.NewWeighted(limitBytes)}
}

// Reserve takes byteCount bytes from the pool. If they do not become free within a second, it
// returns SQLSTATE 53000. The timeout also ends a cycle of holders that wait for each other.
func (p *MemoryPool) Reserve(ctx context.Context, byteCount int) error {
	if p.TryReserve(byteCount) {
		return nil
	}
	if int64(byteCount) <= p.limitBytes {
		waitContext, cancel := context.WithTimeout(ctx, memoryWaitTimeout)
		defer cancel()
		if p.available.Acquire(waitContext, int64(byteCount)) == nil {
			p.reservedBytes.Add(int64(byteCount))
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return sqlerror.Newf(pgerrcode.InsufficientResources,
		"gateway memory is exhausted: %d bytes requested, %d of %d bytes reserved",
		byteCount, p.GetReservedBytes(), p.limitBytes).
		WithHint("Retry later, or raise the gateway's --memory-limit.")
}

// TryReserveSpare takes byteCount bytes if the pool stays at most half full. It never waits.
func (p *MemoryPool) TryReserveSpare(byteCount int) bool {
	return p.GetReservedBytes()+int64(byteCount) <= p.limitBytes/2 && p.TryReserve(byteCount)
}

// TryReserve takes byteCount bytes if they are free and no reservation is waiting.
func (p *MemoryPool) TryReserve(byteCount int) bool {
	if !p.available.TryAcquire(int64(byteCount)) {
		return false
	}
	p.reservedBytes.Add(int64(byteCount))
	return true
}

// Release returns byteCount reserved bytes to the pool.
func (p *MemoryPool) Release(byteCount int) {
	p.reservedBytes.Add(-int64(byteCount))
	p.available.Release(int64(byteCount))
}

// GetReservedBytes returns the number of bytes that are reserved now.
func (p *MemoryPool) GetReservedBytes() int64 { return p.reservedBytes.Load() }

// GetLimitBytes returns the size of the pool.
func (p *MemoryPool) GetLimitBytes() int64 { return p.limitBytes }
