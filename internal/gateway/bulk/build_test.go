package bulk

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// The builder is outside the partition's group, of which it reaches only the follower that has the runs.
func TestStolenPartitionIsAttachedAcrossBrokenLinks(t *testing.T) {
	t.Parallel()
	c, breakLink := clustertest.StartWithProxies(t, cluster.Options{MetaCount: 1, StoreCount: 6, CoreCount: 2})
	j := loadJob(t, c, 1, 2, 3, 4, 5)
	j.requireStateAfterSeal(job.StateBuilding, j.items)
	plan, err := j.GetPlan(t.Context())
	require.NoError(t, err)
	topology := j.Client.cluster.Mirror.GetLatestView().Topology
	index := slices.IndexFunc(plan.Partitions, func(partition *bulkpb.Partition) bool {
		preferredLeader := topology.GetStore(topology.GetGroup(partition.GroupId).StoreIds[0])
		return plan.StoreAddresses[partition.StoreIndex] != preferredLeader.Address
	})
	partition := plan.Partitions[index]
	request := &bulkpb.BuildRequest{JobId: j.ID, PartitionNumber: uint32(index + 1), GroupId: partition.GroupId, RunStoreAddress: plan.StoreAddresses[partition.StoreIndex]}
	for current := range plan.Ranges.All() {
		if current.GroupID == request.PartitionNumber {
			request.Spans = append(request.Spans, &storepb.Span{Start: current.Start, End: current.End})
		}
	}
	isMember := func(process *cluster.Process) bool {
		return slices.ContainsFunc(topology.GetGroup(partition.GroupId).StoreIds, func(id uint32) bool { return topology.GetStore(id).Address == process.Address })
	}
	builder := slices.DeleteFunc(slices.Clone(c.Stores), isMember)[0]
	for _, store := range c.Stores {
		if isMember(store) && store.Address != request.RunStoreAddress {
			breakLink(builder, store)
		}
	}
	require.NoError(t, j.callOnce(t.Context(), builder.Address, bulkpb.MethodBuild, request, &bulkpb.BuildReply{}))
}
