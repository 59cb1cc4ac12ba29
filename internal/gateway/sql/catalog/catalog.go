// Package catalog describes tables and indexes, and defines the descriptor that meta stores for them.
//
// A Catalog is the schema at one position of the commit order. It and everything that it refers to
// is immutable and shared between sessions, so a plan is valid exactly as long as the snapshot's
// catalog is the one that the plan was made with (I2). All relations belong to the schema "public".
package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// DatabaseName is the only database.
	DatabaseName = "ordex"
	// SchemaName is the only schema that holds tables.
	SchemaName = "public"
)

// CheckDatabase refuses the database part of a qualified name unless it is empty or DatabaseName.
func CheckDatabase(name string) error {
	if name != "" && name != DatabaseName {
		return sqlerror.NewUnsupported(`a reference to the database "` + name + `"`)
	}
	return nil
}

// Catalog is the set of tables at one catalog version.
type Catalog struct {
	Version uint64
	tables  map[string]*Table
	// references has the foreign keys by the names of both their tables.
	references map[string][]*Reference
}

// New returns a catalog of tables whose layouts are built.
func New(version uint64, tables []*Table) *Catalog {
	result := &Catalog{Version: version, tables: make(map[string]*Table, len(tables))}
	for _, table := range tables {
		result.tables[table.Name] = table
	}
	result.collectReferences(tables)
	return result
}

// GetTable returns the table with the given name.
func (c *Catalog) GetTable(name string) (*Table, bool) {
	table, found := c.tables[name]
	return table, found
}

// ResolveTable returns the table with the given schema, which may be empty, and name, or SQLSTATE 42P01.
func (c *Catalog) ResolveTable(schema, name string) (*Table, error) {
	if table, found := c.tables[name]; found && (schema == "" || schema == SchemaName) {
		return table, nil
	}
	if schema != "" {
		name = schema + "." + name
	}
	return nil, sqlerror.Newf(pgerrcode.UndefinedTable, `relation "%s" does not exist`, name)
}

// FindIndex returns the index with the given name and its table, or nil twice.
func (c *Catalog) FindIndex(name string) (*Table, *Index) {
	for _, table := range c.tables {
		if index := table.FindIndex(name); index != nil {
			return table, index
		}
	}
	return nil, nil
}

// HasRelation reports whether a table or an index has the given name.
func (c *Catalog) HasRelation(name string) bool {
	_, index := c.FindIndex(name)
	return index != nil || c.tables[name] != nil
}

// ListTables returns the tables in name order.
func (c *Catalog) ListTables() []*Table {
	return slices.SortedFunc(maps.Values(c.tables), func(a, b *Table) int { return strings.Compare(a.Name, b.Name) })
}
