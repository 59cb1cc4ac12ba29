package machine

import "runtime"

// GetCoreCount returns the number of cores that can run this process's goroutines at once.
// GOMAXPROCS alone can exceed the cores that the process is confined to.
func GetCoreCount() int {
	return min(runtime.GOMAXPROCS(0), runtime.NumCPU())
}
