package bulk

import (
	"context"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
)

// Of at most maxWorkerCount workers, maxBufferCount can sort.
const maxWorkerCount, maxBufferCount = 8, 4

// workerPool bounds the tasks that use a core and sort memory. It keeps their buffers while tasks keep
// coming, because fresh memory costs a page fault for every 50 entries.
type workerPool struct {
	bufferBytes int
	store       *Store
	// busy has an element for each running task.
	busy chan struct{}
	// idle has the unused buffers. They are nil until they are needed.
	idle    chan *sortedrun.Buffer
	wasUsed atomic.Bool
}

// newWorkerPool leaves half of the cores to queries.
func newWorkerPool(store *Store) *workerPool {
	memoryBytes := store.SortMemoryBytes
	workerCount := max(min(machine.GetCoreCount()/2, maxWorkerCount), 1)
	bufferCount := max(min(workerCount, memoryBytes/job.SortMemoryBytes, maxBufferCount), 1)
	p := &workerPool{
		bufferBytes: min(memoryBytes, job.SortMemoryBytes), store: store,
		busy: make(chan struct{}, workerCount), idle: make(chan *sortedrun.Buffer, bufferCount),
	}
	for range bufferCount {
		p.idle <- nil
	}
	return p
}

func (p *workerPool) run(ctx context.Context, task func() error) error {
	select {
	case p.busy <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-p.busy }()
	return task()
}

func (p *workerPool) runWithBuffer(ctx context.Context, task func(*sortedrun.Buffer) error) (err error) {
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
	return p.run(ctx, func() error { return task(buffer) })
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
