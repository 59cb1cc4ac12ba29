package state

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
)

func newChangeLog() *metapb.ChangeLog { return &metapb.ChangeLog{Capture: &storepb.CaptureSettings{}} }

func (s *state) findSlot(name string) *metapb.Slot {
	if index := slices.IndexFunc(s.changeLog.Slots, func(slot *metapb.Slot) bool { return slot.Name == name }); index >= 0 {
		return s.changeLog.Slots[index]
	}
	return nil
}

func (s *state) editSlot(request *metapb.EditSlotRequest) (*metapb.Slot, error) {
	arguments, log := request.Slot, s.changeLog
	if arguments.GetName() == "" || !s.keepsHistory() {
		return nil, fmt.Errorf("a slot needs a name and cluster version %d", version.Sale)
	}
	slot := s.findSlot(arguments.Name)
	if slot == nil && (request.Action == metapb.SlotAction_SLOT_ACTION_PUT || request.Action == metapb.SlotAction_SLOT_ACTION_CREATE) {
		if err := s.checkNewSlot(arguments.Kind); err != nil {
			return nil, err
		}
		slot = &metapb.Slot{Name: arguments.Name, Kind: arguments.Kind, Cursor: s.view.Timestamp}
		if request.Action == metapb.SlotAction_SLOT_ACTION_CREATE {
			slot.OwnerId, slot.OwnerProcessId, slot.IsTemporary = arguments.OwnerId, arguments.OwnerProcessId, arguments.IsTemporary
		}
		if slot.Kind == metapb.SlotKind_SLOT_KIND_STANDBY {
			slot.State = metapb.SlotFollowing
		}
		log.Slots = append(log.Slots, slot)
	}
	switch isOwner := slot.GetOwnerId() == arguments.OwnerId; {
	case slot == nil, request.Action == metapb.SlotAction_SLOT_ACTION_DROP && slot.Kind == arguments.Kind,
		request.Action == metapb.SlotAction_SLOT_ACTION_RELEASE && isOwner && arguments.IsTemporary:
		log.Slots = slices.DeleteFunc(log.Slots, func(other *metapb.Slot) bool { return other == slot })
		slot = &metapb.Slot{}
	case request.Action == metapb.SlotAction_SLOT_ACTION_PROMOTE && slot.State == metapb.SlotFollowing:
		slot.State = metapb.SlotPromoting
	// The owner may be waiting for an unreachable archive, so it is deposed.
	case request.Action == metapb.SlotAction_SLOT_ACTION_DETACH && slot == s.findStandbySlot():
		slot.State, slot.OwnerId = metapb.SlotDetached, 0
		slot.Revision++
	// A standby keeps its first definition, which names its base backup.
	case request.Action == metapb.SlotAction_SLOT_ACTION_PUT && slot.Kind == arguments.Kind && (slot != s.findStandbySlot() || slot.Definition == nil):
		slot.Definition = arguments.Definition
	case request.Action == metapb.SlotAction_SLOT_ACTION_CLAIM && arguments.Revision == slot.Revision:
		slot.OwnerId, slot.OwnerProcessId = arguments.OwnerId, arguments.OwnerProcessId
		slot.Revision++
		s.failStandbyJobs()
	case request.Action == metapb.SlotAction_SLOT_ACTION_UPDATE && isOwner:
		if slot.State != metapb.SlotInvalid {
			slot.Cursor, slot.Problem = max(slot.Cursor, min(arguments.Cursor, s.view.Timestamp)), arguments.Problem
		}
		if slot.State == metapb.SlotActive && slot.Problem != "" {
			// This samples the commit clock. Otherwise an idle period without log files would look like a jump of the clock.
			s.publish(&metapb.Update{})
		}
		slot.Progress = max(slot.Progress, arguments.Progress)
		slot.IsReading = arguments.IsReading && version.Cluster(s.clusterVersion) >= version.Correctness
		slot.Revision++
	case request.Action == metapb.SlotAction_SLOT_ACTION_RELEASE && isOwner:
		if slot.State != metapb.SlotInvalid {
			slot.Cursor = max(slot.Cursor, min(arguments.Cursor, s.view.Timestamp))
		}
		slot.OwnerId, slot.OwnerProcessId, slot.IsTemporary, slot.IsReading = 0, 0, false, false
		slot.Revision++
	case request.Action == metapb.SlotAction_SLOT_ACTION_RESTART && isOwner && slot.State == metapb.SlotInvalid:
		slot.State, slot.Cursor = metapb.SlotStarting, s.view.Timestamp
	}
	s.updateCapture()
	s.announceStandby()
	return proto.CloneOf(slot), nil
}

// getOldestCursor returns the timestamp after which slots need the commits, which is math.MaxUint64 without a valid slot.
func (s *state) getOldestCursor() uint64 {
	oldest := uint64(math.MaxUint64)
	for _, slot := range s.changeLog.Slots {
		if slot.Needs(oldest) {
			oldest = slot.Cursor
		}
	}
	return oldest
}

// invalidateSlots gives up the slots that need the commit at timestamp.
func (s *state) invalidateSlots(timestamp uint64, reason string) {
	s.invalidateSelectedSlots(timestamp, reason, func(slot *metapb.Slot) bool { return slot.Needs(timestamp) })
}

func (s *state) invalidateSelectedSlots(timestamp uint64, reason string, isSelected func(*metapb.Slot) bool) {
	for _, slot := range s.changeLog.Slots {
		if slot.State == metapb.SlotStarting {
			slot.Cursor = max(slot.Cursor, timestamp)
		} else if isSelected(slot) {
			slot.State, slot.Problem = metapb.SlotInvalid, reason
		}
	}
	s.updateCapture()
}

// ListSlots returns copies of the slots.
func (m *Machine) ListSlots() []*metapb.Slot {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return proto.CloneOf(&metapb.SlotList{Slots: m.state.changeLog.Slots}).Slots
}
