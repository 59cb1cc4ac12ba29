package feed

import (
	"cmp"
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// View is the state that gateways mirror, at one timestamp. Its parts are immutable and are replaced
// on change, so a copy of a View is a snapshot, and pointer equality of a part means "unchanged".
// The exception is the required positions, which all copies share and which only rise.
type View struct {
	Timestamp   uint64
	GCWatermark uint64
	Catalog     *Catalog
	// Ranges keeps a dropped index until the GC watermark has passed the drop.
	Ranges        rangemap.Map
	Topology      *Topology
	Announcements Announcements
}

// Catalog is the set of tables, in ID order.
type Catalog struct {
	// Version is the timestamp of the last change.
	Version  uint64
	Tables   []*metapb.Table
	settings *metapb.DatabaseSettings
}

// Topology holds the groups and stores. Both slices are indexed by ID; unused IDs are nil.
type Topology struct {
	Groups []*Group
	Stores []*metapb.Store
}

// Group is a group's membership and its required position.
type Group struct {
	*replicationpb.GroupRecord
	required *atomic.Pointer[position]
}

type position struct{ term, index uint64 }

// NewView returns the view at timestamp 0.
func NewView() View { return View{Catalog: &Catalog{}, Topology: &Topology{}} }

// GetRequired returns the newest known required position. It is at least as new as any view that
// was obtained before the call (I2).
func (g *Group) GetRequired() (term, index uint64) {
	if required := g.required.Load(); required != nil {
		return required.term, required.index
	}
	return 0, 0
}

// GetRequiredPosition is GetRequired as a message.
func (g *Group) GetRequiredPosition() *metapb.Position {
	term, index := g.GetRequired()
	return &metapb.Position{GroupId: g.Id, Term: term, Index: index}
}

// AcceptsRanges reports whether new ranges should be placed in the group.
func (g *Group) AcceptsRanges() bool { return !g.IsUnavailable && !g.IsDraining }

// GetGroup returns the group with the ID, or nil.
func (t *Topology) GetGroup(id uint32) *Group {
	if int(id) >= len(t.Groups) {
		return nil
	}
	return t.Groups[id]
}

// GetStore returns the store with the ID, or nil.
func (t *Topology) GetStore(id uint32) *metapb.Store {
	if int(id) >= len(t.Stores) {
		return nil
	}
	return t.Stores[id]
}

// ListGroups returns the groups that are not dropped, in ID order.
func (t *Topology) ListGroups() []*Group {
	return slices.DeleteFunc(t.ListAllGroups(), (*Group).GetIsDropped)
}

// ListAllGroups is ListGroups with the dropped groups.
func (t *Topology) ListAllGroups() []*Group {
	return slices.DeleteFunc(slices.Clone(t.Groups), func(group *Group) bool { return group == nil })
}

// ListStores returns the stores in ID order.
func (t *Topology) ListStores() []*metapb.Store {
	return slices.DeleteFunc(slices.Clone(t.Stores), func(store *metapb.Store) bool { return store == nil })
}

// ListCandidateStores returns the live stores of a group, or all if none is live.
func (t *Topology) ListCandidateStores(groupID uint32) []*metapb.Store {
	var live, all []*metapb.Store
	for _, storeID := range t.GetGroup(groupID).StoreIds {
		store := t.GetStore(storeID)
		all = append(all, store)
		if store.Live && !store.Replaced {
			live = append(live, store)
		}
	}
	if len(live) == 0 {
		return all
	}
	return live
}

// CountReplicas returns the number of groups that have a replica on the store, or are to get one.
func (t *Topology) CountReplicas(storeID uint32) int {
	count := 0
	for _, group := range t.Groups {
		if group != nil && (slices.Contains(group.StoreIds, storeID) || slices.Contains(group.TargetStoreIds, storeID)) {
			count++
		}
	}
	return count
}

// RaiseRequired raises a group's required position. Calls must not be concurrent with each other.
func (t *Topology) RaiseRequired(groupID uint32, term, index uint64) {
	group := t.GetGroup(groupID)
	if group == nil {
		return
	}
	switch oldTerm, oldIndex := group.GetRequired(); {
	case term>>32 > oldTerm>>32:
		// After a recovery, the log of a new epoch can be shorter.
		group.required.Store(&position{term: term, index: index})
	case term>>32 == oldTerm>>32 && (term > oldTerm || index > oldIndex):
		group.required.Store(&position{term: max(term, oldTerm), index: max(index, oldIndex)})
	}
}

// firstReleaseSettings are those of a cluster that the first release created, whose only isolation level they keep.
var firstReleaseSettings = &metapb.DatabaseSettings{Values: map[string]string{"default_transaction_isolation": "repeatable read"}}

// GetSettings returns the defaults of new sessions.
func (c *Catalog) GetSettings() *metapb.DatabaseSettings {
	return cmp.Or(c.settings, firstReleaseSettings)
}

// ListTables returns Tables without the objects that have no rows.
func (c *Catalog) ListTables() []*metapb.Table {
	// An entry without a name and indexes only announces the lock of a sequence.
	return slices.DeleteFunc(slices.Clone(c.Tables), func(table *metapb.Table) bool { return table.IsObject || table.Name == "" && len(table.Indexes) == 0 })
}

// GetTable returns the table with the ID, or nil.
func (c *Catalog) GetTable(id uint32) *metapb.Table {
	if i, found := searchTable(c.Tables, id); found {
		return c.Tables[i]
	}
	return nil
}

// FindTableID returns the ID of the table that has the index, or 0.
func (c *Catalog) FindTableID(indexID uint32) uint32 {
	for _, table := range c.Tables {
		if slices.ContainsFunc(table.Indexes, func(index *metapb.Index) bool { return index.Id == indexID }) {
			return table.Id
		}
	}
	return 0
}

func searchTable(tables []*metapb.Table, id uint32) (int, bool) {
	return slices.BinarySearchFunc(tables, id, func(table *metapb.Table, id uint32) int { return cmp.Compare(table.Id, id) })
}

// Change returns the catalog at version, in which tables are stored and droppedIDs are absent.
func (c *Catalog) Change(version uint64, tables []*metapb.Table, droppedIDs []uint32) *Catalog {
	result := slices.Clone(c.Tables)
	for _, id := range droppedIDs {
		if i, found := searchTable(result, id); found {
			result = slices.Delete(result, i, i+1)
		}
	}
	for _, table := range tables {
		if i, found := searchTable(result, table.Id); found {
			result[i] = table
		} else {
			result = slices.Insert(result, i, table)
		}
	}
	return &Catalog{Version: version, Tables: result, settings: c.settings}
}

// Apply applies update, which it retains. It leaves Timestamp and GCWatermark to the caller.
func (v *View) Apply(update *metapb.Update) error {
	edits, err := rangemap.DecodeEdits(update.RangeEdits)
	if err != nil {
		return err
	}
	if update.Complete {
		v.Catalog, v.Ranges, v.Announcements = &Catalog{}, rangemap.Map{}, Announcements{}
		v.Topology = v.Topology.retireAll()
	}
	if update.AnnouncementVersion != 0 {
		v.Announcements = v.Announcements.change(update.AnnouncementVersion, update.Announcements)
	}
	v.Ranges = v.Ranges.Apply(edits)
	if update.CatalogVersion != 0 {
		v.Catalog = v.Catalog.Change(update.CatalogVersion, update.Tables, update.DroppedTableIds)
		v.Catalog.settings = cmp.Or(update.Settings, v.Catalog.settings)
	}
	if len(update.Groups) > 0 || len(update.Stores) > 0 {
		v.Topology = v.Topology.change(update.Groups, update.Stores)
	}
	for _, required := range update.Required {
		v.Topology.RaiseRequired(required.GroupId, required.Term, required.Index)
	}
	return nil
}

func (t *Topology) change(groups []*replicationpb.GroupRecord, stores []*metapb.Store) *Topology {
	result := &Topology{Groups: slices.Clone(t.Groups), Stores: slices.Clone(t.Stores)}
	for _, record := range groups {
		group := &Group{GroupRecord: record, required: new(atomic.Pointer[position])}
		if old := t.GetGroup(record.Id); old != nil {
			group.required = old.required
		}
		result.Groups = append(result.Groups, make([]*Group, max(0, int(record.Id)+1-len(result.Groups)))...)
		result.Groups[record.Id] = group
	}
	for _, store := range stores {
		result.Stores = append(result.Stores, make([]*metapb.Store, max(0, int(store.Id)+1-len(result.Stores)))...)
		result.Stores[store.Id] = store
	}
	return result
}

// retireAll marks every group as dropped and every store as removed. Those that a complete update lacks stay so: a recovery
// has discarded them, but open transactions can still name them.
func (t *Topology) retireAll() *Topology {
	var groups []*replicationpb.GroupRecord
	for _, group := range t.ListGroups() {
		groups = append(groups, &replicationpb.GroupRecord{Id: group.Id, IsDropped: true})
	}
	var stores []*metapb.Store
	for _, store := range t.ListStores() {
		stores = append(stores, &metapb.Store{Id: store.Id, Address: store.Address, Zone: store.Zone, Membership: metapb.Membership_MEMBERSHIP_REMOVED})
	}
	return t.change(groups, stores)
}

// BuildCompleteUpdate returns the update that turns any earlier view into v.
func (v *View) BuildCompleteUpdate() *metapb.Update {
	update := &metapb.Update{
		Complete:       true,
		Stores:         v.Topology.ListStores(),
		CatalogVersion: v.Catalog.Version,
		Tables:         v.Catalog.Tables,
		Settings:       v.Catalog.settings,
		RangeEdits:     v.Ranges.AppendTo(nil),
	}
	update.AnnouncementVersion, update.Announcements = v.Announcements.Version, v.Announcements.Locks
	for _, group := range v.Topology.ListAllGroups() {
		update.Groups = append(update.Groups, group.GroupRecord)
		update.Required = append(update.Required, group.GetRequiredPosition())
	}
	return update
}
