package catalog

import (
	"cmp"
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
	if c.ResolveName(entry.GetKind(), "", name) == JoinName(schema, name) {
		return QuoteName(name)
	}
	return FormatQualifiedName(schema, name)
}

func formatRegclass(name string) string { return types.QuoteText(name) + "::regclass" }

// FormatNextValueCall returns the default of a serial column. sequenceName is SQL.
func FormatNextValueCall(sequenceName string) string {
	return "nextval(" + formatRegclass(sequenceName) + ")"
}

// formatSequenceNames gives the sequences in stored SQL their current names.
func (c *Catalog) formatSequenceNames(text string, dependencies []Dependency) string {
	var replacements []string
	for _, dependency := range dependencies {
		if entry := c.GetEntry(dependency.ID); entry != nil && entry.GetKind() == KindSequence {
			replacements = append(replacements, formatRegclass(dependency.Name), formatRegclass(c.FormatVisibleName(entry, entry.GetName())))
		}
	}
	return strings.NewReplacer(replacements...).Replace(text)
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
	return c.formatSequenceNames(column.Default, column.DefaultDependencies)
}

// FormatViewQuery returns SQL that means in c what the query of view does.
func (c *Catalog) FormatViewQuery(view *Object) (string, error) {
	query, err := parser.ParseQuery(view.View.Query)
	if err != nil {
		return "", err
	}
	syntaxtree.Walk(query, func(node *pg.Node) bool {
		c.updateTypeName(node.GetTypeCast().GetTypeName().GetNames(), view.Dependencies)
		relation := node.GetRangeVar()
		if relation.GetSchemaname() == "" {
			return true
		}
		if dependency := FindDependency(view.Dependencies, FormatQualifiedName(relation.Schemaname, relation.Relname)); dependency != nil {
			c.updateRelation(node, dependency, view.View.Query)
		}
		return false
	})
	text, err := parser.FormatQuery(query)
	return c.formatSequenceNames(text, view.Dependencies), err
}

// updateRelation makes a FROM item of query use the current names, and keep offering the recorded ones.
func (c *Catalog) updateRelation(node *pg.Node, dependency *Dependency, query string) {
	relation, entry := node.GetRangeVar(), c.GetEntry(dependency.ID)
	alias := cmp.Or(relation.Alias, &pg.Alias{Aliasname: relation.Relname})
	if relation.Relname != entry.GetName() {
		relation.Alias = alias
	}
	relation.Schemaname, relation.Relname = entry.GetProperties().GetSchemaName(), entry.GetName()
	projection := &pg.SelectStmt{FromClause: []*pg.Node{{Node: node.Node}}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	needsProjection := false
	for position, name := range ListColumnNames(entry) {
		recorded := ""
		if position < len(dependency.ColumnNames) && name != "" {
			recorded = dependency.ColumnNames[position]
			column := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, 0)
			projection.TargetList = append(projection.TargetList, pg.MakeResTargetNodeWithNameAndVal(recorded, column, 0))
		}
		// A query that reads every column may do so by * or as a whole row.
		readsAll := len(dependency.Columns) >= len(projection.TargetList) || strings.Contains(query, "NATURAL")
		needsProjection = needsProjection || name != recorded && (recorded != "" || readsAll || strings.Contains(query, name))
	}
	if needsProjection {
		relation.Alias = nil
		subquery := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: projection}}
		node.Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: subquery, Alias: alias}}
	}
}
