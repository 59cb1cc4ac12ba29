package route

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metaclient"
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
	order := newReplicaOrder(topology, c.Node.Config().Zone, c.ordinal)
	table.StoreCount = order.storeCount
	links := make([]*Store, len(topology.Stores))
	for id, store := range topology.Stores {
		if store != nil {
			links[id] = c.getStore(table, store.Address)
		}
	}
	table.GroupsByStore = make([][]*metaclient.Group, len(table.Stores))
	for id, group := range topology.Groups {
		if group == nil {
			continue
		}
		route := &Group{Descriptor: group, storesByID: links}
		for _, storeID := range slices.Concat(group.StoreIds, group.TargetStoreIds) {
			if route.getStore(storeID) != nil && !slices.Contains(route.candidateIDs, storeID) {
				route.candidateIDs = append(route.candidateIDs, storeID)
			}
		}
		storeIDs := slices.DeleteFunc(slices.Clone(group.StoreIds), func(storeID uint32) bool { return route.getStore(storeID) == nil })
		order.sortStores(storeIDs, group.Id)
		route.Replicas = make([]Replica, min(len(storeIDs), maxReplicaCount))
		for i := range route.Replicas {
			link := links[storeIDs[i]]
			route.Replicas[i].Store = link
			route.Replicas[i].Mask = 1 << i
			route.Replicas[i].shareIndex = int32(len(table.GroupsByStore[link.Index]) % MaxShareCount)
			table.GroupsByStore[link.Index] = append(table.GroupsByStore[link.Index], group)
		}
		route.spreadOrder = order.computeSpreadOrder(storeIDs[:len(route.Replicas)])
		leaderStoreID := previous.GetGroup(uint32(id)).leaderStoreID.Load()
		if !slices.Contains(route.candidateIDs, leaderStoreID) && len(route.candidateIDs) > 0 {
			leaderStoreID = route.candidateIDs[0]
		}
		route.leaderStoreID.Store(leaderStoreID)
		table.groups[id] = route
	}
	return table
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
	c.storesByAddress[address] = link
	table.Stores = append(table.Stores, link)
	return link
}
