package state

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// findStandbySlot returns nil unless the cluster is a standby.
func (s *state) findStandbySlot() *metapb.Slot {
	if slots := s.changeLog.Slots; len(slots) > 0 && slots[0].Kind == metapb.SlotKind_SLOT_KIND_STANDBY {
		return slots[0]
	}
	return nil
}

// checkNewSlot keeps the slot of a standby the only one. A standby has the IDs of its primary, so it must start empty.
func (s *state) checkNewSlot(kind metapb.SlotKind) error {
	switch slotCount := len(s.changeLog.Slots); {
	case s.findStandbySlot() != nil:
		return errors.New("the cluster is a standby")
	case slotCount >= metapb.MaxSlotCount:
		return fmt.Errorf("the change log has reached its limit of %d consumers", metapb.MaxSlotCount)
	case kind == metapb.SlotKind_SLOT_KIND_STANDBY && slotCount+len(s.view.Catalog.Tables)+len(s.view.Ranges.ListIndexIDs()) > 0:
		return errors.New("a standby needs an empty cluster without a continuous backup")
	}
	return nil
}

// announceStandby tells the gateways when the cluster becomes a standby, and when it is promoted.
func (s *state) announceStandby() {
	if current := s.view.Catalog.GetSettings(); current.IsStandby != (s.findStandbySlot() != nil) {
		s.publish(&metapb.Update{
			CatalogVersion: s.view.Timestamp + 1, Settings: &metapb.DatabaseSettings{Version: current.Version + 1, Values: current.Values, IsStandby: !current.IsStandby},
		})
	}
}

// checkStandby lets only the owner of its slot commit in a standby, and only log files that have not been applied.
func (s *state) checkStandby(preconditions []*metapb.Precondition) *refusal {
	slot := s.findStandbySlot()
	switch isReplay := len(preconditions) > 0 && preconditions[0].Kind == metapb.PreconditionKind_PRECONDITION_KIND_STANDBY_OWNER; {
	case isReplay && (slot.GetOwnerId() != preconditions[0].Id || slot.GetProgress() >= preconditions[0].Version):
		return &refusal{outcome: metapb.Outcome_OUTCOME_ABORTED}
	case isReplay != (slot != nil):
		return &refusal{outcome: metapb.Outcome_OUTCOME_READ_ONLY}
	}
	return nil
}

// failStandbyJobs ends the jobs of the former owners of a standby's slot. The next owner needs their index IDs, and would wait for their timeout.
func (s *state) failStandbyJobs() {
	for _, job := range s.jobs {
		if job.IsOpen() && job.Kind == metapb.JobKind_JOB_KIND_RESTORE && s.findStandbySlot() != nil {
			job.State = metapb.JobState_JOB_STATE_FAILED
			s.endJob(job, &metapb.JobFailure{Code: pgerrcode.QueryCanceled, Message: fmt.Sprintf("job %d was canceled because the standby's slot has a new owner", job.Id)})
		}
	}
}
