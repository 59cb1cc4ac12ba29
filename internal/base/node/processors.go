package node

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	processorSampleInterval = 50 * time.Millisecond
	// Below idleCoreCount, samples share the wake-ups of the process's other timers.
	idleCoreCount = 0.05
	// The count doubles as soon as goroutines wait longer than this.
	maxSchedulingDelay = 2 * time.Millisecond
	// It grows by a quarter if both of these are exceeded.
	maxProcessorUtilization = 0.85
	maxResponseTime         = 200 * time.Microsecond
	// Below minResponseTime it tries one processor less, down to minProbedCount, which has room for a garbage collection.
	minResponseTime = 150 * time.Microsecond
	minProbedCount  = 4
	// A load of n cores needs n + spareFactor*sqrt(n) processors, which keeps the chance of waiting for one constant.
	spareFactor = 0.35
	// The count shrinks once fewer processors would have sufficed for the shrink delay.
	minShrinkDelay = 250 * time.Millisecond
	maxShrinkDelay = 8 * time.Second
)

// processorLoad describes the interval between two samples.
type processorLoad struct {
	duration      time.Duration
	busyCoreCount float64
	// schedulingDelay is the mean time that a runnable goroutine waited. It also shows saturation when other
	// processes take the cores.
	schedulingDelay time.Duration
	// runTime is the mean time that it then ran.
	runTime time.Duration
}

// getResponseTime returns how long new work takes to get a processor and release it.
func (l processorLoad) getResponseTime() time.Duration { return l.schedulingDelay + l.runTime }

// countNeededProcessors returns how many of count processors the load needs.
func (l processorLoad) countNeededProcessors(count int) int {
	neededCount := int(math.Ceil(l.busyCoreCount + spareFactor*math.Sqrt(l.busyCoreCount)))
	if l.getResponseTime() < minResponseTime && count > minProbedCount {
		// Spare processors look busy, since they spin and wake each other. Only the lack of a queue reveals them.
		return min(neededCount, count-1)
	}
	return neededCount
}

// processorController chooses GOMAXPROCS from the load.
//
// Whenever a goroutine becomes runnable while a processor is idle, the Go scheduler wakes a thread, which costs more
// than most requests do. With one processor it wakes none. See journal/decisions/processors.md.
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
	neededCount := max(load.countNeededProcessors(c.count), c.minCount)
	switch {
	case load.schedulingDelay > maxSchedulingDelay:
		c.growBy(c.count)
	case load.busyCoreCount > maxProcessorUtilization*float64(c.count) && load.getResponseTime() > maxResponseTime:
		c.growBy(max(c.count/4, 1))
	case neededCount < c.count && load.schedulingDelay < maxSchedulingDelay/2:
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

func (c *processorController) growBy(addedCount int) {
	if c.hasShrunk {
		c.shrinkDelay = min(2*c.shrinkDelay, maxShrinkDelay)
	}
	c.setCount(min(c.count+addedCount, c.maxCount))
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

func takeLoadSample(runtimeMetrics []metrics.Sample) loadSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	sample := loadSample{time: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	metrics.Read(runtimeMetrics)
	// The garbage collector takes every idle processor, and does not need them.
	sample.cpuTime -= time.Duration(runtimeMetrics[1].Value.Float64() * float64(time.Second))
	histogram := runtimeMetrics[0].Value.Float64Histogram()
	for i, count := range histogram.Counts {
		sample.delaySeconds += float64(count) * max(histogram.Buckets[i], 0)
		sample.delayCount += count
	}
	return sample
}

func (s loadSample) getLoadSince(previous loadSample) processorLoad {
	// The runtime records the delay of one in so many runs of a goroutine.
	const runsPerDelay = 8
	duration, cpuTime := s.time.Sub(previous.time), max(s.cpuTime-previous.cpuTime, 0)
	delayCount := time.Duration(max(s.delayCount-previous.delayCount, 1))
	return processorLoad{
		duration:        duration,
		busyCoreCount:   float64(cpuTime) / float64(duration),
		schedulingDelay: time.Duration((s.delaySeconds-previous.delaySeconds)*float64(time.Second)) / delayCount,
		runTime:         cpuTime / (runsPerDelay * delayCount),
	}
}

// adaptProcessorCount varies GOMAXPROCS between minCount and its initial value until ctx ends, and then restores it.
func adaptProcessorCount(ctx context.Context, minCount int) {
	maxCount := runtime.GOMAXPROCS(0)
	if maxCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(maxCount)
	controller := newProcessorController(min(minCount, maxCount), maxCount)
	runtimeMetrics := []metrics.Sample{{Name: "/sched/latencies:seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"}}
	previous := takeLoadSample(runtimeMetrics)
	var floor processorFloor
	var bulk bulkProcessors
	interval := processorSampleInterval
	for wait.SleepAligned(ctx, interval) == nil {
		current := takeLoadSample(runtimeMetrics)
		load := current.getLoadSince(previous)
		previous = current
		count := controller.update(load)
		if floorCount := min(floor.update(load, machine.TakeSpareProcessorRequest()), maxCount); floorCount > count {
			controller.setCount(floorCount)
		}
		// An unchanged value does not stop the world.
		runtime.GOMAXPROCS(controller.count + bulk.update(load, machine.TakeBulkProcessorRequest()))
		interval = processorSampleInterval
		if load.busyCoreCount < idleCoreCount {
			interval = wait.Alignment
		}
	}
}
