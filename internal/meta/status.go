package meta

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

// waitForFirstReports keeps a new leader from reporting groups as unavailable only because it has not
// heard from them yet.
func (l *leader) waitForFirstReports(ctx context.Context) {
	isUnreported := func(group *feed.Group) bool { return l.supervisor.GetGroupStatus(group.Id).LeaderStoreID == 0 }
	for time.Since(l.stores.startedAt) < 2*metapb.HeartbeatInterval && slices.ContainsFunc(l.machine.GetView().Topology.ListGroups(), isUnreported) {
		if wait.Sleep(ctx, readyPollInterval) != nil {
			return
		}
	}
}

func (l *leader) getClusterStatus(ctx context.Context, _ *metapb.Empty) (*metapb.ClusterStatus, error) {
	l.waitForFirstReports(ctx)
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	view, counts := l.machine.GetView(), l.machine.GetCounts()
	_, gatewayCount := l.gateways.getOldestPin(time.Now())
	status := &metapb.ClusterStatus{
		ClusterId:              l.machine.GetClusterID(),
		LeaderAddress:          l.node.Address(),
		Timestamp:              view.Timestamp,
		GcWatermark:            view.GCWatermark,
		TransactionRecordCount: uint64(counts.TransactionRecords),
		ActiveMoveCount:        uint64(counts.ActiveMoves),
		CompletedMoveCount:     counts.CompletedMoves,
		DroppedIndexCount:      uint64(counts.DroppedIndexes),
		GatewayCount:           uint64(gatewayCount),
		IsBalanced:             l.supervisor.IsSettled() && l.balancer.IsSettled(),
		Members:                l.listMembers(),
		Recovery:               l.describeRecovery(),
	}
	for _, store := range view.Topology.ListStores() {
		last := l.stores.getHeartbeat(store.Id)
		storeStatus := &metapb.StoreStatus{
			Store: store, DiskCapacityBytes: last.disk.CapacityBytes, DiskAvailableBytes: last.disk.AvailableBytes,
			LatencyNanoseconds: int64(last.latency), HasSlowDisk: last.hasSlowDisk,
		}
		if l.node.GetClusterVersion() >= version.Sale {
			load := l.balancer.GetStoreLoad(store.Id)
			storeStatus.IsStalled, storeStatus.CpuUtilization, storeStatus.ReadKeysPerSecond = last.isStalled, load.CPUUtilization, load.ReadKeysPerSecond
		}
		status.Stores = append(status.Stores, storeStatus)
	}
	if l.node.GetClusterVersion() >= version.Sale {
		status.Balancing = l.balancer.GetProgress()
	}
	rangeCounts := make([]uint64, len(view.Topology.Groups))
	for _, table := range view.Catalog.ListTables() {
		tableStatus := &metapb.TableStatus{Name: table.Name, IndexCount: uint64(len(table.Indexes)), IndexBytes: map[uint32]uint64{}}
		isUsed := make([]bool, len(rangeCounts))
		for _, index := range table.Indexes {
			measured := l.balancer.CountRanges(index.Id)
			rangeCount := view.Ranges.GetIndex(index.Id).Len()
			tableStatus.LogicalBytes += measured.LogicalBytes
			tableStatus.IndexBytes[index.Id] = measured.LogicalBytes
			tableStatus.NonEmptyRangeCount += uint64(min(measured.NonEmptyCount, rangeCount))
			tableStatus.UnmeasuredRangeCount += uint64(max(rangeCount-measured.KnownCount, 0))
			for current := range view.Ranges.GetIndex(index.Id).All() {
				rangeCounts[current.GroupID]++
				tableStatus.RangeCount++
				if !isUsed[current.GroupID] {
					isUsed[current.GroupID] = true
					tableStatus.GroupCount++
				}
			}
		}
		status.Tables = append(status.Tables, tableStatus)
	}
	for _, group := range view.Topology.ListGroups() {
		health := l.supervisor.GetGroupStatus(group.Id)
		// 'ordex admin recover' of release 0.4 prints only this, and cannot end the wait.
		if health.Problem == "" && status.Recovery.GetHasUntracedMoves() {
			health.Problem = "its rows may have moved to unknown stores; run 'ordex admin recover' of this release"
		}
		status.Groups = append(status.Groups, &metapb.GroupStatus{
			Record: group.GroupRecord, LeaderStoreId: health.LeaderStoreID, UnderReplicated: health.UnderReplicated,
			Problem: health.Problem, SizeBytes: l.stores.getGroupReport(group.Id).GetSizeBytes(), RangeCount: rangeCounts[group.Id],
		})
	}
	status.BrokenLinks = l.listBrokenLinks(status)
	return status, nil
}

func (l *leader) listMembers() []*metapb.MemberStatus {
	_, members := l.replica.AppendMembers(nil)
	return describeMembers(members, l.config.MetaAddresses)
}

// describeMembers takes the result of AppendMembers. A follower is one whose presence lets another member fail.
func describeMembers(members []replication.Member, addresses []string) (statuses []*metapb.MemberStatus) {
	for i, member := range members {
		// Until the earlier incarnation is removed, a quorum needs one more voter.
		isReplacing := slices.ContainsFunc(members, func(other replication.Member) bool {
			return other.Node.ID == member.Node.ID && other.ReplicaID != member.ReplicaID
		})
		state := "follower"
		switch {
		case i == 0:
			state = "leader"
		case !member.IsResponsive:
			state = "silent"
		case !member.IsVoter || !member.HasLog || isReplacing:
			state = "joining"
		}
		statuses = append(statuses, &metapb.MemberStatus{Address: member.Node.Address, State: state})
	}
	for i, address := range addresses {
		if !slices.ContainsFunc(members, func(member replication.Member) bool { return int(member.Node.ID) == i+1 }) {
			statuses = append(statuses, &metapb.MemberStatus{Address: address, State: "silent"})
		}
	}
	return statuses
}
