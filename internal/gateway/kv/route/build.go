package route

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// GetTable returns a table that is at least as new as view.
func (c *Cluster) GetTable(view *metaclient.View) *Table {
	isCurrent := func(table *Table) bool {
		return table != nil && (table.topology == view.Topology || table.timestamp > view.Timestamp)
	}
	if table := c.table.Load(); isCurrent(table) {
		return table
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.table.Load(); !isCurrent(previous) {
		c.table.Store(c.buildTable(cmp.Or(previous, &Table{}), view))
	}
	return c.table.Load()
}

// GetLatestTable returns the table of the latest view.
func (c *Cluster) GetLatestTable() *Table { return c.GetTable(c.Mirror.GetLatestView()) }

func (c *Cluster) buildTable(previous *Table, view *metaclient.View) *Table {
	topology := view.Topology
	table := &Table{
		topology: topology, timestamp: view.Timestamp,
		groups: make([]*Group, len(topology.Groups)), Stores: slices.Clip(previous.Stores),
	}
	ranks, links := make([]uint64, len(topology.Stores)), make([]*Store, len(topology.Stores))
	for id, store := range topology.Stores {
		if store != nil {
			ranks[id], links[id] = c.rankStore(store), c.getStore(table, store.Address)
		}
	}
	table.GroupsByStore = make([][]*metaclient.Group, len(table.Stores))
	for id, group := range topology.Groups {
		if group == nil {
			continue
		}
		storeIDs := slices.DeleteFunc(slices.Clone(group.StoreIds), func(storeID uint32) bool {
			return int(storeID) >= len(links) || links[storeID] == nil
		})
		slices.SortFunc(storeIDs, func(a, b uint32) int { return cmp.Compare(ranks[a], ranks[b]) })
		route := &Group{Descriptor: group, Replicas: make([]Replica, min(len(storeIDs), maxReplicaCount))}
		for i := range route.Replicas {
			link := links[storeIDs[i]]
			route.Replicas[i].storeID, route.Replicas[i].Store = storeIDs[i], link
			table.GroupsByStore[link.Index] = append(table.GroupsByStore[link.Index], group)
		}
		leaderStoreID := previous.GetGroup(uint32(id)).leaderStoreID.Load()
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
func (c *Cluster) rankStore(store *metapb.Store) uint64 {
	hash := func(text string) uint64 {
		digest := xxhash.NewWithSeed(c.Mirror.GatewayID())
		_, _ = digest.WriteString(text)
		return digest.Sum64() >> 34
	}
	rank := hash(store.Zone)<<30 | hash(store.Address)
	if store.Zone != c.Node.Config().Zone {
		rank |= 1 << 62
	}
	if !store.Live {
		rank |= 1 << 63
	}
	return rank
}

// getStore returns the link to address. It adds a new one to table.
func (c *Cluster) getStore(table *Table, address string) *Store {
	if link := c.storesByAddress[address]; link != nil {
		return link
	}
	node := c.Node
	link := &Store{
		Index: len(table.Stores), ReadPeer: node.GetPeer(address, transport.ClassRead),
		WritePeer: node.GetPeer(address, transport.ClassControl), BulkPeer: node.GetPeer(address, transport.ClassBulk),
	}
	if c.storesByAddress == nil {
		c.storesByAddress = map[string]*Store{}
	}
	c.storesByAddress[address], table.Stores = link, append(table.Stores, link)
	return link
}
