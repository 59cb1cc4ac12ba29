package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
)

// Publication is a set of tables whose changes logical replication sends.
type Publication struct {
	Operations   []Operation      `json:"operations"`
	HasAllTables bool             `json:"all_tables,omitempty"`
	SchemaIDs    []uint32         `json:"schemas,omitempty"`
	Tables       []PublishedTable `json:"tables,omitempty"`
	// UsesPartitionRoot and HasGeneratedColumns are only reported, since Ordex has neither partitions nor generated columns.
	UsesPartitionRoot   bool `json:"via_root,omitempty"`
	HasGeneratedColumns bool `json:"generated_columns,omitempty"`
	// HasNewColumns makes the column lists follow ADD and DROP COLUMN. From cluster version 5 on.
	HasNewColumns bool `json:"new_columns,omitempty"`
}

// Operation is an element of a publication's option "publish".
type Operation string

// The operations.
const (
	PublishInsert   Operation = "insert"
	PublishUpdate   Operation = "update"
	PublishDelete   Operation = "delete"
	PublishTruncate Operation = "truncate"
)

// AllOperations is the default of the option "publish".
var AllOperations = []Operation{PublishInsert, PublishUpdate, PublishDelete, PublishTruncate}

// PublishedTable is the part of a table that a publication has.
type PublishedTable struct {
	ID uint32 `json:"id"`
	// Columns has ascending positions, or is nil for all columns.
	Columns []int `json:"columns,omitempty"`
	// OmittedColumns takes the place of Columns in a publication that HasNewColumns, until ResolveColumns.
	OmittedColumns []int `json:"omitted_columns,omitempty"`
	// Filter is nil for all rows.
	Filter *IndexExpression `json:"filter,omitempty"`
}

// ResolveColumns returns p with Columns in place of OmittedColumns.
func (p PublishedTable) ResolveColumns(table *Table) PublishedTable {
	p.Columns, p.OmittedColumns = complementColumns(table, p.OmittedColumns, p.Columns), nil
	return p
}

// InvertColumns is the inverse of ResolveColumns.
func (p PublishedTable) InvertColumns(table *Table) PublishedTable {
	p.Columns, p.OmittedColumns = nil, complementColumns(table, p.Columns, p.OmittedColumns)
	return p
}

// complementColumns returns the visible columns of table that are not in positions, or fallback if positions is empty.
func complementColumns(table *Table, positions, fallback []int) []int {
	if len(positions) == 0 {
		return fallback
	}
	return slices.DeleteFunc(slices.Clone(table.ListVisibleColumns()), func(position int) bool { return slices.Contains(positions, position) })
}

// ListColumns returns the positions of the published columns of table.
func (p PublishedTable) ListColumns(table *Table) []int {
	if p.Columns == nil {
		return table.ListVisibleColumns()
	}
	return p.Columns
}

// ListColumnNames returns the names of the result of ListColumns.
func (p PublishedTable) ListColumnNames(table *Table) (names []string) {
	for _, position := range p.ListColumns(table) {
		names = append(names, table.Columns[position].Name)
	}
	return names
}

// ListFilterColumns returns the positions of the columns that Filter reads.
func (p PublishedTable) ListFilterColumns() []int {
	if p.Filter == nil {
		return nil
	}
	return p.Filter.Definition.ListColumns()
}

// BuildFilter returns Filter as a condition on the rows of table, or nil.
func (p PublishedTable) BuildFilter(table *Table) expr.Expr {
	if p.Filter == nil {
		return nil
	}
	return table.buildExpression(p.Filter)
}

// FormatFilter returns the SQL of Filter in parentheses, or "".
func (p PublishedTable) FormatFilter(table *Table) string {
	return table.FormatPredicate(&Index{Predicate: p.Filter})
}

// HasOperation reports whether p publishes operation.
func (p *Publication) HasOperation(operation Operation) bool {
	return slices.Contains(p.Operations, operation)
}

// FindTableIndex returns the index in Tables of the table with the ID, or -1.
func (p *Publication) FindTableIndex(id uint32) int {
	return slices.IndexFunc(p.Tables, func(member PublishedTable) bool { return member.ID == id })
}

func (p *Publication) clone() *Publication {
	clone := *p
	clone.SchemaIDs, clone.Tables = slices.Clone(p.SchemaIDs), slices.Clone(p.Tables)
	return &clone
}

func (p *Publication) visitReferences(visit func(id *uint32)) {
	for i := range p.SchemaIDs {
		visit(&p.SchemaIDs[i])
	}
	for i := range p.Tables {
		visit(&p.Tables[i].ID)
	}
}

func (c *contents) collectPublications() {
	for _, entry := range c.byID {
		if entry.GetKind() == KindPublication {
			c.publications = append(c.publications, entry.(*Object))
		}
	}
	slices.SortFunc(c.publications, func(a, b *Object) int { return cmp.Compare(a.ID, b.ID) })
}

// ListPublications returns the publications in ID order. The caller must not modify the slice.
func (c *Catalog) ListPublications() []*Object { return c.publications }

// FindPublishedTable returns what publication has of table. As in PostgreSQL, a published schema overrides a row filter.
func (c *Catalog) FindPublishedTable(publication *Publication, table *Table) (_ PublishedTable, isPublished bool) {
	if schema := c.GetSchemaOf(table); publication.HasAllTables || schema != nil && slices.Contains(publication.SchemaIDs, schema.ID) {
		return PublishedTable{ID: table.ID}, table.GetKind() == KindTable
	}
	if index := publication.FindTableIndex(table.ID); index >= 0 {
		return publication.Tables[index].ResolveColumns(table), true
	}
	return PublishedTable{}, false
}

// CheckReplicaIdentity refuses an update or a deletion in table that a subscriber could not apply.
func (c *Catalog) CheckReplicaIdentity(table *Table, operation Operation) error {
	for _, object := range c.publications {
		member, isPublished := c.FindPublishedTable(object.Publication, table)
		if !isPublished || !object.Publication.HasOperation(operation) {
			continue
		}
		message := fmt.Sprintf(`cannot update table "%s"`, table.Name)
		if operation == PublishDelete {
			message = fmt.Sprintf(`cannot delete from table "%s"`, table.Name)
		}
		switch identity := table.ListReplicaIdentity(); {
		case !isSubset(member.ListFilterColumns(), identity):
			return sqlerror.New(pgerrcode.InvalidColumnReference, message).WithDetail("Column used in the publication WHERE expression is not part of the replica identity.")
		case member.Columns != nil && (table.ReplicaIdentity == ReplicaIdentityFull || !isSubset(identity, member.Columns)):
			return sqlerror.New(pgerrcode.InvalidColumnReference, message).WithDetail("Column list used by the publication does not cover the replica identity.")
		case identity == nil:
			return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "%s because it does not have a replica identity and publishes %ss", message, operation).
				WithHint("Add a primary key, or set REPLICA IDENTITY using ALTER TABLE.")
		}
	}
	return nil
}

func isSubset(positions, superset []int) bool {
	return !slices.ContainsFunc(positions, func(position int) bool { return !slices.Contains(superset, position) })
}
