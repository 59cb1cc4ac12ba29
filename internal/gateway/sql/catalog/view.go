package catalog

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// View is a stored query. Its text never changes: the planner binds it to the relations and columns that the object's
// Dependencies record, whatever their names are now, and without the columns that were added since.
type View struct {
	// Query qualifies each relation by its schema.
	Query      string   `json:"query"`
	SearchPath []string `json:"search_path,omitempty"`
	Columns    []Column `json:"columns"`
	// IsRevised is not set in a legacy definition.
	IsRevised bool `json:"revised,omitempty"`
}

// GetColumns returns the columns of a table or a view.
func GetColumns(entry Entry) []Column {
	if table, isTable := entry.(*Table); isTable {
		return table.Columns
	}
	if view := entry.(*Object).View; view != nil {
		return view.Columns
	}
	return nil
}

// ListColumnNames returns the names of GetColumns. That of a hidden column is empty.
func ListColumnNames(entry Entry) []string {
	names := make([]string, len(GetColumns(entry)))
	for position, column := range GetColumns(entry) {
		if !column.Hidden {
			names[position] = column.Name
		}
	}
	return names
}

// FindDependency returns the one of dependencies that has the given Name, or nil.
func FindDependency(dependencies []Dependency, name string) *Dependency {
	if index := slices.IndexFunc(dependencies, func(dependency Dependency) bool { return dependency.Name == name }); index >= 0 {
		return &dependencies[index]
	}
	return nil
}

// FormatVisibleName returns the shortest SQL that names an entry, or its index with the given name, under the search path.
func (c *Catalog) FormatVisibleName(entry Entry, name string) string {
	schema := entry.GetProperties().Schema
	if c.ResolveName(entry.GetKind(), "", name) == JoinName(schema, name) && (entry.GetKind() != KindType || !isBuiltInTypeName(name)) {
		return QuoteName(name)
	}
	return FormatQualifiedName(schema, name)
}

// FormatNextValueCall returns the default of a serial column. sequenceName is SQL.
func FormatNextValueCall(sequenceName string) string {
	return "nextval(" + types.QuoteText(sequenceName) + "::regclass)"
}

// FormatDefault returns the DEFAULT expression of column with current names, or "".
func (c *Catalog) FormatDefault(column *Column) string {
	if column.SequenceObject.IsSerial {
		sequence := c.GetObject(column.GetSequenceID())
		return FormatNextValueCall(c.FormatVisibleName(sequence, sequence.Name))
	}
	if literal, isCast := strings.CutSuffix(column.Default, "'::"+column.Type.String()); isCast && column.TypeID != 0 {
		return literal + "'::" + c.FormatType(column.Type)
	}
	stored := textUpdater.UpdateDefault(column)
	if len(column.DefaultDependencies) == 0 {
		return stored
	}
	root, _ := parser.ParseExpression(stored) // The text was formatted from a syntax tree.
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		c.updateNameLiterals(node, column.DefaultDependencies, c.SearchPath)
		return true
	})
	if text, err := parser.FormatExpression(root); err == nil {
		return text
	}
	return stored
}
