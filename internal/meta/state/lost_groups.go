package state

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// droppedEpoch makes meta refuse every position of a dropped group.
const droppedEpoch = math.MaxUint32

// NewDroppedRecord returns the record of a dropped group.
func NewDroppedRecord(groupID uint32, recordVersion uint64) *replicationpb.GroupRecord {
	return &replicationpb.GroupRecord{Id: groupID, Version: recordVersion, Epoch: droppedEpoch, IsDropped: true}
}

// findUsedGroups returns the groups that own keys which a snapshot can still read.
func findUsedGroups(view *feed.View, droppedIndexes map[uint32]uint64) map[uint32]bool {
	isUsed := map[uint32]bool{}
	for current := range view.Ranges.All() {
		if droppedAt, isDropped := droppedIndexes[encoding.GetIndexID(current.Start)]; !isDropped || droppedAt > view.GCWatermark {
			isUsed[current.GroupID] = true
		}
	}
	return isUsed
}

// BuildDroppedRecords returns the records that drop those of groups that own no readable key.
func (m *Machine) BuildDroppedRecords(groups []*feed.Group) (records []*replicationpb.GroupRecord) {
	for _, group := range m.selectUnusedGroups(groups, 0) {
		records = append(records, NewDroppedRecord(group.Id, group.Version+1))
	}
	return records
}

// selectUnusedGroups returns those of groups that own no readable key once the GC watermark is at least minWatermark.
func (m *Machine) selectUnusedGroups(groups []*feed.Group, minWatermark uint64) []*feed.Group {
	if len(groups) == 0 {
		return nil
	}
	m.mutex.RLock()
	view, droppedIndexes := m.state.view, maps.Clone(m.state.droppedIndexes)
	searchedIDs := slices.Clone(m.state.recovery.SearchedGroupIds)
	m.mutex.RUnlock()
	view.GCWatermark = max(view.GCWatermark, minWatermark)
	isUsed := findUsedGroups(&view, droppedIndexes)
	// A lost move can have brought the keys of one searched group to any other.
	if slices.ContainsFunc(searchedIDs, func(groupID uint32) bool { return isUsed[groupID] }) {
		for _, groupID := range searchedIDs {
			isUsed[groupID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(groups), func(group *feed.Group) bool { return isUsed[group.Id] })
}

// checkDroppedGroups keeps a lost group while it has keys, which must give errors and never empty results.
func (s *state) checkDroppedGroups(records []*replicationpb.GroupRecord) error {
	if !slices.ContainsFunc(records, (*replicationpb.GroupRecord).GetIsDropped) {
		return nil
	}
	if len(records) >= len(s.view.Topology.ListGroups()) {
		return errors.New("the last group cannot be dropped")
	}
	isUsed := findUsedGroups(&s.view, s.droppedIndexes)
	for _, record := range records {
		if record.IsDropped && isUsed[record.Id] {
			return fmt.Errorf("group %d cannot be dropped, since it owns a range", record.Id)
		}
	}
	return nil
}

// listGroupsForNewRanges returns the groups that accept ranges, or all if none does.
func (s *state) listGroupsForNewRanges() []*feed.Group {
	groups := slices.DeleteFunc(s.view.Topology.ListGroups(), func(group *feed.Group) bool { return !s.canOwnRanges(group.Id) })
	if accepting := slices.DeleteFunc(slices.Clone(groups), func(group *feed.Group) bool { return !group.AcceptsRanges() }); len(accepting) > 0 {
		return accepting
	}
	return groups
}
