package route

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metaclient"
)

// maxSpreadStoreCount is the size of the largest cluster in which reading from two zones adds no latency.
const maxSpreadStoreCount = 36

// replicaOrder ranks the replicas of each group for one gateway's reads.
//
// A page's latency grows with the number of stores that its gateway writes to, so a gateway reads from one
// zone: its own. When that is lost, its gateways take the other zones in turn. A small cluster has few
// gateways and few stores, so there the groups take them in turn.
type replicaOrder struct {
	topology *metaclient.Topology
	// zones is in the order of preference.
	zones      []string
	storeCount int
	ordinal    uint64
}

func newReplicaOrder(topology *metaclient.Topology, ownZone string, ordinal uint64) replicaOrder {
	order := replicaOrder{topology: topology, ordinal: ordinal}
	for _, store := range topology.Stores {
		if store != nil {
			order.zones = append(order.zones, store.Zone)
			order.storeCount++
		}
	}
	slices.Sort(order.zones)
	others := slices.Compact(order.zones)
	order.zones = nil
	if index := slices.Index(others, ownZone); index >= 0 {
		order.zones = []string{ownZone}
		others = slices.Delete(others, index, index+1)
	}
	for index := range others {
		order.zones = append(order.zones, others[(ordinal+uint64(index))%uint64(len(others))])
	}
	return order
}

// sortStores puts live stores before dead ones, and then follows the zones.
func (o replicaOrder) sortStores(storeIDs []uint32, groupID uint32) {
	// Consecutive groups may share their stores or follow any period, so their IDs are mixed.
	variant := int(groupID * 0x9e3779b1 >> 31)
	getRank := func(storeID uint32) int {
		store := o.topology.Stores[storeID]
		rank := slices.Index(o.zones, store.Zone)
		if rank > 0 && variant == 1 && o.storeCount <= maxSpreadStoreCount {
			rank = len(o.zones) - rank
		}
		if !store.Live {
			rank += len(o.zones)
		}
		return rank
	}
	// Replicas in one zone have the same order in every group, and a different one in each gateway.
	hashStore := func(storeID uint32) uint64 { return rand.NewPCG(o.ordinal, uint64(storeID)).Uint64() }
	slices.SortFunc(storeIDs, func(a, b uint32) int { return cmp.Or(getRank(a)-getRank(b), cmp.Compare(hashStore(a), hashStore(b))) })
}

// computeSpreadOrder sorts the indexes of storeIDs by zone, so that a replica's replacement takes over its keys.
func (o replicaOrder) computeSpreadOrder(storeIDs []uint32) (indexes [maxReplicaCount]uint8) {
	for index := range storeIDs {
		indexes[index] = uint8(index)
	}
	slices.SortFunc(indexes[:len(storeIDs)], func(a, b uint8) int {
		first, second := storeIDs[a], storeIDs[b]
		return cmp.Or(cmp.Compare(o.topology.Stores[first].Zone, o.topology.Stores[second].Zone), cmp.Compare(first, second))
	})
	return indexes
}
