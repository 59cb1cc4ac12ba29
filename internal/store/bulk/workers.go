package bulk

import (
	"context"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

const maxWorkerCount = 4

// workerPool bounds the tasks that use a core and sort memory. It keeps their buffers while tasks keep
// coming, because fresh memory costs a page fault for every 50 entries.
type workerPool struct {
	bufferBytes int
	store       *Store
	// idle has the buffer of each idle worker, or nil.
	idle    chan *sortedrun.Buffer
	wasUsed atomic.Bool
}

// newWorkerPool leaves half of the cores to queries.
func newWorkerPool(store *Store) *workerPool {
	memoryBytes := store.SortMemoryBytes
	workerCount := max(min(machine.GetCoreCount()/2, memoryBytes/job.SortMemoryBytes, maxWorkerCount), 1)
	p := &workerPool{bufferBytes: min(memoryBytes, job.SortMemoryBytes), store: store, idle: make(chan *sortedrun.Buffer, workerCount)}
	for range workerCount {
		p.idle <- nil
	}
	return p
}

func (p *workerPool) run(ctx context.Context, task func(*sortedrun.Buffer) error) (err error) {
	var buffer *sortedrun.Buffer
	select {
	case buffer = <-p.idle:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() {
		p.wasUsed.Store(true)
		p.idle <- buffer
	}()
	if buffer == nil {
		buffer, err = sortedrun.NewBuffer(p.bufferBytes)
		if err != nil {
			return err
		}
		buffer.Pause = p.store.Pause
		if !p.store.IsServing() {
			buffer.UseHugePages()
		}
	}
	return task(buffer)
}

// releaseIdleMemory frees the idle buffers, unless a task has ended since the last call.
func (p *workerPool) releaseIdleMemory() {
	if p.wasUsed.Swap(false) {
		return
	}
	for range len(p.idle) {
		select {
		case buffer := <-p.idle:
			if buffer != nil {
				buffer.Close()
			}
			p.idle <- nil
		default:
		}
	}
}
