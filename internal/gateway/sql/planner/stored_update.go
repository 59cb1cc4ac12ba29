package planner

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func init() {
	catalog.RegisterTextUpdater(catalog.TextUpdater{UpdateDefault: updateDefault, UpdateCheck: UpdateCheck, UpdateView: updateView})
}

// clockWordPattern matches any text with a literal such as 'now'. A new definition resolves such a literal, but one from
// before cluster version 3 has kept it, and reads the clock at each execution.
var clockWordPattern = regexp.MustCompile(`(?i)now([^(]|$)|today|tomorrow|yesterday`)

// castClockLiterals gives each literal in root that reads the clock a cast through text, which no definition resolves.
func (a assignedTypes) castClockLiterals(root *pg.Node) (isChanged bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		assigned, text := a[node.GetAConst()], node.GetAConst().GetSval().GetSval()
		if assigned == nil || !clockWordPattern.MatchString(text) {
			return true
		}
		targets := slices.DeleteFunc(slices.Clone(*assigned), func(target types.Type) bool { return !expr.DependsOnSession(types.NewText(text), target) })
		if len(targets) > 0 {
			cast, _ := parser.ParseExpression("NULL::text::" + findWidestType(targets).Base().FormatCastName()) // The type is built in.
			cast.GetTypeCast().Arg.GetTypeCast().Arg.Node = node.Node
			node.Node, isChanged = cast.Node, true
		}
		return false
	})
	return isChanged
}

// updateExpression returns text itself if that does not bind, so that one definition cannot fail a query of the catalog.
func (b *binder) updateExpression(text string, bind func(*pg.Node) (expr.Expr, error)) string {
	root, err := parser.ParseExpression(text)
	if err != nil {
		return text
	}
	b.trackLiterals(root)
	err = b.bindForLiterals(root, func() error { _, err := bind(root); return err })
	if err == nil && b.assignedTypes.splitClockComparisons(root) {
		b.trackLiterals(root)
		_, err = bind(root)
	}
	if err != nil || !b.assignedTypes.castClockLiterals(root) {
		return text
	}
	if updated, err := parser.FormatExpression(root); err == nil {
		return updated
	}
	return text
}

func updateDefault(column *catalog.Column) string {
	if !clockWordPattern.MatchString(column.Default) {
		return column.Default
	}
	b := newBinder(nil, Options{})
	b.stored = &storedText{dependencies: column.DefaultDependencies}
	return b.updateExpression(column.Default, func(root *pg.Node) (expr.Expr, error) { return b.bindDefault(root, column.Name, column.Type) })
}

// UpdateCheck returns the text that gives a new CHECK of table the meaning of the stored expression.
func UpdateCheck(table *catalog.Table, expression string) string {
	expression = updateCollations(table, expression)
	if !clockWordPattern.MatchString(expression) {
		return expression
	}
	b, s := newTableBinder(table)
	return b.updateExpression(expression, func(root *pg.Node) (expr.Expr, error) { return b.bindExpression(s, root) })
}

// updateView also expands each * over a join, a subquery or a function, if a relation has gained or lost a column.
func updateView(schema *catalog.Catalog, view *catalog.Object, groupsDependentColumns bool) (text string, wholeRowIndexes []int) {
	text = view.View.Query
	hasOtherColumns := slices.ContainsFunc(view.Dependencies, func(dependency catalog.Dependency) bool {
		entry := schema.GetEntry(dependency.ID)
		return entry != nil && !slices.EqualFunc(dependency.ColumnNames, catalog.ListColumnNames(entry), func(a, b string) bool { return (a == "") == (b == "") })
	})
	if !hasOtherColumns && !clockWordPattern.MatchString(text) && !mayCompareOtherNames(schema, view) {
		return text, nil
	}
	root, err := parser.ParseQuery(text)
	if err != nil {
		return text, nil
	}
	b := newBinder(schema, Options{})
	b.trackLiterals(root)
	if b.inspectView(view, root) != nil {
		return text, nil
	}
	if b.assignedTypes.splitClockComparisons(root) {
		b.updateRepetitions()
		b = newBinder(schema, Options{})
		b.trackLiterals(root)
		if b.inspectView(view, root) != nil {
			return text, nil
		}
	}
	for literal, typeName := range b.stored.comparedNames {
		literal.Sval = schema.UpdateName(typeName, literal.Sval, view.View.SearchPath)
	}
	b.assignedTypes.castClockLiterals(root)
	if hasOtherColumns {
		b.stored.replaceStars(root)
	}
	if groupsDependentColumns {
		for query, keys := range b.stored.dependentKeys {
			query.GroupClause = append(query.GroupClause, keys...)
		}
	}
	b.updateRepetitions()
	if updated, err := parser.FormatQuery(root); err == nil {
		for index, relation := range catalog.ListRelationReferences(root) {
			if b.stored.isReadWhole[relation] {
				wholeRowIndexes = append(wholeRowIndexes, index)
			}
		}
		return updated, wholeRowIndexes
	}
	return text, nil
}

// mayCompareOtherNames reports whether view may compare a regclass or a regtype with a literal that means something else in schema.
func mayCompareOtherNames(schema *catalog.Catalog, view *catalog.Object) bool {
	text := view.View.Query
	isView := func(dependency catalog.Dependency) bool {
		object := schema.GetObject(dependency.ID)
		return object != nil && object.Kind == catalog.KindView
	}
	return !slices.Equal(view.View.SearchPath, schema.SearchPath) && strings.Contains(text, "'") &&
		(strings.Contains(text, "regclass") || strings.Contains(text, "regtype") || slices.ContainsFunc(view.Dependencies, isView))
}

// recordStar records references to the columns of sources, for which star stands, unless one of them has no unique name.
func (t *storedText) recordStar(s *scope, star *pg.ColumnRef, sources []*source) {
	// The catalog itself expands the columns of a relation.
	if t == nil || t.starTargets == nil || !slices.ContainsFunc(sources, func(item *source) bool { return item.rowColumns == nil }) {
		return
	}
	var targets []*pg.Node
	for _, item := range sources {
		for _, column := range item.columns {
			reference := s.findReference(column)
			if reference == nil {
				return
			}
			targets = append(targets, pg.MakeResTargetNodeWithVal(reference, 0))
		}
	}
	t.starTargets[star] = targets
}

// recordDependentKeys records, as items of GROUP BY, the columns with the slots, which a primary key of query determines.
func (t *storedText) recordDependentKeys(result *boundSelect, query *pg.SelectStmt, slots logical.SlotSet) {
	if t == nil || t.dependentKeys == nil {
		return
	}
	var keys []*pg.Node
	for slot := range slots.All() {
		hasSlot := func(item target) bool {
			column, isColumn := item.value.(*expr.Column)
			return isColumn && column.Slot == slot
		}
		var key *pg.Node
		if index := slices.IndexFunc(result.targets, hasSlot); index >= 0 {
			key = pg.MakeAConstIntNode(int64(index+1), 0)
		}
		for _, item := range result.sources {
			if index := slices.IndexFunc(item.columns, hasSlot); index >= 0 && key == nil {
				key = result.findReference(item.columns[index])
			}
		}
		if key != nil {
			keys = append(keys, key)
		}
	}
	t.dependentKeys[query] = keys
}

// findReference returns syntax that resolves to column in s, or nil. It has a qualifier only if it needs one.
func (s *scope) findReference(column target) *pg.Node {
	name := pg.MakeStrNode(column.name)
	if value, _ := s.resolveColumn([]string{column.name}, noLocation); value == column.value {
		return pg.MakeColumnRefNode([]*pg.Node{name}, 0)
	}
	for _, item := range s.sources {
		if value, _ := s.resolveColumn([]string{item.name, column.name}, noLocation); item.name != "" && value == column.value {
			return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(item.name), name}, 0)
		}
	}
	return nil
}

func (t *storedText) replaceStars(root *pg.Node) {
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		query, isQuery := message.(*pg.SelectStmt)
		if !isQuery {
			return
		}
		var targets []*pg.Node
		for _, item := range query.TargetList {
			if expanded := t.starTargets[item.GetResTarget().GetVal().GetColumnRef()]; expanded != nil {
				targets = append(targets, expanded...)
			} else {
				targets = append(targets, item)
			}
		}
		query.TargetList = targets
	})
}
