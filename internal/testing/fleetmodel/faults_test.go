package fleetmodel

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// reducedSize has enough stores for a rotation, and enough capacity for the loss of a zone.
var reducedSize = settings{
	seed: 1, storeCount: 96, gatewayCount: 6, copysetsPerStore: 4, queryRate: 400,
	keyCost: 200 * time.Microsecond, frameCost: fullSize.frameCost, wakeCost: fullSize.wakeCost,
}

func runOnWarmFleet(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t, reducedSize)
		time.Sleep(500 * time.Millisecond)
		test(t, f)
	})
}

// measureRepeatedly returns a report of each of runCount fleets. The seed fixes neither the order of goroutines nor the gateways' random
// choices. So where single runs reach a limit by chance, a lower one applies to the mean (journal/bugs/fleet-model-medians-hide-regressions.md).
func measureRepeatedly(t *testing.T, runCount int, runScenario func(*fleet) report) []report {
	results := make([]report, runCount)
	for index := range results {
		runOnWarmFleet(t, func(_ *testing.T, f *fleet) { results[index] = runScenario(f) })
		t.Log(results[index])
	}
	return results
}

func getMean(results []report, getValue func(report) float64) (mean float64) {
	for _, result := range results {
		mean += getValue(result) / float64(len(results))
	}
	return mean
}

func TestSaturatedStoreDelaysFewPages(t *testing.T) {
	t.Parallel()
	results := measureRepeatedly(t, 5, func(f *fleet) report {
		f.mutex.Lock()
		f.stores[0].costFactor = 8
		f.mutex.Unlock()
		return f.measure(3 * time.Second)
	})
	require.Less(t, getMean(results, func(r report) float64 { return r.overallPageTail.Seconds() }), 0.9*queryShapes[pageShapeIndex].limit.Seconds())
	for _, result := range results {
		require.Less(t, result.firstStoreShare, 0.4)
	}
}

func TestIsolatedStoreCostsLittleAndReturnsGradually(t *testing.T) {
	t.Parallel()
	runOnWarmFleet(t, func(t *testing.T, f *fleet) {
		f.isolateStores(500*time.Millisecond, func(index int) bool { return index == 0 })
		result := f.measure(1500 * time.Millisecond)
		require.Less(t, result.lateSeconds, 0.03, result)
		require.Less(t, result.firstStoreShare, 0.1, result)
		time.Sleep(4 * time.Second)
		require.Greater(t, f.measure(500*time.Millisecond).firstStoreShare, 0.4)
	})
}

func TestGatewaysOfALostZoneMoveAtOnceAndEvenly(t *testing.T) {
	t.Parallel()
	results := measureRepeatedly(t, 5, func(f *fleet) report {
		f.isolateStores(time.Minute, func(index int) bool { return index%zoneCount == 0 })
		return f.measure(2 * time.Second)
	})
	for _, result := range results {
		require.Less(t, result.lateSeconds, 0.1)
		require.Less(t, result.repetitionRate, 2.0)
		require.Less(t, result.coverSize, reducedSize.storeCount/2)
	}
	require.Less(t, getMean(results, func(r report) float64 {
		return math.Abs(float64(r.keyCountsByZone[2])/float64(r.keyCountsByZone[1]) - 1)
	}), 0.075)
}

func TestStallsSendNoPageBackToALostZone(t *testing.T) {
	t.Parallel()
	runOnWarmFleet(t, func(t *testing.T, f *fleet) {
		f.isolateStores(time.Second, func(index int) bool { return index%zoneCount == 0 })
		for range 3 {
			time.Sleep(100 * time.Millisecond)
			// The first twelve stores share their groups, so these have no replica that answers.
			f.isolateStores(60*time.Millisecond, func(index int) bool { return index%zoneCount != 0 && index < 12 })
		}
		result := f.measure(time.Second)
		require.Less(t, result.maxPageLatency, 400*time.Millisecond, result)
	})
}

func TestStalledGatewaysStayInTheirZone(t *testing.T) {
	t.Parallel()
	const stallDuration = 150 * time.Millisecond
	results := measureRepeatedly(t, 10, func(f *fleet) report {
		f.mutex.Lock()
		for index := range 48 {
			stalled := f.gateways[index%f.gatewayCount]
			f.schedule(f.now+time.Duration(index)*stallDuration/2, func() { stalled.busyUntil = max(stalled.busyUntil, f.now) + stallDuration })
		}
		f.mutex.Unlock()
		return f.measure(3 * time.Second)
	})
	require.Less(t, getMean(results, func(r report) float64 { return float64(r.coverSize) }), 45.0)
}
