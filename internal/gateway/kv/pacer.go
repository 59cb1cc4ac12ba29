package kv

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minPacingInterval is the shortest interval that is worth a timer.
	minPacingInterval = 300 * time.Microsecond
	// minIntervalPerWrite caps a loaded pacer at 10,000 writes a second, up to maxWideInterval.
	minIntervalPerWrite = 100 * time.Microsecond
	maxWideInterval     = 10 * time.Millisecond
	// quorumPercent of the concurrent sessions, once queued, wait for the rest only to keep that cap.
	quorumPercent = 85
	// maxCohortCount flushes may be crossing the network at once.
	maxCohortCount = 3
	// concurrencyWindow is how long a peak of concurrency is remembered, at least.
	concurrencyWindow = 50 * time.Millisecond
)

// pacingPolicy holds the constants of one pacer.
type pacingPolicy struct {
	// intervalUnit times the concurrency times the writes of a flush is the interval.
	intervalUnit time.Duration
	// maxInterval is the latency that a stage may pay for merging. Only the write ceiling exceeds it.
	maxInterval time.Duration
	// fixedInterval, unless 0, replaces the controller. A negative one disables pacing.
	fixedInterval time.Duration
	// isAligned puts flushes at maxInterval on multiples of the wall clock, so that those of all
	// gateways tend to share a Raft round. Nothing but efficiency depends on the clocks.
	isAligned bool
}

// pacedQueue is what a pacer flushes.
type pacedQueue interface {
	// takeQueued runs under the pacer's mutex, and sets aside what the following flush sends.
	takeQueued()
	// flush runs without the mutex, on one goroutine at a time. If isLimited, it may leave a remainder.
	flush(isLimited bool) flushOutcome
}

type flushOutcome struct {
	writeCount int
	// hasRemainder asks for another flush.
	hasRemainder bool
	cohort       *cohort
}

// pacer decides when a queue is flushed. A write costs about the same for one request as for a
// hundred, mostly in waking the receiver, so under load requests are held back for an interval.
//
// Waiting pays only if other sessions will arrive, so the pacer tracks the recent peak of blocked
// sessions. The interval is proportional to that peak, and ends early once nearly that many are queued.
// A lone client therefore never waits, a fixed set of clients moves in step, and an open-loop load
// raises the interval to its maximum. If the network cannot carry even that rate, the replies set the
// pace: a flush waits for the one maxCohortCount before it. See journal/pacing.md.
//
// A pacer has no goroutine. The session that finds the queue due flushes it, and a timer covers the rest.
type pacer struct {
	policy pacingPolicy
	queue  pacedQueue
	timer  *time.Timer

	blockedCount, peakBlockedCount atomic.Int32

	// mutex guards the remaining fields, and the queue.
	mutex sync.Mutex
	// round numbers the flushes, and sessionCount counts the sessions that wait for the next.
	round                    uint64
	sessionCount             int
	isFlushing, hasRemainder bool
	// cohorts holds those of the last flushes, indexed by round.
	cohorts [maxCohortCount]*cohort
	// timerTime is when the timer fires, or 0.
	timerTime     instant
	lastFlushTime instant
	// writeCount is a moving average of the writes per flush.
	writeCount    float64
	previousPeak  int32
	windowEndTime instant
}

func newPacer(policy pacingPolicy, queue pacedQueue) *pacer {
	p := &pacer{policy: policy, queue: queue, round: 1, windowEndTime: readClock(), lastFlushTime: readClock() - time.Hour}
	p.timer = time.AfterFunc(time.Hour, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.timerTime = 0
		p.flushIfDueLocked()
	})
	p.timer.Stop()
	return p
}

// beginWait counts a session that blocks on a paced request, until endWait.
func (p *pacer) beginWait() {
	if count := p.blockedCount.Add(1); count > p.peakBlockedCount.Load() {
		p.peakBlockedCount.Store(count)
	}
}

func (p *pacer) endWait() { p.blockedCount.Add(-1) }

// scheduleLocked makes sure that a flush follows. lastRound belongs to the calling session, so that
// it counts once per flush. The mutex is released during a flush.
func (p *pacer) scheduleLocked(lastRound *uint64) {
	if *lastRound != p.round {
		*lastRound = p.round
		p.sessionCount++
	}
	p.flushIfDueLocked()
}

// reschedule brings the next flush forward if a cohort no longer holds it back.
func (p *pacer) reschedule() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setTimerIfWaitingLocked()
}

// isWaiting reports whether a flush is needed and none is running.
func (p *pacer) isWaiting() bool { return !p.isFlushing && (p.sessionCount > 0 || p.hasRemainder) }

func (p *pacer) setTimerIfWaitingLocked() {
	if p.isWaiting() {
		now := readClock()
		p.setTimer(now, p.getDelay(now))
	}
}

func (p *pacer) flushIfDueLocked() {
	if !p.isWaiting() {
		return
	}
	now := readClock()
	p.forgetOldPeak(now)
	if delay := p.getDelay(now); delay > 0 {
		p.setTimer(now, delay)
		return
	}
	p.queue.takeQueued()
	round, isLimited := p.round, p.isLimiting(p.getInterval())
	p.round, p.sessionCount, p.isFlushing = p.round+1, 0, true
	if p.timerTime != 0 {
		p.timerTime = 0
		p.timer.Stop()
	}
	p.mutex.Unlock()
	outcome := p.queue.flush(isLimited)
	p.mutex.Lock()
	p.isFlushing, p.lastFlushTime = false, now
	p.hasRemainder, p.cohorts[round%maxCohortCount] = outcome.hasRemainder, outcome.cohort
	p.writeCount += (float64(outcome.writeCount) - p.writeCount) / 8
	// What arrived meanwhile goes to the timer even if it is due, so that no session flushes twice in a row.
	p.setTimerIfWaitingLocked()
}

// isLimiting reports whether the controller, having chosen interval, is holding the write rate down.
func (p *pacer) isLimiting(interval time.Duration) bool {
	return interval > 0 && p.policy.fixedInterval == 0
}

// setTimer makes the timer fire within delay. It rarely moves a timer that is set, since that may
// wake a thread.
func (p *pacer) setTimer(now instant, delay time.Duration) {
	if p.timerTime == 0 || now+delay < p.timerTime-minPacingInterval {
		p.timerTime = now + delay
		p.timer.Reset(delay)
	}
}

func (p *pacer) getConcurrency() int { return int(max(p.previousPeak, p.peakBlockedCount.Load())) }

// scaleByWrites returns unit times the writes of a typical flush.
func (p *pacer) scaleByWrites(unit time.Duration) time.Duration {
	return time.Duration(p.writeCount * float64(unit))
}

// getInterval returns the time between two flushes, given the sessions that are queued.
func (p *pacer) getInterval() time.Duration {
	if p.policy.fixedInterval != 0 {
		return max(p.policy.fixedInterval, 0)
	}
	concurrency := p.getConcurrency()
	interval := p.scaleByWrites(p.policy.intervalUnit) * time.Duration(concurrency)
	ceilingInterval := min(p.scaleByWrites(minIntervalPerWrite), maxWideInterval)
	switch {
	case p.sessionCount >= concurrency || interval < minPacingInterval:
		return 0
	case p.hasRemainder:
		return min(interval, ceilingInterval, p.policy.maxInterval)
	case 100*p.sessionCount >= quorumPercent*concurrency:
		return min(interval, ceilingInterval)
	default:
		return min(interval, max(p.policy.maxInterval, ceilingInterval))
	}
}

// getDelay returns how much longer the queue should wait.
func (p *pacer) getDelay(now instant) time.Duration {
	interval := p.getInterval()
	dueTime := p.lastFlushTime + interval
	if p.policy.isAligned && interval == p.policy.maxInterval {
		dueTime -= (time.Duration(processStartTime.UnixNano()) + dueTime) % interval
	}
	if p.isLimiting(interval) {
		return max(dueTime-now, p.cohorts[p.round%maxCohortCount].getHoldTime(now))
	}
	return max(dueTime-now, 0)
}

func (p *pacer) forgetOldPeak(now instant) {
	if now < p.windowEndTime {
		return
	}
	p.previousPeak = p.peakBlockedCount.Swap(p.blockedCount.Load())
	if now >= p.windowEndTime+concurrencyWindow {
		p.previousPeak = 0
	}
	p.windowEndTime = now + concurrencyWindow
}
