package read

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// In a cluster of over maxPartitionedStoreCount stores, three times the requests cost more than the device reads that they save.
	maxPartitionedStoreCount = 12
	// One in partitionSampleInterval replies counts toward a window of at least partitionWindow.
	partitionSampleInterval = 8
	partitionWindow         = time.Second
	// The devices are the limit if they serve minMissesPerKey, and minWaitingPerStore requests wait for them on average.
	minMissesPerKey, minWaitingPerStore = 0.05, 1
	// The partition starts after activationWindowCount such windows in a row. It ends once the rate has been below
	// deactivationRateShare of that at its start for deactivationDelay, which is long because each change cools the caches.
	activationWindowCount = 2
	deactivationRateShare = 0.5
	deactivationDelay     = time.Minute
)

// cachePartition decides whether each key is read from one fixed replica, in any zone, so that the caches of the replicas
// hold different rows. That costs requests and a round trip between zones, so it is active only at rates at which
// the devices have been the limit (journal/decisions/cache-partition.md). It is safe for concurrent use.
type cachePartition struct {
	isActive atomic.Bool

	mutex                sync.Mutex
	window               partitionSample
	windowStart          monotonic.Instant
	saturatedWindowCount int
	// activationKeyRate is in sampled keys per second. neededAt is the end of the last window with a comparable rate.
	activationKeyRate float64
	neededAt          monotonic.Instant
}

// partitionSample describes one reply, or the sum of several.
type partitionSample struct {
	keyCount, missCount int
	// deviceTime is the service time of the replies with misses.
	deviceTime time.Duration
}

// computePartitionHash is equal for the spans of a prefix, and for most neighbouring keys, which share data pages.
func computePartitionHash(start, end []byte) uint64 {
	if end != nil {
		start = start[:encoding.GetPrefixLength(start)]
	}
	const neighbourBits = 12
	last := len(start) - 2
	return xxhash.Sum64(start[:last])>>8 + uint64(start[last]>>(neighbourBits-8))
}

func (c *Client) samplePageReply(reply []byte) {
	var header readwire.ReplyReader
	if c.config.DisableCachePartition || rand.IntN(partitionSampleInterval) != 0 || header.Reset(reply) != nil {
		return
	}
	sample := partitionSample{keyCount: header.KeysRead, missCount: header.CacheMissCount}
	if sample.missCount > 0 {
		sample.deviceTime = readwire.GetServiceTime(reply)
	}
	c.partition.addSample(sample, monotonic.Now(), c.GetLatestTable().StoreCount)
}

func (p *cachePartition) addSample(sample partitionSample, now monotonic.Instant, storeCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window.keyCount += sample.keyCount
	p.window.missCount += sample.missCount
	p.window.deviceTime += sample.deviceTime
	if now-p.windowStart >= partitionWindow {
		p.endWindowLocked(now, storeCount)
	}
}

func (p *cachePartition) endWindowLocked(now monotonic.Instant, storeCount int) {
	window, seconds := p.window, (now - p.windowStart).Seconds()
	p.window, p.windowStart = partitionSample{}, now
	keyRate, waitingCount := float64(window.keyCount)/seconds, partitionSampleInterval*window.deviceTime.Seconds()/seconds
	p.saturatedWindowCount++
	if float64(window.missCount) < minMissesPerKey*float64(window.keyCount) || waitingCount < minWaitingPerStore*float64(storeCount) {
		p.saturatedWindowCount = 0
	}
	isActive := p.isActive.Load()
	if !isActive && p.saturatedWindowCount >= activationWindowCount {
		isActive, p.activationKeyRate = true, keyRate
	}
	if p.saturatedWindowCount > 0 || keyRate >= deactivationRateShare*p.activationKeyRate {
		p.neededAt = now
	}
	isActive = isActive && now-p.neededAt < deactivationDelay && storeCount <= maxPartitionedStoreCount
	p.isActive.Store(isActive)
	if isActive {
		partitionedSeconds.Add(seconds)
	}
}
