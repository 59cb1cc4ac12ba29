package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// MaxActiveMoves is the number of unfinished moves at which no further one begins.
const MaxActiveMoves = 8192

// moveTable holds the unfinished moves. Its records are replaced, never modified.
type moveTable struct {
	records map[uint64]*metapb.MoveRecord
	// spans holds the disjoint spans of the moves that have a destination.
	spans          *btree.BTreeG[*storepb.Span]
	lastID         uint64
	completedCount uint64
}

func newMoveTable() moveTable {
	const degree = 16
	return moveTable{
		records: map[uint64]*metapb.MoveRecord{},
		spans:   btree.NewG(degree, func(a, b *storepb.Span) bool { return bytes.Compare(a.Start, b.Start) < 0 }),
	}
}

func (t *moveTable) add(record *metapb.MoveRecord) {
	t.records[record.Move.Id] = record
	if record.Move.DestinationGroupId != 0 {
		for _, span := range record.Move.Spans {
			t.spans.ReplaceOrInsert(span)
		}
	}
}

func (t *moveTable) remove(record *metapb.MoveRecord) {
	delete(t.records, record.Move.Id)
	if record.Move.DestinationGroupId != 0 {
		for _, span := range record.Move.Spans {
			t.spans.Delete(span)
		}
	}
}

// overlaps reports whether any key of span is being moved.
func (t *moveTable) overlaps(span *storepb.Span) (found bool) {
	t.spans.DescendLessOrEqual(&storepb.Span{Start: span.End}, func(moving *storepb.Span) bool {
		if bytes.Equal(moving.Start, span.End) {
			return true
		}
		found = bytes.Compare(moving.End, span.Start) > 0
		return false
	})
	return found
}

// isDeleting reports whether a group has yet to delete a dropped index. Only a standby uses its ID again, after a failed job.
func (t *moveTable) isDeleting(indexID uint32) bool {
	isInIndex := func(span *storepb.Span) bool { return encoding.GetIndexID(span.Start) == indexID }
	return slices.ContainsFunc(t.list(), func(record *metapb.MoveRecord) bool {
		return record.Move.DestinationGroupId == 0 && slices.ContainsFunc(record.Move.Spans, isInIndex)
	})
}

func (t *moveTable) list() []*metapb.MoveRecord {
	return slices.SortedFunc(maps.Values(t.records), func(a, b *metapb.MoveRecord) int { return cmp.Compare(a.Move.Id, b.Move.Id) })
}

func (s *state) beginMoves(request *metapb.BeginMovesCommand) (*metapb.BeginMovesReply, error) {
	reply := &metapb.BeginMovesReply{MoveIds: make([]uint64, len(request.Moves))}
	for i, move := range request.Moves {
		if len(s.moves.records) >= MaxActiveMoves || move.SourceGroupId == move.DestinationGroupId || !s.canOwnRanges(move.DestinationGroupId) ||
			s.view.Topology.GetGroup(move.DestinationGroupId) == nil || s.isClosed(move.SourceGroupId) && s.hasVersion(version.Correctness) {
			continue
		}
		slices.SortFunc(move.Spans, func(a, b *storepb.Span) int { return bytes.Compare(a.Start, b.Start) })
		var previousEnd []byte
		move.Spans = slices.DeleteFunc(move.Spans, func(span *storepb.Span) bool {
			if bytes.Compare(span.Start, previousEnd) < 0 || !s.isOwner(move.SourceGroupId, span) || s.moves.overlaps(span) {
				return true
			}
			previousEnd = span.End
			return false
		})
		if len(move.Spans) > 0 {
			s.moves.lastID++
			move.Id, reply.MoveIds[i] = s.moves.lastID, s.moves.lastID
			s.moves.add(&metapb.MoveRecord{Move: move, Automatic: request.Automatic})
		}
	}
	return reply, nil
}

// decideMove is the compare-and-set that switches or cancels a move (I8). It switches only if it can
// require a position in both groups. It returns the record as decided by this command or an earlier
// one, or an empty record if the move has ended.
func (s *state) decideMove(request *metapb.StepMoveCommand) (*metapb.MoveRecord, error) {
	record := s.moves.records[request.MoveId]
	if record == nil {
		return &metapb.MoveRecord{}, nil
	}
	if record.Phase != metapb.MovePhase_MOVE_PHASE_TRANSFERRING {
		return record, nil
	}
	record = &metapb.MoveRecord{Move: record.Move, Phase: metapb.MovePhase_MOVE_PHASE_CANCELLED}
	if s.canRequire(ListMoveGroups(record.Move), request.Positions) {
		s.publish(&metapb.Update{Required: request.Positions, RangeEdits: rangemap.AppendEdits(nil, s.buildOwnerEdits(record.Move))})
		record.Phase, record.SwitchTimestamp = metapb.MovePhase_MOVE_PHASE_SWITCHED, s.view.Timestamp
	}
	s.moves.records[request.MoveId] = record
	return record, nil
}

// endMove forgets a decided move that both groups have finished. If a group was re-formed since, its
// last step may be lost, so the move stays, and the reply is its record instead of an empty one.
func (s *state) endMove(request *metapb.StepMoveCommand) (*metapb.MoveRecord, error) {
	record := s.moves.records[request.MoveId]
	if record == nil {
		return &metapb.MoveRecord{}, nil
	}
	if record.Phase == metapb.MovePhase_MOVE_PHASE_TRANSFERRING || !s.canRequire(ListFinishingGroups(s.view.Topology, record.Move), request.Positions) {
		return record, nil
	}
	s.publish(&metapb.Update{Required: request.Positions})
	s.moves.remove(record)
	if record.Phase == metapb.MovePhase_MOVE_PHASE_SWITCHED && record.Move.DestinationGroupId != 0 {
		s.moves.completedCount++
	}
	return &metapb.MoveRecord{}, nil
}

// canRequire reports whether positions are exactly one current position for each of groupIDs, in order.
func (s *state) canRequire(groupIDs []uint32, positions []*metapb.Position) bool {
	return slices.EqualFunc(groupIDs, positions, func(groupID uint32, position *metapb.Position) bool {
		return position.GroupId == groupID && s.isCurrentEpoch(position)
	})
}

// ListMoveGroups returns the source of move and, if it has one, the destination.
func ListMoveGroups(move *storepb.Move) []uint32 {
	if move.DestinationGroupId == 0 {
		return []uint32{move.SourceGroupId}
	}
	return []uint32{move.SourceGroupId, move.DestinationGroupId}
}

// ListFinishingGroups is ListMoveGroups without the dropped groups, which can finish nothing.
func ListFinishingGroups(topology *feed.Topology, move *storepb.Move) []uint32 {
	return slices.DeleteFunc(ListMoveGroups(move), func(groupID uint32) bool { return topology.GetGroup(groupID).IsDropped })
}

// ListMoves returns the unfinished moves in ID order. They must not be modified.
func (m *Machine) ListMoves() []*metapb.MoveRecord {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.moves.list()
}

// HasMove reports whether a move is unfinished.
func (m *Machine) HasMove(moveID uint64) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.moves.records[moveID] != nil
}

// MovesChanged signals, to one receiver, that a move has begun.
func (m *Machine) MovesChanged() <-chan struct{} { return m.movesChanged }
