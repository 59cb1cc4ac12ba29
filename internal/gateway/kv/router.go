package kv

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// replicaAvoidanceTime is how long reads prefer other replicas after one has refused a request.
const replicaAvoidanceTime = time.Second

// storeHealth orders stores from the best choice to the worst.
type storeHealth = int32

const (
	storeHealthy storeHealth = iota
	storeSlow
	storeUnreachable
)

// storeLink is what the client knows about one store address. It outlives topology changes.
type storeLink struct {
	// index is dense, so that per-store scratch space can be a slice.
	index              int
	health             atomic.Int32
	pageLane, bulkLane *lane
	// writePeer carries prepares and resolutions, and bulkPeer the large ones.
	writePeer, bulkPeer *transport.Peer
}

// replica is one copy of a group.
type replica struct {
	store   *storeLink
	storeID uint32
	// avoidUntil is the instant until which the replica is a second choice, or 0.
	avoidUntil atomic.Int64
}

func (r *replica) avoid() { r.avoidUntil.Store(int64(readClock() + replicaAvoidanceTime)) }

// getPenalty returns 0 for a replica with no known problem, and more for a worse one.
func (r *replica) getPenalty() int {
	penalty := 2 * int(r.store.health.Load())
	if until := r.avoidUntil.Load(); until != 0 {
		if readClock() < instant(until) {
			return penalty + 3
		}
		r.avoidUntil.CompareAndSwap(until, 0)
	}
	return penalty
}

// groupRoute lists the replicas of a group in the order in which reads prefer them.
type groupRoute struct {
	group    *metaclient.Group
	replicas []replica
	// leaderStoreID is a hint.
	leaderStoreID       atomic.Uint32
	lastLeaderCheckTime atomic.Int64
}

// replicaSet is a set of indexes into groupRoute.replicas.
type replicaSet uint8

const maxReplicaCount = 8

// chooseReplica returns the index of the best replica outside excluded, or -1.
func (g *groupRoute) chooseReplica(excluded replicaSet) int {
	best, bestPenalty := -1, 0
	for i := range g.replicas {
		if excluded&(1<<i) != 0 {
			continue
		}
		penalty := g.replicas[i].getPenalty()
		if penalty == 0 {
			return i
		}
		if best < 0 || penalty < bestPenalty {
			best, bestPenalty = i, penalty
		}
	}
	return best
}

// findReplica returns the index of the replica on a store, or -1.
func (g *groupRoute) findReplica(storeID uint32) int {
	for i := range g.replicas {
		if g.replicas[i].storeID == storeID {
			return i
		}
	}
	return -1
}

// routeTable is the immutable routing form of one topology.
type routeTable struct {
	topology *metaclient.Topology
	// timestamp is that of the first view seen with this topology.
	timestamp uint64
	// groups is indexed by group ID, and the others by storeLink.index.
	groups        []*groupRoute
	groupsByStore [][]*metaclient.Group
	stores        []*storeLink
}

// emptyRoute stands for a group that the topology does not list.
var emptyRoute = &groupRoute{}

func (t *routeTable) getGroup(groupID uint32) *groupRoute {
	if int(groupID) < len(t.groups) && t.groups[groupID] != nil {
		return t.groups[groupID]
	}
	return emptyRoute
}

// router derives a routeTable from each topology.
type router struct {
	client *Client
	table  atomic.Pointer[routeTable]

	mutex           sync.Mutex
	storesByAddress map[string]*storeLink
}

// getTable returns a table that is at least as new as view.
func (r *router) getTable(view *metaclient.View) *routeTable {
	isCurrent := func(table *routeTable) bool {
		return table != nil && (table.topology == view.Topology || table.timestamp > view.Timestamp)
	}
	if table := r.table.Load(); isCurrent(table) {
		return table
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.table.Load(); !isCurrent(previous) {
		r.table.Store(r.buildTable(cmp.Or(previous, &routeTable{}), view))
	}
	return r.table.Load()
}

func (r *router) getLatestTable() *routeTable { return r.getTable(r.client.mirror.GetLatestView()) }

func (r *router) buildTable(previous *routeTable, view *metaclient.View) *routeTable {
	topology := view.Topology
	table := &routeTable{
		topology: topology, timestamp: view.Timestamp,
		groups: make([]*groupRoute, len(topology.Groups)), stores: slices.Clip(previous.stores),
	}
	ranks, links := make([]uint64, len(topology.Stores)), make([]*storeLink, len(topology.Stores))
	for id, store := range topology.Stores {
		if store != nil {
			ranks[id], links[id] = r.rankStore(store), r.getStoreLink(table, store.Address)
		}
	}
	table.groupsByStore = make([][]*metaclient.Group, len(table.stores))
	for id, group := range topology.Groups {
		if group == nil {
			continue
		}
		storeIDs := slices.DeleteFunc(slices.Clone(group.StoreIds), func(storeID uint32) bool {
			return int(storeID) >= len(links) || links[storeID] == nil
		})
		slices.SortFunc(storeIDs, func(a, b uint32) int { return cmp.Compare(ranks[a], ranks[b]) })
		route := &groupRoute{group: group, replicas: make([]replica, min(len(storeIDs), maxReplicaCount))}
		for i := range route.replicas {
			link := links[storeIDs[i]]
			route.replicas[i].storeID, route.replicas[i].store = storeIDs[i], link
			table.groupsByStore[link.index] = append(table.groupsByStore[link.index], group)
		}
		leaderStoreID := previous.getGroup(uint32(id)).leaderStoreID.Load()
		if route.findReplica(leaderStoreID) < 0 && len(group.StoreIds) > 0 {
			leaderStoreID = group.StoreIds[0]
		}
		route.leaderStoreID.Store(leaderStoreID)
		table.groups[id] = route
	}
	return table
}

// rankStore orders all stores the same way for every group, which keeps a gateway's reads on few
// stores: live before dead, the gateway's zone first, then whole zones and stores in an order that
// differs between gateways.
func (r *router) rankStore(store *metapb.Store) uint64 {
	hash := func(text string) uint64 {
		digest := xxhash.NewWithSeed(r.client.mirror.GatewayID())
		_, _ = digest.WriteString(text)
		return digest.Sum64() >> 34
	}
	rank := hash(store.Zone)<<30 | hash(store.Address)
	if store.Zone != r.client.node.Config().Zone {
		rank |= 1 << 62
	}
	if !store.Live {
		rank |= 1 << 63
	}
	return rank
}

// getStoreLink returns the link to address. It adds a new one to table.
func (r *router) getStoreLink(table *routeTable, address string) *storeLink {
	if link := r.storesByAddress[address]; link != nil {
		return link
	}
	node := r.client.node
	link := &storeLink{
		index:     len(table.stores),
		writePeer: node.GetPeer(address, transport.ClassControl), bulkPeer: node.GetPeer(address, transport.ClassBulk),
	}
	link.pageLane = &lane{client: r.client, store: link, peer: node.GetPeer(address, transport.ClassRead)}
	link.bulkLane = &lane{client: r.client, store: link, peer: link.bulkPeer}
	if r.storesByAddress == nil {
		r.storesByAddress = map[string]*storeLink{}
	}
	r.storesByAddress[address], table.stores = link, append(table.stores, link)
	return link
}
