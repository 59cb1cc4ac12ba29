package state

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/base/version"
)

// ListDrainedGroups returns the draining groups that no range or move names, and the timestamp of that state.
func (m *Machine) ListDrainedGroups() (drained []*feed.Group, timestamp uint64) {
	m.mutex.RLock()
	view := m.state.view
	drained = slices.DeleteFunc(view.Topology.ListGroups(), func(group *feed.Group) bool { return !group.IsDraining })
	isNamed := map[uint32]bool{}
	for _, record := range m.state.moves.records {
		isNamed[record.Move.SourceGroupId], isNamed[record.Move.DestinationGroupId] = true, true
	}
	m.mutex.RUnlock()
	if len(drained) == 0 {
		return nil, view.Timestamp
	}
	for current := range view.Ranges.All() {
		isNamed[current.GroupID] = true
	}
	return slices.DeleteFunc(drained, func(group *feed.Group) bool { return isNamed[group.Id] }), view.Timestamp
}

// blocksDraining reports whether a range of a dropped index would keep a draining group, since reads of the past need it.
func (s *state) blocksDraining(indexID, groupID uint32) bool {
	return s.hasVersion(version.Correctness) && s.droppedIndexes[indexID] > s.view.GCWatermark && s.view.Topology.GetGroup(groupID).IsDraining
}

// ListDroppedIndexesToDrain returns the dropped indexes that have a range to move off a draining group.
func (m *Machine) ListDroppedIndexesToDrain() (indexIDs []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	s := m.state
	if !slices.ContainsFunc(s.view.Topology.ListGroups(), func(group *feed.Group) bool { return group.IsDraining }) {
		return nil
	}
	for indexID := range s.droppedIndexes {
		for current := range s.view.Ranges.GetIndex(indexID).All() {
			if s.blocksDraining(indexID, current.GroupID) {
				indexIDs = append(indexIDs, indexID)
				break
			}
		}
	}
	return indexIDs
}

// IsGroupNeeded reports whether a group must stay even if it owns no key. Dropping it releases the records
// of its commits, which a read at a lagging replica may need (I5), and deletes its change log.
func (m *Machine) IsGroupNeeded(groupID uint32) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	progress := m.state.groupProgress[groupID]
	return progress.forgettable < progress.lastCommit || m.state.isChangeLogNeeded(groupID)
}
