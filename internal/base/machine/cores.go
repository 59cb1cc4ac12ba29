package machine

import (
	"cmp"
	"runtime"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/invariant"
)

// processorLimit is the largest GOMAXPROCS of a process that varies it, and 0 in any other.
var processorLimit atomic.Int32

// SetProcessorLimit makes GetCoreCount independent of later changes of GOMAXPROCS.
func SetProcessorLimit(count int) { processorLimit.Store(int32(count)) }

// GetCoreCount returns the number of cores that can run this process's goroutines at once under load.
// GOMAXPROCS can exceed the cores that the process is confined to, and a server lowers it while it needs fewer.
func GetCoreCount() int {
	return min(cmp.Or(int(processorLimit.Load()), runtime.GOMAXPROCS(0)), runtime.NumCPU())
}

// HasCoresForWorkers reports whether handing small tasks to other goroutines can repay their wake-ups. With fewer cores,
// the readers of connections and the Raft loop already occupy them. The simulation has one core, but must cover the workers.
func HasCoresForWorkers() bool { return GetCoreCount() > 2 || invariant.Enabled }

var areSpareProcessorsRequested atomic.Bool

// RequestSpareProcessors makes a server use more of its processors than its mean load needs, for about a second.
func RequestSpareProcessors() {
	if !areSpareProcessorsRequested.Load() {
		areSpareProcessorsRequested.Store(true)
	}
}

// TakeSpareProcessorRequest reports whether RequestSpareProcessors was called since the previous call.
func TakeSpareProcessorRequest() bool { return areSpareProcessorsRequested.Swap(false) }

var areBulkProcessorsRequested atomic.Bool

// RequestBulkProcessors makes a server add processors for bulk work, even beyond its cores, for about a second.
func RequestBulkProcessors() { areBulkProcessorsRequested.Store(true) }

// TakeBulkProcessorRequest reports whether RequestBulkProcessors was called since the previous call.
func TakeBulkProcessorRequest() bool { return areBulkProcessorsRequested.Swap(false) }
