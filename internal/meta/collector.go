package meta

import (
	"context"
	"sort"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/state"
)

// recordDelay is how far the record watermark stays behind the present. An older read that meets an old intent costs a second call.
const recordDelay = time.Second

// One entry examines maxRecordsPerEntry records, in a few milliseconds, and snapshots and commits run in the pause after it.
const (
	maxRecordsPerEntry = 8192
	collectionPause    = 2 * time.Millisecond
)

func getCollectionInterval(gcDelay time.Duration) time.Duration {
	return min(max(gcDelay/4, 50*time.Millisecond), recordDelay/2)
}

// collector advances the watermarks, and tells the state machine which commits each group has resolved.
type collector struct {
	leader  *leader
	history timestampHistory
	// inherited estimates the history before this leadership.
	inherited *timestampHistory
	// targets holds, per group, an earlier required position that its next reports are sure to reach.
	// The current one may stay ahead of every report of a busy group.
	targets map[uint32]state.UnresolvedGroup
	// unpinnedWatermark is what the GC watermark could reach if no slot needed a publication.
	unpinnedWatermark atomic.Uint64
}

func (c *collector) collect(ctx context.Context, now time.Time) error {
	l := c.leader
	if !l.history.isConfirmed.Load() {
		return nil // Its timestamps could overtake those that a store has seen.
	}
	view, counts := l.machine.GetView(), l.machine.GetCounts()
	c.history.add(now, view.Timestamp)
	oldestPin, _ := l.gateways.getOldestPin(now)
	expired := c.history.getTimestampAt(now.Add(-l.config.MaxSnapshotAge))
	unpinnedWatermark := min(oldestPin, c.history.getTimestampAt(now.Add(-l.config.GCDelay)))
	command := &metapb.CollectGarbageCommand{
		GcWatermark:    max(expired, min(unpinnedWatermark, l.machine.GetPublicationPin(l.listLostGroups()...))),
		Resolutions:    c.findResolutions(l.machine.ListUnresolvedGroups(), l.stores.getGroupReport),
		MaxRecordCount: maxRecordsPerEntry,
	}
	if l.machine.GetClusterVersion() < version.Sale {
		command.GcWatermark = max(command.GcWatermark, getMinWatermarkAtVersion3(view.Timestamp))
	} else {
		oldestSentAt, _ := l.gateways.getMinimum(now, func(last pin) uint64 { return last.request.OldestSentAt })
		command.RecordWatermark = min(oldestSentAt, c.history.getTimestampAt(now.Add(-min(recordDelay, l.config.GCDelay))))
		l.oldestOpenSnapshot.Store(min(command.GcWatermark, l.gateways.getOldestPastRead(now)))
		oldestRetained := c.getOldestRetained(now, &view)
		command.GcWatermark = min(command.GcWatermark, oldestRetained)
		c.unpinnedWatermark.Store(min(unpinnedWatermark, oldestRetained))
		command.SamplesClock = l.machine.IsClockSampleDue()
	}
	c.history.dropBelow(command.GcWatermark)
	if !command.SamplesClock && command.GcWatermark <= view.GCWatermark && len(command.Resolutions)+counts.TransactionRecords+counts.DroppedIndexes == 0 {
		return nil
	}
	for {
		next := &metapb.RecordCursor{}
		if err := l.propose(ctx, metapb.MethodCollectGarbage, command, next); err != nil || next.Timestamp == 0 {
			return err
		}
		command = &metapb.CollectGarbageCommand{MaxRecordCount: maxRecordsPerEntry, Start: next}
		time.Sleep(collectionPause)
	}
}

// findResolutions derives resolutions from the groups' reports. If a report covers the position that
// was required at timestamp T, the group had applied the prepares of every commit up to T. A commit
// at or below the oldest snapshot with an intent has a lower snapshot, so it has no intent left.
func (c *collector) findResolutions(groups []state.UnresolvedGroup, getReport func(groupID uint32) *metapb.GroupReport) []*metapb.GroupResolution {
	var resolutions []*metapb.GroupResolution
	targets := map[uint32]state.UnresolvedGroup{}
	for _, group := range groups {
		groupID := group.Required.GroupId
		report, target := getReport(groupID), group
		if earlier, found := c.targets[groupID]; found && !report.GetApplied().Covers(group.Required) {
			target = earlier
		}
		if !report.GetApplied().Covers(target.Required) {
			targets[groupID] = target
		} else if resolved := min(target.Timestamp, report.GetOldestIntentSnapshot()); resolved > group.Resolved {
			resolutions = append(resolutions, &metapb.GroupResolution{Position: report.Applied, Timestamp: resolved})
		}
	}
	c.targets = targets
	return resolutions
}

// timestampHistory records which timestamp was current when, on this leader's monotonic clock.
type timestampHistory struct{ samples []timestampSample }

type timestampSample struct {
	takenAt   time.Time
	timestamp uint64
}

func (h *timestampHistory) add(now time.Time, timestamp uint64) {
	if len(h.samples) == 0 || h.samples[len(h.samples)-1].timestamp != timestamp {
		h.samples = append(h.samples, timestampSample{now, timestamp})
	}
}

// getTimestampAt returns the last timestamp known to have existed at moment, or 0.
func (h *timestampHistory) getTimestampAt(moment time.Time) uint64 {
	count := sort.Search(len(h.samples), func(i int) bool { return h.samples[i].takenAt.After(moment) })
	if count == 0 {
		return 0
	}
	return h.samples[count-1].timestamp
}

func (h *timestampHistory) dropBelow(timestamp uint64) {
	h.samples = h.samples[sort.Search(len(h.samples), func(i int) bool { return h.samples[i].timestamp >= timestamp }):]
}
