package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func register(d *statetest.Driver, diskID uint64, address string) uint32 {
	reply := &metapb.RegisterStoreReply{}
	d.Run(metapb.MethodRegisterStore, &metapb.RegisterStoreRequest{DiskId: diskID, Address: address}, reply)
	return reply.StoreId
}

func TestEmptyDiskIsANewStoreAndTheOldDiskMayReturn(t *testing.T) {
	d := statetest.NewDriver(t)
	listReplaced := func() []bool {
		topology := d.GetView().Topology
		return []bool{topology.GetStore(1).Replaced, topology.GetStore(2).Replaced}
	}
	require.Equal(t, []uint32{1, 1, 2}, []uint32{register(d, 100, "a"), register(d, 100, "a"), register(d, 200, "a")})
	require.Equal(t, []bool{true, false}, listReplaced())
	require.EqualValues(t, 1, register(d, 100, "a"))
	require.Equal(t, []bool{false, true}, listReplaced())
}

func TestStoreIsRemovedOnlyWithoutReplicasAndForGood(t *testing.T) {
	d := newDriver(t)
	setMembership := func(membership metapb.Membership) error {
		return d.Propose(t.Context(), metapb.MethodSetMembership, &metapb.SetMembershipCommand{StoreIds: []uint32{1}, Membership: membership}, nil)
	}
	require.NoError(t, setMembership(metapb.Membership_MEMBERSHIP_DECOMMISSIONING))
	require.NoError(t, setMembership(metapb.Membership_MEMBERSHIP_REMOVED))
	require.Equal(t, metapb.Membership_MEMBERSHIP_DECOMMISSIONING, d.GetView().Topology.GetStore(1).Membership)

	moved := &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{{Id: 1, Version: 2, StoreIds: []uint32{2}}}}
	d.Run(metapb.MethodPutGroups, moved, nil)
	require.ErrorContains(t, d.Propose(t.Context(), metapb.MethodPutGroups, moved, nil), "does not follow")
	require.NoError(t, setMembership(metapb.Membership_MEMBERSHIP_REMOVED))
	require.ErrorContains(t, setMembership(metapb.Membership_MEMBERSHIP_ACTIVE), "was removed")
}
