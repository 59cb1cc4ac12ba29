package device

import (
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/base/machine"
)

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
		pool.free = append(pool.free, &Buffer{Data: data, pool: pool})
	}
	return pool
})

// takeBuffer returns nil if all buffers are in use.
func (p *unitPool) takeBuffer() *Buffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return nil
	}
	buffer := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return buffer
}

func (p *unitPool) putBuffer(buffer *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, buffer)
}
