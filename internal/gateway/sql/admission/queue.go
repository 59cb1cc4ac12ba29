package admission

import (
	"container/list"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// A statement within retryWindow of its session's refusal counts as a retry.
	retryWindow = 50 * time.Millisecond
	// Retries get one of retryTurnInterval slots, and those that no other waiter needs.
	retryTurnInterval = 64
)

// waiter is a session's entry in a queue.
type waiter struct {
	arrivalTime, refusalTime monotonic.Instant
	// list is nil outside a queue.
	list    *waiterList
	element *list.Element
	// verdict receives nil with a slot, or an error.
	verdict chan error
}

func (w *waiter) leaveQueue() {
	w.list.Remove(w.element)
	w.list, w.element = nil, nil
}

// waiterList holds each *waiter, oldest first.
type waiterList struct{ list.List }

func (l *waiterList) getOldest() *waiter { return l.Front().Value.(*waiter) }
func (l *waiterList) getNewest() *waiter { return l.Back().Value.(*waiter) }

// queue holds the waiters of one class. Retries come last, since they are late already.
type queue struct {
	firstAttempts, retries waiterList
	turnCount              int
}

func (q *queue) getLength() int { return q.firstAttempts.Len() + q.retries.Len() }

func (q *queue) add(w *waiter) {
	w.arrivalTime, w.list = monotonic.Now(), &q.firstAttempts
	if w.arrivalTime-w.refusalTime < retryWindow {
		w.list = &q.retries
	}
	w.element = w.list.PushBack(w)
}

func (q *queue) hasFirstAttemptSince(arrivalTime monotonic.Instant) bool {
	return q.firstAttempts.Len() > 0 && q.firstAttempts.getNewest().arrivalTime >= arrivalTime
}

// chooseNext returns the waiter that gets a free slot. The queue must not be empty.
func (q *queue) chooseNext() *waiter {
	q.turnCount++
	if q.firstAttempts.Len() == 0 || q.retries.Len() > 0 && q.turnCount%retryTurnInterval == 0 {
		return q.retries.getOldest()
	}
	return q.firstAttempts.getNewest()
}
