package planner

import (
	"cmp"
	"crypto/rand"
	"regexp"
	"slices"
	"strconv"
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

// recorder collects, while a new definition is bound, what createDefinition needs in order to make it independent of
// later renames and added columns. Its record methods do nothing for a nil receiver.
type recorder struct {
	// parts has the references of relation names, type names and sequence literals.
	parts map[proto.Message]*catalog.Part
	// edits change the syntax tree. They run after binding, which compares parts of that tree.
	edits []func()
	// starTargets has the select list for which each * stands.
	starTargets map[*pg.ColumnRef][]*pg.Node
	// commonColumns has the names that each NATURAL join merges, by its left side.
	commonColumns map[*pg.Node][]*pg.Node
	// dependentKeys has, as items of GROUP BY, the columns that only a grouped primary key determines.
	dependentKeys map[*pg.SelectStmt][]*pg.Node
	// hasPositionalRelation reports that some part IsPositional.
	hasPositionalRelation bool
	// needsPrimaryKey reports that dependentKeys lacks a column, since GROUP BY could not have it.
	needsPrimaryKey bool
}

func newRecorder() *recorder {
	return &recorder{
		parts: map[proto.Message]*catalog.Part{}, starTargets: map[*pg.ColumnRef][]*pg.Node{},
		commonColumns: map[*pg.Node][]*pg.Node{}, dependentKeys: map[*pg.SelectStmt][]*pg.Node{},
	}
}

func (r *recorder) editLater(edit func()) { r.edits = append(r.edits, edit) }

func (r *recorder) recordRelation(node *pg.RangeVar, entry catalog.Entry) {
	if r != nil && r.parts[node] == nil {
		r.parts[node] = &catalog.Part{
			Kind: catalog.PartRelation, ID: entry.GetID(),
			Alias: cmp.Or(node.Alias.GetAliasname(), node.Relname), HasAlias: node.Alias != nil, ColumnAliases: listStrings(node.Alias.GetColnames()),
		}
	}
}

// recordType also writes the modifiers as integers, where the grammar accepts strings and identifiers too.
func (r *recorder) recordType(name *pg.TypeName, dataType types.Type, modifiers []int32) {
	if r == nil {
		return
	}
	if enum := dataType.GetEnum(); enum != nil {
		r.parts[name] = &catalog.Part{Kind: catalog.PartType, ID: catalog.GetTypeID(dataType), Text: catalog.FormatQualifiedName(enum.Schema, enum.Name)}
	}
	for i, modifier := range modifiers {
		r.editLater(func() { name.Typmods[i] = pg.MakeAConstIntNode(int64(modifier), noLocation) })
	}
}

// recordSequence takes the argument of a function such as nextval.
func (r *recorder) recordSequence(argument *pg.Node, sequence *catalog.Dependency) {
	if r != nil {
		r.editLater(func() {
			argument.Node = pg.MakeAConstStrNode("", noLocation).Node
			r.parts[argument.GetAConst()] = &catalog.Part{Kind: catalog.PartSequence, ID: sequence.ID, Text: sequence.Name}
			wrapInCast(argument, "regclass")
		})
	}
}

// recordQualifier makes a column reference use the alias of its relation, and no schema.
func (r *recorder) recordQualifier(s *scope, reference *pg.ColumnRef) {
	if r == nil || len(reference.Fields) == 1 {
		return
	}
	qualifier, column := listStrings(reference.Fields[:len(reference.Fields)-1]), reference.Fields[len(reference.Fields)-1]
	item, _ := s.findSource(qualifier, noLocation)
	if item.schemaName == "" || item.relations == nil {
		return
	}
	part := r.parts[item.relations[0]]
	if nearest, _ := s.findSource([]string{item.name}, noLocation); nearest != item && !part.HasAlias {
		part.Alias, part.HasAlias = "outer_relation_"+strconv.Itoa(len(r.edits)), true
	}
	r.editLater(func() { reference.Fields = []*pg.Node{pg.MakeStrNode(part.Alias), column} })
}

// recordLockedRelation makes a name after FOR UPDATE OF use the alias that recordQualifier may give to item.
func (r *recorder) recordLockedRelation(name *pg.RangeVar, item *source) {
	if r != nil && item.table != nil {
		r.editLater(func() { name.Relname = r.parts[item.relations[0]].Alias })
	}
}

// recordWholeRow takes a reference to the row of item. That of a relation has all its current columns, but that of a join must not.
func (r *recorder) recordWholeRow(reference *pg.ColumnRef, item *source) {
	if r != nil && item.rowColumns == nil {
		r.markPositional(item)
	} else if r != nil {
		part := r.parts[item.relations[0]]
		part.IsReadWhole = true
		r.editLater(func() { reference.Fields[0] = pg.MakeStrNode(part.Alias) })
	}
}

// isAlwaysPrintable reports whether some SQL has the meaning of the view, whatever columns its relations gain or lose.
func (r *recorder) isAlwaysPrintable() bool {
	for _, part := range r.parts {
		if part.IsPositional && (part.IsReadWhole || r.needsPrimaryKey) {
			return false
		}
	}
	return true
}

func (r *recorder) markPositional(items ...*source) {
	for _, item := range items {
		for _, relation := range item.relations {
			r.parts[relation].IsPositional, r.hasPositionalRelation = true, true
		}
	}
}

// recordStar records references to the columns of sources, for which star stands, if each has a unique name.
func (r *recorder) recordStar(s *scope, star *pg.ColumnRef, sources []*source) {
	if r == nil {
		return
	}
	targets := []*pg.Node{}
	for _, item := range sources {
		for _, column := range item.columns {
			reference := s.findReference(column)
			if reference == nil {
				r.recordQualifier(s, star)
				r.markPositional(sources...)
				return
			}
			r.recordQualifier(s, reference.GetColumnRef())
			targets = append(targets, pg.MakeResTargetNodeWithVal(reference, 0))
		}
	}
	r.starTargets[star] = targets
}

// recordJoin takes the FROM item of a join of sources.
func (r *recorder) recordJoin(node *pg.JoinExpr, joined *source, sources []*source) {
	if r == nil {
		return
	}
	for _, item := range listUnqualified(sources) {
		joined.relations = append(joined.relations, item.relations...)
	}
	if len(node.Alias.GetColnames()) > 0 {
		r.markPositional(joined)
	}
	r.commonColumns[node.Larg] = nil
	for _, column := range joined.columns[:len(listColumns(sources))-len(joined.columns)] {
		r.commonColumns[node.Larg] = append(r.commonColumns[node.Larg], pg.MakeStrNode(column.name))
	}
}

// recordDependentKeys takes the slots of the columns that only a grouped primary key of query determines.
func (r *recorder) recordDependentKeys(result *boundSelect, query *pg.SelectStmt, slots logical.SlotSet) {
	if r == nil {
		return
	}
	r.dependentKeys[query] = nil
	for slot := range slots.All() {
		hasSlot := func(item target) bool {
			column, isColumn := item.value.(*expr.Column)
			return isColumn && column.Slot == slot && column.Type().CheckKeyType() == nil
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
			r.dependentKeys[query] = append(r.dependentKeys[query], key)
		} else {
			r.needsPrimaryKey = true
		}
	}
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

// spellOutColumns replaces the syntax of message that stands for all columns, or all common ones, by their names.
func (r *recorder) spellOutColumns(message proto.Message) {
	switch message := message.(type) {
	case *pg.SelectStmt:
		var targets []*pg.Node
		for _, item := range message.TargetList {
			if expanded := r.starTargets[item.GetResTarget().GetVal().GetColumnRef()]; expanded != nil {
				targets = append(targets, expanded...)
			} else {
				targets = append(targets, item)
			}
		}
		message.TargetList = targets
		// A positional relation may be printed as a subquery, which has no primary key.
		if r.hasPositionalRelation {
			message.GroupClause = append(message.GroupClause, r.dependentKeys[message]...)
		}
	case *pg.JoinExpr:
		if message.IsNatural {
			message.IsNatural, message.UsingClause = false, r.commonColumns[message.Larg]
			if len(message.UsingClause) == 0 {
				message.Quals, _ = parser.ParseExpression("true")
			}
		}
	}
}

// removeUnusedWindows removes the windows that nothing in query names. They are not bound, so their names would not follow renames.
func removeUnusedWindows(query *pg.SelectStmt) {
	for i, node := range slices.Backward(query.WindowClause) {
		window, isUsed := node.GetWindowDef(), false
		syntaxtree.WalkMessages(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, func(message proto.Message) {
			other, isWindow := message.(*pg.WindowDef)
			isUsed = isUsed || isWindow && other != window && (other.Name == window.Name || other.Refname == window.Name)
		})
		if !isUsed {
			query.WindowClause = slices.Delete(query.WindowClause, i, i+1)
		}
	}
}

// createDefinition returns the stored form of root, which Definer.bind has returned. It changes root. table is that of a
// constraint or an index, and otherwise nil.
//
// Each reference is replaced by a numbered placeholder, at which the formatted text is then split.
func (b *binder) createDefinition(root *pg.Node, table *catalog.Table) (definition catalog.Definition, err error) {
	for _, edit := range b.recorder.edits {
		edit()
	}
	targetNames := map[*pg.ResTarget]string{}
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		b.recorder.spellOutColumns(message)
		if query, isQuery := message.(*pg.SelectStmt); isQuery {
			removeUnusedWindows(query)
		}
		if item, isTarget := message.(*pg.ResTarget); isTarget {
			targetNames[item] = b.getTargetName(item)
		}
	})
	var references []catalog.Part
	prefix := "_" + strings.ToLower(rand.Text())
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		b.replaceReference(message, table, func(part catalog.Part) string {
			references = append(references, part)
			return prefix + strconv.Itoa(len(references)-1) + "_"
		})
	})
	b.copyRepeatedKeys()
	for item, name := range targetNames {
		// A cast to an enum gives its column the enum's name.
		if strings.HasPrefix(b.getTargetName(item), prefix) {
			item.Name = name
		}
	}
	b.copyRepeatedKeys()
	format := parser.FormatQuery
	// No stored value depends on a view, so its functions are those of statements, and can use the same indexes.
	if root.GetSelectStmt() == nil {
		format, definition.Variant = parser.FormatExpression, b.variant
	}
	text, err := format(root)
	offset := 0
	for _, match := range regexp.MustCompile(`'?`+prefix+`(\d+)_'?`).FindAllStringSubmatchIndex(text, -1) {
		index, _ := strconv.Atoi(text[match[2]:match[3]])
		definition.Parts = append(definition.Parts, catalog.Part{Text: text[offset:match[0]]}, references[index])
		offset = match[1]
	}
	definition.Parts = slices.DeleteFunc(append(definition.Parts, catalog.Part{Text: text[offset:]}), func(part catalog.Part) bool {
		return part.Kind == catalog.PartText && part.Text == ""
	})
	return definition, err
}

// copyRepeatedKeys gives the occurrences of a key that were not bound the form of the one that was.
func (b *binder) copyRepeatedKeys() {
	for _, repetition := range b.repetitions {
		repetition.node.Node = proto.CloneOf(repetition.original).Node
	}
}

// replaceReference replaces the name or literal in message, if that is a reference, by the result of addPlaceholder.
func (b *binder) replaceReference(message proto.Message, table *catalog.Table, addPlaceholder func(catalog.Part) string) {
	part := b.recorder.parts[message]
	switch message := message.(type) {
	case *pg.RangeVar:
		if part != nil {
			message.Schemaname, message.Relname, message.Alias = "", addPlaceholder(*part), nil
		}
	case *pg.TypeName:
		if part != nil {
			message.Names = []*pg.Node{pg.MakeStrNode(addPlaceholder(*part))}
		}
	case *pg.A_Const:
		if part = cmp.Or(part, b.findLiteralReference(message)); part != nil {
			message.GetSval().Sval = addPlaceholder(*part)
		}
	case *pg.ColumnRef:
		if table == nil {
			return
		}
		if position, isColumn := table.FindColumn(getLastString(message.Fields)); isColumn {
			message.Fields = []*pg.Node{pg.MakeStrNode(addPlaceholder(catalog.Part{Kind: catalog.PartColumn, Position: position}))}
		} else {
			message.Fields = []*pg.Node{pg.MakeStrNode(addPlaceholder(catalog.Part{Kind: catalog.PartTable})), pg.MakeAStarNode()}
		}
	}
}

// findLiteralReference returns nil unless literal has been bound as a label, a name such as a regclass, or an array of those.
func (b *binder) findLiteralReference(literal *pg.A_Const) *catalog.Part {
	for _, dataType := range *cmp.Or(b.assignedTypes[literal], new([]types.Type)) {
		var bindElement func(text string) catalog.Part
		if dataType.GetEnum() != nil {
			bindElement = func(label string) catalog.Part { return newLabelPart(dataType, label) }
		} else if kind := catalog.PartKind(dataType.Element().String()); b.catalog != nil && kind.IsName() {
			bindElement = func(name string) catalog.Part { return b.catalog.BindName(kind, name) }
		} else {
			continue
		}
		if !dataType.IsArray {
			return new(bindElement(literal.GetSval().Sval))
		}
		result := &catalog.Part{Kind: catalog.PartArray}
		array, _ := types.ParseText(types.Text.Array(), literal.GetSval().Sval, nil) // The binder has parsed it.
		for element := range array.Elements() {
			if result.Elements = append(result.Elements, catalog.Part{}); !element.IsNull() {
				result.Elements[len(result.Elements)-1] = bindElement(element.Text())
			}
		}
		return result
	}
	return nil
}

func newLabelPart(enumType types.Type, label string) catalog.Part {
	part := catalog.Part{Kind: catalog.PartLabel, ID: catalog.GetTypeID(enumType), Text: label}
	if index := enumType.GetEnum().FindLabel(label); index >= 0 {
		part.Key = enumType.GetEnum().Members[index].Key
	}
	return part
}
