package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const maxNameBytes = catalog.MaxNameBytes

// ChooseName returns PostgreSQL's default name, table_columns_suffix, with a number if that is taken. parts has the table and
// then the columns. The longer of those two is shortened first.
func ChooseName(parts []string, suffix string, isTaken func(string) bool) string {
	columns := strings.Join(parts[1:], "_")
	return chooseNumberedName(suffix, isTaken, func(maxBytes int) string { return catalog.FormatNameStem(parts[0], columns, maxBytes) })
}

// chooseDerivedName is ChooseName, but shortens the end. Stored descriptors depend on the names that it derives for their sequences.
func chooseDerivedName(parts []string, suffix string, isTaken func(string) bool) string {
	return chooseNumberedName(suffix, isTaken, func(maxBytes int) string { return catalog.TruncateName(strings.Join(parts, "_"), maxBytes) })
}

// numberRepeatedNames appends a number to each of an index's column names that an earlier one has.
func numberRepeatedNames(names []string) (result []string) {
	for _, name := range names {
		candidate := name
		for number := 1; slices.Contains(result, candidate); number++ {
			candidate = name + strconv.Itoa(number)
		}
		result = append(result, candidate)
	}
	return result
}

// chooseConstraintName also avoids the names of the constraints of other tables in the schema, as PostgreSQL does.
func (s *statement) chooseConstraintName(table *catalog.Table, columnNames []string, suffix string) string {
	tables := s.schema.ListTables()
	return ChooseName(append([]string{table.Name}, columnNames...), suffix, func(name string) bool {
		return isConstraintNameTaken(table, name) || slices.ContainsFunc(tables, func(other *catalog.Table) bool {
			return other.ID != table.ID && other.Schema == table.Schema && (other.FindCheck(name) != nil || other.FindForeignKey(name) != nil)
		})
	})
}

func chooseNumberedName(suffix string, isTaken func(string) bool, formatStem func(maxBytes int) string) string {
	for number := 0; ; number++ {
		ending := "_" + suffix
		if number > 0 {
			ending += strconv.Itoa(number)
		}
		if name := formatStem(maxNameBytes-len(ending)) + ending; !isTaken(name) {
			return name
		}
	}
}

func newDuplicateRelationError(name string) error {
	return catalog.KindTable.NewDuplicateError(name)
}

// convertQualifiedName returns the relation that the parts of a dotted name identify.
func convertQualifiedName(parts []string) (*pg.RangeVar, error) {
	const maxPartCount = 3
	if len(parts) > maxPartCount {
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, "improper relation name (too many dotted names): %s", strings.Join(parts, "."))
	}
	parts = append(make([]string, maxPartCount-len(parts)), parts...)
	return &pg.RangeVar{Catalogname: parts[0], Schemaname: parts[1], Relname: parts[2]}, catalog.CheckDatabase(parts[0])
}

// convertObjectName returns the name of the object of a DROP, ALTER, COMMENT or GRANT statement.
func convertObjectName(node *pg.Node) (*pg.RangeVar, error) {
	switch name := node.GetNode().(type) {
	case *pg.Node_RangeVar:
		return name.RangeVar, catalog.CheckDatabase(name.RangeVar.Catalogname)
	case *pg.Node_TypeName:
		return convertQualifiedName(syntaxtree.ListNames(name.TypeName.Names))
	case *pg.Node_List:
		return convertQualifiedName(syntaxtree.ListNames(name.List.Items))
	}
	return &pg.RangeVar{Relname: node.GetString_().GetSval()}, nil
}

// wrapName returns the name of a statement's object, which the parser gives in one of two fields.
func wrapName(relation *pg.RangeVar, object *pg.Node) *pg.Node {
	if relation == nil {
		return object
	}
	return &pg.Node{Node: &pg.Node_RangeVar{RangeVar: relation}}
}

// entryKinds has the kinds that DROP, RENAME, SET SCHEMA, OWNER TO and COMMENT treat alike.
var entryKinds = map[pg.ObjectType]catalog.Kind{
	pg.ObjectType_OBJECT_MATVIEW: catalog.KindMaterializedView,
	pg.ObjectType_OBJECT_TABLE:   catalog.KindTable, pg.ObjectType_OBJECT_VIEW: catalog.KindView, pg.ObjectType_OBJECT_SEQUENCE: catalog.KindSequence,
	pg.ObjectType_OBJECT_TYPE: catalog.KindType, pg.ObjectType_OBJECT_SCHEMA: catalog.KindSchema, pg.ObjectType_OBJECT_PUBLICATION: catalog.KindPublication,
}

// requireOwned follows the lookup of an entry that a statement changes. Every resolve method calls it, so a schema
// statement is refused to all but the owner unless it deliberately uses a find method.
func requireOwned[E catalog.Entry](t *Transaction, entry E, err error) (E, error) {
	if err == nil {
		err = cmp.Or(t.schema.CheckSchemaUsage(t.host.GetPrincipal(), entry), t.host.GetPrincipal().CheckOwner(entry))
	}
	return entry, err
}

// requireDroppable is requireOwned for DROP, which the owner of the entry's schema may also run.
func requireDroppable[E catalog.Entry](t *Transaction, entry E, err error) (E, error) {
	if err == nil {
		if schema := t.schema.GetSchemaOf(entry); schema != nil && t.host.GetPrincipal().CheckOwner(schema) == nil {
			return entry, t.schema.CheckSchemaUsage(t.host.GetPrincipal(), entry)
		}
	}
	return requireOwned(t, entry, err)
}

// resolveEntry is findEntry for an entry that the user must own.
func (t *Transaction) resolveEntry(kind catalog.Kind, node *pg.Node) (catalog.Entry, error) {
	entry, err := t.findEntry(kind, node)
	return requireOwned(t, entry, err)
}

// findEntry returns the entry of the given kind that node names.
func (t *Transaction) findEntry(kind catalog.Kind, node *pg.Node) (catalog.Entry, error) {
	name, err := convertObjectName(node)
	if err != nil {
		return nil, err
	}
	fullName := t.schema.ResolveName(kind, name.Schemaname, name.Relname)
	if table, isTable := t.schema.GetTable(fullName); isTable && kind == table.GetKind() {
		return table, nil
	}
	switch object := t.schema.FindObject(kind, fullName); {
	case object != nil:
		return object, nil
	case fullName != "":
		return nil, kind.NewWrongKindError(name.Relname)
	case name.Schemaname != "" && !t.schema.HasSchema(name.Schemaname):
		return nil, catalog.NewUndefinedSchemaError(name.Schemaname)
	}
	return nil, kind.NewUndefinedError(name.Relname)
}

// resolveAlteredEntry is resolveEntry for an ALTER statement. As in PostgreSQL, ALTER TABLE takes any relation.
func (t *Transaction) resolveAlteredEntry(objectType pg.ObjectType, node *pg.Node) (catalog.Entry, error) {
	kind, isKnown := entryKinds[objectType]
	if !isKnown {
		return nil, sqlerror.NewUnsupported("ALTER " + syntaxtree.FormatEnumName(objectType.String(), "OBJECT_"))
	}
	name, err := convertObjectName(node)
	if err != nil || kind != catalog.KindTable {
		return t.resolveEntry(kind, node)
	}
	entry, err := t.schema.ResolveRelation(name.Schemaname, name.Relname)
	return requireOwned(t, entry, err)
}

// skipIfUndefined turns an error about a missing entry into a notice if the statement has IF EXISTS.
func (t *Transaction) skipIfUndefined(err error, hasIfExists bool) error {
	codes := []string{pgerrcode.UndefinedTable, pgerrcode.UndefinedObject, pgerrcode.InvalidSchemaName}
	return t.skipOrFail(err, hasIfExists && slices.Contains(codes, sqlerror.Convert(err).Code))
}

// findIndex returns the index that name names and its table, or nil twice.
func (t *Transaction) findIndex(name *pg.RangeVar) (*catalog.Table, *catalog.Index) {
	return t.schema.FindIndex(t.schema.ResolveName(catalog.KindTable, name.GetSchemaname(), name.GetRelname()))
}

// resolveTable returns the table that relation names, which the user must own.
func (t *Transaction) resolveTable(relation *pg.RangeVar) (*catalog.Table, error) {
	table, err := t.findTable(t.qualifyHiddenTable(relation), catalog.KindTable.GetAllPrivileges())
	return requireOwned(t, table, err)
}

func (t *Transaction) qualifyHiddenTable(relation *pg.RangeVar) *pg.RangeVar {
	qualified := proto.CloneOf(relation)
	qualified.Schemaname = t.schema.FindHiddenSchema(relation.Schemaname, relation.Relname)
	return qualified
}

// findTable returns the table that relation names, on which the user must have one of privileges.
func (t *Transaction) findTable(relation *pg.RangeVar, privileges catalog.Privileges) (*catalog.Table, error) {
	if err := catalog.CheckDatabase(relation.Catalogname); err != nil {
		return nil, err
	}
	table, err := t.schema.ResolveTable(relation.Schemaname, relation.Relname)
	if err != nil {
		return nil, err
	}
	return table, t.schema.CheckAccess(t.host.GetPrincipal(), table, privileges)
}

// requireIndex returns the index that node names, and its table, which the user must own.
func (t *Transaction) requireIndex(node *pg.Node) (*catalog.Table, *catalog.Index, error) {
	table, index, err := t.findNamedIndex(node)
	table, err = requireOwned(t, table, err)
	return table, index, err
}

func (t *Transaction) findNamedIndex(node *pg.Node) (*catalog.Table, *catalog.Index, error) {
	name, err := convertObjectName(node)
	if err != nil {
		return nil, nil, err
	}
	table, index := t.findIndex(name)
	switch {
	case name.Schemaname != "" && !t.schema.HasSchema(name.Schemaname):
		err = catalog.NewUndefinedSchemaError(name.Schemaname)
	case index == nil && t.schema.ResolveName(catalog.KindTable, name.Schemaname, name.Relname) != "":
		err = sqlerror.Newf(pgerrcode.WrongObjectType, `"%s" is not an index`, name.Relname)
	case index == nil:
		err = sqlerror.Newf(pgerrcode.UndefinedObject, `index "%s" does not exist`, name.Relname)
	}
	return table, index, err
}
