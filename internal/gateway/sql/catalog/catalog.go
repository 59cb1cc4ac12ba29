// Package catalog describes tables, indexes and other named objects, and defines the descriptors that meta stores.
//
// A Catalog is the schema at one position of the commit order. It and everything that it refers to
// is immutable and shared between sessions, so a plan is valid exactly as long as the snapshot's
// catalog and the session's search path are those that the plan was made with (I2).
//
// Tables and objects refer to each other by ID, and Entry.VisitReferences lists every such reference.
// DROP, concurrent schema changes and restores all rely on that list. Only a foreign key and the
// membership of a schema go by name. Views, defaults, constraints and index expressions are Definitions.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// DatabaseName is the only database.
	DatabaseName = "ordex"
	// PublicSchemaName is the schema that a new database has.
	PublicSchemaName = "public"
	// SystemSchemaName is the schema of most system relations.
	SystemSchemaName = "pg_catalog"
	// StandardSchemaName is that of the others.
	StandardSchemaName = "information_schema"
)

// CheckDatabase refuses the database part of a qualified name unless it is empty or DatabaseName.
func CheckDatabase(name string) error {
	if name != "" && name != DatabaseName {
		return sqlerror.NewUnsupported(`a reference to the database "` + name + `"`)
	}
	return nil
}

// Catalog is the set of tables and objects at one catalog version, with a search path for unqualified names.
type Catalog struct {
	Version uint64
	// SearchPath has only schemas that exist, and that user may use.
	SearchPath []string
	// user is the role for which WithSearchPath has made the catalog, or nil.
	user *Principal
	// systemSchemaIndex is the number of schemas in SearchPath that precede SystemSchemaName.
	systemSchemaIndex int
	// fullSearchPath is SearchPath with the system schemas that the setting lists.
	fullSearchPath []string
	*contents
}

// contents is what the catalogs of one version share.
type contents struct {
	// byID has the entries that meta stores, and columnSequences the objects inside tables.
	byID, columnSequences map[uint32]Entry
	// byKey also has each table under the full names of its public indexes.
	byKey map[string]Entry
	// references has the foreign keys by the full names of both their tables.
	references  map[string][]*Reference
	searchPaths searchPathCache
	// publications is in ID order.
	publications []*Object
	// constraintCounts has how many constraints have each full name. MarkSharedNames fills it on first use.
	constraintCounts     map[string]int
	constraintCountsOnce sync.Once
	// present is the argument of AdoptPrivileges, or nil.
	present *Catalog
}

// New returns a catalog of tables, whose layouts are built, and objects. Its search path is the schema "public".
func New(version uint64, tables []*Table, objects ...*Object) *Catalog {
	c := &Catalog{Version: version, contents: &contents{byID: map[uint32]Entry{}, columnSequences: map[uint32]Entry{}, byKey: map[string]Entry{}}}
	for _, object := range slices.Concat(objects, builtInObjects) {
		if c.byID[object.ID] == nil {
			c.add(object)
		}
	}
	for _, table := range tables {
		c.add(table)
	}
	return c.complete(tables)
}

// WithEntry returns the catalog at version, in which entry, which may be nil, replaces the one with the ID.
func (c *Catalog) WithEntry(version uint64, id uint32, entry Entry) *Catalog {
	c = &Catalog{Version: version, contents: &contents{byID: maps.Clone(c.byID), columnSequences: maps.Clone(c.columnSequences), byKey: maps.Clone(c.byKey)}}
	c.remove(id)
	if entry != nil {
		c.add(entry)
	}
	var children []*Table
	for _, candidate := range c.byID {
		if table, isTable := candidate.(*Table); isTable && len(table.ForeignKeys) > 0 {
			children = append(children, table)
		}
	}
	slices.SortFunc(children, func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) })
	return c.complete(children)
}

// complete follows the last add. tables has at least those with foreign keys.
func (c *Catalog) complete(tables []*Table) *Catalog {
	c.collectReferences(tables)
	c.collectPublications()
	c.setSearchPath([]string{PublicSchemaName}, "")
	return c
}

func (c *contents) add(entry Entry) {
	c.byID[entry.GetID()] = entry
	if table, isTable := entry.(*Table); isTable {
		for _, sequence := range table.ListSequenceObjects() {
			c.columnSequences[sequence.ID] = sequence
			// A relation from before sequences had names keeps its name.
			c.byKey[sequence.GetKey()] = cmp.Or[Entry](c.byKey[sequence.GetKey()], sequence)
		}
		for _, fullName := range table.listIndexNames() {
			c.byKey[fullName] = table
		}
	}
	if entry.GetKey() != "" {
		c.byKey[entry.GetKey()] = entry
	}
}

func (c *contents) remove(id uint32) {
	removed := c.byID[id]
	if removed == nil {
		return
	}
	delete(c.byID, id)
	delete(c.byKey, removed.GetKey())
	if table, isTable := removed.(*Table); isTable {
		for _, sequence := range table.ListSequenceObjects() {
			if c.byKey[sequence.GetKey()] == c.columnSequences[sequence.ID] {
				delete(c.byKey, sequence.GetKey())
			}
			delete(c.columnSequences, sequence.ID)
		}
		for _, fullName := range table.listIndexNames() {
			delete(c.byKey, fullName)
		}
	}
}

// HasSameContents reports whether other differs from c at most in its search path.
func (c *Catalog) HasSameContents(other *Catalog) bool { return c.contents == other.contents }

// HasSameTypes reports whether each name has the same types in other as in c. It may be false after any change of an object.
func (c *Catalog) HasSameTypes(other *Catalog) bool {
	return c.HasSameContents(other) || c.hasTypesOf(other) && other.hasTypesOf(c)
}

func (c *Catalog) hasTypesOf(other *Catalog) bool {
	for id, expected := range other.byID {
		if actual := c.byID[id]; actual != expected && (actual == nil || !haveSameTypes(actual, expected)) {
			return false
		}
	}
	return true
}

// haveSameTypes compares two versions of an entry.
func haveSameTypes(left, right Entry) bool {
	if left.GetKey() != right.GetKey() || left.GetKind() != KindTable && left.GetKind() != KindMaterializedView && left.GetKind() != KindSequence {
		return left.GetVersion() == right.GetVersion()
	}
	listVisible := func(entry Entry) []Column {
		return slices.DeleteFunc(slices.Clone(GetColumns(entry)), func(column Column) bool { return column.Hidden })
	}
	return slices.EqualFunc(listVisible(left), listVisible(right), func(a, b Column) bool { return a.Name == b.Name && a.Type.IsVersionOf(b.Type) })
}

// GetEntry returns the table or object with the given ID, or nil.
func (c *Catalog) GetEntry(id uint32) Entry { return cmp.Or(c.byID[id], c.columnSequences[id]) }

// GetObject returns the object with the given ID, or nil.
func (c *Catalog) GetObject(id uint32) *Object {
	object, _ := c.GetEntry(id).(*Object)
	return object
}

// GetTable returns the table with the given full name, which JoinName and Table.GetKey give.
func (c *Catalog) GetTable(fullName string) (*Table, bool) {
	if table, isTable := c.byKey[fullName].(*Table); isTable && table.GetKey() == fullName {
		return table, true
	}
	return nil, false
}

// FindIndex returns the index with the given full name and its table, or nil twice.
func (c *Catalog) FindIndex(fullName string) (*Table, *Index) {
	if table, isTable := c.byKey[fullName].(*Table); isTable && table.GetKey() != fullName {
		return table, table.FindIndex(strings.TrimPrefix(fullName, JoinName(table.Schema, "")))
	}
	return nil, nil
}

// FindObject returns the object with the given kind and full name, or nil.
func (c *Catalog) FindObject(kind Kind, fullName string) *Object {
	if object, isObject := c.byKey[kind.getKey(fullName)].(*Object); isObject && object.Kind == kind {
		return object
	}
	return nil
}

// HasName reports whether the full name is taken in the namespace of kind.
func (c *Catalog) HasName(kind Kind, fullName string) bool {
	return c.byKey[kind.getKey(fullName)] != nil
}

// HasRelation reports whether a table, an index, a view or a sequence has the given full name.
func (c *Catalog) HasRelation(fullName string) bool { return c.HasName(KindTable, fullName) }

// ListTables returns the tables in the order of their full names.
func (c *Catalog) ListTables() []*Table {
	tables := filterEntries[*Table](c.ListEntries())
	slices.SortFunc(tables, func(a, b *Table) int {
		return cmp.Or(strings.Compare(a.Schema, b.Schema), strings.Compare(a.Name, b.Name))
	})
	return tables
}

// ListObjects returns the stored objects of the given kinds, or of all kinds, in ID order.
func (c *Catalog) ListObjects(kinds ...Kind) []*Object {
	return slices.DeleteFunc(filterEntries[*Object](c.ListEntries()), func(object *Object) bool {
		return object.IsDropped || len(kinds) > 0 && !slices.Contains(kinds, object.Kind)
	})
}

// ListEntries returns all tables and objects in ID order, with the built-in objects that were dropped.
func (c *Catalog) ListEntries() []Entry {
	return slices.SortedFunc(maps.Values(c.byID), func(a, b Entry) int { return cmp.Compare(a.GetID(), b.GetID()) })
}

// NewFromEntries is New for a mixed list.
func NewFromEntries(version uint64, entries []Entry) *Catalog {
	return New(version, filterEntries[*Table](entries), filterEntries[*Object](entries)...)
}

func filterEntries[T Entry](entries []Entry) (matches []T) {
	for _, entry := range entries {
		if match, isMatch := entry.(T); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}
