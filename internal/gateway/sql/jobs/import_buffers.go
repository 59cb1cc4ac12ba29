package jobs

import (
	"context"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/data/sortedrun"
	"ordex.invalid/ordex.git/internal/gateway/exec"
)

const (
	// minReservedBytes is the memory with which a part is sent when the gateway has none to spare.
	minReservedBytes  = 4 << 20
	idleBufferTimeout = time.Second
)

// batchBuffers keeps the buffer of a part for the next one, since faulting in fresh memory can cost a tenth of
// a part's CPU. The zero value is empty.
type batchBuffers struct {
	mutex sync.Mutex
	idle  []*batchBuffer
}

// batchBuffer is a buffer with its reservation, which also covers a compressed batch.
type batchBuffer struct {
	*sortedrun.Buffer
	pool                          *exec.MemoryPool
	preferredBytes, reservedBytes int
	expiry                        *time.Timer
}

// acquire returns a buffer of up to preferredBytes, from what queries leave of pool.
func (b *batchBuffers) acquire(ctx context.Context, pool *exec.MemoryPool, preferredBytes int) (_ *batchBuffer, err error) {
	if idle := b.take(func(*batchBuffer) bool { return true }); idle != nil {
		if idle.preferredBytes == preferredBytes && idle.reservedBytes > minReservedBytes {
			return idle, nil
		}
		idle.close()
	}
	buffer := &batchBuffer{pool: pool, preferredBytes: preferredBytes, reservedBytes: preferredBytes * 3 / 2}
	for buffer.reservedBytes > minReservedBytes && !pool.TryReserveSpare(buffer.reservedBytes) {
		buffer.reservedBytes -= buffer.reservedBytes / 8
	}
	if buffer.reservedBytes <= minReservedBytes {
		if err := pool.Reserve(ctx, buffer.reservedBytes); err != nil {
			return nil, err
		}
	}
	buffer.Buffer, err = sortedrun.NewBuffer(buffer.reservedBytes * 2 / 3)
	if err != nil {
		pool.Release(buffer.reservedBytes)
		return nil, err
	}
	buffer.UseHugePages()
	return buffer, nil
}

func (b *batchBuffers) release(buffer *batchBuffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.idle = append(b.idle, buffer)
	buffer.expiry = time.AfterFunc(idleBufferTimeout, func() {
		if expired := b.take(func(idle *batchBuffer) bool { return idle == buffer }); expired != nil {
			expired.close()
		}
	})
}

// take removes an idle buffer, or returns nil.
func (b *batchBuffers) take(isMatch func(*batchBuffer) bool) *batchBuffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.IndexFunc(b.idle, isMatch)
	if index < 0 {
		return nil
	}
	taken := b.idle[index]
	taken.expiry.Stop()
	b.idle = slices.Delete(b.idle, index, index+1)
	return taken
}

func (b *batchBuffer) close() {
	b.Close()
	b.pool.Release(b.reservedBytes)
}
