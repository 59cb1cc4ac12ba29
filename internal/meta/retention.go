package meta

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

const (
	// retentionMargin gives a read at the edge of the retention the time to pin its timestamp.
	retentionMargin = 3 * metapb.HeartbeatInterval
	// History is retained only while every store has this part of its disk free, beyond the reserve.
	retentionDiskDivisor = 5
)

func (t *gatewayTracker) getOldestPastRead(now time.Time) uint64 {
	oldest, _ := t.getMinimum(now, func(last pin) uint64 { return cmp.Or(last.request.OldestPastRead, math.MaxUint64) })
	return oldest
}

// getOldestRetained returns the timestamp at which reads of the past hold the GC watermark.
func (c *collector) getOldestRetained(now time.Time, view *feed.View) uint64 {
	l := c.leader
	if c.inherited == nil {
		c.inherited = estimateHistory(now, l.machine.ListClockChunks())
	}
	getTimestampAt := func(moment time.Time) uint64 {
		return max(c.history.getTimestampAt(moment), c.inherited.getTimestampAt(moment))
	}
	startTime := now.Add(-l.config.HistoryRetention)
	oldest := max(l.gateways.getOldestPastRead(now), getTimestampAt(startTime.Add(-l.config.MaxSnapshotAge)))
	if l.config.HistoryRetention > 0 {
		oldest = min(oldest, getTimestampAt(startTime.Add(-retentionMargin)))
	}
	// An erasure drops the history.
	oldest = max(oldest, l.machine.GetHistoryStart())
	if oldest >= c.history.getTimestampAt(now.Add(-l.config.GCDelay)) {
		return oldest
	}
	if storeID := l.stores.findNearlyFullStore(view.Topology, now); storeID != 0 {
		slog.Warn("dropping the older half of the retained history, since a disk is nearly full", "store_id", storeID)
		return max(oldest, (view.GCWatermark+view.Timestamp+1)/2)
	}
	return oldest
}

// findNearlyFullStore returns a store that lacks the space for retained history, or 0.
func (t *storeTracker) findNearlyFullStore(topology *feed.Topology, now time.Time) uint32 {
	for _, store := range topology.ListStores() {
		if last := t.getHeartbeat(store.Id); now.Sub(last.receivedAt) < pinTimeout && !last.disk.CanFit(last.disk.CapacityBytes/retentionDiskDivisor) {
			return store.Id
		}
	}
	return 0
}

// estimateHistory dates the chunks of the commit clock backward from now. Only consecutive seconds count, since any other
// gap may be a jump of the clock. So no timestamp appears older than it is, and elections do not stop the collection.
func estimateHistory(now time.Time, chunks []*metapb.ClockChunk) *timestampHistory {
	history := &timestampHistory{samples: make([]timestampSample, len(chunks))}
	for index, chunk := range slices.Backward(chunks) {
		// The first and the last second of a run may be partial.
		if index+2 < len(chunks) && chunks[index+1].BaseTime-chunk.BaseTime == time.Second.Microseconds() &&
			chunks[index+2].BaseTime-chunk.BaseTime == 2*time.Second.Microseconds() {
			now = now.Add(-time.Second)
		}
		history.samples[index] = timestampSample{now, chunk.BaseTimestamp}
	}
	return history
}
