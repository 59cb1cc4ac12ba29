package planner

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// HideVersion4Columns returns a copy of query that sees the system relations as release 0.3 had them. It returns nil if
// no later column can capture a name of query, or become a part of its rows. schema resolves the names of a new query, and is nil for stored text.
func HideVersion4Columns(schema *catalog.Catalog, query *pg.Node) *pg.Node {
	usedNames, withNames, takesAllColumns := map[string]bool{}, map[string]bool{}, false
	var qualifiedColumns []*pg.ColumnRef
	result := proto.CloneOf(query)
	var relations []*pg.Node
	syntaxtree.Walk(result, func(node *pg.Node) bool {
		if fields := node.GetColumnRef().GetFields(); len(fields) > 0 {
			usedNames[getLastString(fields)] = true
			takesAllColumns = takesAllColumns || fields[len(fields)-1].GetAStar() != nil
			if len(fields) == 3 {
				qualifiedColumns = append(qualifiedColumns, node.GetColumnRef())
			}
		}
		if common := node.GetCommonTableExpr(); common != nil {
			withNames[common.Ctename] = true
		}
		// The column aliases of a join go by position.
		takesAllColumns = takesAllColumns || node.GetJoinExpr().GetIsNatural() || len(node.GetJoinExpr().GetAlias().GetColnames()) > 0
		for _, name := range syntaxtree.ListNames(node.GetJoinExpr().GetUsingClause()) {
			usedNames[name] = true
		}
		if node.GetRangeVar() != nil {
			relations = append(relations, node)
		}
		return true
	})
	isChanged := false
	for _, node := range relations {
		relation := node.GetRangeVar()
		alias := cmp.Or(relation.Alias, &pg.Alias{Aliasname: relation.Relname})
		earlier, later := pgcatalog.SplitVersion3Columns(relation.Schemaname, relation.Relname)
		isUsed := func(name string) bool { return usedNames[name] }
		if later == nil || !takesAllColumns && !isUsed(alias.Aliasname) && !slices.ContainsFunc(later, isUsed) {
			continue
		}
		if relation.Schemaname == "" && withNames[relation.Relname] || schema != nil && schema.ResolveName(catalog.KindTable, relation.Schemaname, relation.Relname) != "" {
			continue
		}
		for index, name := range earlier {
			earlier[index] = catalog.QuoteName(name)
		}
		schemaName := cmp.Or(relation.Schemaname, pgcatalog.SchemaName)
		// A subquery has no schema.
		for _, column := range qualifiedColumns {
			if len(column.Fields) == 3 && slices.Equal(syntaxtree.ListNames(column.Fields[:2]), []string{schemaName, relation.Relname}) {
				column.Fields = column.Fields[1:]
			}
		}
		// The names are those of a system relation, so the text parses.
		subquery, _ := parser.ParseQuery("SELECT " + strings.Join(earlier, ", ") + " FROM " + schemaName + "." + relation.Relname)
		node.Node, isChanged = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: subquery, Alias: alias}}, true
	}
	if !isChanged {
		return nil
	}
	return result
}
