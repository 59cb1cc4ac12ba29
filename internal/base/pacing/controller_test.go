package pacing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runTask works for duration beside one page per millisecond, unless getLatency is nil. That gets the controller's share.
// It returns the part of the time for which the task has worked.
func runTask(c *Controller, isUrgent bool, duration time.Duration, getLatency func(share float64) time.Duration) float64 {
	startTime := time.Now()
	var pages sync.WaitGroup
	defer pages.Wait()
	pages.Go(func() {
		for ; getLatency != nil && time.Since(startTime) < duration; time.Sleep(time.Millisecond) {
			c.RecordLatency(Page, getLatency(c.GetStatus().Share))
		}
	})
	task, workTime := c.NewTask(), time.Duration(0)
	for task.IsUrgent = isUrgent; time.Since(startTime) < duration; task.PauseIfDue() {
		time.Sleep(timeSlice)
		workTime += timeSlice
	}
	return workTime.Seconds() / duration.Seconds()
}

func newStepLatency(spareShare float64) func(float64) time.Duration {
	return func(share float64) time.Duration {
		if share > spareShare && share < 2*maxSharePerCore {
			return 20 * targetLatencies[Page]
		}
		return targetLatencies[Page] / 10
	}
}

func TestShareFollowsWhatPagesCanSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(2)
		require.InDelta(t, 1, runTask(c, false, time.Second, nil), 0.01, "without pages")
		for _, spareShare := range []float64{0.6, 0.9, 0.5} {
			runTask(c, false, 3*time.Second, newStepLatency(spareShare))
			require.InEpsilon(t, 0.93*spareShare, runTask(c, false, 5*time.Second, newStepLatency(spareShare)), 0.07)
		}
		time.Sleep(foregroundTimeout)
		runTask(c, false, foregroundTimeout, nil)
		require.InDelta(t, 1, runTask(c, false, time.Second, nil), 0.01, "after the pages")
	})
}

func TestShareIsLowerOnlyAroundLargeWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(2)
		c.RecordLargeWork()
		runTask(c, false, 2*time.Second, newStepLatency(0))
		require.InEpsilon(t, 2*largeWorkPolicy.minShare, runTask(c, false, 2*time.Second, newStepLatency(0)), 0.05)
		require.InEpsilon(t, 0.25, runTask(c, true, 2*time.Second, newStepLatency(0)), 0.05)
		runTask(c, false, largeWorkTimeout, newStepLatency(0))
		require.InEpsilon(t, 2*maintenancePolicy.minShare, runTask(c, false, 2*time.Second, newStepLatency(0)), 0.05)
	})
}

func TestWorkAdvancesUnderAnyLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(2)
		runTask(c, false, 2*time.Second, newStepLatency(0))
		require.InEpsilon(t, 2*maintenancePolicy.minShare, runTask(c, false, 2*time.Second, newStepLatency(0)), 0.05)
		require.True(t, c.GetStatus().IsCongested)
		require.InEpsilon(t, 0.5, runTask(c, true, 2*time.Second, newStepLatency(0)), 0.05)
	})
}

func TestSlowDeviceIsNoCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(2)
		getLatency := func(float64) time.Duration { return 2 * targetLatencies[Page] }
		runTask(c, false, 8*time.Second, getLatency)
		require.InDelta(t, 1, runTask(c, false, time.Second, getLatency), 0.03)
	})
}

func TestWaitersPayForChargesAndSlowPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(4)
		measureWait := func() time.Duration {
			startTime := time.Now()
			for range 50 * time.Millisecond / maxCharge {
				c.Charge(time.Second)
			}
			require.NoError(t, c.Wait(t.Context(), 0))
			return time.Since(startTime)
		}
		require.Zero(t, measureWait())
		var delays []time.Duration
		for range 12 {
			time.Sleep(adjustmentInterval)
			c.RecordSlowPeer()
			delays = append(delays, measureWait())
		}
		require.IsNonDecreasing(t, delays)
		require.Less(t, delays[0], 55*time.Millisecond)
		require.Equal(t, 62500*time.Microsecond-maxCredit, delays[len(delays)-1])
		require.False(t, c.GetStatus().IsCongested, "two peers would keep each other slow")
	})
}

func TestTailThatPrecedesTheWorkIsNoCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pageCount := NewController(2), 0
		getLatency := func(float64) time.Duration {
			if pageCount++; pageCount%10 == 0 {
				return 2 * targetLatencies[Page]
			}
			return targetLatencies[Page] / 10
		}
		for range 3000 {
			c.RecordLatency(Page, getLatency(c.GetStatus().Share))
			time.Sleep(time.Millisecond)
		}
		require.Greater(t, runTask(c, false, 10*time.Second, getLatency), 0.9)
	})
}

func TestUrgentTasksAndChargesStarveNoTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(2)
		runTask(c, false, 2*time.Second, newStepLatency(0))
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { runTask(c, true, 2*time.Second, nil) })
		others.Go(func() {
			for range 200 {
				c.Charge(time.Second)
				time.Sleep(maxCharge)
			}
		})
		require.Greater(t, runTask(c, false, 2*time.Second, newStepLatency(0)), 0.05)
	})
}
