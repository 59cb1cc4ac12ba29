package admission

import (
	"context"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/pacing"
)

// suspensionDelay is how long a suspended statement keeps a limited slot. Most requests for a lock are granted
// within it, and if each returned its slot, all waiting writes would start at once.
const suspensionDelay = 10 * time.Millisecond

// Ticket holds the slot of a session's running statement. It implements wait.Suspendable, for any goroutine.
type Ticket struct {
	controller *Controller
	waiter     waiter
	// task belongs to the session's goroutine.
	task pacing.Task

	mutex                           sync.Mutex
	class                           Class
	isRunning, isSuspended, hasSlot bool
	// suspensionTimer is nil outside a suspension.
	suspensionTimer *time.Timer
}

// NewTicket returns the ticket of a session.
func (c *Controller) NewTicket() *Ticket {
	return &Ticket{controller: c, waiter: waiter{verdict: make(chan error, 1)}}
}

// Acquire waits for a slot, which Release must return. It fails with SQLSTATE 53000, or with the cause of the end of ctx.
func (t *Ticket) Acquire(ctx context.Context, class Class) error {
	if !t.controller.isLimited.Load() {
		t.controller.takeSlot(class)
	} else if err := t.waitForSlot(ctx, class); err != nil {
		return err
	}
	t.markRunning(class)
	return nil
}

// AcquireNow is Acquire for a transaction that has begun, which neither waits nor is refused. New ones then find fewer slots.
func (t *Ticket) AcquireNow(class Class) {
	t.controller.takeSlot(class)
	t.markRunning(class)
}

func (t *Ticket) markRunning(class Class) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.class, t.isRunning, t.hasSlot = class, true, true
}

func (t *Ticket) waitForSlot(ctx context.Context, class Class) error {
	t.controller.enqueue(class, &t.waiter)
	select {
	case verdict := <-t.waiter.verdict:
		return verdict
	case <-ctx.Done():
		t.controller.withdraw(class, &t.waiter, context.Cause(ctx))
		return <-t.waiter.verdict
	}
}

// Release ends the statement.
func (t *Ticket) Release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning, t.isSuspended = false, false
	t.controller.slots[t.class].finishedCount.Add(1)
	t.releaseSlotLocked()
}

func (t *Ticket) releaseSlotLocked() {
	if t.hasSlot {
		t.hasSlot = false
		t.controller.releaseSlot(t.class)
	}
}

// TrySuspend returns the slot of a running statement until Resume.
func (t *Ticket) TrySuspend() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isRunning || t.isSuspended {
		return false
	}
	t.isSuspended = true
	if t.controller.isLimited.Load() {
		t.suspensionTimer = time.AfterFunc(suspensionDelay, t.releaseSlotIfSuspended)
	} else {
		t.releaseSlotLocked()
	}
	return true
}

func (t *Ticket) releaseSlotIfSuspended() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isSuspended {
		t.releaseSlotLocked()
	}
}

// Resume takes a slot without waiting, since others may be waiting for the statement's locks.
func (t *Ticket) Resume() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isSuspended && !t.hasSlot {
		t.hasSlot = true
		t.controller.takeSlot(t.class)
	}
	if t.suspensionTimer != nil {
		t.suspensionTimer.Stop()
	}
	t.isSuspended, t.suspensionTimer = false, nil
}
