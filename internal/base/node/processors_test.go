package node

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// offerLoad offers demand cores of work for duration, of which the process gets at most share per processor. It
// returns the number of samples in which that was too little.
func offerLoad(controller *processorController, duration time.Duration, demand, share float64) (saturatedCount int) {
	for range duration / processorSampleInterval {
		load := processorLoad{duration: processorSampleInterval, busyCoreCount: min(demand, share*float64(controller.count))}
		// Sakasegawa's approximation of the wait in an M/M/c queue.
		count := float64(controller.count)
		utilization := min(load.busyCoreCount/(share*count), 0.99)
		load.runTime = 100 * time.Microsecond
		load.schedulingDelay = time.Duration(float64(load.runTime) * math.Pow(utilization, math.Sqrt(2*count+2)-1) / (count * (1 - utilization)))
		if load.busyCoreCount < demand {
			load.schedulingDelay = 10 * time.Millisecond
			saturatedCount++
		}
		controller.update(load)
	}
	return saturatedCount
}

func TestProcessorCountFollowsDemand(t *testing.T) {
	controller := newProcessorController(1, 32)
	offerLoad(controller, minShrinkDelay-processorSampleInterval, 0, 1)
	require.Equal(t, 32, controller.count)
	offerLoad(controller, processorSampleInterval, 0, 1)
	require.Equal(t, 1, controller.count)
	offerLoad(controller, 5*processorSampleInterval, 100, 1)
	require.Equal(t, 32, controller.count)
	offerLoad(controller, time.Second, 5, 1)
	require.Equal(t, 6, controller.count)
	offerLoad(controller, time.Second, 0, 1)
	offerLoad(controller, 4*processorSampleInterval, 5, 0.5)
	require.GreaterOrEqual(t, controller.count, 10, "a machine that withholds cores must not look idle")
}

// A closed loop keeps any number of processors nearly busy. The loads were measured with 64 clients of a gateway.
func TestProcessorsThatOnlyLookBusyAreReleased(t *testing.T) {
	busyCoreCounts := []float64{1: 1, 2, 2.95, 3.9, 4.7, 5.4, 5.7, 5.9}
	delayMicroseconds := []time.Duration{1: 900, 400, 226, 172, 134, 112, 105, 100}
	for _, initialCount := range []int{1, 8} {
		controller := newProcessorController(1, 8)
		controller.count = initialCount
		for sample := range 200 {
			controller.update(processorLoad{
				duration: processorSampleInterval, busyCoreCount: busyCoreCounts[controller.count],
				schedulingDelay: delayMicroseconds[controller.count] * time.Microsecond, runTime: 32 * time.Microsecond,
			})
			if sample >= 20 {
				require.Equal(t, 5, controller.count, "sample %d from %d processors", sample, initialCount)
			}
		}
	}
}

func TestLongTasksOnAllProcessorsAddOne(t *testing.T) {
	controller := newProcessorController(1, 8)
	controller.count = 5
	require.Equal(t, 6, controller.update(processorLoad{duration: processorSampleInterval, busyCoreCount: 5, runTime: 10 * time.Millisecond}))
}

func TestProcessorCountKeepsItsMinimum(t *testing.T) {
	controller := newProcessorController(2, 8)
	offerLoad(controller, time.Minute, 0, 1)
	require.Equal(t, 2, controller.count)
}

func TestRecurringBurstsRarelyLackProcessors(t *testing.T) {
	const duration = 10 * time.Minute
	for _, period := range []time.Duration{400 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second, 30 * time.Second} {
		controller, saturatedCount := newProcessorController(1, 4), 0
		for range duration / period {
			offerLoad(controller, period, 0.2, 1)
			saturatedCount += offerLoad(controller, 2*processorSampleInterval, 1.2, 1)
		}
		require.Less(t, saturatedCount, int(duration/processorSampleInterval/100), "period %s", period)
		offerLoad(controller, 3*maxShrinkDelay, 0.2, 1)
		require.Equal(t, 1, controller.count, "period %s", period)
		require.Equal(t, minShrinkDelay, controller.shrinkDelay, "period %s", period)
	}
}

func TestRuntimeFollowsTheController(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	machine.SetProcessorLimit(2)
	defer machine.SetProcessorLimit(0)
	coreCount := machine.GetCoreCount()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tasks.Go(func() { adaptProcessorCount(ctx, 1) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, coreCount, machine.GetCoreCount())
	for range 4 {
		tasks.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 2 }, time.Minute, 10*time.Millisecond)
}

func TestBulkProcessorsOutlastTheirRequestByASecond(t *testing.T) {
	var bulk bulkProcessors
	load := processorLoad{duration: spareProcessorDuration / 2}
	actual := []int{bulk.update(load, false), bulk.update(load, true), bulk.update(load, false), bulk.update(load, false)}
	require.Equal(t, []int{0, bulkProcessorCount, bulkProcessorCount, 0}, actual)
}
