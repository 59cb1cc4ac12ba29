package pgcatalog

import (
	"slices"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// The fixed OIDs are PostgreSQL's. Tables and indexes follow firstUserOID, key constraints firstKeyOID, and
// other constraints firstCheckOID.
const (
	administratorOID = 10
	systemSchemaOID  = 11
	publicSchemaOID  = 2200
	firstUserOID     = catalog.FirstUserOID
	firstKeyOID      = 1 << 29
	firstCheckOID    = 1 << 30
)

// SchemaName is the schema of most system relations.
const SchemaName = catalog.SystemSchemaName

// ConvertIDToOID returns the OID of a catalog entry or an index.
func ConvertIDToOID(id uint32) int64 {
	switch id {
	case catalog.PublicSchemaID:
		return publicSchemaOID
	case catalog.AdministratorID:
		return administratorOID
	}
	return firstUserOID + int64(id)
}

// ConvertOIDToID is the inverse of ConvertIDToOID.
func ConvertOIDToID(oid int64) uint32 {
	for _, id := range []uint32{catalog.PublicSchemaID, catalog.AdministratorID} {
		if oid == ConvertIDToOID(id) {
			return id
		}
	}
	return uint32(oid - firstUserOID)
}

func newOID(id uint32) types.Datum { return newInt(ConvertIDToOID(id)) }

// numberedTable is a table with the OID of its first CHECK constraint, or a view or sequence as a table without indexes.
type numberedTable struct {
	*catalog.Table
	entry         catalog.Entry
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
	return slices.Concat(o.index.ListKeyPositions(), o.index.ListDeclaredIncludeColumns())
}

// listColumnNumbers converts table positions to attribute numbers. That of an expression is 0.
func (o object) listColumnNumbers(positions []int) []int {
	numbers := make([]int, len(positions))
	for i, position := range positions {
		if position < len(o.table.Columns) {
			numbers[i] = o.table.GetColumnNumber(position)
		}
	}
	return numbers
}

// Objects is a catalog with an index of its relations.
type Objects struct {
	catalog *catalog.Catalog
	*relationIndex
	// hasISOIntervals is the IntervalStyle of the session that scans a relation.
	hasISOIntervals bool
	// principal is the role of that session.
	principal *catalog.Principal
	// columnNumber, unless it is 0, is that of the only attribute that the scan needs.
	columnNumber int64
}

type relationIndex struct {
	tables []*numberedTable
	byOID  map[int64]object
	// byName has, under the name of each relation or index, the relations of all schemas.
	byName map[string][]*numberedTable
	// checks has the CHECK constraints and foreign keys, from firstCheckOID on.
	checks []constraint
}

// latestObjects spares each statement of a client that inspects the catalog from indexing it again.
var latestObjects atomic.Pointer[Objects]

// GetObjects returns the objects of schema.
func GetObjects(schema *catalog.Catalog) *Objects {
	if latest := latestObjects.Load(); latest != nil && latest.catalog.HasSameContents(schema) {
		return &Objects{catalog: schema, relationIndex: latest.relationIndex}
	}
	o := &Objects{catalog: schema, relationIndex: &relationIndex{byOID: map[int64]object{}, byName: map[string][]*numberedTable{}}}
	for _, descriptor := range schema.ListTables() {
		table := &numberedTable{Table: descriptor, entry: descriptor}
		for _, reference := range schema.ListReferences(table.GetKey()) {
			if reference.Child == descriptor {
				table.references = append(table.references, reference)
			}
		}
		o.add(table)
	}
	for _, entry := range append(schema.ListObjects(catalog.KindView), schema.ListSequences()...) {
		table := &catalog.Table{ID: entry.ID, Name: entry.Name, Properties: entry.Properties, Columns: catalog.GetColumns(entry)}
		o.add(&numberedTable{Table: table, entry: entry})
	}
	latestObjects.Store(new(*o))
	return o
}

func (x *relationIndex) add(table *numberedTable) {
	table.firstCheckOID = firstCheckOID + uint32(len(x.checks))
	x.tables = append(x.tables, table)
	x.checks = append(x.checks, make([]constraint, len(table.Checks)+len(table.references))...)
	for _, listed := range listConstraints(table) {
		if listed.index == nil {
			x.checks[listed.oid-firstCheckOID] = listed
		}
	}
	for _, member := range listTableAndIndexes(table) {
		x.byOID[int64(member.getOID())] = member
		x.byName[member.getName()] = append(x.byName[member.getName()], table)
	}
}

// findConstraint returns a constraint with an empty kind if none has the OID.
func (x *relationIndex) findConstraint(oid int64) constraint {
	if index := oid - firstCheckOID; index >= 0 && index < int64(len(x.checks)) {
		return x.checks[index]
	}
	if key := x.byOID[oid-firstKeyOID+firstUserOID]; key.index != nil {
		for _, listed := range listConstraints(key.table) {
			if listed.object == key {
				return listed
			}
		}
	}
	return constraint{}
}

// GetSizeBytes estimates the memory of o, without the descriptors.
func (o *Objects) GetSizeBytes() int {
	const bytesPerObject = 160
	return bytesPerObject * (len(o.byOID) + len(o.checks))
}

func listTable(table *numberedTable) []object { return []object{{table: table}} }

// selectKinds returns a listTable that omits relations of other kinds.
func selectKinds(kinds ...catalog.Kind) func(*numberedTable) []object {
	return func(table *numberedTable) []object {
		if slices.Contains(kinds, table.entry.GetKind()) {
			return listTable(table)
		}
		return nil
	}
}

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
	oid                 uint32
	name, kind, comment string
}

func listConstraints(table *numberedTable) (constraints []constraint) {
	for _, key := range listIndexes(table) {
		kind := "u"
		if key.index == key.table.GetPrimaryIndex() {
			kind = "p"
		}
		if key.index.IsConstraint {
			constraints = append(constraints, constraint{key, firstKeyOID + key.index.ID, key.getName(), kind, key.index.GetConstraintComment()})
		}
	}
	for i, check := range table.Checks {
		if !check.IsPending() {
			constraints = append(constraints, constraint{object{table: table}, table.firstCheckOID + uint32(i), check.Name, "c", check.Comment})
		}
	}
	for i, key := range table.references {
		oid := table.firstCheckOID + uint32(len(table.Checks)+i)
		constraints = append(constraints, constraint{object{table: table}, oid, key.Name, "f", key.Comment})
	}
	return constraints
}
