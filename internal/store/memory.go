package store

import (
	"cmp"
	"context"
	"log/slog"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/store/disk"
)

const (
	minMemoryLimitBytes = 128 << 20
	// Beside baseBytes for the binary, Pebble and the runtime, the network, the log and one widerows step each hold several copies of a row.
	baseBytes, limitBytesPerRowByte = 64 << 20, 24
	// Below smallLimitBytes, the page cache is too small to make space for both a burst of the heap and further memtables.
	smallLimitBytes = 192 << 20
	// defaultLimitPercent of the machine's memory leaves the rest for the kernel's sockets and file buffers.
	defaultLimitPercent = 80
	// unmanagedBytes is set aside for the binary and the allocator of Pebble.
	unmanagedBytes = 40 << 20
	// The heap gets a third of the limit up to fullHeapBytes, or an eighth if that is more.
	fullHeapBytes     = 512 << 20
	maxHeapSlackBytes = 48 << 20
	// The block cache gets a quarter of the caches up to fullBlockCacheBytes, which holds the whole
	// delta, or an eighth if that is more.
	fullBlockCacheBytes = 256 << 20
	// maxVersionCacheBytes holds a million narrow rows.
	maxVersionCacheBytes = 128 << 20
	// A collection holds an only core for milliseconds, so the heap uses its share to make them rare.
	heapGrowthPercent = 300
	// A large write allocates about 100 MB a second. With minGarbageBytes, that causes a few collections, and not thirty.
	minGarbageBytes = 16 << 20
)

// memoryPlan divides --memory-limit. Every part is touched only as it fills.
type memoryPlan struct {
	limitBytes int64
	// heapBytes is for intents, the log, the indexes of files, requests and garbage.
	heapBytes int64
	// Pebble's memtables come on top of blockCacheBytes.
	blockCacheBytes int64
	// versionCacheBytes is for the newest versions of the keys that transactions lock.
	versionCacheBytes int64
	// The page cache and the row cache share segmentCacheBytes.
	segmentCacheBytes, maxRowCacheBytes int64
}

func planMemory(config *Config, machineBytes int64) memoryPlan {
	limitBytes := cmp.Or(config.MemoryLimitBytes, max(machineBytes/100*defaultLimitPercent, minMemoryLimitBytes))
	plan := memoryPlan{limitBytes: limitBytes, heapBytes: max(min(limitBytes/3, fullHeapBytes), limitBytes/8)}
	cacheBytes := limitBytes - unmanagedBytes - plan.heapBytes
	cacheBytes -= disk.GetMemtableReserve(getBlockCacheBytes(cacheBytes))
	switch {
	case config.CacheBytes == 0:
	case config.CacheBytes <= cacheBytes || config.MemoryLimitBytes == 0:
		plan.heapBytes += max(cacheBytes-config.CacheBytes, 0)
		plan.limitBytes += max(config.CacheBytes-cacheBytes, 0)
		cacheBytes = config.CacheBytes
	default:
		slog.Info("--cache-size is reduced to fit --memory-limit", "size", humanize.IBytes(uint64(cacheBytes)))
	}
	plan.blockCacheBytes = getBlockCacheBytes(cacheBytes)
	plan.versionCacheBytes = min(plan.blockCacheBytes/8, maxVersionCacheBytes)
	plan.segmentCacheBytes = cacheBytes - plan.blockCacheBytes - plan.versionCacheBytes
	plan.maxRowCacheBytes = plan.segmentCacheBytes / 100 * int64(config.RowCachePercent)
	return plan
}

func getBlockCacheBytes(cacheBytes int64) int64 {
	return max(min(cacheBytes/4, fullBlockCacheBytes), cacheBytes/8)
}

func (m memoryPlan) getReadBufferBytes() int64 { return m.heapBytes / 3 }

func (m memoryPlan) getNetworkBufferBytes() int64 { return m.heapBytes / 8 }

func (m memoryPlan) getWriteBufferBytes() int64 { return m.heapBytes / 8 }

// getMaxRowBytes returns the size of the widest row that fits the limit. For 160 MiB, that is encoding.MaxValueBytes.
func (m memoryPlan) getMaxRowBytes() int64 { return (m.limitBytes - baseBytes) / limitBytesPerRowByte }

// getRequiredLimitBytes is the inverse of getMaxRowBytes.
func getRequiredLimitBytes(rowBytes int64) int64 { return baseBytes + rowBytes*limitBytesPerRowByte }

func (m memoryPlan) getLogBufferBytes() int { return int(m.heapBytes / 8) }

func (m memoryPlan) getIntentBytes() int64 { return m.heapBytes / 4 }

// getRuntimeBytes leaves a part of the heap's share for the blocks that cursors pin outside Pebble's cache,
// and for what the runtime allocates beyond its limit while a collection runs.
func (m memoryPlan) getRuntimeBytes() int64 {
	return m.heapBytes - min(m.heapBytes/6, maxHeapSlackBytes)
}

// requestHugePages precedes the large allocations. It covers at most half of the heap's share, and nothing of a small limit, since
// huge pages can keep memory resident that the runtime has released.
func (m memoryPlan) requestHugePages() {
	const maxHugeHeapBytes = 256 << 20
	if m.limitBytes >= smallLimitBytes {
		machine.RequestHugeHeap(int(min(m.getRuntimeBytes()/2, maxHugeHeapBytes)))
	}
}

// limitHeap makes the garbage collector keep the heap within its share until ctx ends. If the live
// objects alone come close to that, it raises the limit, since collecting without pause would free nothing.
func (m memoryPlan) limitHeap(ctx context.Context, isCacheMinimal *atomic.Bool) {
	limitBytes := m.getRuntimeBytes()
	previousLimitBytes := debug.SetMemoryLimit(limitBytes)
	defer debug.SetMemoryLimit(previousLimitBytes)
	previousPercent := debug.SetGCPercent(heapGrowthPercent)
	defer debug.SetGCPercent(previousPercent)
	collections := make(chan struct{}, 1)
	signalCollections(ctx, collections)
	for {
		select {
		case <-ctx.Done():
			return
		case <-collections:
			debug.SetMemoryLimit(m.chooseRuntimeLimit(readRuntimeUsage(), machine.GetResidentBytes(), isCacheMinimal.Load()))
		}
	}
}

// runtimeUsage describes the memory of the Go runtime. residentBytes includes the other two.
type runtimeUsage struct{ liveBytes, overheadBytes, residentBytes int64 }

func readRuntimeUsage() runtimeUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	residentBytes := getBytes(1) - getBytes(2)
	return runtimeUsage{liveBytes: getBytes(0), overheadBytes: residentBytes - getBytes(3) - getBytes(4), residentBytes: residentBytes}
}

// chooseRuntimeLimit permits half as much garbage as there are live objects, and minGarbageBytes. Once the page cache cannot make space for that,
// it permits only what the process has left, and at least an eighth.
func (m memoryPlan) chooseRuntimeLimit(usage runtimeUsage, processBytes int64, isCacheMinimal bool) int64 {
	limitBytes := max(usage.liveBytes*3/2, usage.liveBytes+usage.overheadBytes+min(minGarbageBytes, m.limitBytes/8))
	if isCacheMinimal {
		availableBytes := m.limitBytes - (processBytes - usage.residentBytes) - minHeadroomBytes - capacityStepBytes/2
		limitBytes = min(limitBytes, max(availableBytes, usage.liveBytes*9/8+usage.overheadBytes))
	}
	return max(m.getRuntimeBytes(), limitBytes)
}
