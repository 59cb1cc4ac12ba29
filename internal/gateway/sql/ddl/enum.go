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
	for index, label := range syntaxtree.ListNames(node.Vals) {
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
	// A new label could get the key of a lost one, which the rows of an unverified table still have.
	for _, table := range s.schema.ListTables() {
		if table.IsUnverified && slices.Contains(catalog.ListReferencedIDs(table), object.ID) {
			return table.CheckVerified()
		}
	}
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
		enum.Members = slices.Clone(enum.Members)
		enum.Members[index].Label = node.NewVal
	case node.NewValIsAfter:
		enum.InsertLabel(index+1, node.NewVal)
	default:
		enum.InsertLabel(index, node.NewVal)
	}
	next := object.Clone()
	next.EnumMembers = enum.Members
	if node.OldVal != "" {
		if err := s.waitForPublishedWritersOfEnum(object.ID); err != nil {
			return err
		}
	}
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
		s.replaceEntry(entry, changed)
	}
	return nil
}

// checkEnumCasts fails unless the user may name the enums that node, a new constraint or index of table, casts to.
func (s *statement) checkEnumCasts(table *catalog.Table, node *pg.Node) (err error) {
	syntaxtree.Walk(node, func(node *pg.Node) bool {
		name := node.GetTypeCast().GetTypeName()
		if name == nil || err != nil {
			return true
		}
		// Binding the expression reports any other problem of the type. A restore recognizes a constraint of release 0.2
		// that has lost its enum by that 42704.
		if own, ownError := planner.BindTableType(table, name); own.GetEnum() != nil {
			err = s.schema.CheckSchemaUsage(s.host.GetPrincipal(), s.schema.GetObject(catalog.GetTypeID(own)))
		} else if named, _ := planner.BindType(s.schema, name); ownError != nil && named.GetEnum() != nil && !s.isInDumpMode() {
			err = sqlerror.NewUnsupported("a constraint or an index that names the enum " + named.Element().String() + ", which no column of its table has,")
		}
		return true
	})
	return err
}

// removeEnumUses removes the constraints and indexes of table, a clone, that name enum, if no column has that type any more. They
// take its definition from such a column. report is called first for each.
func removeEnumUses(table *catalog.Table, enum *types.Enum, report func(part string) error) (err error) {
	if enum == nil || slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Type.Element().OID() == enum.OID }) {
		return nil
	}
	namesEnum := func(definition catalog.Definition) bool {
		return definition.HasReference(catalog.PartType, enum.OID-catalog.FirstUserOID)
	}
	isRemoved := func(part string, isUse bool) bool {
		if isUse {
			err = cmp.Or(err, report(part))
		}
		return isUse
	}
	table.Checks = slices.DeleteFunc(table.Checks, func(check catalog.Check) bool {
		return isRemoved("constraint "+check.Name, namesEnum(check.Expression))
	})
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool {
		return isRemoved("index "+index.Name, slices.ContainsFunc(index.ListExpressions(), func(e *catalog.IndexExpression) bool { return namesEnum(e.Definition) }))
	})
	return err
}

// checkEnumUses follows a change of previous that may have removed the last column of an enum.
func checkEnumUses(previous, next *catalog.Table) (err error) {
	for position, column := range previous.Columns {
		if err != nil || column.TypeID == next.Columns[position].TypeID {
			continue
		}
		err = removeEnumUses(next, column.Type.GetEnum(), func(part string) error {
			return sqlerror.Newf(pgerrcode.FeatureNotSupported, "%s names type %s, so its table must keep a column of that type", part, column.Type.Element()).
				WithHint("Drop " + part + " first.")
		})
	}
	return err
}
