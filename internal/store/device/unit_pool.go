package device

import (
	"sync"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// unitPoolBytes is only reserved. The part that is in use at once, typically 2 MiB, becomes resident.
const unitPoolBytes = 32 << 20

// unitPool keeps the buffers of Alignment bytes together on huge pages. The kernel walks the page table
// and updates the page's descriptor for every read, which then misses neither the TLB nor the CPU's caches.
type unitPool struct {
	mutex  sync.Mutex
	free   []*Buffer
	unused []byte
}

var getUnitPool = sync.OnceValue(func() *unitPool {
	// Without the mapping, all buffers come from the heap.
	memory, _ := machine.MapMemory(unitPoolBytes)
	return &unitPool{unused: memory}
})

// acquireBuffer returns nil if the pool is exhausted.
func (p *unitPool) acquireBuffer() (buffer *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.free) > 0:
		buffer = p.free[len(p.free)-1]
		p.free = p.free[:len(p.free)-1]
	case len(p.unused) > 0:
		buffer = &Buffer{Data: p.unused[:Alignment:Alignment], pool: p}
		p.unused = p.unused[Alignment:]
	}
	return buffer
}

func (p *unitPool) releaseBuffer(buffer *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, buffer)
}
