package placement

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// assignments is the group records in the form that stores receive.
type assignments struct {
	byGroup map[uint32]*replicationpb.Assignment
	// byStore lists the assignments that name each store.
	byStore map[uint32][]*replicationpb.Assignment
}

func encodeNodes(stores []*storeState) []*replicationpb.Node {
	nodes := make([]*replicationpb.Node, len(stores))
	for i, store := range stores {
		nodes[i] = &replicationpb.Node{Id: store.ID, Address: store.Address}
	}
	return nodes
}

func (l *layout) buildAssignments() assignments {
	built := assignments{byGroup: map[uint32]*replicationpb.Assignment{}, byStore: map[uint32][]*replicationpb.Assignment{}}
	for _, group := range l.groups {
		leaving := l.listLeaving(group)
		assignment := &replicationpb.Assignment{
			GroupId: group.record.GetId(), RecordVersion: group.record.GetVersion(), Epoch: group.record.GetEpoch(),
			Voters: encodeNodes(group.assigned), Leaving: encodeNodes(leaving), RoutedNodeIds: group.record.GetStoreIds(),
		}
		built.byGroup[group.record.GetId()] = assignment
		for _, store := range slices.Concat(group.assigned, leaving) {
			built.byStore[store.ID] = append(built.byStore[store.ID], assignment)
		}
	}
	return built
}

// buildInstructions covers the reported replicas too. One that the record does not
// name can still be the leader, and only the leader can carry out the record.
func (a assignments) buildInstructions(storeID uint32, report *replicationpb.StoreReport) *replicationpb.StoreInstructions {
	selected := slices.Clip(a.byStore[storeID])
	for _, replica := range report.GetReplicas() {
		if assignment := a.byGroup[replica.GetGroupId()]; assignment != nil && !slices.Contains(selected, assignment) {
			selected = append(selected, assignment)
		}
	}
	return &replicationpb.StoreInstructions{Assignments: selected}
}
