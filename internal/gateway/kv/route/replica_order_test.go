package route

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestReadsOfALostZoneSpreadEvenly(t *testing.T) {
	zones := []string{"a", "b", "c"}
	for storeCount, gatewayCount := range map[uint32]uint64{3: 1, 30: 1, 300: 4} {
		topology := &metaclient.Topology{}
		for id := range storeCount {
			topology.Stores = append(topology.Stores, &metapb.Store{Zone: zones[id%3], Live: true})
		}
		totalCounts := map[string]int{}
		for ordinal := range gatewayCount {
			order, fallbackZones := newReplicaOrder(topology, "b", 7+ordinal), map[string]bool{}
			for groupID := range 4 * storeCount {
				first := 3 * groupID % storeCount
				storeIDs := []uint32{first, first + 1, first + 2}
				order.sortStores(storeIDs, groupID)
				require.Equal(t, first+1, storeIDs[0])
				totalCounts[zones[storeIDs[1]%3]]++
				fallbackZones[zones[storeIDs[1]%3]] = true
			}
			require.Equal(t, storeCount > maxSpreadStoreCount, len(fallbackZones) == 1)
		}
		require.InDelta(t, totalCounts["a"], totalCounts["c"], 2, "%d stores", storeCount)
	}
}

func TestGatewaysOfAllZonesSpreadAKeyToOneReplica(t *testing.T) {
	zones, topology := []string{"b", "c", "a"}, &metaclient.Topology{}
	for _, zone := range zones {
		topology.Stores = append(topology.Stores, &metapb.Store{Zone: zone, Live: true})
	}
	for ordinal := range uint64(6) {
		order, storeIDs := newReplicaOrder(topology, zones[ordinal%3], ordinal), []uint32{0, 1, 2}
		order.sortStores(storeIDs, 1)
		group := &Group{Replicas: []Replica{{Store: &Store{}}, {Store: &Store{}}, {Store: &Store{}}}, spreadOrder: order.computeSpreadOrder(storeIDs)}
		for keyHash, expected := range []string{"a", "b", "c"} {
			require.Equal(t, expected, zones[storeIDs[group.ChooseSpreadReplica(uint64(keyHash), 0)]])
		}
	}
}

func TestReplicaChoicePrefersServedSharesThenHealth(t *testing.T) {
	group := &Group{Replicas: []Replica{{Store: &Store{}, shareIndex: 2}, {Store: &Store{}}}}
	require.Equal(t, 0, group.ChooseReplica(0))
	group.Replicas[0].Store.SetShareCount(2)
	require.Equal(t, 1, group.ChooseReplica(0))
	require.True(t, group.HasHedgeTarget(1, Healthy))
	require.False(t, group.HasHedgeTarget(2, Healthy))
	require.True(t, group.HasHedgeTarget(2, Stalled))
	group.Replicas[1].Store.Health.Store(Slow)
	require.False(t, group.HasHedgeTarget(0, Healthy))
	require.False(t, group.HasHedgeTarget(1, Slow))
	require.Equal(t, 0, group.ChooseReplica(0))
	require.Equal(t, 1, group.ChooseReplica(1))
	require.Equal(t, -1, group.ChooseReplica(3))
}
