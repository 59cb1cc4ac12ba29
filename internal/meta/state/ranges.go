package state

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// editRanges splits and merges. No key changes its owner, so no group is involved.
func (s *state) editRanges(request *metapb.EditRangesCommand) (*metapb.Empty, error) {
	// The search for lost moves relies on the bounds of the ranges.
	if len(s.recovery.SearchedGroupIds) > 0 &&
		(!s.hasVersion(version.Correctness) || slices.ContainsFunc(slices.Concat(request.MergeKeys, request.SplitKeys), s.isSearched)) {
		return nil, metapb.ErrRetry
	}
	var merges, splits []rangemap.Edit
	for _, key := range sortKeys(slices.DeleteFunc(request.MergeKeys, s.jobs.ownsKey)) {
		current, found := s.view.Ranges.Find(key)
		if found && len(key) > encoding.IndexIDLength && bytes.Equal(current.Start, key) &&
			s.view.Ranges.GetIndex(encoding.GetIndexID(key)).FindBefore(key).GroupID == current.GroupID {
			merges = append(merges, rangemap.Edit{Start: key})
		}
	}
	for _, key := range sortKeys(slices.DeleteFunc(request.SplitKeys, s.jobs.ownsKey)) {
		if current, found := s.view.Ranges.Find(key); found && !bytes.Equal(current.Start, key) {
			splits = append(splits, rangemap.Edit{Start: key, GroupID: current.GroupID})
		}
	}
	if edits := slices.Concat(merges, splits); len(edits) > 0 {
		rangemap.SortEdits(edits)
		s.publish(&metapb.Update{RangeEdits: rangemap.AppendEdits(nil, edits)})
	}
	if !request.Automatic {
		for _, edit := range slices.Concat(merges, splits) {
			indexID := encoding.GetIndexID(edit.Start)
			s.rangeFloors[indexID] = uint64(s.view.Ranges.GetIndex(indexID).Len())
		}
	}
	return &metapb.Empty{}, nil
}

// GetRangeFloor returns the range count that a user last asked for, by pre-splitting, splitting or merging.
func (m *Machine) GetRangeFloor(indexID uint32) int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return int(m.state.rangeFloors[indexID])
}

func (s *state) recordFilledGroups(request *metapb.RecordFilledGroupsCommand) (*metapb.Empty, error) {
	s.lastFilledGroupID = max(s.lastFilledGroupID, request.LastGroupId)
	return &metapb.Empty{}, nil
}

// GetLastFilledGroupID returns the ID up to which groups have received their share of the ranges, or 0 if none is recorded.
func (m *Machine) GetLastFilledGroupID() uint32 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.lastFilledGroupID
}

// isOwner reports whether span is a valid span within one index that no job is building, all of which groupID owns. The index
// must be live, or else keep the group from being drained.
func (s *state) isOwner(groupID uint32, span *storepb.Span) bool {
	var end []byte
	for part := range s.view.Ranges.Clip(span.Start, span.End) {
		indexID := encoding.GetIndexID(part.Start)
		if _, dropped := s.droppedIndexes[indexID]; part.GroupID != groupID || dropped && !s.blocksDraining(indexID, groupID) {
			return false
		}
		end = part.End
	}
	return end != nil && bytes.Equal(end, span.End) && !s.jobs.ownsKey(span.Start)
}

// buildOwnerEdits returns the edits that give the spans of move to its destination. Splits and merges
// may have happened since the move began, so the bounds of a span need not be boundaries.
func (s *state) buildOwnerEdits(move *storepb.Move) []rangemap.Edit {
	var edits []rangemap.Edit
	for _, span := range move.Spans {
		if last := len(edits) - 1; last >= 0 && bytes.Equal(edits[last].Start, span.Start) {
			edits = edits[:last]
		}
		var last rangemap.Range
		for last = range s.view.Ranges.Clip(span.Start, span.End) {
			edits = append(edits, rangemap.Edit{Start: last.Start, GroupID: move.DestinationGroupId})
		}
		if whole, _ := s.view.Ranges.Find(last.Start); !bytes.Equal(whole.End, span.End) {
			edits = append(edits, rangemap.Edit{Start: span.End, GroupID: whole.GroupID})
		}
	}
	return edits
}
