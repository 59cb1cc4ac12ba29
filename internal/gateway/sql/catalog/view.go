package catalog

import (
	"slices"
)

// View is a stored query. It reads the relations and columns that the object's Dependencies record,
// whatever their names are now, and without the columns that were added since.
type View struct {
	Query Definition `json:"query"`
	// SearchPath resolves the literals of type regclass that named no relation at the definition.
	SearchPath []string `json:"search_path,omitempty"`
	Columns    []Column `json:"columns"`
	// HasCurrentVariant is set only in the text format.
	HasCurrentVariant bool `json:"revised,omitempty"`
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

// WithViewSearchPath returns the same version with the search path of view.
func (c *Catalog) WithViewSearchPath(view *View) *Catalog {
	result := *c
	result.SearchPath, result.fullSearchPath = view.SearchPath, view.SearchPath
	return &result
}
