// Package admission keeps the latency of a gateway's statements under overload, by queueing and refusing new transactions.
//
// A statement holds a slot until its first row, except while it waits for a lock or sleeps. Up to Config.MaxActiveCount
// statements, that is one counter. Above it an episode runs, which measures the queueing delays of the resources, and
// whose regulators limit the slots if one is saturated. All that an episode has learned ends with it.
//
// The newest waiter gets the next slot, since it can still be answered in time. The oldest are refused, at a bounded rate.
// See journal/decisions/overload.md.
package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// Class is a kind of work, with its own queue and its own share of the slots.
type Class int

const (
	// Page is a query that writes nothing.
	Page Class = iota
	// Write is a query that writes or locks rows, or a commit.
	Write
	// Bulk is a statement of either class that has turned out to be large. None waits for a slot of this class.
	Bulk
	classCount
)

var classes = [classCount]struct {
	name string
	// share is the part of a limit that the class gets whatever the others ask for. It borrows the rest while none of them waits.
	share float64
	// After lateDelay in the queue, a statement is likely to miss its latency limit.
	lateDelay time.Duration
}{Page: {"page", 0.85, 2 * time.Millisecond}, Write: {"write", 0.15, 20 * time.Millisecond}, Bulk: {name: "bulk"}}

// lateShare is the part of a limit that late waiters may fill. The other slots stay free for the next arrivals.
const lateShare = 0.6

// noLimit is the slot limit without overload.
const noLimit = math.MaxInt32

// Config holds the settings of a Controller, and the meters of the resources.
type Config struct {
	// MaxActiveCount is the number of running and queued statements up to which none is refused. Zero or less refuses none.
	MaxActiveCount int
	// CoreCount scales the rate of refusals.
	CoreCount int
	// MemoryWaits are those of small queries for the memory pool, StoreWaits those of page reads at the stores, and
	// CommitWaits those of prepares and commits beyond their usual latency.
	MemoryWaits, StoreWaits, CommitWaits *wait.Meter
}

// Controller gives slots to the statements of a gateway. It is safe for concurrent use.
type Controller struct {
	config Config
	// hasEpisode is set while an episode runs, and isLimited while that may queue statements.
	hasEpisode, isLimited atomic.Bool
	slots                 [classCount]slotCounters

	// pacing divides the CPU between Bulk and the other classes. bulkProbes guards probedCount.
	pacing      *pacing.Controller
	bulkProbes  rate.Sometimes
	probedCount int64

	mutex  sync.Mutex
	queues [classCount]queue
	// sharedLimit bounds the slots of all classes, and writeLimit those of Write.
	sharedLimit, writeLimit int
}

type slotCounters struct{ activeCount, finishedCount atomic.Int64 }

// NewController returns a controller, which has no goroutine outside an episode.
func NewController(config Config) *Controller {
	if config.MaxActiveCount <= 0 {
		config.MaxActiveCount = noLimit
	}
	return &Controller{
		config: config, sharedLimit: noLimit, writeLimit: noLimit,
		pacing: pacing.NewController(max(config.CoreCount, 1)), bulkProbes: rate.Sometimes{Interval: probeInterval},
	}
}

func (c *Controller) getActiveCount() (count int) {
	for class := range classCount {
		count += int(c.slots[class].activeCount.Load())
	}
	return count
}

func (c *Controller) getQueuedCountLocked() (count int) {
	for class := range classCount {
		count += c.queues[class].getLength()
	}
	return count
}

// takeSlot ignores the limits.
func (c *Controller) takeSlot(class Class) {
	c.slots[class].activeCount.Add(1)
	if c.getActiveCount() > c.config.MaxActiveCount && !c.hasEpisode.Load() && c.hasEpisode.CompareAndSwap(false, true) {
		go c.runEpisode()
	}
}

func (c *Controller) releaseSlot(class Class) {
	c.slots[class].activeCount.Add(-1)
	if c.isLimited.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.admitWaitersLocked()
	}
}

func (c *Controller) hasFreeSlotLocked(class Class, now monotonic.Instant) bool {
	usableShare := lateShare
	if c.queues[class].hasFirstAttemptSince(now - classes[class].lateDelay) {
		usableShare = 1
	}
	activeCount, limit := float64(c.slots[class].activeCount.Load()), usableShare*float64(c.sharedLimit)
	if class == Write && activeCount >= usableShare*float64(c.writeLimit) {
		return false
	}
	mayBorrow := c.getQueuedCountLocked() == c.queues[class].getLength()
	return mayBorrow && float64(c.getActiveCount()) < limit || activeCount < classes[class].share*limit
}

// enqueue gives w a verdict, now or later.
func (c *Controller) enqueue(class Class, w *waiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queues[class].add(w)
	c.admitWaitersLocked()
}

// withdraw answers w with cause, unless it has a verdict.
func (c *Controller) withdraw(class Class, w *waiter, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w.element != nil {
		c.answerLocked(class, w, cause)
	}
}

func (c *Controller) admitWaitersLocked() {
	now := monotonic.Now()
	for class := range classCount {
		for c.queues[class].getLength() > 0 && c.hasFreeSlotLocked(class, now) {
			c.answerLocked(class, c.queues[class].chooseNext(), nil)
		}
	}
}

func (c *Controller) answerLocked(class Class, w *waiter, verdict error) {
	if verdict == nil {
		c.takeSlot(class)
	}
	w.leaveQueue()
	w.verdict <- verdict
}
