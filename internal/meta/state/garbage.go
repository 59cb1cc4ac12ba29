package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// groupProgress is described by metapb.GroupProgress.
type groupProgress struct {
	lastCommit, resolved, resolvedAt, forgettable uint64
}

// needsResolution reports whether a resolution would let the group's progress advance. Only one waits
// for the watermark at a time, so that a busy group cannot keep resolvedAt ahead of it forever.
func (p *groupProgress) needsResolution() bool {
	return p.lastCommit > p.resolved && p.forgettable == p.resolved
}

// collectGarbage returns where the next command should continue.
func (s *state) collectGarbage(request *metapb.CollectGarbageCommand) (*metapb.RecordCursor, error) {
	s.view.GCWatermark = max(s.view.GCWatermark, min(request.GcWatermark, s.view.Timestamp))
	s.transactions.watermark = max(s.transactions.watermark, min(request.RecordWatermark, s.view.Timestamp))
	for _, progress := range s.groupProgress {
		if progress.resolvedAt <= max(s.view.GCWatermark, s.transactions.watermark) {
			progress.forgettable = progress.resolved
		}
	}
	next := s.forgetTransactions(request.Start, cmp.Or(int(request.MaxRecordCount), math.MaxInt))
	s.deleteDroppedIndexes()
	s.expirePublications()
	s.trimHistory()
	s.deleteRetiredCounters()
	s.serializableWrites.removeThrough(s.view.GCWatermark)
	s.objectLocks.PruneHistory(s.view.GCWatermark)
	maps.DeleteFunc(s.lastWrites, func(id uint32, timestamp uint64) bool {
		return metapb.IsSequenceLockEntryID(id) && timestamp <= s.view.GCWatermark
	})

	update := &metapb.Update{}
	for _, resolution := range request.Resolutions {
		if !s.isCurrentEpoch(resolution.Position) {
			continue
		}
		if progress := s.groupProgress[resolution.Position.GroupId]; progress.needsResolution() && resolution.Timestamp > progress.resolved {
			progress.resolved, progress.resolvedAt = resolution.Timestamp, s.view.Timestamp+1
			update.Required = append(update.Required, resolution.Position)
		}
	}
	// The watermark can only pass the last record of an idle cluster if a later timestamp exists.
	last, hasRecords := s.transactions.records.Max()
	if request.SamplesClock || len(update.Required) > 0 || hasRecords && last.timestamp == s.view.Timestamp {
		s.publish(update)
	}
	return next, nil
}

// forgetTransactions drops the records below their watermark that no group needs (I5), among maxCount from start on.
func (s *state) forgetTransactions(start *metapb.RecordCursor, maxCount int) *metapb.RecordCursor {
	first := transactionRecord{decision: decision{timestamp: start.GetTimestamp()}, id: start.GetTransactionId()}
	end := transactionRecord{decision: decision{timestamp: max(s.view.GCWatermark, s.transactions.watermark)}}
	next := &metapb.RecordCursor{}
	var forgotten []transactionRecord
	s.transactions.records.AscendRange(first, end, func(record transactionRecord) bool {
		if maxCount == 0 {
			next.Timestamp, next.TransactionId = record.timestamp, record.id
			return false
		}
		maxCount--
		isExpired := record.isShortLived || record.timestamp < s.view.GCWatermark
		if isExpired && !slices.ContainsFunc(record.groupIDs, func(id uint32) bool { return s.groupProgress[id].forgettable < record.timestamp }) {
			forgotten = append(forgotten, record)
		}
		return true
	})
	for _, record := range forgotten {
		s.transactions.records.Delete(record)
		delete(s.transactions.decisions, record.id)
	}
	return next
}

// deleteDroppedIndexes removes the indexes that no snapshot can read from the range map, and begins a
// move without a destination in each of their groups. An index waits for its other moves to end.
func (s *state) deleteDroppedIndexes() {
	var edits []rangemap.Edit
	spans := map[uint32][]*storepb.Span{}
	for _, indexID := range slices.Sorted(maps.Keys(s.droppedIndexes)) {
		span := newIndexSpan(indexID)
		if s.droppedIndexes[indexID] > s.view.GCWatermark || s.moves.overlaps(span) {
			continue
		}
		delete(s.droppedIndexes, indexID)
		delete(s.rangeFloors, indexID)
		edits = append(edits, rangemap.Edit{Start: span.Start})
		AddIndexSpans(spans, &s.view, indexID)
	}
	if len(edits) == 0 {
		return
	}
	s.publish(&metapb.Update{RangeEdits: rangemap.AppendEdits(nil, edits)})
	for _, groupID := range slices.Sorted(maps.Keys(spans)) {
		s.moves.lastID++
		s.moves.add(&metapb.MoveRecord{
			Move:            &storepb.Move{Id: s.moves.lastID, SourceGroupId: groupID, Spans: spans[groupID]},
			Phase:           metapb.MovePhase_MOVE_PHASE_SWITCHED,
			SwitchTimestamp: s.view.Timestamp,
		})
	}
}

func newIndexSpan(indexID uint32) *storepb.Span {
	return &storepb.Span{Start: rangemap.GetIndexStart(indexID), End: rangemap.GetIndexStart(indexID + 1)}
}

// AddIndexSpans appends the span of a whole index to the list of each group that owns one of its ranges.
func AddIndexSpans(spans map[uint32][]*storepb.Span, view *feed.View, indexID uint32) {
	span := newIndexSpan(indexID)
	for current := range view.Ranges.GetIndex(indexID).All() {
		if owned := spans[current.GroupID]; len(owned) == 0 || owned[len(owned)-1] != span {
			spans[current.GroupID] = append(owned, span)
		}
	}
}

// UnresolvedGroup is a group that needs a resolution before its commit records can be dropped.
type UnresolvedGroup struct {
	// Required covers the group's prepares of all commits up to Timestamp.
	Required  *metapb.Position
	Timestamp uint64
	// Resolved is the timestamp that a resolution must exceed.
	Resolved uint64
}

// ListUnresolvedGroups returns the groups that need a resolution.
func (m *Machine) ListUnresolvedGroups() []UnresolvedGroup {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var groups []UnresolvedGroup
	for groupID, progress := range m.state.groupProgress {
		if progress.needsResolution() {
			groups = append(groups, UnresolvedGroup{
				Required:  m.state.view.Topology.GetGroup(groupID).GetRequiredPosition(),
				Timestamp: m.state.view.Timestamp,
				Resolved:  progress.resolved,
			})
		}
	}
	return groups
}
