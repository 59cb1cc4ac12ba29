package fleetmodel

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// tickInterval is the resolution of the clock. The goroutines that one tick wakes run in parallel.
const tickInterval = 100 * time.Microsecond

// clock runs events in order of time. Its mutex guards the whole model.
type clock struct {
	mutex  sync.Mutex
	now    time.Duration
	events map[time.Duration][]func()
	random *rand.Rand
}

func (c *clock) schedule(dueTime time.Duration, event func()) {
	tick := max(dueTime.Round(tickInterval), c.now+tickInterval)
	c.events[tick] = append(c.events[tick], event)
}

// schedulePoisson runs event at random times, ratePerSecond times a second on average.
func (c *clock) schedulePoisson(ratePerSecond float64, event func()) {
	nextTime := c.now
	var runDueEvents func()
	runDueEvents = func() {
		for ; nextTime <= c.now; nextTime += time.Duration(c.random.ExpFloat64() / ratePerSecond * float64(time.Second)) {
			event()
		}
		c.schedule(nextTime, runDueEvents)
	}
	c.schedule(nextTime, runDueEvents)
}

func (c *clock) run(ctx context.Context) {
	for range wait.Tick(ctx, tickInterval) {
		c.mutex.Lock()
		c.now += tickInterval
		for _, event := range c.events[c.now] {
			event()
		}
		delete(c.events, c.now)
		c.mutex.Unlock()
	}
}

const (
	// A machine's speed changes by a log-normal factor with speedNoise every speedInterval.
	speedInterval = 100 * time.Millisecond
	speedNoise    = 0.12
	// A stall takes minStallTime and an exponential time with mean meanStallExcess.
	minStallTime, meanStallExcess = time.Millisecond, 2 * time.Millisecond
	longStallFactor               = 4
)

type stallProfile struct {
	// rate is per second of work.
	rate float64
	// longFraction of the stalls take longStallFactor times as long.
	longFraction float64
}

var storeStalls, gatewayStalls = stallProfile{rate: 9, longFraction: 0.125}, stallProfile{rate: 35}

// machine is one core that works in order of arrival.
type machine struct {
	*clock
	// costFactor is 1 on the median machine.
	costFactor float64
	stalls     stallProfile

	currentFactor        float64
	nextSpeedChangeTime  time.Duration
	busyUntil, totalWork time.Duration
	// isolatedUntil holds back all frames that are sent to the machine, as TCP does during a partition.
	isolatedUntil time.Duration
}

// addWork returns the time at which work of cost on the median machine ends.
func (m *machine) addWork(cost time.Duration) time.Duration {
	if m.now >= m.nextSpeedChangeTime {
		m.currentFactor = m.costFactor * math.Exp(speedNoise*m.random.NormFloat64())
		m.nextSpeedChangeTime = m.now + speedInterval
	}
	work := time.Duration(float64(cost) * m.currentFactor)
	if m.random.Float64() < m.stalls.rate*work.Seconds() {
		stallTime := minStallTime + time.Duration(m.random.ExpFloat64()*float64(meanStallExcess))
		if m.random.Float64() < m.stalls.longFraction {
			stallTime *= longStallFactor
		}
		work += stallTime
	}
	m.totalWork += work
	m.busyUntil = max(m.busyUntil, m.now) + work
	return m.busyUntil
}
