package session

import (
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// admissionWindow is the unit of measurement. An admitted query counts in its window and the next.
	admissionWindow = 100 * time.Millisecond
	// overloadWindowCount is how many windows in a row must exceed the limit before it is enforced, and
	// for how many it then stays enforced after the last window with many refusals.
	overloadWindowCount = 5
	// Under overload the concurrency starts at limit / floorDivisor, to get the latency back. It then rises
	// while the latency stays within latencyTolerance of that at the floor, since latency that does not
	// grow with concurrency is waiting and not queueing.
	floorDivisor     = 4
	latencyTolerance = 1.4
	increaseFactor   = 1.15
	decreaseFactor   = 0.75
	// Refusals prolong the enforcement only above one per refusalRatio admissions.
	refusalRatio = 8
)

var errOverloaded = sqlerror.New(pgerrcode.InsufficientResources, "the gateway is overloaded: --max-active-queries is reached").
	WithHint("Retry after a delay.")

// admission refuses new transactions while the gateway is overloaded, so that the others keep their latency.
//
// It looks at the time to the first row, so exports and stalled clients do not count. Overload is detected
// from the queries that succeed: by Little's law, the sum of their latencies in a window gives their
// concurrency. A burst, a stall, or queries that wait for an unreachable group therefore refuse nothing.
// See journal/overload.md.
type admission struct {
	// limit is 0 if there is none.
	limit int

	mutex  sync.Mutex
	window int64
	// activeCounts has the unfinished queries of the current and the previous window.
	activeCounts [2]int
	current      windowTotals
	// exceededCount is the number of consecutive windows, up to the previous one, above the limit.
	exceededCount       int
	enforcedUntilWindow int64
	enforcedLimit       float64
	// floorLatency is the lowest mean latency of a window since enforcedLimit was last at its floor.
	floorLatency float64
}

type windowTotals struct {
	admittedCount, refusedCount, succeededCount int
	latencySum                                  time.Duration
}

// enter admits a query. Times are offsets from any fixed instant.
func (a *admission) enter(now time.Duration) (window int64, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.advanceWindow(now); a.window < a.enforcedUntilWindow && a.activeCounts[0]+a.activeCounts[1] > int(a.enforcedLimit) {
		a.current.refusedCount++
		return 0, errOverloaded
	}
	a.activeCounts[0]++
	a.current.admittedCount++
	return a.window, nil
}

// leave ends a query that entered in window. latency is 0 if it failed.
func (a *admission) leave(window int64, now, latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.advanceWindow(now)
	if age := a.window - window; age < int64(len(a.activeCounts)) {
		a.activeCounts[age]--
	}
	if latency > 0 {
		a.current.succeededCount++
		a.current.latencySum += latency
	}
}

func (a *admission) advanceWindow(now time.Duration) {
	window := int64(now / admissionWindow)
	if window <= a.window {
		return
	}
	isAdjacent, totals := window == a.window+1, a.current
	if a.window < a.enforcedUntilWindow {
		a.adjustEnforcedLimit()
	} else {
		a.enforcedLimit = float64(a.limit / floorDivisor)
	}
	if a.exceededCount++; !isAdjacent || a.limit == 0 || totals.latencySum <= time.Duration(a.limit)*admissionWindow {
		a.exceededCount = 0
	}
	if a.exceededCount >= overloadWindowCount || isAdjacent && totals.refusedCount*refusalRatio > totals.admittedCount {
		a.enforcedUntilWindow = window + overloadWindowCount
	}
	if a.activeCounts = [2]int{0, a.activeCounts[0]}; !isAdjacent {
		a.activeCounts[1] = 0
	}
	a.window, a.current = window, windowTotals{}
}

func (a *admission) adjustEnforcedLimit() {
	// Above the limit, the queue from before the enforcement is still draining.
	if a.current.succeededCount == 0 || a.current.latencySum > time.Duration(a.limit)*admissionWindow {
		return
	}
	floor, latency := float64(a.limit/floorDivisor), float64(a.current.latencySum)/float64(a.current.succeededCount)
	if a.enforcedLimit == floor || latency < a.floorLatency {
		a.floorLatency = latency
	}
	factor := increaseFactor
	if latency > latencyTolerance*a.floorLatency {
		factor = decreaseFactor
	}
	a.enforcedLimit = min(max(a.enforcedLimit*factor, floor), float64(a.limit))
}

// startAdmittedPortal is startPortal under admission control, which applies to a transaction's first query.
func (s *Session) startAdmittedPortal(p *portal, isLast bool) error {
	if s.transaction.isSnapshotUsed || !p.prepared.isQuery {
		return s.startPortal(p, isLast)
	}
	engine := s.engine
	startTime := s.activity.startTime.Sub(engine.startTime)
	window, err := engine.admission.enter(startTime)
	if err != nil {
		p.result = result{}
		return err
	}
	err = s.startPortal(p, isLast)
	if now := time.Since(engine.startTime); err == nil {
		engine.admission.leave(window, now, now-startTime)
	} else {
		engine.admission.leave(window, now, 0)
	}
	return err
}
