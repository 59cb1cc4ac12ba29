package admission

import (
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// A waiter may be refused after queueTimeout.
	queueTimeout = 100 * time.Millisecond
	// refusalsPerCoreSecond is the rate of each waiterList, at about 25 µs each. It is higher only to answer all waiters within maxQueueTime.
	refusalsPerCoreSecond = 500
	// A first attempt that may not be refused is admitted after maxQueueTime.
	maxQueueTime = time.Second
)

var errOverloaded = sqlerror.New(pgerrcode.InsufficientResources, "the gateway is overloaded, and has not started the transaction").
	WithHint("Retry after a delay.")

// refusalState is what an episode keeps for the refusals of one class.
type refusalState struct {
	// lastRefusalTime is that of a first attempt.
	lastRefusalTime                 monotonic.Instant
	firstAttemptBudget, retryBudget refusalBudget
	// count is that of the current sample.
	count int
}

// refusalBudget spreads the refusals of a waiterList over time. A refused client may return at once, so only its wait limits their cost.
type refusalBudget struct {
	credit    float64
	maxLength int
}

func (b *refusalBudget) refill(length, coreCount int, elapsed time.Duration) {
	b.maxLength = max(b.maxLength, length)
	rate := max(float64(refusalsPerCoreSecond*coreCount), float64(b.maxLength)/maxQueueTime.Seconds())
	b.credit = min(b.credit, 1) + rate*elapsed.Seconds()
}

// expireWaitersLocked answers the oldest waiters of class. elapsed is the time since the last call.
func (e *episode) expireWaitersLocked(class Class, now monotonic.Instant, elapsed time.Duration) {
	firstAttempts, retries, state := &e.queues[class].firstAttempts, &e.queues[class].retries, &e.refusals[class]
	state.firstAttemptBudget.refill(firstAttempts.Len(), e.config.CoreCount, elapsed)
	state.retryBudget.refill(retries.Len(), e.config.CoreCount, elapsed)
	mayRefuse := func() bool {
		return (e.shared.isOverloaded || class == Write && e.writes.isOverloaded) && e.hasExcessLocked(class)
	}
	// A backlog of retries makes first attempts wait now and then, even after the overload.
	timeout := queueTimeout
	if retries.Len() > firstAttempts.Len() {
		timeout = maxQueueTime / 2
	}
	for firstAttempts.Len() > 0 && mayRefuse() && e.tryRefuseLocked(class, firstAttempts.getOldest(), &state.firstAttemptBudget, now-timeout) {
		state.lastRefusalTime = now
	}
	for firstAttempts.Len() > 0 && !mayRefuse() && now-firstAttempts.getOldest().arrivalTime >= maxQueueTime {
		e.answerLocked(class, firstAttempts.getOldest(), nil)
	}
	// Once all first attempts find slots, the retries wait for those that remain.
	for refuses := now-state.lastRefusalTime < maxQueueTime; refuses && retries.Len() > 0 && mayRefuse(); {
		refuses = e.tryRefuseLocked(class, retries.getOldest(), &state.retryBudget, now-queueTimeout)
	}
}

// hasExcessLocked reports whether the running and queued statements exceed Config.MaxActiveCount, and those of class its share of that.
func (e *episode) hasExcessLocked(class Class) bool {
	classLoad := int(e.slots[class].activeCount.Load()) + e.queues[class].getLength()
	return e.getActiveCount()+e.getQueuedCountLocked() > e.config.MaxActiveCount && float64(classLoad) > classes[class].share*float64(e.config.MaxActiveCount)
}

func (e *episode) tryRefuseLocked(class Class, w *waiter, budget *refusalBudget, maxArrivalTime monotonic.Instant) bool {
	if w.arrivalTime > maxArrivalTime || budget.credit < 1 {
		return false
	}
	budget.credit--
	w.refusalTime = monotonic.Now()
	e.refusals[class].count++
	e.answerLocked(class, w, errOverloaded)
	return true
}
