// Package pacing gives the bulk work of a process the time that its pages and small writes can spare.
//
// Bulk work is charged to one token bucket, in time on a core. The bucket's rate is the share. It falls while requests of the
// foreground classes are slow, and grows while they are not. Without such requests, nothing waits. The Go scheduler has no
// priorities, so work takes part by pausing (Task) or by waiting before it starts (Wait). See journal/decisions/bulk-pacing.md.
package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// adjustmentInterval separates the changes of the share.
	adjustmentInterval = 100 * time.Millisecond
	// The share may reach maxSharePerCore of each core, since the charges include waits for the disk.
	maxSharePerCore = 2.0
	// A congested interval multiplies the share by decreaseFactor.
	decreaseFactor = 0.8
	// largeWorkTimeout covers the merges and moves that follow a large write or a job.
	largeWorkTimeout = 30 * time.Second
	// A share that no work has waited for returns to its initial value by unusedFactor, since the next work may cost more.
	unusedFactor = 0.97
	// Work is paced for foregroundTimeout after minForegroundCount requests within that time. It outlasts the time for which
	// gateways avoid a slow store, which unpaced work would keep slow.
	foregroundTimeout  = 5 * time.Second
	minForegroundCount = 20
	// An interval has no bulk work if less than 1/idleDivisor of it was charged.
	idleDivisor = 20
	// maxCredit is the idle time that later work may make up for. It covers the granularity of timers.
	maxCredit = 2 * time.Millisecond
	// maxDebt bounds each wait.
	maxDebt = 100 * time.Millisecond
	// maxCharge bounds a measured duration, which on a busy machine is mostly a wait for the core.
	maxCharge = 10 * time.Millisecond
)

// policy has the parameters that depend on the kind of work. Shares are per core.
type policy struct {
	// An interval without congestion adds increase to the share, if work has waited.
	minShare, initialShare, increase float64
	// An urgent task pauses for at most urgentPauseFactor times its work.
	urgentPauseFactor time.Duration
	// copyCostPerByte is that of sending or receiving a file. Most of it is in the kernel, where a task cannot measure it.
	copyCostPerByte time.Duration
}

var (
	// maintenancePolicy lets compactions and merges keep up with small writes under any load.
	maintenancePolicy = policy{minShare: 0.2, initialShare: 0.3, increase: 0.015, urgentPauseFactor: 1, copyCostPerByte: 12}
	// largeWorkPolicy is for work that takes any share, and causes about as much again that no task charges: in the log, the
	// garbage collector and the reads of pages. Repairs keep their rate.
	largeWorkPolicy = policy{minShare: 0.05, initialShare: 0.1, increase: 0.004, urgentPauseFactor: 3, copyCostPerByte: 3}
)

// Controller paces the bulk work of one process. It has no goroutine, and is safe for concurrent use.
type Controller struct {
	// largeWorkDeadline ends largeWorkPolicy, in Unix nanoseconds.
	largeWorkDeadline atomic.Int64

	coreCount float64
	meters    [classCount]latencyMeter
	// hasSlowPeer is set by RecordSlowPeer, until the next adjustment.
	hasSlowPeer atomic.Bool

	mutex sync.Mutex
	// share is the time that bulk work gets per second, in seconds.
	share float64
	// paidTime is when the share has paid for all charges.
	paidTime time.Time
	// chargedTime is that of the current interval.
	chargedTime time.Duration
	// These are the times of the last adjustment, wait and interval with slow requests.
	adjustmentTime, waitTime, congestionTime time.Time
	// foregroundCount requests have ended since countStartTime.
	foregroundCount             int64
	countStartTime, pacingUntil time.Time

	sharedMutex wait.Mutex
	sharedTask  Task
}

// NewController returns the controller of a process that has coreCount cores.
func NewController(coreCount int) *Controller {
	c := &Controller{coreCount: float64(coreCount), share: maintenancePolicy.initialShare * float64(coreCount)}
	c.sharedTask = c.NewTask()
	return c
}

// RecordLatency follows a foreground request.
func (c *Controller) RecordLatency(class Class, latency time.Duration) {
	c.meters[class].record(latency, targetLatencies[class])
}

// RecordLargeWork reports a step of a transaction that has spilled, or of a job.
func (c *Controller) RecordLargeWork() {
	c.largeWorkDeadline.Store(time.Now().Add(largeWorkTimeout).UnixNano())
}

func (c *Controller) getPolicy() *policy {
	if time.Now().UnixNano() < c.largeWorkDeadline.Load() {
		return &largeWorkPolicy
	}
	return &maintenancePolicy
}

// RecordSlowPeer reports that the work of this process slows the foreground requests of another.
func (c *Controller) RecordSlowPeer() { c.hasSlowPeer.Store(true) }

// Charge accounts for bulk work that has taken duration, and could not wait. Later work waits for it.
func (c *Controller) Charge(duration time.Duration) { c.reserve(min(duration, maxCharge), maxDebt) }

// Wait delays work that will take about cost, until the share has paid for all earlier work. Waiters proceed in order of arrival.
func (c *Controller) Wait(ctx context.Context, cost time.Duration) error {
	if startDelay, _ := c.reserve(cost, maxDebt); startDelay > 0 {
		return wait.Sleep(ctx, startDelay)
	}
	return ctx.Err()
}

// reserve charges cost, and returns the delays after which the earlier charges and this one are paid for. It waives
// what would take the latter above maxDelay.
func (c *Controller) reserve(cost, maxDelay time.Duration) (startDelay, endDelay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.adjustLocked()
	c.chargedTime += cost
	if !now.Before(c.pacingUntil) {
		return 0, 0
	}
	startDelay = max(c.paidTime.Sub(now), -maxCredit)
	endDelay = min(startDelay+time.Duration(float64(cost)/c.share), maxDelay)
	c.paidTime = now.Add(max(startDelay, endDelay))
	if endDelay > 0 {
		c.waitTime = c.paidTime
	}
	return startDelay, endDelay
}

// adjustLocked ends the interval if it is due, and returns the time.
func (c *Controller) adjustLocked() time.Time {
	now := time.Now()
	if now.Sub(c.adjustmentTime) < adjustmentInterval {
		return now
	}
	isCongested, hadBulkWork := false, c.chargedTime > now.Sub(c.adjustmentTime)/idleDivisor || c.waitTime.After(c.adjustmentTime)
	for class := range c.meters {
		count, isSlow := c.meters[class].endInterval(hadBulkWork)
		c.foregroundCount += count
		isCongested = isCongested || isSlow
	}
	hasSlowPeer := c.hasSlowPeer.Swap(false)
	hasForeground := c.foregroundCount >= minForegroundCount || hasSlowPeer
	if hasForeground {
		c.pacingUntil = now.Add(foregroundTimeout)
	}
	if hasForeground || now.Sub(c.countStartTime) > foregroundTimeout {
		c.foregroundCount, c.countStartTime = 0, now
	}
	if c.chargedTime > now.Sub(c.adjustmentTime)/idleDivisor && now.Before(c.pacingUntil) && c.coreCount > 1 {
		machine.RequestBulkProcessors()
	}
	switch p := c.getPolicy(); {
	case isCongested || hasSlowPeer:
		c.share = max(c.share*decreaseFactor, p.minShare*c.coreCount)
	case c.waitTime.After(c.adjustmentTime) || c.share < p.initialShare*c.coreCount:
		c.share = min(c.share+p.increase*c.coreCount, maxSharePerCore*c.coreCount)
	default:
		c.share = max(c.share*unusedFactor, p.initialShare*c.coreCount)
	}
	if isCongested {
		c.congestionTime = now
	}
	c.adjustmentTime, c.chargedTime = now, 0
	return now
}

// Status describes a Controller at one moment.
type Status struct {
	// IsPacing reports that there are foreground requests, and IsCongested that they have just been slow.
	IsPacing, IsCongested bool
	// Share is in cores.
	Share float64
}

// GetStatus returns the current status.
func (c *Controller) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.adjustLocked()
	if !now.Before(c.pacingUntil) {
		return Status{Share: maxSharePerCore * c.coreCount}
	}
	return Status{IsPacing: true, IsCongested: now.Sub(c.congestionTime) < adjustmentInterval, Share: c.share}
}
