package fleetmodel

import (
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
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t, reducedSize)
		time.Sleep(500 * time.Millisecond)
		test(t, f)
	})
}

func TestSaturatedStoreDelaysFewPages(t *testing.T) {
	runOnWarmFleet(t, func(t *testing.T, f *fleet) {
		f.mutex.Lock()
		f.stores[0].costFactor = 8
		f.mutex.Unlock()
		result := f.measure(3 * time.Second)
		require.Less(t, result.overallPageTail, queryShapes[pageShapeIndex].limit, result)
		require.Less(t, result.firstStoreShare, 0.4, result)
	})
}

func TestIsolatedStoreCostsLittleAndReturnsGradually(t *testing.T) {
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
	runOnWarmFleet(t, func(t *testing.T, f *fleet) {
		f.isolateStores(time.Minute, func(index int) bool { return index%zoneCount == 0 })
		result := f.measure(2 * time.Second)
		require.Less(t, result.lateSeconds, 0.1, result)
		require.Less(t, result.repetitionRate, 2.0, result)
		require.Less(t, result.coverSize, f.storeCount/2, result)
		require.InEpsilon(t, result.keyCountsByZone[1], result.keyCountsByZone[2], 0.1)
	})
}

func TestStallsSendNoPageBackToALostZone(t *testing.T) {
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
	const stallDuration = 150 * time.Millisecond
	runOnWarmFleet(t, func(t *testing.T, f *fleet) {
		f.mutex.Lock()
		for index := range 48 {
			stalled := f.gateways[index%f.gatewayCount]
			f.schedule(f.now+time.Duration(index)*stallDuration/2, func() { stalled.busyUntil = max(stalled.busyUntil, f.now) + stallDuration })
		}
		f.mutex.Unlock()
		result := f.measure(3 * time.Second)
		require.Less(t, result.coverSize, f.storeCount/2, result)
	})
}
