package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// maxPacingInterval is the latency that a request may pay for sharing a flush.
	maxPacingInterval = 2 * time.Millisecond
	// minPacingInterval is the shortest interval that is worth a timer.
	minPacingInterval = 500 * time.Microsecond
	// Beyond maxIntervalPerConnection, a longer interval saves little. An open loop would still reach maxPacingInterval,
	// since the sessions that the pacer holds count as concurrent.
	maxIntervalPerConnection = 3 * writeCost
	// quorumPercent of the concurrent sessions, once queued, wait for the rest only to keep the spacing.
	quorumPercent = 85
	// maxHeldPercent of the active sessions are flushed at once, if that costs each at most maxCostPerSession.
	maxHeldPercent    = 25
	maxCostPerSession = writeCost / 2
	// concurrencyWindow is how long a peak of concurrency and an active session are remembered, at least.
	concurrencyWindow = 50 * time.Millisecond
	// outcomeSmoothing is the inverse of the weight of the last flush.
	outcomeSmoothing = 8
	unlimitedBudget  = time.Hour
)

// pacedQueue is what a pacer flushes.
type pacedQueue interface {
	// takeQueued runs under the pacer's mutex, and sets aside what the following flush sends.
	takeQueued()
	// flush runs without the mutex, on one goroutine at a time. It may leave a remainder, to keep its spacing within budget.
	flush(budget time.Duration) flushOutcome
}

// flushOutcome describes one flush.
type flushOutcome struct {
	// cost is the CPU time of the writes, and spacing the time that the rate limit allots to them.
	cost, spacing time.Duration
	// hasRemainder asks for another flush.
	hasRemainder bool
	// isRotating asks for small flushes at half the interval, which queue less in the link.
	isRotating bool
	// connectionCount is the number of connections that a flush can write to, or 0 if that is unknown.
	connectionCount int
}

// pacer decides when a queue is flushed, and how much of it. A write costs about the same for one request
// as for a hundred, mostly in waking the receiver, so under load requests are held back for an interval.
//
// Waiting pays only if other sessions will arrive, so the pacer tracks the recent peak of blocked sessions.
// The interval is what their separate flushes would cost, and ends early once nearly all of them are queued.
// A lone client therefore never waits, and an open-loop load raises the interval to its maximum. A flush that has
// waited gets the time since the last one as its budget, which holds the rate of writes below a ceiling.
//
// By Little's law, a closed loop loses as large a share of its throughput as the share of its sessions that is held.
// So the interval also ends once the queue has maxHeldPercent of the sessions that were recently active.
// See journal/decisions/pacing.md and journal/decisions/read-cover.md.
//
// A pacer has no goroutine. The session that finds the queue due flushes it, and a timer covers the rest.
type pacer struct {
	// fixedInterval, unless 0, replaces the controller. A negative one disables pacing.
	fixedInterval time.Duration
	queue         pacedQueue
	timer         *time.Timer

	blockedCount, peakBlockedCount atomic.Int32

	// mutex guards the remaining fields, and the queue.
	mutex sync.Mutex
	// round numbers the flushes, and sessionCount counts the sessions that wait for the next.
	round                uint64
	sessionCount         int
	isFlushing, isUrgent bool
	lastOutcome          flushOutcome
	// timerTime is when the timer fires, or 0.
	timerTime     monotonic.Instant
	lastFlushTime monotonic.Instant
	// cost and spacing are moving averages over the flushes.
	cost, spacing time.Duration
	previousPeak  int32
	windowEndTime monotonic.Instant
	// activeCount sessions have been queued since windowStartRound, and previousActiveCount in the window before.
	activeCount, previousActiveCount int
	windowStartRound                 uint64
}

func newPacer(fixedInterval time.Duration, queue pacedQueue) *pacer {
	p := &pacer{
		fixedInterval: fixedInterval, queue: queue, round: 1, windowStartRound: 1,
		windowEndTime: monotonic.Now(), lastFlushTime: monotonic.Now() - time.Hour,
	}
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
	if *lastRound < p.windowStartRound {
		p.activeCount++
	}
	if *lastRound != p.round {
		*lastRound = p.round
		p.sessionCount++
	}
	p.flushIfDueLocked()
}

// flushUrgently ends the interval early, unless that is fixed or the stores are taking turns.
func (p *pacer) flushUrgently() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isUrgent = p.fixedInterval == 0 && !p.lastOutcome.isRotating
	p.scheduleLocked(new(uint64))
}

// isWaiting reports whether a flush is needed and none is running.
func (p *pacer) isWaiting() bool {
	return !p.isFlushing && (p.sessionCount > 0 || p.lastOutcome.hasRemainder)
}

func (p *pacer) flushIfDueLocked() {
	if !p.isWaiting() {
		return
	}
	now := monotonic.Now()
	p.advanceWindow(now)
	if p.getDelay(now) == 0 {
		p.flushLocked(now)
		now = monotonic.Now()
	}
	// What arrived meanwhile goes to the timer even if it is due, so that no session flushes twice in a row.
	if p.isWaiting() {
		p.setTimer(now, p.getDelay(now))
	}
}

func (p *pacer) flushLocked(now monotonic.Instant) {
	budget := unlimitedBudget
	if p.getInterval() > 0 && p.fixedInterval == 0 {
		budget = min(now-p.lastFlushTime, 2*maxPacingInterval)
	}
	p.queue.takeQueued()
	p.round++
	p.sessionCount, p.isUrgent = 0, false
	p.lastFlushTime = now
	if p.timerTime != 0 {
		p.timerTime = 0
		p.timer.Stop()
	}
	p.isFlushing = true
	p.mutex.Unlock()
	outcome := p.queue.flush(budget)
	p.mutex.Lock()
	p.isFlushing = false
	p.lastOutcome = outcome
	p.cost += (outcome.cost - p.cost) / outcomeSmoothing
	p.spacing += (outcome.spacing - p.spacing) / outcomeSmoothing
}

// setTimer makes the timer fire within delay. It rarely moves a timer that is set, since that may
// wake a thread.
func (p *pacer) setTimer(now monotonic.Instant, delay time.Duration) {
	if p.timerTime == 0 || now+delay < p.timerTime-minPacingInterval {
		p.timerTime = now + delay
		p.timer.Reset(delay)
	}
}

// getInterval returns the time between two flushes, given the sessions that are queued.
func (p *pacer) getInterval() time.Duration {
	concurrency := int(max(p.previousPeak, p.peakBlockedCount.Load()))
	interval := min(time.Duration(concurrency)*p.cost, maxPacingInterval)
	if count := p.lastOutcome.connectionCount; count > 0 {
		interval = min(interval, max(time.Duration(count)*maxIntervalPerConnection, minPacingInterval, p.spacing))
	}
	switch {
	case p.fixedInterval != 0:
		return max(p.fixedInterval, 0)
	case p.sessionCount >= concurrency || interval < minPacingInterval:
		return 0
	case p.lastOutcome.isRotating:
		return interval / 2
	case p.isLimitingThroughput():
		return 0
	case 100*p.sessionCount >= quorumPercent*concurrency:
		return min(interval, p.spacing)
	default:
		return interval
	}
}

// isLimitingThroughput reports whether holding the queued sessions would cost more throughput than it saves CPU time.
func (p *pacer) isLimitingThroughput() bool {
	return 100*p.sessionCount >= maxHeldPercent*max(p.activeCount, p.previousActiveCount) &&
		p.cost <= time.Duration(p.sessionCount)*maxCostPerSession
}

// getDelay returns how much longer the queue should wait.
func (p *pacer) getDelay(now monotonic.Instant) time.Duration {
	if p.isUrgent {
		return 0
	}
	return max(p.lastFlushTime+p.getInterval()-now, 0)
}

func (p *pacer) advanceWindow(now monotonic.Instant) {
	if now < p.windowEndTime {
		return
	}
	p.previousPeak = p.peakBlockedCount.Swap(p.blockedCount.Load())
	p.previousActiveCount = p.activeCount
	p.activeCount, p.windowStartRound = p.sessionCount, p.round
	if now >= p.windowEndTime+concurrencyWindow {
		p.previousPeak, p.previousActiveCount = 0, 0
	}
	p.windowEndTime = now + concurrencyWindow
}
