package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/ranges"
	"ordex.invalid/ordex.git/internal/meta/state"
)

const (
	// stalledCheckCount is the number of checks that must find a consumer absent at one cursor. A failover causes at most two.
	stalledCheckCount = 3
	// readerCheckCount is the limit for a logical consumer that reads. It may reconnect, wait for a lock, or confirm only once a minute.
	readerCheckCount = 12
)

// pinLimiter counts the dropped indexes and deleted rows that an unread publication keeps on disk toward the limit of a stalled slot.
// The cursor alone shows no stall, since it stands still for as long as the consumer reads a large publication.
type pinLimiter struct {
	leader    *leader
	collector *collector
	// stalls has the slots that needed a publication at the last check, by name.
	stalls map[string]slotStall
}

// slotStall describes the checks since the cursor of a slot last moved.
type slotStall struct {
	cursor, ownerID, progress uint64
	// A check is an interruption if it finds no reader, or a new one. A consumer that fails claims its slot again with another owner ID.
	// attemptCount counts the interruptions that follow some progress.
	attemptCount int
	// idleCount counts the checks since the progress last rose, and idleInterruptionCount the interruptions among them.
	idleCount, idleInterruptionCount int
}

// recordCheck reports whether slot is stalled. An archiver reports no progress within a publication, so it is taken to progress until it fails.
func (s *slotStall) recordCheck(slot *metapb.Slot) bool {
	if s.cursor != slot.Cursor {
		*s = slotStall{cursor: slot.Cursor, ownerID: slot.OwnerId, progress: slot.Progress}
	}
	isInterrupted := slot.OwnerId == 0 || slot.OwnerId != s.ownerID || slot.IsLogical() && !slot.IsReading
	if slot.Progress == s.progress && (slot.IsLogical() || !slot.IsReading) {
		s.idleCount++
		if isInterrupted {
			s.idleInterruptionCount++
		}
	} else {
		s.idleCount, s.idleInterruptionCount = 0, 0
		if isInterrupted {
			s.attemptCount++
		}
	}
	s.ownerID, s.progress = slot.OwnerId, slot.Progress
	return isInterrupted && (s.idleInterruptionCount >= stalledCheckCount || s.attemptCount >= readerCheckCount) ||
		slot.IsLogical() && s.idleCount >= readerCheckCount
}

func (p *pinLimiter) invalidateStalledSlots(ctx context.Context, _ time.Time) (err error) {
	machine, stalls := p.leader.machine, map[string]slotStall{}
	for _, slot := range machine.ListSlots() {
		if pin := machine.GetSlotPin(slot); pin != math.MaxUint64 && machine.GetClusterVersion() >= version.Correctness {
			stall := p.stalls[slot.Name]
			if stall.recordCheck(slot) {
				err = errors.Join(err, p.invalidateIfOversized(ctx, slot, pin))
			}
			stalls[slot.Name] = stall
		}
	}
	p.stalls = stalls
	return err
}

func (p *pinLimiter) invalidateIfOversized(ctx context.Context, slot *metapb.Slot, pin uint64) error {
	l, view := p.leader, p.leader.machine.GetView()
	unpinnedWatermark, pinnedBytes := p.collector.unpinnedWatermark.Load(), map[uint32]uint64{}
	if unpinnedWatermark <= pin {
		return nil
	}
	// The groups that answer may exceed the limit by themselves.
	err := l.measureIndexes(ctx, &view, l.machine.ListDroppedIndexes(pin, unpinnedWatermark), func(groupID uint32, size *storepb.SpanSize) {
		pinnedBytes[groupID] += size.FileBytes
	})
	// The change log has only the keys of deleted rows. Finding their size scans the delta of every index, so it waits until space is short.
	if l.stores.findNearlyFullStore(view.Topology, time.Now()) != 0 {
		var liveIndexIDs []uint32
		for _, table := range view.Catalog.Tables {
			for _, index := range table.Indexes {
				liveIndexIDs = append(liveIndexIDs, index.Id)
			}
		}
		err = errors.Join(err, l.measureIndexes(ctx, &view, liveIndexIDs, func(groupID uint32, size *storepb.SpanSize) {
			pinnedBytes[groupID] += size.DeletedFileBytes
		}))
	}
	if len(pinnedBytes) == 0 {
		return err
	}
	storeID := l.stores.findOversizedChangeLog(view.Topology, l.machine.GetCaptureSettings(), pinnedBytes)
	if storeID == 0 {
		return err
	}
	request := &metapb.TruncateChangeLogRequest{
		KeepsHistory: true, StalledSlot: &metapb.Slot{Name: slot.Name, Cursor: slot.Cursor},
		Reason: fmt.Sprintf("an unread import, restore or index build kept dropped tables or deleted rows that became too large for the disk of store %d", storeID),
	}
	slog.Warn("invalidating a stalled consumer of the change log", "slot", slot.Name, "reason", request.Reason)
	return l.propose(ctx, metapb.MethodTruncateChangeLog, request, nil)
}

// measureIndexes passes the size of each index in one replica of each of its groups to visit.
func (l *leader) measureIndexes(ctx context.Context, view *feed.View, indexIDs []uint32, visit func(groupID uint32, size *storepb.SpanSize)) (err error) {
	spans := map[uint32][]*storepb.Span{}
	for _, indexID := range indexIDs {
		state.AddIndexSpans(spans, view, indexID)
	}
	for groupID, groupSpans := range spans {
		callContext, cancel := context.WithTimeout(ctx, truncationInterval)
		sizes, callError := ranges.MeasureSpans(callContext, l.node, view.Topology, &storepb.MeasureRequest{GroupId: groupID, Spans: groupSpans})
		cancel()
		err = errors.Join(err, callError)
		for _, size := range sizes {
			visit(groupID, size)
		}
	}
	return err
}
