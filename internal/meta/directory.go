package meta

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

// directory implements placement.Directory over the state machine.
type directory struct{ server *server }

// ListStores includes the removed stores, which may return with replicas to delete.
func (d directory) ListStores() []placement.Store {
	var stores []placement.Store
	for _, store := range d.server.machine.GetView().Topology.ListStores() {
		stores = append(stores, placement.Store{
			ID: store.Id, Address: store.Address, Zone: store.Zone,
			Decommissioning: store.Membership != metapb.Membership_MEMBERSHIP_ACTIVE, Replaced: store.Replaced,
		})
	}
	return stores
}

// GetGroupBytes is called only by a running Supervisor, so the member leads.
func (d directory) GetGroupBytes(groupID uint32) (sizeBytes uint64, isReported bool) {
	report := d.server.leader.Load().stores.getGroupReport(groupID)
	return report.GetSizeBytes(), report != nil
}

func (d directory) GetDiskUsage(storeID uint32) diskspace.Usage {
	return d.server.leader.Load().stores.getDiskUsage(storeID)
}

func (d directory) CanDrainGroups() bool {
	return !d.server.config.Balancer.Disabled && d.server.node.GetClusterVersion() >= version.Sale
}

func (d directory) IsLosingRanges(groupID uint32) bool {
	return d.server.leader.Load().balancer.IsLosingRanges(groupID)
}

func (d directory) ListGroups() []*replicationpb.GroupRecord {
	var records []*replicationpb.GroupRecord
	for _, group := range d.server.machine.GetView().Topology.ListAllGroups() {
		records = append(records, group.GroupRecord)
	}
	return records
}

func (d directory) GetRequiredPosition(groupID uint32) (position replication.Position) {
	if survivor := d.server.machine.GetRecovery().FindSurvivor(groupID); survivor != nil {
		return replication.Position{Term: survivor.Term, Index: survivor.Index}
	}
	if group := d.server.machine.GetView().Topology.GetGroup(groupID); group != nil {
		position.Term, position.Index = group.GetRequired()
	}
	return position
}

func (d directory) PutGroups(ctx context.Context, records []*replicationpb.GroupRecord) error {
	return d.server.propose(ctx, metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: records}, nil)
}
