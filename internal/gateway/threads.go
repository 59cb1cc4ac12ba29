package gateway

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	processorSampleInterval = 100 * time.Millisecond
	minProcessorCount       = 3
	// The count grows by half as soon as either of these is exceeded.
	maxProcessorUtilization = 0.85
	maxSchedulingDelay      = 2 * time.Millisecond
	// It shrinks after shrinkSampleCount samples in a row that fewer processors would have served
	// within these.
	targetProcessorUtilization = 0.72
	targetSchedulingDelay      = maxSchedulingDelay / 2
	shrinkSampleCount          = 3
)

// processorController chooses GOMAXPROCS from the load.
//
// Replies wake queries in bursts, and the Go scheduler answers each burst by waking a thread for every
// idle processor. Those wake-ups, and the migration of sessions between CPU caches, cost a quarter of
// the CPU of a gateway with many more processors than it needs. See journal/client-socket.md.
type processorController struct {
	count, maxCount int
	// lowSampleCount is the number of consecutive samples that need fewer processors, and neededCount
	// the most that any of them needs.
	lowSampleCount, neededCount int
}

// update takes the cores that were busy during a sample and the mean time that a runnable goroutine
// waited, which also shows saturation when other processes take the cores. It returns the new count.
func (c *processorController) update(busyCoreCount float64, schedulingDelay time.Duration) int {
	neededCount := max(int(math.Ceil(busyCoreCount/targetProcessorUtilization)), minProcessorCount)
	switch {
	case busyCoreCount > maxProcessorUtilization*float64(c.count) || schedulingDelay > maxSchedulingDelay:
		c.count = min(c.count+(c.count+1)/2, c.maxCount)
	case neededCount < c.count && schedulingDelay < targetSchedulingDelay:
		if c.lowSampleCount, c.neededCount = c.lowSampleCount+1, max(c.neededCount, neededCount); c.lowSampleCount < shrinkSampleCount {
			return c.count
		}
		c.count = c.neededCount
	}
	c.lowSampleCount, c.neededCount = 0, 0
	return c.count
}

// loadSample holds cumulative counters.
type loadSample struct {
	time         time.Time
	cpuTime      time.Duration
	delaySeconds float64
	delayCount   uint64
}

func takeLoadSample(latencies []metrics.Sample) loadSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	sample := loadSample{time: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	metrics.Read(latencies)
	histogram := latencies[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		sample.delaySeconds += float64(count) * max(histogram.Buckets[i], 0)
		sample.delayCount += count
	}
	return sample
}

// adaptProcessorCount varies GOMAXPROCS up to its initial value until ctx ends, and then restores it.
func adaptProcessorCount(ctx context.Context) {
	maxCount := runtime.GOMAXPROCS(0)
	if maxCount <= minProcessorCount {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	controller := processorController{count: maxCount, maxCount: maxCount}
	latencies := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	previous := takeLoadSample(latencies)
	for range wait.Tick(ctx, processorSampleInterval) {
		current := takeLoadSample(latencies)
		busyCoreCount := float64(current.cpuTime-previous.cpuTime) / float64(current.time.Sub(previous.time))
		meanDelaySeconds := (current.delaySeconds - previous.delaySeconds) / float64(max(current.delayCount-previous.delayCount, 1))
		// An unchanged value does not stop the world.
		runtime.GOMAXPROCS(controller.update(busyCoreCount, time.Duration(meanDelaySeconds*float64(time.Second))))
		previous = current
	}
}
