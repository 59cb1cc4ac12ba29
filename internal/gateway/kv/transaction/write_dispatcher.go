package transaction

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// maxWriteDelay is the latency that a prepare or a commit may pay for sharing a round of replication.
	maxWriteDelay = 10 * time.Millisecond
	// returnTimeout is how long sessions that have just been answered are expected to send their next write.
	returnTimeout = 2 * time.Millisecond
	// fullBatchCount writes are sent at once, so that the gateway and the stores work in parallel.
	fullBatchCount = 32
)

// writePhase indexes writeDispatcher.queues.
type writePhase int

const (
	phasePrepare writePhase = iota
	phaseCommit
	phaseCount
)

// writeDispatcher is group commit for both phases. A round of replication costs the same for one transaction as for
// a hundred, so a write is held while other sessions are known to be about to send one:
//
//   - those that were answered within returnTimeout and have not come back;
//   - those that wait for an answer in the same phase;
//   - for a commit, also those that are preparing, so that concurrent transactions converge on one phase.
//
// A lone client therefore never waits. Deadlines are multiples of the wall clock, so that the writes of busy
// gateways tend to share a round. Nothing but efficiency depends on the clocks. See journal/write-cost.md.
type writeDispatcher struct {
	// fixedInterval, unless 0, holds every write until a multiple of it. A negative one holds none.
	fixedInterval time.Duration

	mutex  sync.Mutex
	queues [phaseCount]writeQueue
	// returningCount sessions are expected until returnDeadline.
	returningCount int
	returnDeadline monotonic.Instant
	// timer fires at timerTime if isTimerSet.
	timer      *time.Timer
	timerTime  monotonic.Instant
	isTimerSet bool
}

type writeQueue struct {
	// sends has one function for each held session.
	sends    []func()
	deadline monotonic.Instant
	// waitingCount includes the held sessions.
	waitingCount int
}

func newWriteDispatcher(fixedInterval time.Duration) *writeDispatcher {
	d := &writeDispatcher{fixedInterval: fixedInterval, returnDeadline: monotonic.Now()}
	d.timer = time.AfterFunc(time.Hour, func() {
		d.mutex.Lock()
		d.isTimerSet = false
		d.sendDueAndUnlock(monotonic.Now())
	})
	d.timer.Stop()
	return d
}

// beginWrite calls send, now or later and on any goroutine. The session must call endWrite when it has its answer.
func (d *writeDispatcher) beginWrite(phase writePhase, send func()) {
	d.mutex.Lock()
	now, queue := monotonic.Now(), &d.queues[phase]
	if len(queue.sends) == 0 {
		queue.deadline = d.getDeadline(now)
	}
	queue.sends = append(queue.sends, send)
	queue.waitingCount++
	d.returningCount = max(d.returningCount-1, 0)
	d.sendDueAndUnlock(now)
}

func (d *writeDispatcher) endWrite(phase writePhase) {
	d.mutex.Lock()
	now := monotonic.Now()
	d.queues[phase].waitingCount--
	if now >= d.returnDeadline {
		d.returningCount = 0
	}
	d.returningCount++
	d.returnDeadline = now + returnTimeout
	d.sendDueAndUnlock(now)
}

func (d *writeDispatcher) getDeadline(now monotonic.Instant) monotonic.Instant {
	if d.fixedInterval < 0 {
		return now
	}
	interval := cmp.Or(d.fixedInterval, maxWriteDelay)
	return now + interval - time.Duration(monotonic.ToWallTime(now).UnixNano())%interval
}

func (d *writeDispatcher) getDueTime(phase writePhase, now monotonic.Instant) monotonic.Instant {
	queue := &d.queues[phase]
	switch {
	case d.fixedInterval == 0 && len(queue.sends) >= fullBatchCount:
		return now
	case d.fixedInterval != 0 || queue.waitingCount > len(queue.sends) || phase == phaseCommit && d.queues[phasePrepare].waitingCount > 0:
		return queue.deadline
	case d.returningCount > 0:
		return min(queue.deadline, d.returnDeadline)
	}
	return now
}

func (d *writeDispatcher) sendDueAndUnlock(now monotonic.Instant) {
	var sends []func()
	isHolding := false
	for phase := range phaseCount {
		queue := &d.queues[phase]
		switch dueTime := d.getDueTime(phase, now); {
		case len(queue.sends) == 0:
		case dueTime <= now:
			sends = append(sends, queue.sends...)
			queue.sends = slices.Delete(queue.sends, 0, len(queue.sends))
		default:
			isHolding = true
			d.setTimer(now, dueTime)
		}
	}
	if !isHolding && d.isTimerSet {
		d.isTimerSet = false
		d.timer.Stop()
	}
	d.mutex.Unlock()
	for _, send := range sends {
		send()
	}
}

// setTimer makes the timer fire at dueTime or earlier.
func (d *writeDispatcher) setTimer(now, dueTime monotonic.Instant) {
	if !d.isTimerSet || dueTime < d.timerTime {
		d.timerTime, d.isTimerSet = dueTime, true
		d.timer.Reset(dueTime - now)
	}
}
