package metapb

import "ordex.invalid/ordex.git/internal/base/transport"

// Methods of the change log and the history, from cluster version 4 on. The leader appends the first three to its log.
const (
	MethodEditSlot           transport.Method = 230 // EditSlotRequest; Slot, which is empty if it does not exist
	MethodTruncateChangeLog  transport.Method = 231 // TruncateChangeLogRequest; Empty
	MethodConfirmCapture     transport.Method = 232 // ConfirmCaptureCommand
	MethodListSlots          transport.Method = 233 // Empty; SlotList
	MethodReadChangeInterval transport.Method = 234 // ChangeIntervalRequest; ChangeIntervalReply
	MethodGetPastState       transport.Method = 235 // PastStateRequest; PastStateReply
	MethodReportClock        transport.Method = 237 // ReportClockRequest; ReportClockReply, from cluster version 5 on
)

// The states of a slot.
const (
	SlotStarting  = SlotState_SLOT_STATE_STARTING
	SlotActive    = SlotState_SLOT_STATE_ACTIVE
	SlotInvalid   = SlotState_SLOT_STATE_INVALID
	SlotFollowing = SlotState_SLOT_STATE_FOLLOWING
	SlotPromoting = SlotState_SLOT_STATE_PROMOTING
	SlotDetached  = SlotState_SLOT_STATE_DETACHED
)

// Needs reports whether the slot keeps the commit at timestamp in the change log.
func (s *Slot) Needs(timestamp uint64) bool { return s.State <= SlotActive && s.Cursor < timestamp }

// MaxSlotCount is the limit on the slots of all kinds.
const MaxSlotCount = 64

// IsLogical reports whether the slot is a replication slot in PostgreSQL's sense.
func (s *Slot) IsLogical() bool { return s.GetKind() == SlotKind_SLOT_KIND_LOGICAL }

// NeedsSnapshot reports whether the slot has yet to read the indexes of publication.
func (s *Slot) NeedsSnapshot(publication *Publication) bool {
	return s.Needs(publication.Timestamp) && (!s.IsLogical() || !publication.IsIndexBuild)
}
