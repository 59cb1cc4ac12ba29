package pacing

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// timeSlice is the work between two pauses of a task.
	timeSlice = 500 * time.Microsecond
	// maxSliceCost bounds the charge of a slice. A task that has taken longer has mostly waited for something else.
	maxSliceCost = 4 * time.Millisecond
	// maxTaskPause bounds a task's pause and the debt that it leaves, so that neither tasks nor waiters can starve the others.
	maxTaskPause = 8 * time.Millisecond
	// An urgent copy is charged 1/urgentCopyDivisor of its cost, and so is as many times faster at any share.
	urgentCopyDivisor = 2
)

// Task paces the work of one goroutine. The zero value never pauses.
type Task struct {
	// IsUrgent gives the task at least a quarter of the time, at the expense of the other bulk work.
	IsUrgent   bool
	controller *Controller
	resumeTime time.Time
}

// NewTask returns a task that starts now.
func (c *Controller) NewTask() Task { return Task{controller: c, resumeTime: time.Now()} }

// NewUrgentTask is NewTask with IsUrgent set.
func (c *Controller) NewUrgentTask() Task {
	return Task{IsUrgent: true, controller: c, resumeTime: time.Now()}
}

// PauseIfDue charges the time since the last pause once that is a slice, and sleeps until it is paid for. The
// caller holds no lock that a foreground request needs.
func (t *Task) PauseIfDue() {
	if t.controller == nil {
		return
	}
	cost := min(time.Since(t.resumeTime), maxSliceCost)
	if cost < timeSlice {
		return
	}
	_, delay := t.controller.reserve(cost, maxTaskPause)
	if t.IsUrgent {
		delay = min(delay, cost*t.controller.getPolicy().urgentPauseFactor)
	}
	if delay > 0 {
		time.Sleep(delay)
	} else if t.controller.coreCount == 1 {
		// The runtime polls the network only when no goroutine is runnable, or every 10 ms.
		wait.YieldToNetwork()
	}
	t.resumeTime = time.Now()
}

// PauseIfDue is Task.PauseIfDue for any number of goroutines, which pause together.
func (c *Controller) PauseIfDue() {
	c.sharedMutex.Lock()
	defer c.sharedMutex.Unlock()
	c.sharedTask.PauseIfDue()
}

// PauseJobIfDue is RecordLargeWork and PauseIfDue.
func (c *Controller) PauseJobIfDue() {
	c.RecordLargeWork()
	c.PauseIfDue()
}

// WaitForCopy delays the next byteCount bytes that the process sends or receives.
func (c *Controller) WaitForCopy(ctx context.Context, byteCount int, isUrgent bool) error {
	cost := time.Duration(byteCount) * c.getPolicy().copyCostPerByte
	if isUrgent {
		cost /= urgentCopyDivisor
	}
	if c.coreCount == 1 && !c.GetStatus().IsPacing {
		c.PauseIfDue()
	}
	return c.Wait(ctx, cost)
}
