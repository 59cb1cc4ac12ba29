package node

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
	processorSampleInterval = 50 * time.Millisecond
	// Below idleCoreCount, samples share the wake-ups of the process's other timers.
	idleCoreCount = 0.05
	// The count doubles as soon as either of these is exceeded.
	maxProcessorUtilization = 0.85
	maxSchedulingDelay      = 2 * time.Millisecond
	// It shrinks once fewer processors would have stayed within these for the shrink delay.
	targetProcessorUtilization = 0.72
	targetSchedulingDelay      = maxSchedulingDelay / 2
	minShrinkDelay             = 250 * time.Millisecond
	maxShrinkDelay             = 8 * time.Second
)

// processorLoad describes the interval between two samples.
type processorLoad struct {
	duration      time.Duration
	busyCoreCount float64
	// schedulingDelay is the mean time that a runnable goroutine waited. It also shows saturation when other
	// processes take the cores.
	schedulingDelay time.Duration
}

// processorController chooses GOMAXPROCS from the load.
//
// Whenever a goroutine becomes runnable while a processor is idle, the Go scheduler wakes a thread, which costs more
// than most requests do. With one processor it wakes none. See journal/processors.md.
type processorController struct {
	count, minCount, maxCount int
	// shrinkDelay doubles when a shrink is soon undone. Requests wait for up to one sample each time, so
	// recurring bursts would otherwise set the tail latency.
	shrinkDelay time.Duration
	// stableDuration is the time since count changed, and hasShrunk the direction of that change.
	stableDuration time.Duration
	hasShrunk      bool
	// surplusDuration is how long the load has needed at most neededCount processors, which is below count.
	surplusDuration time.Duration
	neededCount     int
}

func newProcessorController(minCount, maxCount int) *processorController {
	return &processorController{count: maxCount, minCount: minCount, maxCount: maxCount, shrinkDelay: minShrinkDelay}
}

// update returns the count for the next interval.
func (c *processorController) update(load processorLoad) int {
	c.stableDuration += load.duration
	if c.hasShrunk && c.stableDuration > maxShrinkDelay {
		c.shrinkDelay = minShrinkDelay
	}
	neededCount := max(int(math.Ceil(load.busyCoreCount/targetProcessorUtilization)), c.minCount)
	switch {
	case load.busyCoreCount > maxProcessorUtilization*float64(c.count) || load.schedulingDelay > maxSchedulingDelay:
		if c.hasShrunk {
			c.shrinkDelay = min(2*c.shrinkDelay, maxShrinkDelay)
		}
		c.setCount(min(2*c.count, c.maxCount))
	case neededCount < c.count && load.schedulingDelay < targetSchedulingDelay:
		c.surplusDuration += load.duration
		c.neededCount = max(c.neededCount, neededCount)
		if c.surplusDuration >= c.shrinkDelay {
			c.setCount(c.neededCount)
		}
	default:
		c.surplusDuration, c.neededCount = 0, 0
	}
	return c.count
}

func (c *processorController) setCount(count int) {
	c.hasShrunk = count < c.count
	c.count = count
	c.stableDuration = 0
	c.surplusDuration, c.neededCount = 0, 0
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

func (s loadSample) getLoadSince(previous loadSample) processorLoad {
	duration := s.time.Sub(previous.time)
	meanDelaySeconds := (s.delaySeconds - previous.delaySeconds) / float64(max(s.delayCount-previous.delayCount, 1))
	return processorLoad{
		duration:        duration,
		busyCoreCount:   float64(s.cpuTime-previous.cpuTime) / float64(duration),
		schedulingDelay: time.Duration(meanDelaySeconds * float64(time.Second)),
	}
}

// adaptProcessorCount varies GOMAXPROCS between minCount and its initial value until ctx ends, and then restores it.
func adaptProcessorCount(ctx context.Context, minCount int) {
	maxCount := runtime.GOMAXPROCS(0)
	if maxCount <= minCount {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	controller := newProcessorController(minCount, maxCount)
	latencies := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	previous := takeLoadSample(latencies)
	interval := processorSampleInterval
	for wait.SleepAligned(ctx, interval) == nil {
		current := takeLoadSample(latencies)
		load := current.getLoadSince(previous)
		previous = current
		// An unchanged value does not stop the world.
		runtime.GOMAXPROCS(controller.update(load))
		interval = processorSampleInterval
		if load.busyCoreCount < idleCoreCount {
			interval = wait.Alignment
		}
	}
}
