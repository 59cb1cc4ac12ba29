package transaction

import (
	"cmp"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// groupSet records what a transaction has sent to each group. It is safe for concurrent use.
type groupSet struct {
	mutex  sync.Mutex
	groups map[uint32]groupWrites
}

type groupWrites struct {
	// position is that of the last entry that changed the transaction's intents, or nil.
	position *metapb.Position
	// sequence is an upper bound of the sequences of the acknowledged intents.
	sequence uint32
	// unansweredCount is the number of prepares that may still be applied.
	unansweredCount int
	// grant proves the transaction's locks in the leader's memory, whose sequences are at most lockSequence.
	grant        *storepb.Grant
	lockSequence uint32
	// acquireCount is the number of requests that may have left a lock there.
	acquireCount int
}

// update applies change to the record of a group. If outcome is not nil, it first advances the position.
func (s *groupSet) update(groupID uint32, outcome *storepb.Outcome, change func(groupWrites) groupWrites) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groups[groupID]
	if outcome != nil {
		position := &metapb.Position{GroupId: groupID, Term: outcome.Term, Index: outcome.Index}
		if group.position != nil && group.position.GetEpoch() != position.GetEpoch() {
			return errEpochChanged
		}
		if group.position == nil || position.Covers(group.position) {
			group.position = position
		}
	}
	s.groups[groupID] = change(group)
	return nil
}

func (s *groupSet) addUnanswered(groupID uint32, count int) {
	_ = s.update(groupID, nil, func(group groupWrites) groupWrites {
		group.unansweredCount += count
		return group
	})
}

// beginAcquire returns the grant that a request for locks must present.
func (s *groupSet) beginAcquire(groupID, sequence uint32) (grant *storepb.Grant) {
	_ = s.update(groupID, nil, func(group groupWrites) groupWrites {
		grant, group.lockSequence = group.grant, sequence
		group.acquireCount++
		return group
	})
	return grant
}

func (s *groupSet) endAcquire(groupID uint32, outcome *storepb.Outcome, hasUnansweredAttempt bool) {
	_ = s.update(groupID, nil, func(group groupWrites) groupWrites {
		switch outcome.Code {
		// Only these show that the leader has validated the previous grant.
		case storepb.Code_CODE_OK, storepb.Code_CODE_CONFLICT, storepb.Code_CODE_BLOCKED, storepb.Code_CODE_DUPLICATE_KEY:
			group.grant = cmp.Or(outcome.Grant, group.grant)
		}
		if outcome.Grant == nil && !hasUnansweredAttempt {
			group.acquireCount--
		}
		return group
	})
}

func (s *groupSet) recordPrepare(groupID, sequence uint32, outcome *storepb.Outcome) error {
	return s.update(groupID, outcome, func(group groupWrites) groupWrites {
		group.sequence = sequence
		return group
	})
}

func (s *groupSet) recordUndo(request *storepb.UndoRequest, outcome *storepb.Outcome, isComplete bool) error {
	if request.HasNoIntents {
		outcome = nil
	}
	return s.update(request.GroupId, outcome, func(group groupWrites) groupWrites {
		if !request.KeepsLocks && group.lockSequence <= request.ThroughSequence {
			group.lockSequence = min(group.lockSequence, request.AfterSequence)
		}
		if request.HasNoIntents {
			return group
		}
		group.unansweredCount, group.sequence = 0, request.ThroughSequence
		if isComplete && !request.KeepsLocks {
			group.sequence = request.AfterSequence
		}
		return group
	})
}

// listAfter returns the start of an UndoRequest for each group that has intents or locks after sequence, or may get some.
func (s *groupSet) listAfter(sequence uint32) (requests []*storepb.UndoRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for groupID, group := range s.groups {
		mayHaveIntents := group.sequence > sequence || group.unansweredCount > 0
		if mayHaveIntents || group.hasLocksAfter(sequence) {
			requests = append(requests, &storepb.UndoRequest{GroupId: groupID, SetsFence: group.unansweredCount > 0, HasNoIntents: !mayHaveIntents})
		}
	}
	return requests
}

// listLocksAfter is listAfter for requests that leave all intents as they are.
func (s *groupSet) listLocksAfter(sequence uint32) (requests []*storepb.UndoRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for groupID, group := range s.groups {
		if group.hasLocksAfter(sequence) {
			requests = append(requests, &storepb.UndoRequest{GroupId: groupID, HasNoIntents: true})
		}
	}
	return requests
}

func (g groupWrites) hasLocksAfter(sequence uint32) bool {
	return g.acquireCount > 0 && g.lockSequence > sequence
}

// listIDs returns the groups that may have intents or locks.
func (s *groupSet) listIDs() (groupIDs []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for groupID, group := range s.groups {
		if group.position != nil || group.unansweredCount > 0 || group.acquireCount > 0 {
			groupIDs = append(groupIDs, groupID)
		}
	}
	return groupIDs
}

func (s *groupSet) listPositions() []*metapb.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	positions := make([]*metapb.Position, 0, len(s.groups))
	for _, group := range s.groups {
		if group.position != nil {
			positions = append(positions, group.position)
		}
	}
	return positions
}

func (s *groupSet) get(groupID uint32) groupWrites {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups[groupID]
}
