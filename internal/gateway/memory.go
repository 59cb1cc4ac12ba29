package gateway

import (
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	minMemoryLimitBytes  = 128 << 20
	maxDefaultLimitBytes = 8 << 30
	// unmanagedBytes is set aside for what the Go runtime does not count: the binary and the C parser.
	unmanagedBytes    = 48 << 20
	maxPlanCacheBytes = 64 << 20
	// connectionBytes covers the stacks and buffers of a connection, and what its session need not reserve.
	connectionBytes = 48 << 10
)

// memoryPlan divides --memory-limit. What it leaves over is for the catalog, routes and garbage.
type memoryPlan struct {
	runtimeBytes       int64
	poolBytes          int64
	planCacheBytes     int
	maxConnectionCount int
}

// planMemory also shrinks the hot cache of storage to a quarter of the limit.
func planMemory(limit string, storage *kv.Config) (memoryPlan, error) {
	if limit == "" {
		limit = fmt.Sprint(min(max(machine.GetMemoryBytes()/4, minMemoryLimitBytes), maxDefaultLimitBytes))
	}
	limitBytes, err := humanize.ParseBytes(limit)
	if err != nil || limitBytes < minMemoryLimitBytes || limitBytes > math.MaxInt64 {
		return memoryPlan{}, fmt.Errorf("invalid --memory-limit %q: expected a size of at least %s", limit, humanize.IBytes(minMemoryLimitBytes))
	}
	runtimeBytes := int64(limitBytes) - unmanagedBytes
	if maxCacheBytes := int(runtimeBytes / 4); storage.GetCacheSizeBytes() > maxCacheBytes {
		storage.HotCacheMebibytes = maxCacheBytes >> 20
		slog.Info("the hot cache is reduced to fit --memory-limit", "mebibytes", storage.HotCacheMebibytes)
	}
	heapBytes := runtimeBytes - int64(storage.GetCacheSizeBytes())
	return memoryPlan{
		runtimeBytes: runtimeBytes, poolBytes: heapBytes / 2, planCacheBytes: int(min(heapBytes/16, maxPlanCacheBytes)),
		maxConnectionCount: int(heapBytes * 3 / 8 / connectionBytes),
	}, nil
}

// requestHugePages precedes the large allocations. Huge pages cover at most half of the limit, and nothing of a small
// one, since they can keep memory resident that the runtime has released.
func (m memoryPlan) requestHugePages() {
	const minHeapBytes, maxHeapBytes = 384 << 20, 1536 << 20
	if heapBytes := min(m.runtimeBytes/2, maxHeapBytes); heapBytes >= minHeapBytes && machine.GetCoreCount() > 1 {
		machine.RequestHugeHeap(int(heapBytes))
	}
}

// apply limits the runtime and exports the use of pool. It returns the function that undoes both.
func (m memoryPlan) apply(pool *exec.MemoryPool) (undo func()) {
	// The runtime overshoots its limit while a collection runs.
	previousLimitBytes := debug.SetMemoryLimit(m.runtimeBytes - m.runtimeBytes/10)
	gauge := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ordex_gateway_reserved_bytes", Help: "Memory reserved by sessions and their statements.",
	}, func() float64 { return float64(pool.GetReservedBytes()) })
	isRegistered := prometheus.Register(gauge) == nil // It fails for a second gateway in one process.
	return func() {
		debug.SetMemoryLimit(previousLimitBytes)
		if isRegistered {
			prometheus.Unregister(gauge)
		}
	}
}
