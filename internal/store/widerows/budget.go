// Package widerows bounds the temporary copies that a store makes of wide rows (journal/decisions/wide-rows.md).
package widerows

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// MinBytes is the size from which a row or a command counts as wide. The prepares of a bulk write stay below it.
const MinBytes = 512 << 10

// After stallTimeout, the steps ahead are taken to be blocked by a disk or a filter, which must not stop a group's log (I17).
const stallTimeout = 2 * time.Second

// Budget admits the steps that copy a wide row several times: applying, merging and reading it. A nil Budget admits all.
// It is safe for concurrent use.
type Budget struct {
	capacityBytes int64
	rowBytes      *semaphore.Weighted
	freeMemory    func(rowBytes int64)
}

// Reservation is the part of a Budget that one step holds. The zero value is empty.
type Reservation struct {
	budget    *Budget
	sizeBytes int64
}

// NewBudget returns a budget for rows of capacityBytes together. It calls freeMemory before each step.
func NewBudget(capacityBytes int64, freeMemory func(rowBytes int64)) *Budget {
	return &Budget{capacityBytes: capacityBytes, rowBytes: semaphore.NewWeighted(capacityBytes), freeMemory: freeMemory}
}

// Reserve waits until a step may handle a row of rowBytes.
func (b *Budget) Reserve(rowBytes int) Reservation {
	if rowBytes < MinBytes || b == nil {
		return Reservation{}
	}
	reservation := Reservation{b, min(int64(rowBytes), b.capacityBytes)}
	ctx, cancel := context.WithTimeout(context.Background(), stallTimeout)
	defer cancel()
	if b.rowBytes.Acquire(ctx, reservation.sizeBytes) != nil {
		reservation = Reservation{}
	}
	b.freeMemory(int64(rowBytes))
	return reservation
}

// Release ends the step, and empties r.
func (r *Reservation) Release() {
	if r.sizeBytes != 0 {
		r.budget.rowBytes.Release(r.sizeBytes)
		*r = Reservation{}
	}
}
