package machine

import (
	"cmp"
	"runtime"
	"sync/atomic"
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
