package pgcatalog

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// The fixed OIDs are PostgreSQL's. Tables and indexes follow firstUserOID, and CHECK constraints firstCheckOID.
const (
	userOID         = 10
	systemSchemaOID = 11
	btreeOID        = 403
	pgClassOID      = 1259
	publicSchemaOID = 2200
	firstUserOID    = 16384
	firstCheckOID   = 1 << 30
)

// object is a table, or one of its indexes.
type object struct {
	table *catalog.Table
	// index is nil for the table itself.
	index *catalog.Index
}

func (o object) getTableOID() uint32 { return firstUserOID + o.table.ID }

func (o object) getOID() uint32 {
	if o.index == nil {
		return o.getTableOID()
	}
	return firstUserOID + o.index.ID
}

func (o object) getName() string {
	if o.index == nil {
		return o.table.Name
	}
	return o.index.Name
}

// listPositions returns the table positions of the object's columns.
func (o object) listPositions() []int {
	if o.index == nil {
		return o.table.ListVisibleColumns()
	}
	return slices.Concat(o.index.ListKeyPositions(), o.index.IncludeColumns)
}

// listColumnNumbers converts table positions to attribute numbers, which skip a hidden column.
func (o object) listColumnNumbers(positions []int) []int {
	visible := o.table.ListVisibleColumns()
	numbers := make([]int, len(positions))
	for i, position := range positions {
		numbers[i] = slices.Index(visible, position) + 1
	}
	return numbers
}

func listTables(state *State) (objects []object) {
	for _, table := range state.Catalog.ListTables() {
		objects = append(objects, object{table: table})
	}
	return objects
}

func listIndexes(state *State) (objects []object) {
	for _, table := range state.Catalog.ListTables() {
		for _, index := range table.ListVisibleIndexes() {
			objects = append(objects, object{table, index})
		}
	}
	return objects
}

// constraint is a key, whose object is its index, or a CHECK, whose object is its table.
type constraint struct {
	object
	oid                    uint32
	name, kind, definition string
}

func listConstraints(state *State) (constraints []constraint) {
	for _, key := range listIndexes(state) {
		kind := "u"
		if key.index == key.table.GetPrimaryIndex() {
			kind = "p"
		}
		if key.index.IsConstraint {
			constraints = append(constraints, constraint{key, key.getOID(), key.getName(), kind, key.table.FormatConstraint(key.index)})
		}
	}
	for _, owner := range listTables(state) {
		for _, check := range owner.table.Checks {
			constraints = append(constraints, constraint{owner, firstCheckOID + uint32(len(constraints)), check.Name, "c", check.FormatConstraint()})
		}
	}
	return constraints
}

func listTypes() (list []types.Type) {
	for kind := types.KindBool; kind < types.KindVoid; kind++ {
		list = append(list, types.Type{Kind: kind}, types.Type{Kind: kind}.Array())
	}
	return list
}
