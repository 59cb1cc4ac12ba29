package admission

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// PauseBulkWork implements wait.Suspendable. It moves a running statement's slot to the class Bulk.
func (t *Ticket) PauseBulkWork() {
	t.mutex.Lock()
	if t.class != Bulk {
		hadSlot := t.hasSlot
		t.releaseSlotLocked()
		t.class, t.hasSlot, t.task = Bulk, hadSlot, t.controller.pacing.NewTask()
		if hadSlot {
			t.controller.takeSlot(Bulk)
		}
	}
	t.mutex.Unlock()
	t.controller.bulkProbes.Do(t.controller.startBulkProbe)
	t.task.PauseIfDue()
}

// RestartBulkSlice implements wait.Suspendable.
func (t *Ticket) RestartBulkSlice() { t.task = t.controller.pacing.NewTask() }

// startBulkProbe measures how long the input of a page would wait for a core, if the other classes have had statements since the last call.
func (c *Controller) startBulkProbe() {
	finishedCount := c.slots[Page].finishedCount.Load() + c.slots[Write].finishedCount.Load()
	if finishedCount == c.probedCount {
		return
	}
	c.probedCount = finishedCount
	go func(startTime time.Time) {
		wait.YieldToNetwork()
		c.pacing.RecordLatency(pacing.Page, time.Since(startTime))
	}(time.Now())
}
