package reads

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	shardUpdateInterval = 20 * time.Millisecond
	// Each shard needs bufferBytesPerShard of Config.BufferBytes, so that page sets take a small part of that.
	bufferBytesPerShard = 4 * maxDeviceBytes
	// With several active shards, a round is divided into parts of maxRoundBytes of messages, or about 1 ms of device reads.
	maxRoundBytes = 4 << 10
)

// deviceShard is one kernel queue with its admission. One goroutine, its collector, verifies and decodes all of its pages.
type deviceShard struct {
	// queue is nil until the shard first becomes active.
	queue     *device.Queue
	admission deviceAdmission
	// roundCount rounds are using the shard.
	roundCount atomic.Int64
	_          cpu.CacheLinePad
}

// estimateLoad returns the bytes that the shard has yet to read and decode.
func (s *deviceShard) estimateLoad() int64 {
	const readBytesPerQueuedByte, roundBytes = 64, maxDeviceBytes / 4
	return s.admission.deviceBytes.Load() + readBytesPerQueuedByte*s.admission.queuedBytes.Load() + roundBytes*s.roundCount.Load()
}

// deviceShards spreads device reads over as few cores as keep up with them. While the load is low or the device is
// the limit, further shards would only make batches smaller (journal/decisions/device-reads.md).
type deviceShards struct {
	// New requests go to the first activeCount shards. The others finish those that they have.
	shards      []deviceShard
	activeCount atomic.Int64
	// maxQueuedBytes is divided between the active shards.
	maxQueuedBytes int64
	report         func(*deviceShard, []*device.Batch)

	// updateMutex guards controller, and the opening of queues.
	updateMutex sync.Mutex
	controller  shardController
	// updatedAt is a monotonic.Instant.
	updatedAt atomic.Int64
}

func newDeviceShards(config *Config, maxQueuedBytes int64, report func(*deviceShard, []*device.Batch)) *deviceShards {
	count := max(min(config.CoreCount, int(config.BufferBytes/bufferBytesPerShard)), 1)
	d := &deviceShards{shards: make([]deviceShard, count), maxQueuedBytes: maxQueuedBytes, report: report}
	newQueue := device.NewQueue
	if config.IsSimulated {
		newQueue = device.NewBlockingQueue
	}
	d.openQueue(&d.shards[0], newQueue)
	d.setActiveCount(1)
	return d
}

// openQueue reports whether shard has a queue afterwards.
func (d *deviceShards) openQueue(shard *deviceShard, newQueue func(report func([]*device.Batch)) *device.Queue) bool {
	if shard.queue == nil {
		shard.queue = newQueue(func(completed []*device.Batch) { d.report(shard, completed) })
	}
	return shard.queue != nil
}

func (d *deviceShards) close() (err error) {
	for index := range d.shards {
		if queue := d.shards[index].queue; queue != nil {
			err = errors.Join(err, queue.Close())
		}
	}
	return err
}

// submitBatch is for a goroutine that decodes its own pages. Only the first shard gets those, so that one queue bounds all background reads.
func (d *deviceShards) submitBatch(batch *device.Batch) { d.shards[0].queue.Submit(batch) }

// chooseShard returns the least loaded of the active shards.
func (d *deviceShards) chooseShard() *deviceShard {
	chosen := &d.shards[0]
	for index := 1; index < int(d.activeCount.Load()); index++ {
		if d.shards[index].estimateLoad() < chosen.estimateLoad() {
			chosen = &d.shards[index]
		}
	}
	return chosen
}

// updateActiveCount adapts the number of active shards, at most once per shardUpdateInterval.
func (d *deviceShards) updateActiveCount(now monotonic.Instant) {
	updatedAt := d.updatedAt.Load()
	elapsed := now - monotonic.Instant(updatedAt)
	if elapsed < shardUpdateInterval || !d.updatedAt.CompareAndSwap(updatedAt, int64(now)) {
		return
	}
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	var busyCount, readRate float64
	var queuedBytes int64
	for index := 0; index < len(d.shards) && d.shards[index].queue != nil; index++ {
		busyTime, readCount := d.shards[index].queue.TakeUsage()
		queuedBytes += d.shards[index].admission.queuedBytes.Load()
		busyCount += float64(busyTime) / float64(elapsed)
		readRate += float64(readCount) / elapsed.Seconds()
	}
	oldCount := int(d.activeCount.Load())
	count := min(d.controller.computeCount(oldCount, busyCount, readRate, queuedBytes > 0), len(d.shards))
	if count != oldCount && d.openQueue(&d.shards[count-1], device.NewAdditionalQueue) {
		d.setActiveCount(count)
	}
}

func (d *deviceShards) setActiveCount(count int) {
	for index := range count {
		d.shards[index].queue.SetQueueCount(count)
		d.shards[index].admission.maxQueuedBytes.Store(d.maxQueuedBytes / int64(count))
	}
	d.activeCount.Store(int64(count))
	deviceQueues.Set(float64(count))
}
