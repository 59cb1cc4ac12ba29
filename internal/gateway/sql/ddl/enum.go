package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxEnumLabelCount bounds an enum, whose definition is repeated for each column of that type.
const maxEnumLabelCount = 1000

func (s *statement) createEnum(node *pg.CreateEnumStmt) error {
	name, err := convertObjectName(pg.MakeListNode(node.TypeName))
	if err != nil {
		return err
	}
	var enum types.Enum
	for index, label := range listNames(node.Vals) {
		if err := checkNewLabel(&enum, label); err != nil {
			return err
		}
		enum.InsertLabel(index, label)
	}
	object, err := s.newObject(catalog.KindType, name)
	if err != nil {
		return err
	}
	object.EnumMembers = enum.Members
	s.replaceObject(nil, object)
	return nil
}

func checkNewLabel(enum *types.Enum, label string) error {
	switch {
	case len(label) > maxNameBytes:
		return sqlerror.Newf(pgerrcode.InvalidName, "an enum label has %d bytes, but can have at most %d", len(label), maxNameBytes)
	case enum.FindLabel(label) >= 0:
		return sqlerror.Newf(pgerrcode.DuplicateObject, `enum label "%s" already exists`, label)
	case len(enum.Members) >= maxEnumLabelCount:
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "an enum can have at most %d labels", maxEnumLabelCount)
	}
	return nil
}

func (s *statement) alterEnum(node *pg.AlterEnumStmt) error {
	entry, err := s.resolveEntry(catalog.KindType, pg.MakeListNode(node.TypeName))
	if err != nil {
		return err
	}
	object := entry.(*catalog.Object)
	enum := *object.GetEnumType().GetEnum()
	if err := checkNewLabel(&enum, node.NewVal); err != nil {
		return s.skipOrFail(err, node.SkipIfNewValExists && sqlerror.HasCode(err, pgerrcode.DuplicateObject))
	}
	existingLabel := cmp.Or(node.OldVal, node.NewValNeighbor)
	switch index := enum.FindLabel(existingLabel); {
	case existingLabel == "" && (index >= 0 && index < len(enum.Members)-1 || !node.NewValIsAfter):
		// The syntax tree does not distinguish the empty label from none.
		return sqlerror.NewUnsupported("ALTER TYPE that names the empty label, or that adds a label without a neighbor to a type that has it,")
	case existingLabel == "":
		enum.InsertLabel(len(enum.Members), node.NewVal)
	case index < 0:
		return sqlerror.Newf(pgerrcode.InvalidParameterValue, `"%s" is not an existing enum label`, existingLabel)
	case node.OldVal != "":
		if err := s.renameLabel(planner.LabelRenaming{TypeID: object.ID, OldLabel: node.OldVal, NewLabel: node.NewVal}); err != nil {
			return err
		}
		enum.Members = slices.Clone(enum.Members)
		enum.Members[index].Label = node.NewVal
	case node.NewValIsAfter:
		enum.InsertLabel(index+1, node.NewVal)
	default:
		enum.InsertLabel(index, node.NewVal)
	}
	next := object.Clone()
	next.EnumMembers = enum.Members
	return s.replaceEnum(object, next)
}

// replaceEnum records a new version of an enum, and of the tables and views that have a copy of it. A transaction that
// knows only the old version can go on writing, because the stored values keep their meaning.
func (s *statement) replaceEnum(previous, next *catalog.Object) error {
	oldEnum := previous.GetEnumType().GetEnum()
	s.replaceObject(previous, next)
	for _, entry := range s.schema.ListEntries() {
		if !slices.Contains(catalog.ListReferencedIDs(entry), next.ID) {
			continue
		}
		changed := catalog.CloneEntry(entry)
		catalog.ReplaceEnums(changed, map[uint32]types.Type{oldEnum.OID: next.GetEnumType()})
		if table, isTable := changed.(*catalog.Table); isTable && previous.GetKey() != next.GetKey() {
			if err := table.KeepEnumCasts(entry.(*catalog.Table)); err != nil {
				return err
			}
		}
		s.replaceEntry(entry, changed)
	}
	return nil
}

// checkEnumCasts fails unless the user may name the enums that node, a new constraint or index expression of table, casts to.
func (s *statement) checkEnumCasts(table *catalog.Table, node *pg.Node) (err error) {
	for _, id := range table.ListCastEnumIDs(node) {
		err = cmp.Or(err, s.schema.CheckSchemaUsage(s.host.GetPrincipal(), s.schema.GetObject(id)))
	}
	// A restore recognizes such a constraint of an earlier release by the 42704 of its binding.
	if s.isSettingOn(catalog.DumpModeSetting) {
		return err
	}
	syntaxtree.Walk(node, func(node *pg.Node) bool {
		name := node.GetTypeCast().GetTypeName()
		if name == nil || len(table.ListCastEnumIDs(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{TypeName: name}}})) > 0 {
			return true
		}
		// Binding the expression reports any other problem of the type.
		if named, _ := planner.BindType(s.schema, name); named.GetEnum() != nil && err == nil {
			err = sqlerror.NewUnsupported("a constraint or an index that names the enum " + named.Element().String() + ", which no column of its table has,")
		}
		return true
	})
	return err
}

// renameLabel changes the SQL text of tables and views, before their enum changes.
func (s *statement) renameLabel(renaming planner.LabelRenaming) error {
	before := s.schema
	for _, table := range before.ListTables() {
		if slices.Contains(catalog.ListReferencedIDs(table), renaming.TypeID) {
			next := table.Clone()
			if err := renaming.ApplyToTable(next); err != nil {
				return err
			}
			s.replaceEntry(table, next)
		}
	}
	for _, view := range before.ListObjects(catalog.KindView) {
		if !s.reachesEntry(view, renaming.TypeID, map[uint32]bool{}) {
			continue
		}
		next := view.Clone()
		if err := renaming.ApplyToView(before, next); err != nil {
			return err
		}
		if next.View.Query != view.View.Query {
			s.replaceObject(view, next)
		}
	}
	return nil
}

// removeEnumUses removes the constraints and indexes of table, a clone of previous, that name enum, if no column has that type any more. They
// take its definition from such a column. report is called first for each.
func removeEnumUses(previous, table *catalog.Table, enum *types.Enum, report func(part string) error) (err error) {
	if enum == nil || slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Type.Element().OID() == enum.OID }) {
		return nil
	}
	isRemoved := func(part string, texts ...string) bool {
		if !slices.ContainsFunc(texts, func(text string) bool { return previous.NamesEnum(text, enum) }) {
			return false
		}
		err = cmp.Or(err, report(part))
		return true
	}
	table.Checks = slices.DeleteFunc(table.Checks, func(check catalog.Check) bool { return isRemoved("constraint "+check.Name, check.Expression) })
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool {
		var texts []string
		for _, expression := range index.ListExpressions() {
			texts = append(texts, expression.Text)
		}
		return isRemoved("index "+index.Name, texts...)
	})
	return err
}

// checkEnumUses follows a change of previous that may have removed the last column of an enum, or the first of its name.
func checkEnumUses(previous, next *catalog.Table) (err error) {
	for position, column := range previous.Columns {
		if err != nil || column.TypeID == next.Columns[position].TypeID {
			continue
		}
		err = removeEnumUses(previous, next, column.Type.GetEnum(), func(part string) error {
			return sqlerror.Newf(pgerrcode.FeatureNotSupported, "%s names type %s, so its table must keep a column of that type", part, column.Type.Element()).
				WithHint("Drop " + part + " first.")
		})
	}
	return cmp.Or(err, next.KeepEnumCasts(previous))
}

// matchRestoredEnum verifies that the values of an enum in a backup mean the same in an existing one.
func matchRestoredEnum(saved, existing *catalog.Object) error {
	for _, member := range saved.EnumMembers {
		if !slices.Contains(existing.EnumMembers, member) {
			return sqlerror.Newf(pgerrcode.DatatypeMismatch, `label "%s" of type "%s" differs from that in the backup`, member.Label, saved.Name).
				WithHint("Rename the existing type, so that the restore creates its own.")
		}
	}
	return nil
}
