package state

import (
	"fmt"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// CheckPreconditions returns the refusal that a commit with preconditions would get for them now, or nil.
func (m *Machine) CheckPreconditions(preconditions []*metapb.Precondition) *metapb.CommitResult {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	commit := &metapb.Commit{Transaction: &metapb.TransactionRef{}, Preconditions: preconditions}
	for _, precondition := range preconditions {
		if refused := m.state.checkPrecondition(precondition, commit); refused != nil {
			return &metapb.CommitResult{Outcome: refused.outcome, Detail: refused.detail}
		}
	}
	return nil
}

// checkPrecondition returns why commit is refused, or nil.
func (s *state) checkPrecondition(precondition *metapb.Precondition, commit *metapb.Commit) *refusal {
	switch id, version := precondition.Id, precondition.Version; precondition.Kind {
	case metapb.PreconditionKind_PRECONDITION_KIND_TABLE, metapb.PreconditionKind_PRECONDITION_KIND_LOCKED_TABLE:
		table := s.view.Catalog.GetTable(uint32(id))
		if table == nil || version > table.Version || version < table.GetOldestAcceptedVersion(precondition.Kind) || isRefusedByWriteBarrier(table, commit.Transaction) {
			return &refusal{metapb.Outcome_OUTCOME_TABLE_CHANGED, table.GetName()}
		}
	case metapb.PreconditionKind_PRECONDITION_KIND_SEQUENCE:
		// A gateway that has missed the upgrade to cluster version 4 sends no weak locks.
		if s.view.Catalog.GetTable(uint32(id)).IsUseOutdated(version) || s.objectLocks.IsRevoked(findLockOwnerID(commit), uint32(id)&^metapb.SequenceLockEntryFlag, metapb.ModeRowExclusive, 0) {
			return &refusal{outcome: metapb.Outcome_OUTCOME_SEQUENCE_RESET}
		}
	case metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER:
		if !s.advisoryLocks.IsCurrent(&metapb.AdvisoryVersion{OwnerId: id, Sequence: version}) {
			return &refusal{outcome: metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST}
		}
	case metapb.PreconditionKind_PRECONDITION_KIND_WEAK_LOCK:
		if objectID, mode := metapb.SplitWeakLockID(id); s.objectLocks.IsRevoked(findLockOwnerID(commit), objectID, mode, version) {
			return &refusal{outcome: metapb.Outcome_OUTCOME_LOCK_REVOKED}
		}
	case metapb.PreconditionKind_PRECONDITION_KIND_STANDBY_OWNER:
		return s.checkStandby([]*metapb.Precondition{precondition})
	default:
		return &refusal{metapb.Outcome_OUTCOME_INVALID, fmt.Sprintf("precondition kind %d is unknown", precondition.Kind)}
	}
	return nil
}

// findLockOwnerID returns the advisory owner of commit, or 0. Its precondition fails if a later transaction has changed its locks.
func findLockOwnerID(commit *metapb.Commit) uint64 {
	for _, precondition := range commit.Preconditions {
		if precondition.Kind == metapb.PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER {
			return precondition.Id
		}
	}
	return 0
}

// recordWrites makes the latest commit the last write of the tables and sequences in its preconditions.
func (s *state) recordWrites(preconditions []*metapb.Precondition) {
	for _, precondition := range preconditions {
		switch precondition.Kind {
		case metapb.PreconditionKind_PRECONDITION_KIND_STANDBY_OWNER:
			// The new revision refuses a claim that has seen the earlier progress.
			slot := s.findStandbySlot()
			slot.Progress = precondition.Version
			slot.Revision++
		case metapb.PreconditionKind_PRECONDITION_KIND_TABLE, metapb.PreconditionKind_PRECONDITION_KIND_LOCKED_TABLE, metapb.PreconditionKind_PRECONDITION_KIND_SEQUENCE:
			s.lastWrites[uint32(precondition.Id)] = s.view.Timestamp
		case metapb.PreconditionKind_PRECONDITION_KIND_WEAK_LOCK:
			// The sequence of a column has no entry.
			if objectID, _ := metapb.SplitWeakLockID(precondition.Id); len(s.view.Catalog.GetTable(objectID).GetIndexes()) == 0 {
				s.lastWrites[metapb.GetSequenceUseID(objectID)] = s.view.Timestamp
			}
		}
	}
}
