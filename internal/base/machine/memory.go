// Package machine reports the resources from which processes derive their default sizes, and
// acquires those that only one process can hold.
package machine

import "github.com/KimMachineGun/automemlimit/memlimit"

// GetMemoryBytes returns the memory of the machine, or the limit of the process's cgroup if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes, _ := memlimit.FromSystem() // It fails only on systems for which Ordex does not build.
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	return int64(memoryBytes)
}
