package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedGateway admits queries in virtual time. Each takes its turn at one server, and then waits.
type simulatedGateway struct {
	Controller
	now, serverFreeTime time.Duration
	// completions maps a time to the queries that finish then.
	completions map[time.Duration][]simulatedQuery
}

type simulatedQuery struct {
	window    int64
	startTime time.Duration
}

type simulatedLoad struct {
	duration, serviceTime, waitTime time.Duration
	// isHalfStuck makes every second query wait forever.
	isHalfStuck bool
}

const arrivalInterval = 50 * time.Microsecond

// run offers 20,000 queries a second, and returns the fraction refused and the highest latency.
func (g *simulatedGateway) run(load simulatedLoad) (refusedFraction float64, maxLatency time.Duration) {
	for end := g.now + load.duration; g.now < end; g.now += arrivalInterval {
		for _, query := range g.completions[g.now] {
			g.leave(query.window, g.now, g.now-query.startTime)
			maxLatency = max(maxLatency, g.now-query.startTime)
		}
		delete(g.completions, g.now)
		if window, err := g.enter(g.now); err != nil {
			refusedFraction += float64(arrivalInterval) / float64(load.duration)
		} else if !load.isHalfStuck || g.now/arrivalInterval%2 == 0 {
			g.serverFreeTime = max(g.serverFreeTime, g.now) + load.serviceTime
			endTime := g.serverFreeTime + load.waitTime
			g.completions[endTime] = append(g.completions[endTime], simulatedQuery{window, g.now})
		}
	}
	return refusedFraction, maxLatency
}

func newSimulatedGateway(limit int) *simulatedGateway {
	return &simulatedGateway{Controller: Controller{limit: limit}, completions: map[time.Duration][]simulatedQuery{}}
}

func TestAdmission(t *testing.T) {
	const limit = 400
	doubleLoad := simulatedLoad{duration: 3 * time.Second, serviceTime: 2 * arrivalInterval, waitTime: time.Millisecond}
	requireNoRefusal := func(g *simulatedGateway, load simulatedLoad, message string) {
		refusedFraction, _ := g.run(load)
		require.Zero(t, refusedFraction, message)
	}
	requireNoRefusal(newSimulatedGateway(0), doubleLoad, "there is no limit")
	requireNoRefusal(newSimulatedGateway(limit), simulatedLoad{duration: 4 * windowDuration, serviceTime: 2 * arrivalInterval}, "a burst is queued")
	requireNoRefusal(newSimulatedGateway(limit), simulatedLoad{duration: 5 * time.Second, waitTime: 5 * time.Millisecond, isHalfStuck: true},
		"stuck queries do not count")

	g := newSimulatedGateway(limit)
	g.run(doubleLoad)
	refusedFraction, maxLatency := g.run(doubleLoad)
	require.InDelta(t, 0.5, refusedFraction, 0.02, "the server stays busy")
	require.Less(t, maxLatency, 18*time.Millisecond)

	// This load needs six times the floor, but does not queue.
	waitingLoad := simulatedLoad{duration: 2 * time.Second, waitTime: 15 * time.Millisecond}
	g.run(waitingLoad)
	requireNoRefusal(g, waitingLoad, "the enforcement ends with the overload")
}

func TestFloorSinksForSlowQueries(t *testing.T) {
	const limit = 512
	// The server answers 2,000 queries a second, so the initial floor is a queue of 32 ms.
	load := simulatedLoad{duration: 5 * time.Second, serviceTime: 10 * arrivalInterval, waitTime: time.Millisecond}
	g := newSimulatedGateway(limit)
	for range 3 {
		g.run(load)
	}
	refusedFraction, maxLatency := g.run(load)
	require.InDelta(t, 0.9, refusedFraction, 0.005, "the server stays busy")
	require.Less(t, maxLatency, 13*time.Millisecond)

	load.waitTime = 25 * time.Millisecond
	g.run(load)
	refusedFraction, _ = g.run(load)
	require.Less(t, refusedFraction, 0.93, "a latency that no limit can lower costs a bounded part of the throughput")
}
