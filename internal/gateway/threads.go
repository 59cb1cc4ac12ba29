package gateway

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	threadSampleInterval = 100 * time.Millisecond
	// The thread count falls only to what the busiest of threadSampleCount samples needs.
	threadSampleCount = 8
	minThreadCount    = 2
	// Threads are kept busy for targetUtilization of the time, and doubled above saturatedUtilization.
	targetUtilization    = 0.65
	saturatedUtilization = 0.85
)

// threadController fits GOMAXPROCS to the load. Replies arrive in bursts, for each of which the scheduler
// wakes every idle thread, on cores with cold caches; spare threads therefore cost CPU. See
// journal/client-socket.md.
type threadController struct {
	threadCount, maxThreadCount int
	// samples has the busy cores of the latest intervals, oldest first.
	samples []float64
}

// addSample returns the thread count for the next interval.
func (c *threadController) addSample(busyCoreCount float64) int {
	c.samples = append(c.samples[max(len(c.samples)-threadSampleCount+1, 0):], busyCoreCount)
	if busyCoreCount > saturatedUtilization*float64(c.threadCount) {
		c.threadCount *= 2
		c.samples = nil
	} else if len(c.samples) == threadSampleCount {
		c.threadCount = int(math.Ceil(slices.Max(c.samples) / targetUtilization))
	}
	c.threadCount = min(max(c.threadCount, minThreadCount), c.maxThreadCount)
	return c.threadCount
}

// adjustThreadCount runs a threadController, below the current GOMAXPROCS, until ctx ends.
func adjustThreadCount(ctx context.Context) {
	maxThreadCount := runtime.GOMAXPROCS(0)
	if maxThreadCount <= minThreadCount {
		return
	}
	defer runtime.GOMAXPROCS(maxThreadCount)
	controller := threadController{threadCount: maxThreadCount, maxThreadCount: maxThreadCount}
	ticker := time.NewTicker(threadSampleInterval)
	defer ticker.Stop()
	for previousTime, previousCPUTime := time.Now(), getCPUTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), getCPUTime()
		runtime.GOMAXPROCS(controller.addSample(float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))))
		previousTime, previousCPUTime = now, cpuTime
	}
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
