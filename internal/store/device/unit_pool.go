package device

import (
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/base/machine"
)

const maxUnitBatchCount = 16

// unitPool holds the buffers of Alignment bytes that fill one huge page. To pin a buffer for a read, the
// kernel walks the page table, and with small pages each step misses the CPU's caches.
type unitPool struct {
	mutex sync.Mutex
	free  []*Buffer
}

// getUnitPool returns an empty pool if there is no memory for it.
var getUnitPool = sync.OnceValue(func() *unitPool {
	pool := &unitPool{}
	memory, err := machine.MapSparseMemory(2 * machine.HugePageBytes)
	if err != nil {
		return pool
	}
	page := machine.ListHugePages(memory)[0]
	machine.PopulateHugePage(page)
	for data := range slices.Chunk(page, Alignment) {
		pool.free = append(pool.free, &Buffer{Data: data})
	}
	return pool
})

// appendBuffers takes up to count buffers.
func (p *unitPool) appendBuffers(buffers []*Buffer, count int) []*Buffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keptCount := max(len(p.free)-count, 0)
	buffers = append(buffers, p.free[keptCount:]...)
	p.free = p.free[:keptCount]
	return buffers
}

func (p *unitPool) putBuffers(buffers []*Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, buffers...)
}

// BufferList holds buffers that are released together. It takes those of the unitPool in batches, since all cores share its lock.
type BufferList struct {
	// The first usedCount of units are in use. requestedCount exceeds their number once the pool has run out.
	units                     []*Buffer
	usedCount, requestedCount int
	others                    []*Buffer
}

// Acquire returns size aligned bytes with arbitrary contents.
func (l *BufferList) Acquire(size int) []byte {
	if size == Alignment && l.usedCount == l.requestedCount {
		count := min(l.usedCount+1, maxUnitBatchCount)
		l.units, l.requestedCount = getUnitPool().appendBuffers(l.units, count), l.requestedCount+count
	}
	if size == Alignment && l.usedCount < len(l.units) {
		l.usedCount++
		return l.units[l.usedCount-1].Data
	}
	l.others = append(l.others, AcquireBuffer(size))
	return l.others[len(l.others)-1].Data
}

// ReleaseAll empties the list. The acquired bytes must not be used afterwards.
func (l *BufferList) ReleaseAll() {
	if len(l.units) > 0 {
		getUnitPool().putBuffers(l.units)
	}
	for _, buffer := range l.others {
		buffer.Release()
	}
	clear(l.others)
	*l = BufferList{units: l.units[:0], others: l.others[:0]}
}
