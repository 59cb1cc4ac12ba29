package dispatch

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// Writes may take 1/writeTimeDivisor of the cores, which are counted within minCoreCount and writeTimeDivisor,
	// since one goroutine flushes at a time. Their replies and the stores cost several times more.
	writeTimeDivisor, minCoreCount = 16, 4
	// A flush fills the network's queue up to targetQueuedWrites. Much of that delay can be the machines' and not the
	// gateway's doing, so the limit then falls only by 1/congestionDivisor per further write, down to minWriteLimit.
	targetQueuedWrites = 64
	congestionDivisor  = 4
	minWriteLimit      = 4
	// An exchange costs a store as much as eight keys, so a long service time asks for fewer (journal/fleet-tail.md).
	// Writes are then 1/serviceTimeDivisor of it apart, and flushes that leave no remainder serviceTimeFactor times it.
	serviceTimeDivisor, maxServiceSpacing = 10, 100 * time.Microsecond
	serviceTimeFactor, maxServiceInterval = 3, 4 * time.Millisecond
	// medianStepDivisor sets the relative step of a runningMedian.
	medianStepDivisor = 32
)

// runningMedian follows the median of a series by one small step per sample, so outliers barely move it.
// Concurrent samples may overwrite each other.
type runningMedian struct{ nanoseconds atomic.Int64 }

func (m *runningMedian) get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

func (m *runningMedian) addSample(sample time.Duration) {
	current := m.get()
	step := current/medianStepDivisor + 250*time.Nanosecond
	m.nanoseconds.Store(int64(min(max(sample, current-step), current+step)))
}

// writeLimiter sizes the flushes of a loaded gateway, by what a write costs on this machine and this network.
//
// The CPU allows a rate. The network allows a window: a write counts as queued from the time at which its
// reply would have come over an empty path until it does come. So distance lowers nothing, and on a link
// that cannot carry the rate, the replies set the pace.
type writeLimiter struct {
	// writeTime is the duration of the system call, and serviceTime the part of a round trip that stores report as theirs.
	writeTime, serviceTime runningMedian
	coreCount              int
	// unanswered belongs to the flush.
	unanswered []sentWrite
}

type sentWrite struct {
	connection *StoreConnection
	firstID    uint64
}

// getSpacing returns the least mean time between two writes.
func (l *writeLimiter) getSpacing() time.Duration {
	coreCount := min(max(l.coreCount, minCoreCount), writeTimeDivisor)
	return max(l.writeTime.get()*writeTimeDivisor/time.Duration(coreCount), time.Microsecond)
}

func (l *writeLimiter) recordWrite(write sentWrite, duration time.Duration) {
	l.unanswered = append(l.unanswered, write)
	l.writeTime.addSample(duration)
}

// countQueuedWrites also forgets the writes that were answered, or whose store is to blame.
func (l *writeLimiter) countQueuedWrites() (count int) {
	maxSendTime := monotonic.Now() - l.serviceTime.get()
	l.unanswered = slices.DeleteFunc(l.unanswered, func(write sentWrite) bool {
		s := write.connection
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if write.firstID < max(s.pending.firstID, s.answeredIDLimit) || write.firstID == s.pending.nextID || s.store.Health.Load() != route.Healthy {
			return true
		}
		if s.minNetworkTime > 0 && s.pending.get(write.firstID).sendTime+s.minNetworkTime < maxSendTime {
			count++
		}
		return false
	})
	return count
}

// getWriteLimit returns the number of writes for a flush with budget, the argument of PacedQueue.Flush.
func (l *writeLimiter) getWriteLimit(budget time.Duration) int {
	queuedCount := l.countQueuedWrites()
	networkLimit := max(targetQueuedWrites-queuedCount, (2*targetQueuedWrites-queuedCount)/congestionDivisor)
	cpuLimit := int(budget / max(l.getSpacing(), min(l.serviceTime.get()/serviceTimeDivisor, maxServiceSpacing)))
	if budget == unlimitedBudget {
		return math.MaxInt
	}
	if networkLimit < min(cpuLimit, targetQueuedWrites/2) {
		congestedFlushes.Inc()
	}
	return max(min(networkLimit, cpuLimit), minWriteLimit)
}

func (l *writeLimiter) describeFlush(writeCount int, hasRemainder bool) FlushOutcome {
	count := time.Duration(writeCount)
	outcome := FlushOutcome{Cost: count * l.writeTime.get(), Spacing: count * l.getSpacing(), hasRemainder: hasRemainder}
	if !hasRemainder {
		outcome.maxInterval = min(serviceTimeFactor*l.serviceTime.get(), maxServiceInterval)
	}
	return outcome
}
