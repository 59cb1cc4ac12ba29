package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/jackc/pgerrcode"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// FormatViewQuery returns SQL that means in c what the query of view does. If no SQL does, the error comes with the closest.
func (c *Catalog) FormatViewQuery(view *Object) (string, error) {
	query, updater, err := c.updateViewQuery(view, false)
	if updater.hasWrappedRelation {
		// A subquery has no primary key that could determine its other columns.
		query, updater, err = c.updateViewQuery(view, true)
	}
	if err != nil {
		return "", err
	}
	text, err := parser.FormatQuery(query)
	if err == nil && updater.changedRowName != "" {
		err = sqlerror.Newf(pgerrcode.FeatureNotSupported, "the definition of view %s cannot be written, since it reads both the whole row of %s "+
			"and its columns by position, and those columns have changed", FormatName(view), updater.changedRowName).WithHint("Replace the view.")
	}
	return text, err
}

func (c *Catalog) updateViewQuery(view *Object, groupsDependentColumns bool) (query *pg.Node, updater viewUpdater, err error) {
	text, wholeRowIndexes := textUpdater.UpdateView(c, view, groupsDependentColumns)
	query, err = parser.ParseQuery(text)
	if err != nil {
		return nil, updater, err
	}
	syntaxtree.Walk(query, func(node *pg.Node) bool {
		c.updateTypeName(node.GetTypeCast().GetTypeName().GetNames(), view.Dependencies)
		c.updateNameLiterals(node, view.Dependencies, view.View.SearchPath)
		return true
	})
	updater = viewUpdater{Catalog: c, view: view, text: text, isReadWhole: map[*pg.RangeVar]bool{}}
	for index, relation := range ListRelationReferences(query) {
		updater.isReadWhole[relation] = slices.Contains(wholeRowIndexes, index)
	}
	// Each query precedes those inside it, whose FROM items it thus sees unchanged.
	for _, query := range listMessages[*pg.SelectStmt](query) {
		for _, item := range listFromItems(query.FromClause, false) {
			updater.updateRelation(query, item)
		}
	}
	return query, updater, nil
}

// ListRelationReferences returns the names of relations in query, in an order that formatting and parsing it preserves.
func ListRelationReferences(query *pg.Node) []*pg.RangeVar { return listMessages[*pg.RangeVar](query) }

func listMessages[T proto.Message](root proto.Message) (matches []T) {
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		if match, isMatch := message.(T); isMatch {
			matches = append(matches, match)
		}
	})
	return matches
}

// fromItem is a relation, subquery, function or join in a FROM clause.
type fromItem struct {
	*pg.Node
	// isInAliasedJoin reports that the query sees the item's columns only as those of a join.
	isInAliasedJoin bool
}

func listFromItems(nodes []*pg.Node, isInAliasedJoin bool) (items []fromItem) {
	for _, node := range nodes {
		items = append(items, fromItem{node, isInAliasedJoin})
		if join := node.GetJoinExpr(); join != nil {
			items = append(items, listFromItems([]*pg.Node{join.Larg, join.Rarg}, isInAliasedJoin || join.Alias != nil)...)
		}
	}
	return items
}

// getName returns the name that qualifies the columns of the item, or "".
func (i fromItem) getName() string {
	alias := cmp.Or(i.GetRangeVar().GetAlias(), i.GetRangeSubselect().GetAlias(), i.GetRangeFunction().GetAlias(), i.GetJoinExpr().GetAlias())
	return cmp.Or(alias.GetAliasname(), i.GetRangeVar().GetRelname())
}

// listNameParts returns the parts of a column reference. That of * is empty.
func listNameParts(reference *pg.ColumnRef) (parts []string) {
	for _, field := range reference.GetFields() {
		parts = append(parts, field.GetString_().GetSval())
	}
	return parts
}

func newColumnReference(qualifier string, field *pg.Node) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(qualifier), field}, 0)
}

// viewUpdater makes the FROM items of a view use the current names, and keep offering the recorded ones.
type viewUpdater struct {
	*Catalog
	view          *Object
	text          string
	lastNameIndex int
	// isReadWhole has the relations whose row the query uses as one value.
	isReadWhole map[*pg.RangeVar]bool
	// hasWrappedRelation reports that a subquery has replaced a relation.
	hasWrappedRelation bool
	// changedRowName is that of such a relation whose whole row the query reads, or "".
	changedRowName string
}

func (u *viewUpdater) isInQuery(name string) bool {
	return strings.Contains(u.text, strings.ReplaceAll(name, `"`, `""`))
}

// chooseName returns a name that is neither in the query nor among takenNames.
func (u *viewUpdater) chooseName(takenNames []string) string {
	for {
		u.lastNameIndex++
		if name := "alias_" + strconv.Itoa(u.lastNameIndex); !u.isInQuery(name) && !slices.Contains(takenNames, name) {
			return name
		}
	}
}

// columnMapping has the name under which a view knows a column, and its current one. The first is empty for a column that
// was added since, and the second for one that was dropped.
type columnMapping struct{ recorded, current string }

func mapColumns(entry Entry, dependency *Dependency, aliases []*pg.Node) (columns []columnMapping) {
	for position, name := range ListColumnNames(entry) {
		column := columnMapping{current: name}
		if position < len(dependency.ColumnNames) {
			column.recorded = dependency.ColumnNames[position]
		}
		if column.recorded != "" && len(aliases) > 0 {
			column.recorded, aliases = aliases[0].GetString_().GetSval(), aliases[1:]
		}
		if column != (columnMapping{}) {
			columns = append(columns, column)
		}
	}
	return columns
}

// listRecordedTargets returns the select list of the recorded columns. getValue is called for those that still exist.
func listRecordedTargets(columns []columnMapping, getValue func(columnMapping) *pg.Node) (targets []*pg.Node) {
	for _, column := range columns {
		switch {
		case column.recorded == "":
		case column.current == "":
			targets = append(targets, pg.MakeResTargetNodeWithNameAndVal(column.recorded, &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}, 0))
		default:
			targets = append(targets, getValue(column))
		}
	}
	return targets
}

func (u *viewUpdater) updateRelation(query *pg.SelectStmt, item fromItem) {
	relation := item.GetRangeVar()
	if relation.GetSchemaname() == "" {
		return
	}
	dependency := FindDependency(u.view.Dependencies, FormatQualifiedName(relation.Schemaname, relation.Relname))
	if dependency == nil {
		return
	}
	entry := u.GetEntry(dependency.ID)
	columns := mapColumns(entry, dependency, relation.Alias.GetColnames())
	if dependency.Name == FormatName(entry) && !slices.ContainsFunc(columns, func(column columnMapping) bool { return column.recorded != column.current }) {
		return
	}
	alias := &pg.Alias{Aliasname: item.getName()}
	if relation.Alias == nil {
		alias.Aliasname = u.removeSchemaQualifiers(query, relation)
	}
	relation.Schemaname, relation.Relname, relation.Alias = entry.GetProperties().GetSchemaName(), entry.GetName(), alias
	hasOtherColumns := slices.ContainsFunc(columns, func(column columnMapping) bool { return column.recorded == "" || column.current == "" })
	if hasOtherColumns && !expandStars(query, item, columns) {
		// A subquery is the last resort, since it has neither the table's primary key nor its whole row.
		relation.Alias, u.hasWrappedRelation = nil, true
		if u.isReadWhole[relation] {
			u.changedRowName = alias.Aliasname
		}
		projection := &pg.SelectStmt{FromClause: []*pg.Node{{Node: item.Node.Node}}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
		projection.TargetList = listRecordedTargets(columns, func(column columnMapping) *pg.Node {
			return pg.MakeResTargetNodeWithNameAndVal(column.recorded, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(column.current)}, 0), 0)
		})
		subquery := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: projection}}
		item.Node.Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: subquery, Alias: alias}}
		return
	}
	alias.Colnames = u.listColumnAliases(entry, columns)
	if alias.Aliasname == relation.Relname && len(alias.Colnames) == 0 {
		relation.Alias = nil
	}
}

// listColumnAliases gives columns their recorded names, and hides each added one that could capture a name of the query.
func (u *viewUpdater) listColumnAliases(entry Entry, columns []columnMapping) (aliases []*pg.Node) {
	neededCount := 0
	for _, column := range columns {
		if column.current == "" {
			continue
		}
		name := cmp.Or(column.recorded, column.current)
		if column.recorded == "" && (u.isInQuery(name) || u.isInQuery("NATURAL") || slices.ContainsFunc(columns, func(other columnMapping) bool { return other.recorded == name })) {
			name = u.chooseName(ListColumnNames(entry))
		}
		aliases = append(aliases, pg.MakeStrNode(name))
		if name != column.current {
			neededCount = len(aliases)
		}
	}
	return aliases[:neededCount]
}

// listShadowedReferences returns the column references in the subqueries of query that have a FROM item with the name.
func listShadowedReferences(query *pg.SelectStmt, name string) map[*pg.ColumnRef]fromItem {
	shadowed := map[*pg.ColumnRef]fromItem{}
	for _, subquery := range listMessages[*pg.SelectStmt](query)[1:] {
		items := listFromItems(subquery.FromClause, false)
		if index := slices.IndexFunc(items, func(item fromItem) bool { return item.getName() == name }); index >= 0 {
			for _, reference := range listMessages[*pg.ColumnRef](subquery) {
				shadowed[reference] = items[index]
			}
		}
	}
	return shadowed
}

// removeSchemaQualifiers makes query qualify the columns of relation by the alias that it returns.
func (u *viewUpdater) removeSchemaQualifiers(query *pg.SelectStmt, relation *pg.RangeVar) string {
	alias, shadowed := relation.Relname, listShadowedReferences(query, relation.Relname)
	references := slices.DeleteFunc(listMessages[*pg.ColumnRef](query), func(reference *pg.ColumnRef) bool {
		parts := listNameParts(reference)
		inner, isShadowed := shadowed[reference]
		if len(parts) < 3 {
			return isShadowed || len(parts) == 1 || parts[0] != relation.Relname
		}
		isInner := inner.GetRangeVar().GetSchemaname() == relation.Schemaname && inner.GetRangeVar().GetAlias() == nil
		return isInner || !slices.Equal(parts[len(parts)-3:len(parts)-1], []string{relation.Schemaname, relation.Relname})
	})
	if slices.ContainsFunc(references, func(reference *pg.ColumnRef) bool { return shadowed[reference].Node != nil }) {
		alias = u.chooseName(nil)
	}
	for _, reference := range references {
		reference.Fields = []*pg.Node{pg.MakeStrNode(alias), reference.Fields[len(reference.Fields)-1]}
	}
	return alias
}

// expandStars replaces each * that covers item by the recorded columns. It returns false where that takes a binder.
func expandStars(query *pg.SelectStmt, item fromItem, columns []columnMapping) bool {
	if item.isInAliasedJoin && usesPositionsOfJoin(query, item) || !qualifyStars(query) {
		return false
	}
	name := item.getName()
	shadowed := listShadowedReferences(query, name)
	for _, subquery := range listMessages[*pg.SelectStmt](query) {
		subquery.TargetList = replaceTargets(subquery.TargetList, func(reference *pg.ColumnRef) bool {
			return shadowed[reference].Node == nil && slices.Equal(listNameParts(reference), []string{name, ""})
		}, func() []*pg.Node {
			return listRecordedTargets(columns, func(column columnMapping) *pg.Node {
				return pg.MakeResTargetNodeWithVal(newColumnReference(name, pg.MakeStrNode(column.recorded)), 0)
			})
		})
	}
	return true
}

// usesPositionsOfJoin reports whether query may depend on the number of columns of item, which is in a join with an alias.
func usesPositionsOfJoin(query *pg.SelectStmt, item fromItem) bool {
	patterns := [][]string{{""}, {item.getName(), ""}}
	for _, other := range listFromItems(query.FromClause, false) {
		if alias := other.GetJoinExpr().GetAlias(); len(alias.GetColnames()) > 0 {
			return true
		} else if alias != nil {
			patterns = append(patterns, []string{alias.Aliasname}, []string{alias.Aliasname, ""})
		}
	}
	return slices.ContainsFunc(listMessages[*pg.ColumnRef](query), func(reference *pg.ColumnRef) bool {
		return slices.ContainsFunc(patterns, func(pattern []string) bool { return slices.Equal(listNameParts(reference), pattern) })
	})
}

// qualifyStars replaces * by one for each FROM item. It returns false if an item has no name, or a join merges columns.
func qualifyStars(query *pg.SelectStmt) (isPossible bool) {
	isStar := func(reference *pg.ColumnRef) bool { return slices.Equal(listNameParts(reference), []string{""}) }
	if !slices.ContainsFunc(query.TargetList, func(target *pg.Node) bool { return isStar(target.GetResTarget().GetVal().GetColumnRef()) }) {
		return true
	}
	var names []string
	for _, item := range listFromItems(query.FromClause, false) {
		switch join := item.GetJoinExpr(); {
		case item.isInAliasedJoin:
		case item.getName() != "":
			names = append(names, item.getName())
		case join == nil || join.IsNatural || len(join.UsingClause) > 0:
			return false
		}
	}
	query.TargetList = replaceTargets(query.TargetList, isStar, func() (targets []*pg.Node) {
		for _, name := range names {
			targets = append(targets, pg.MakeResTargetNodeWithVal(newColumnReference(name, pg.MakeAStarNode()), 0))
		}
		return targets
	})
	return true
}

func replaceTargets(targets []*pg.Node, isReplaced func(*pg.ColumnRef) bool, listReplacements func() []*pg.Node) (result []*pg.Node) {
	for _, target := range targets {
		if isReplaced(target.GetResTarget().GetVal().GetColumnRef()) {
			result = append(result, listReplacements()...)
		} else {
			result = append(result, target)
		}
	}
	return result
}
