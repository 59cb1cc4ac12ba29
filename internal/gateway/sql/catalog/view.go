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

// GetCastLiteral returns the quoted literal that node casts, if any, and the unqualified name of the type, such as regclass[].
// The argument of a function such as pg_table_size is cast implicitly.
func GetCastLiteral(node *pg.Node) (literal *pg.A_Const, typeName string) {
	if cast := node.GetTypeCast(); cast != nil {
		literal, typeName = cast.Arg.GetAConst(), cast.TypeName.Names[len(cast.TypeName.Names)-1].GetString_().GetSval()
		if len(cast.TypeName.ArrayBounds) > 0 {
			typeName += "[]"
		}
	} else if arguments := node.GetFuncCall().GetArgs(); len(arguments) > 0 && slices.Contains(relationSizeFunctions, getCallName(node)) {
		literal, typeName = arguments[0].GetAConst(), "regclass"
	}
	if literal.GetSval() == nil {
		return nil, ""
	}
	return literal, typeName
}

var relationSizeFunctions = []string{"pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size"}

// updateRelationLiteral gives a relation its current name, if cast names one of dependencies or one on searchPath.
func (c *Catalog) updateRelationLiteral(cast *pg.TypeCast, dependencies []Dependency, searchPath []string) {
	literal, typeName := cast.GetArg().GetAConst().GetSval(), cast.GetTypeName().GetNames()
	if literal == nil || typeName[len(typeName)-1].GetString_().GetSval() != "regclass" {
		return
	}
	for _, dependency := range dependencies {
		if entry := c.GetEntry(dependency.ID); dependency.Name == literal.Sval && entry != nil && entry.GetKind() != KindType {
			literal.Sval = c.FormatVisibleName(entry, entry.GetName())
			return
		}
	}
	// A view of an earlier release has no dependency for it.
	stored := *c
	stored.SearchPath = searchPath
	if entry, _ := stored.ResolveRelationText(literal.Sval); entry != nil {
		literal.Sval = c.FormatVisibleName(entry, entry.GetName())
	}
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
		c.updateRelationLiteral(node.GetTypeCast(), column.DefaultDependencies, c.SearchPath)
		return true
	})
	if text, err := parser.FormatExpression(root); err == nil {
		return text
	}
	return stored
}
