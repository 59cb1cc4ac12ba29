package transaction

import (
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

func (s *groupSet) recordPrepare(groupID, sequence uint32, outcome *storepb.Outcome) error {
	return s.update(groupID, outcome, func(group groupWrites) groupWrites {
		group.sequence = sequence
		return group
	})
}

func (s *groupSet) recordUndo(request *storepb.UndoRequest, outcome *storepb.Outcome) error {
	return s.update(request.GroupId, outcome, func(group groupWrites) groupWrites {
		group.unansweredCount, group.sequence = 0, request.ThroughSequence
		if outcome.ResumeIndex == 0 && !request.KeepsLocks {
			group.sequence = request.AfterSequence
		}
		return group
	})
}

// listAfter returns the start of an UndoRequest for each group that has intents after sequence, or may get some.
func (s *groupSet) listAfter(sequence uint32) (requests []*storepb.UndoRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for groupID, group := range s.groups {
		if group.sequence > sequence || group.unansweredCount > 0 {
			requests = append(requests, &storepb.UndoRequest{GroupId: groupID, SetsFence: group.unansweredCount > 0})
		}
	}
	return requests
}

// listIDs returns the groups that may have intents.
func (s *groupSet) listIDs() (groupIDs []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for groupID, group := range s.groups {
		if group.position != nil || group.unansweredCount > 0 {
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

func (s *groupSet) getPosition(groupID uint32) *metapb.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups[groupID].position
}
