package benchmark

import (
	"regexp"
	"time"

	"github.com/prometheus/procfs"
)

// kernelThreadPattern matches the threads that complete I/O, sync files and reclaim the page cache for the servers.
var kernelThreadPattern = regexp.MustCompile(`^(kworker|ksoftirqd|jbd2|xfsaild|kswapd)`)

var cpuWithKernel = Metric{"CPU µs per query with kernel threads", func(s Sample) float64 { return 1e6 * (s.BusyCores + s.KernelCores) / s.Rate }}

// kernelTimes has the CPU time of each such thread, by ID. It is empty if /proc hides them.
type kernelTimes map[int]time.Duration

func readKernelTimes() kernelTimes {
	times := kernelTimes{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		// A thread that has exited has no name and no time.
		if name, _ := process.Comm(); kernelThreadPattern.MatchString(name) {
			statistics, _ := process.Schedstat()
			times[process.PID] = time.Duration(statistics.RunningNanoseconds)
		}
	}
	return times
}

func (t kernelTimes) getIncrease(earlier kernelTimes) (increase time.Duration) {
	for id, duration := range t {
		increase += max(duration-earlier[id], 0)
	}
	return increase
}
