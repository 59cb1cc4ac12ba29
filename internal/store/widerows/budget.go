// Package widerows bounds the temporary copies that a store makes of wide rows (journal/decisions/wide-rows.md).
package widerows

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// MinBytes is the size from which a row or a command counts as wide. The prepares of a bulk write stay below it.
const MinBytes = 512 << 10

// If no step ends within stallTimeout, the steps ahead are taken to be blocked by a disk or a filter, which must not stop a group's log (I17).
const stallTimeout = 2 * time.Second

const maxBackgroundAttemptCount = 10

// Budget admits the steps that copy a wide row several times: applying, merging and reading it. A nil Budget admits all.
// It is safe for concurrent use.
type Budget struct {
	capacityBytes int64
	rowBytes      *semaphore.Weighted
	freeMemory    func(rowBytes int64) (hasHeadroom bool)
	releaseCount  atomic.Uint64
}

// Reservation is the part of a Budget that one step holds. The zero value is empty.
type Reservation struct {
	budget    *Budget
	sizeBytes int64
}

// NewBudget returns a budget for rows of capacityBytes together. It calls freeMemory before each step.
func NewBudget(capacityBytes int64, freeMemory func(rowBytes int64) (hasHeadroom bool)) *Budget {
	return &Budget{capacityBytes: capacityBytes, rowBytes: semaphore.NewWeighted(capacityBytes), freeMemory: freeMemory}
}

// Reserve waits until a step may handle a row of rowBytes.
func (b *Budget) Reserve(rowBytes int) Reservation {
	reservation, _ := b.reserve(rowBytes)
	return reservation
}

// ReserveInBackground is Reserve for a step that no client waits for. It first lets the copies in the log and the network
// drain, for up to stallTimeout.
func (b *Budget) ReserveInBackground(rowBytes int) Reservation {
	for attemptCount := 1; ; attemptCount++ {
		reservation, hasHeadroom := b.reserve(rowBytes)
		if hasHeadroom || attemptCount == maxBackgroundAttemptCount {
			return reservation
		}
		reservation.Release()
		time.Sleep(stallTimeout / maxBackgroundAttemptCount)
	}
}

func (b *Budget) reserve(rowBytes int) (reservation Reservation, hasHeadroom bool) {
	if rowBytes < MinBytes || b == nil {
		return Reservation{}, true
	}
	reservation = Reservation{b, min(int64(rowBytes), b.capacityBytes)}
	if !b.rowBytes.TryAcquire(reservation.sizeBytes) && !b.acquireUnlessStalled(reservation.sizeBytes) {
		reservation = Reservation{}
	}
	return reservation, b.freeMemory(int64(rowBytes))
}

// acquireUnlessStalled waits for as long as the queue advances. With a fixed timeout, a long queue would enter all at once.
func (b *Budget) acquireUnlessStalled(sizeBytes int64) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func(seenCount uint64) {
		defer cancel()
		for wait.Sleep(ctx, stallTimeout) == nil && b.releaseCount.Load() != seenCount {
			seenCount = b.releaseCount.Load()
		}
	}(b.releaseCount.Load())
	return b.rowBytes.Acquire(ctx, sizeBytes) == nil
}

// Release ends the step, and empties r.
func (r *Reservation) Release() {
	if r.sizeBytes != 0 {
		r.budget.releaseCount.Add(1)
		r.budget.rowBytes.Release(r.sizeBytes)
		*r = Reservation{}
	}
}
