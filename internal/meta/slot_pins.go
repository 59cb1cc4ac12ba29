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

// stalledCheckCount is the number of checks that must find a consumer interrupted at one cursor. A failover causes at most two.
const stalledCheckCount = 3

// pinLimiter counts the dropped indexes that an unread publication keeps on disk toward the limit of a stalled slot.
// A consumer that keeps its claim is exempt, since its cursor stands still for as long as it reads a large publication.
type pinLimiter struct {
	leader    *leader
	collector *collector
	// stalls has the slots that needed a publication at the last check, by name.
	stalls map[string]slotStall
}

// slotStall describes the checks since the cursor of a slot last moved.
type slotStall struct {
	cursor, ownerID   uint64
	interruptionCount int
}

// recordCheck reports whether slot is stalled. A consumer that fails claims its slot again with another owner ID.
func (s *slotStall) recordCheck(slot *metapb.Slot) bool {
	if s.cursor != slot.Cursor {
		*s = slotStall{cursor: slot.Cursor, ownerID: slot.OwnerId}
	}
	if slot.OwnerId != 0 && slot.OwnerId == s.ownerID {
		return false
	}
	s.ownerID = slot.OwnerId
	s.interruptionCount++
	return s.interruptionCount >= stalledCheckCount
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
	indexIDs := l.machine.ListDroppedIndexes(pin, p.collector.unpinnedWatermark.Load())
	if len(indexIDs) == 0 {
		return nil
	}
	// The groups that answer may exceed the limit by themselves.
	pinnedBytes, err := l.measureIndexFiles(ctx, &view, indexIDs)
	storeID := l.stores.findOversizedChangeLog(view.Topology, l.machine.GetCaptureSettings(), pinnedBytes)
	if storeID == 0 {
		return err
	}
	request := &metapb.TruncateChangeLogRequest{
		KeepsHistory: true, StalledSlot: &metapb.Slot{Name: slot.Name, Cursor: slot.Cursor},
		Reason: fmt.Sprintf("an unread import, restore or index build kept dropped tables that became too large for the disk of store %d", storeID),
	}
	slog.Warn("invalidating a stalled consumer of the change log", "slot", slot.Name, "reason", request.Reason)
	return l.propose(ctx, metapb.MethodTruncateChangeLog, request, nil)
}

// measureIndexFiles returns the bytes that the indexes take in the files of one replica, by group ID.
func (l *leader) measureIndexFiles(ctx context.Context, view *feed.View, indexIDs []uint32) (fileBytes map[uint32]uint64, err error) {
	spans := map[uint32][]*storepb.Span{}
	for _, indexID := range indexIDs {
		state.AddIndexSpans(spans, view, indexID)
	}
	fileBytes = map[uint32]uint64{}
	for groupID, groupSpans := range spans {
		callContext, cancel := context.WithTimeout(ctx, truncationInterval)
		sizes, callError := ranges.MeasureSpans(callContext, l.node, view.Topology, &storepb.MeasureRequest{GroupId: groupID, Spans: groupSpans})
		cancel()
		err = errors.Join(err, callError)
		for _, size := range sizes {
			fileBytes[groupID] += size.FileBytes
		}
	}
	return fileBytes, err
}
