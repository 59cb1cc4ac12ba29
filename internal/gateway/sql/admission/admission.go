// Package admission protects the latency of a gateway from overload.
package admission

import (
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// windowDuration is the unit of measurement. An admitted query counts in its window and the next.
	windowDuration = 100 * time.Millisecond
	// overloadWindowCount is how many windows in a row must exceed the limit before it is enforced, and
	// for how many it then stays enforced after the last window with many refusals.
	overloadWindowCount = 5
	// Under overload the concurrency starts at limit / floorDivisor, to get the latency back. It then rises
	// while the latency stays within latencyTolerance of that at the floor, since latency that does not
	// grow with concurrency is waiting and not queueing.
	floorDivisor     = 8
	latencyTolerance = 1.25
	increaseFactor   = 1.15
	decreaseFactor   = 0.75
	// Slow queries queue even at that floor. So it sinks, to at least 1/maxFloorReduction of it, while their mean
	// latency exceeds targetLatency and the throughput keeps minThroughputShare of that before the enforcement.
	targetLatency      = 9 * time.Millisecond
	minThroughputShare = 0.8
	maxFloorReduction  = 8
	// Refusals prolong the enforcement only above one per refusalRatio admissions.
	refusalRatio = 8
)

var errOverloaded = sqlerror.New(pgerrcode.InsufficientResources, "the gateway is overloaded: --max-active-queries is reached").
	WithHint("Retry after a delay.")

// Controller refuses new transactions while the gateway is overloaded, so that the others keep their latency.
//
// It looks at the time to the first row, so exports and stalled clients do not count. Overload is detected
// from the queries that succeed: by Little's law, the sum of their latencies in a window gives their
// concurrency. A burst, a stall, or queries that wait for an unreachable group therefore refuse nothing.
// See journal/overload.md.
type Controller struct {
	// limit is 0 if there is none.
	limit     int
	startTime time.Time

	mutex  sync.Mutex
	window int64
	// activeCounts has the unfinished queries of the current and the previous window.
	activeCounts [2]int
	current      windowTotals
	// exceededCount is the number of consecutive windows, up to the previous one, above the limit.
	exceededCount       int
	enforcedUntilWindow int64
	enforcedLimit       float64
	// floor is the least enforcedLimit.
	floor float64
	// saturatedCount is the mean number of successes of the last windows without enforcement.
	saturatedCount float64
	// floorLatency is the lowest mean latency of a window since enforcedLimit was last at its floor.
	floorLatency float64
}

type windowTotals struct {
	admittedCount, refusedCount, succeededCount int
	latencySum                                  time.Duration
}

// NewController returns a controller that refuses a lasting load above the concurrency limit. A limit of
// zero or less refuses none.
func NewController(limit int) *Controller {
	return &Controller{limit: max(limit, 0), startTime: time.Now()}
}

// Run calls start, which runs a query that began at queryTime up to its first row, unless the query is refused.
func (c *Controller) Run(queryTime time.Time, start func() error) error {
	offset := queryTime.Sub(c.startTime)
	window, err := c.enter(offset)
	if err != nil {
		return err
	}
	err = start()
	if now := time.Since(c.startTime); err == nil {
		c.leave(window, now, now-offset)
	} else {
		c.leave(window, now, 0)
	}
	return err
}

// enter admits a query. Times are offsets from any fixed instant.
func (c *Controller) enter(now time.Duration) (window int64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceWindow(now)
	if c.window < c.enforcedUntilWindow && c.activeCounts[0]+c.activeCounts[1] > int(c.enforcedLimit) {
		c.current.refusedCount++
		return 0, errOverloaded
	}
	c.activeCounts[0]++
	c.current.admittedCount++
	return c.window, nil
}

// leave ends a query that entered in window. latency is 0 if it failed.
func (c *Controller) leave(window int64, now, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceWindow(now)
	if age := c.window - window; age < int64(len(c.activeCounts)) {
		c.activeCounts[age]--
	}
	if latency > 0 {
		c.current.succeededCount++
		c.current.latencySum += latency
	}
}

func (c *Controller) advanceWindow(now time.Duration) {
	window := int64(now / windowDuration)
	if window <= c.window {
		return
	}
	isAdjacent, totals := window == c.window+1, c.current
	if c.window < c.enforcedUntilWindow {
		c.adjustEnforcedLimit()
	} else {
		c.floor = float64(c.limit / floorDivisor)
		c.enforcedLimit = c.floor
		c.saturatedCount += (float64(totals.succeededCount) - c.saturatedCount) / 2
	}
	c.exceededCount++
	if !isAdjacent || c.limit == 0 || totals.latencySum <= time.Duration(c.limit)*windowDuration {
		c.exceededCount = 0
	}
	if c.exceededCount >= overloadWindowCount || isAdjacent && totals.refusedCount*refusalRatio > totals.admittedCount {
		c.enforcedUntilWindow = window + overloadWindowCount
	}
	c.activeCounts = [2]int{0, c.activeCounts[0]}
	if !isAdjacent {
		c.activeCounts[1] = 0
	}
	c.window, c.current = window, windowTotals{}
}

func (c *Controller) adjustEnforcedLimit() {
	// Above the limit, the queue from before the enforcement is still draining.
	if c.current.succeededCount == 0 || c.current.latencySum > time.Duration(c.limit)*windowDuration {
		return
	}
	latency := float64(c.current.latencySum) / float64(c.current.succeededCount)
	isAtFloor := c.enforcedLimit == c.floor
	if isAtFloor || latency < c.floorLatency {
		c.floorLatency = latency
	}
	if isAtFloor && c.adjustFloor(latency) {
		c.enforcedLimit = c.floor
		return
	}
	factor := increaseFactor
	if latency > latencyTolerance*c.floorLatency {
		factor = decreaseFactor
	}
	c.enforcedLimit = min(max(c.enforcedLimit*factor, c.floor), float64(c.limit))
}

// adjustFloor follows a window at the floor, and reports whether the floor is below its initial value.
func (c *Controller) adjustFloor(latency float64) (isLowered bool) {
	initialFloor, factor := float64(c.limit/floorDivisor), increaseFactor
	if latency > float64(targetLatency) && float64(c.current.succeededCount) >= minThroughputShare*c.saturatedCount {
		factor = max(float64(targetLatency)/latency, decreaseFactor)
	}
	c.floor = min(max(c.floor*factor, initialFloor/maxFloorReduction), initialFloor)
	return c.floor < initialFloor
}
