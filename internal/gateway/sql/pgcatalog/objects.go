package pgcatalog

import (
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// The fixed OIDs are PostgreSQL's. Tables and indexes follow firstUserOID, and other constraints firstCheckOID.
const (
	systemSchemaOID = 11
	btreeOID        = 403
	publicSchemaOID = 2200
	firstUserOID    = 16384
	firstCheckOID   = 1 << 30
)

// SchemaName is the schema of most system relations.
const SchemaName = "pg_catalog"

// numberedTable is a table with the OID of its first CHECK constraint.
type numberedTable struct {
	*catalog.Table
	firstCheckOID uint32
	// references has its foreign keys, whose OIDs follow.
	references []*catalog.Reference
}

// object is a table, or one of its indexes.
type object struct {
	table *numberedTable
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

// listColumnNumbers converts table positions to attribute numbers.
func (o object) listColumnNumbers(positions []int) []int {
	numbers := make([]int, len(positions))
	for i, position := range positions {
		numbers[i] = o.table.GetColumnNumber(position)
	}
	return numbers
}

// Objects indexes the tables and indexes of one catalog.
type Objects struct {
	catalog *catalog.Catalog
	tables  []*numberedTable
	byOID   map[int64]object
	byName  map[string]object
	// sequenceOIDs has the sequences of identity columns, by name.
	sequenceOIDs map[string]int64
	// checks has the CHECK constraints and foreign keys, from firstCheckOID on.
	checks []interface{ FormatConstraint() string }
}

// latestObjects spares each statement of a client that inspects the catalog from indexing it again.
var latestObjects atomic.Pointer[Objects]

// GetObjects returns the objects of schema.
func GetObjects(schema *catalog.Catalog) *Objects {
	if latest := latestObjects.Load(); latest != nil && latest.catalog == schema {
		return latest
	}
	o := &Objects{catalog: schema, byOID: map[int64]object{}, byName: map[string]object{}, sequenceOIDs: map[string]int64{}}
	for _, descriptor := range schema.ListTables() {
		table := &numberedTable{Table: descriptor, firstCheckOID: firstCheckOID + uint32(len(o.checks))}
		o.tables = append(o.tables, table)
		for i := range table.Checks {
			o.checks = append(o.checks, &table.Checks[i])
		}
		for _, reference := range schema.ListReferences(table.Name) {
			if reference.Child == descriptor {
				o.checks, table.references = append(o.checks, reference), append(table.references, reference)
			}
		}
		for _, identity := range listIdentities(table) {
			o.sequenceOIDs[getSequenceName(descriptor, identity.column)] = getSequenceOID(identity.column)
		}
		for _, member := range listTableAndIndexes(table) {
			o.byOID[int64(member.getOID())], o.byName[member.getName()] = member, member
		}
	}
	latestObjects.Store(o)
	return o
}

func getSequenceName(table *catalog.Table, column *catalog.Column) string {
	return table.Name + "_" + column.Name + "_seq"
}

func getSequenceOID(column *catalog.Column) int64 {
	return firstUserOID + int64(column.Sequence.CounterID)
}

// GetSizeBytes estimates the memory of o, without the descriptors.
func (o *Objects) GetSizeBytes() int {
	const bytesPerObject = 160
	return bytesPerObject * (len(o.byOID) + len(o.sequenceOIDs))
}

func listTable(table *numberedTable) []object { return []object{{table: table}} }

func listIndexes(table *numberedTable) (objects []object) {
	for _, index := range table.ListVisibleIndexes() {
		objects = append(objects, object{table, index})
	}
	return objects
}

func listTableAndIndexes(table *numberedTable) []object {
	return append(listTable(table), listIndexes(table)...)
}

// constraint is a key, whose object is its index, or another, whose object is its table.
type constraint struct {
	object
	oid                    uint32
	name, kind, definition string
}

func listConstraints(table *numberedTable) (constraints []constraint) {
	for _, key := range listIndexes(table) {
		kind := "u"
		if key.index == key.table.GetPrimaryIndex() {
			kind = "p"
		}
		if key.index.IsConstraint {
			constraints = append(constraints, constraint{key, key.getOID(), key.getName(), kind, key.table.FormatConstraint(key.index)})
		}
	}
	for i, check := range table.Checks {
		if !check.IsPending() {
			constraints = append(constraints, constraint{object{table: table}, table.firstCheckOID + uint32(i), check.Name, "c", check.FormatConstraint()})
		}
	}
	for i, key := range table.references {
		oid := table.firstCheckOID + uint32(len(table.Checks)+i)
		constraints = append(constraints, constraint{object{table: table}, oid, key.Name, "f", key.FormatConstraint()})
	}
	return constraints
}

func listTypes() (list []types.Type) {
	for kind := types.KindBool; kind < types.KindVoid; kind++ {
		list = append(list, types.Type{Kind: kind}, types.Type{Kind: kind}.Array())
	}
	return list
}
