package state

import (
	"bytes"
	"slices"

	"ordex/internal/meta/metapb"
	"ordex/internal/meta/rangemap"
	"ordex/internal/store/storepb"
)

// editRanges splits and merges. No key changes its owner, so no group is involved.
func (s *state) editRanges(request *metapb.EditRangesCommand) (*metapb.Empty, error) {
	var merges, splits []rangemap.Edit
	for _, key := range sortKeys(request.MergeKeys) {
		current, found := s.view.Ranges.Find(key)
		if found && len(key) > rangemap.IndexIDLength && bytes.Equal(current.Start, key) &&
			s.view.Ranges.GetIndex(rangemap.GetIndexID(key)).FindBefore(key).GroupID == current.GroupID {
			merges = append(merges, rangemap.Edit{Start: key})
		}
	}
	for _, key := range sortKeys(request.SplitKeys) {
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
			indexID := rangemap.GetIndexID(edit.Start)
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

// isOwner reports whether span is a valid span within one live index, all of which groupID owns.
func (s *state) isOwner(groupID uint32, span *storepb.Span) bool {
	if _, found := s.view.Ranges.Find(span.Start); !found || bytes.Compare(span.Start, span.End) >= 0 {
		return false
	}
	indexID := rangemap.GetIndexID(span.Start)
	if _, dropped := s.droppedIndexes[indexID]; dropped {
		return false
	}
	for current := range s.view.Ranges.GetIndex(indexID).From(span.Start) {
		if current.GroupID != groupID {
			return false
		}
		if bytes.Compare(current.End, span.End) >= 0 {
			return true
		}
	}
	return false
}

// buildOwnerEdits returns the edits that give the spans of move to its destination. Splits and merges
// may have happened since the move began, so the bounds of a span need not be boundaries.
func (s *state) buildOwnerEdits(move *storepb.Move) []rangemap.Edit {
	var edits []rangemap.Edit
	for _, span := range move.Spans {
		if last := len(edits) - 1; last >= 0 && bytes.Equal(edits[last].Start, span.Start) {
			edits = edits[:last]
		}
		edits = append(edits, rangemap.Edit{Start: span.Start, GroupID: move.DestinationGroupId})
		for current := range s.view.Ranges.GetIndex(rangemap.GetIndexID(span.Start)).From(span.Start) {
			if bytes.Compare(current.Start, span.Start) > 0 {
				edits = append(edits, rangemap.Edit{Start: current.Start, GroupID: move.DestinationGroupId})
			}
			order := bytes.Compare(current.End, span.End)
			if order > 0 {
				edits = append(edits, rangemap.Edit{Start: span.End, GroupID: current.GroupID})
			}
			if order >= 0 {
				break
			}
		}
	}
	return edits
}
