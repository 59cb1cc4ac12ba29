package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// minPacingInterval is the shortest interval that is worth a timer.
	minPacingInterval = 300 * time.Microsecond
	// minIntervalPerWrite caps a loaded pacer at 10,000 writes a second, up to maxWideInterval.
	minIntervalPerWrite = 100 * time.Microsecond
	maxWideInterval     = 10 * time.Millisecond
	// quorumPercent of the concurrent sessions, once queued, wait for the rest only to keep that cap.
	quorumPercent = 85
	// maxFlushGroupCount flushes may be crossing the network at once.
	maxFlushGroupCount = 3
	// concurrencyWindow is how long a peak of concurrency is remembered, at least.
	concurrencyWindow = 50 * time.Millisecond
)

// PacingPolicy holds the constants of one pacer.
type PacingPolicy struct {
	// IntervalUnit times the concurrency times the writes of a flush is the interval.
	IntervalUnit time.Duration
	// MaxInterval is the latency that a stage may pay for merging. Only the write ceiling exceeds it.
	MaxInterval time.Duration
	// FixedInterval, unless 0, replaces the controller. A negative one disables pacing.
	FixedInterval time.Duration
	// IsAligned puts flushes at MaxInterval on multiples of the wall clock, so that those of all
	// gateways tend to share a Raft round. Nothing but efficiency depends on the clocks.
	IsAligned bool
}

// PacedQueue is what a pacer flushes.
type PacedQueue interface {
	// TakeQueued runs under the pacer's mutex, and sets aside what the following flush sends.
	TakeQueued()
	// Flush runs without the mutex, on one goroutine at a time. If isLimited, it may leave a remainder.
	Flush(isLimited bool) FlushOutcome
}

type FlushOutcome struct {
	WriteCount int
	// hasRemainder asks for another flush.
	hasRemainder bool
	flushGroup   *flushGroup
}

// Pacer decides when a queue is flushed. A write costs about the same for one request as for a
// hundred, mostly in waking the receiver, so under load requests are held back for an interval.
//
// Waiting pays only if other sessions will arrive, so the pacer tracks the recent peak of blocked
// sessions. The interval is proportional to that peak, and ends early once nearly that many are queued.
// A lone client therefore never waits, a fixed set of clients moves in step, and an open-loop load
// raises the interval to its maximum. If the network cannot carry even that rate, the replies set the
// pace: a flush waits for the one maxFlushGroupCount before it. See journal/pacing.md.
//
// A pacer has no goroutine. The session that finds the queue due flushes it, and a timer covers the rest.
type Pacer struct {
	policy PacingPolicy
	queue  PacedQueue
	timer  *time.Timer

	blockedCount, peakBlockedCount atomic.Int32

	// mutex guards the remaining fields, and the queue.
	mutex sync.Mutex
	// round numbers the flushes, and sessionCount counts the sessions that wait for the next.
	round                    uint64
	sessionCount             int
	isFlushing, hasRemainder bool
	// flushGroups holds those of the last flushes, indexed by round.
	flushGroups [maxFlushGroupCount]*flushGroup
	// timerTime is when the timer fires, or 0.
	timerTime     monotonic.Instant
	lastFlushTime monotonic.Instant
	// writeCount is a moving average of the writes per flush.
	writeCount    float64
	previousPeak  int32
	windowEndTime monotonic.Instant
}

func NewPacer(policy PacingPolicy, queue PacedQueue) *Pacer {
	p := &Pacer{policy: policy, queue: queue, round: 1, windowEndTime: monotonic.Now(), lastFlushTime: monotonic.Now() - time.Hour}
	p.timer = time.AfterFunc(time.Hour, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.timerTime = 0
		p.flushIfDueLocked()
	})
	p.timer.Stop()
	return p
}

// BeginWait counts a session that blocks on a paced request, until EndWait.
func (p *Pacer) BeginWait() {
	if count := p.blockedCount.Add(1); count > p.peakBlockedCount.Load() {
		p.peakBlockedCount.Store(count)
	}
}

func (p *Pacer) EndWait() { p.blockedCount.Add(-1) }

// Submit calls enqueue under the mutex that guards the queue, and schedules a flush. It counts as one session.
func (p *Pacer) Submit(enqueue func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	enqueue()
	p.scheduleLocked(new(uint64))
}

// scheduleLocked makes sure that a flush follows. lastRound belongs to the calling session, so that
// it counts once per flush. The mutex is released during a flush.
func (p *Pacer) scheduleLocked(lastRound *uint64) {
	if *lastRound != p.round {
		*lastRound = p.round
		p.sessionCount++
	}
	p.flushIfDueLocked()
}

// reschedule brings the next flush forward if a flush group no longer holds it back.
func (p *Pacer) reschedule() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setTimerIfWaitingLocked()
}

// isWaiting reports whether a flush is needed and none is running.
func (p *Pacer) isWaiting() bool { return !p.isFlushing && (p.sessionCount > 0 || p.hasRemainder) }

func (p *Pacer) setTimerIfWaitingLocked() {
	if p.isWaiting() {
		now := monotonic.Now()
		p.setTimer(now, p.getDelay(now))
	}
}

func (p *Pacer) flushIfDueLocked() {
	if !p.isWaiting() {
		return
	}
	now := monotonic.Now()
	p.forgetOldPeak(now)
	if delay := p.getDelay(now); delay > 0 {
		p.setTimer(now, delay)
		return
	}
	p.queue.TakeQueued()
	round, isLimited := p.round, p.isLimiting(p.getInterval())
	p.round, p.sessionCount, p.isFlushing = p.round+1, 0, true
	if p.timerTime != 0 {
		p.timerTime = 0
		p.timer.Stop()
	}
	p.mutex.Unlock()
	outcome := p.queue.Flush(isLimited)
	p.mutex.Lock()
	p.isFlushing, p.lastFlushTime = false, now
	p.hasRemainder, p.flushGroups[round%maxFlushGroupCount] = outcome.hasRemainder, outcome.flushGroup
	p.writeCount += (float64(outcome.WriteCount) - p.writeCount) / 8
	// What arrived meanwhile goes to the timer even if it is due, so that no session flushes twice in a row.
	p.setTimerIfWaitingLocked()
}

// isLimiting reports whether the controller, having chosen interval, is holding the write rate down.
func (p *Pacer) isLimiting(interval time.Duration) bool {
	return interval > 0 && p.policy.FixedInterval == 0
}

// setTimer makes the timer fire within delay. It rarely moves a timer that is set, since that may
// wake a thread.
func (p *Pacer) setTimer(now monotonic.Instant, delay time.Duration) {
	if p.timerTime == 0 || now+delay < p.timerTime-minPacingInterval {
		p.timerTime = now + delay
		p.timer.Reset(delay)
	}
}

func (p *Pacer) getConcurrency() int { return int(max(p.previousPeak, p.peakBlockedCount.Load())) }

// scaleByWrites returns unit times the writes of a typical flush.
func (p *Pacer) scaleByWrites(unit time.Duration) time.Duration {
	return time.Duration(p.writeCount * float64(unit))
}

// getInterval returns the time between two flushes, given the sessions that are queued.
func (p *Pacer) getInterval() time.Duration {
	if p.policy.FixedInterval != 0 {
		return max(p.policy.FixedInterval, 0)
	}
	concurrency := p.getConcurrency()
	interval := p.scaleByWrites(p.policy.IntervalUnit) * time.Duration(concurrency)
	ceilingInterval := min(p.scaleByWrites(minIntervalPerWrite), maxWideInterval)
	switch {
	case p.sessionCount >= concurrency || interval < minPacingInterval:
		return 0
	case p.hasRemainder:
		return min(interval, ceilingInterval, p.policy.MaxInterval)
	case 100*p.sessionCount >= quorumPercent*concurrency:
		return min(interval, ceilingInterval)
	default:
		return min(interval, max(p.policy.MaxInterval, ceilingInterval))
	}
}

// getDelay returns how much longer the queue should wait.
func (p *Pacer) getDelay(now monotonic.Instant) time.Duration {
	interval := p.getInterval()
	dueTime := p.lastFlushTime + interval
	if p.policy.IsAligned && interval == p.policy.MaxInterval {
		dueTime -= time.Duration(monotonic.ToWallTime(dueTime).UnixNano()) % interval
	}
	if p.isLimiting(interval) {
		return max(dueTime-now, p.flushGroups[p.round%maxFlushGroupCount].getHoldTime(now))
	}
	return max(dueTime-now, 0)
}

func (p *Pacer) forgetOldPeak(now monotonic.Instant) {
	if now < p.windowEndTime {
		return
	}
	p.previousPeak = p.peakBlockedCount.Swap(p.blockedCount.Load())
	if now >= p.windowEndTime+concurrencyWindow {
		p.previousPeak = 0
	}
	p.windowEndTime = now + concurrencyWindow
}
