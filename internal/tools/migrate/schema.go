package migrate

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

var (
	//go:embed objects.sql
	objectsQuery string

	errSchemaChanged = errors.New("the schema of the source has changed")
)

// object is something that one statement creates. Its JSON is a row of objects.sql, and is stored in the target.
type object struct {
	// Kind and Name, which is SQL, together describe the object.
	Kind, Name string
	// Statements has the exact statement, and then approximations.
	Statements []string
	// DropStatement is empty for an object that Cancel keeps, or that is dropped with its relation.
	DropStatement string
	IsAfterRows   bool
	// IsAtCutover is set for a CHECK that rows of the source may fail: one that is NOT VALID, or depends on the clock or the
	// session. The latter is added as NOT VALID too, and has a ValidationStatement unless it is volatile.
	IsAtCutover         bool   `json:",omitzero"`
	ValidationStatement string `json:",omitzero"`
	Table               *table
	// Owner is the column of a sequence, or empty, as for a former serial sequence of an identity column. Its TableName is SQL.
	Owner struct{ TableName, ColumnName string } `json:",omitzero"`
	// AcceptedStatement is empty if the target refuses the object, or if it IsExisting there before the migration.
	AcceptedStatement string
	IsExisting        bool
}

func (o *object) String() string { return o.Kind + " " + o.Name }

func (o *object) isInTarget() bool { return o.AcceptedStatement != "" || o.IsExisting }

// isOwnedByDatabaseOwner reports whether o gives a table, a sequence or a type of pg_database_owner to the owner of the database.
// objects.sql writes the kind in upper case only for those.
func (o *object) isOwnedByDatabaseOwner() bool {
	return o.Kind == "owner of" && slices.Contains([]string{"TABLE", "SEQUENCE", "TYPE"}, strings.Fields(o.Statements[0])[1])
}

func (o *object) hasMigratedRows() bool {
	return o.Table != nil && o.isInTarget() && len(o.Table.Columns) > 0
}

// table is a table of the source with all its partitions.
type table struct {
	// Name and PrimaryKey are SQL.
	Name, PrimaryKey         string
	SchemaName, RelationName string
	SourceColumns            []sourceColumn
	// Members has the table, and then its partitions.
	Members []member
	// Key names the columns that identify a row. Without them, IndexedColumn, unless empty, narrows the search for a row.
	Key           []string
	IndexedColumn string
	// HasDeferrableKey is set if the rows may violate a key until the end of a transaction.
	HasDeferrableKey bool
	// Columns are those whose values are copied, with Key first.
	Columns []column
	// SnapshotPosition is 0 until the table is imported.
	SnapshotPosition pglogrepl.LSN
	// schemaDifferences describes how the definitions of the two databases differ after the cutover.
	schemaDifferences []string
	// respelledTypes has, by their index in Columns, the source's types of those that became text. It is set after the cutover.
	respelledTypes map[int]string
}

type sourceColumn struct {
	Name                   string
	Number, DimensionCount int
	// BaseType is that of a domain, and Generation the expression of a generated column.
	Type, BaseType, Collation, Generation string
	IsNotNull, IsVirtual                  bool
}

// column is a column of the target.
type column struct {
	Name, Type string
}

type member struct {
	OID                uint32
	Name               string
	IsLeaf, IsUnlogged bool
	// Condition selects the rows of a partition. With HasCollatedBounds it selects others in the target, which compares text by its bytes in UTF-8.
	Condition         string
	HasCollatedBounds bool
	// HasTextExpression is set if Condition has a function of text, such as lower, whose result can depend on the source's locale.
	HasTextExpression bool
	// HasKeyFunction is set if the partition key of an ancestor calls a user-defined function, which the source evaluates to give Condition.
	HasKeyFunction bool
	// ColumnNames is in the member's own order.
	ColumnNames []string
	// Both change when ALTER COLUMN TYPE rewrites the rows, which the source does not publish.
	Filenode       uint32
	ColumnVersions string
	// Identity is the replica identity. NeedsFullIdentity is set if that does not give the table's Key.
	Identity          string
	NeedsFullIdentity bool
}

func (m member) hasIdentityIndex() bool { return strings.HasPrefix(m.Identity, "USING") }

func (t *table) listMemberOIDs() (oids []uint32) {
	for _, m := range t.Members {
		oids = append(oids, m.OID)
	}
	return oids
}

// isPublished reports whether the source sends the values of a column.
func (t *table) isPublished(columnName string, publishesGenerated bool) bool {
	return slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool { return c.Name == columnName && c.isPublished(publishesGenerated) })
}

func (c sourceColumn) isPublished(publishesGenerated bool) bool {
	return c.Generation == "" || publishesGenerated && !c.IsVirtual
}

func formatColumnNames(columns []column, prefix string) string {
	names := make([]string, len(columns))
	for index, c := range columns {
		names[index] = prefix + quoteName(c.Name)
	}
	return strings.Join(names, ", ")
}

func (t *table) describeColumn(name string) string {
	return "column " + t.Name + "." + parser.QuoteName(name)
}

// listTables returns the tables whose rows are migrated.
func (s *session) listTables() (tables []*table) {
	for _, o := range s.objects {
		if o.hasMigratedRows() {
			tables = append(tables, o.Table)
		}
	}
	return tables
}

// listCreatedTables also has the tables that are in the target without their rows.
func (s *session) listCreatedTables() (tables []*table) {
	for _, o := range s.objects {
		if o.Table != nil && o.isInTarget() {
			tables = append(tables, o.Table)
		}
	}
	return tables
}

func (s *session) getLatestSnapshotPosition() (position pglogrepl.LSN) {
	for _, t := range s.listTables() {
		position = max(position, t.SnapshotPosition)
	}
	return position
}

func (s *session) listTableNames() (names []string) {
	for _, t := range s.listTables() {
		names = append(names, t.Name)
	}
	return names
}

func (s *session) listMemberNames() (names []string) {
	for _, t := range s.listCreatedTables() {
		for _, m := range t.Members {
			names = append(names, m.Name)
		}
	}
	return names
}

// getFingerprint returns what must not change during a migration.
func (o *object) getFingerprint() string {
	parts := []any{o.Kind, o.Name, o.Statements}
	if t := o.Table; t != nil {
		parts = append(parts, t.PrimaryKey, t.SourceColumns)
		for _, m := range t.Members {
			parts = append(parts, m.OID, m.Condition)
		}
	}
	fingerprint, _ := json.Marshal(parts)
	return string(fingerprint)
}

func newSchemaChangeError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s. Undo the change, or run 'ordex migrate cancel' and start again", errSchemaChanged, fmt.Sprintf(format, arguments...))
}

// listSourceObjects locks some tables. It gives up before a deadlock with a TRUNCATE could fail the application.
func (s *session) listSourceObjects(ctx context.Context) (objects []*object, err error) {
	err = pgx.BeginFunc(ctx, s.source, func(pgx.Tx) (err error) {
		if err = executeStatement(ctx, s.source, setLockTimeout); err == nil {
			objects, err = queryValues[*object](ctx, s.source, objectsQuery)
		}
		for _, o := range objects {
			if err == nil && o.Table != nil {
				err = s.setConditions(ctx, o.Table)
			}
		}
		return err
	})
	return objects, err
}

// setConditions sets the Condition of each member with HasKeyFunction.
func (s *session) setConditions(ctx context.Context, t *table) error {
	var calls []string
	for _, m := range t.Members {
		if m.HasKeyFunction {
			calls = append(calls, fmt.Sprintf("coalesce(pg_get_partition_constraintdef(%d), '')", m.OID))
		}
	}
	if calls == nil {
		return nil
	}
	conditions, err := queryTableValue[[]string](ctx, s.source, t.Name, "text[]", "SELECT ARRAY["+strings.Join(calls, ", ")+"]")
	for index := 0; len(conditions) > 0; index++ {
		if t.Members[index].HasKeyFunction {
			t.Members[index].Condition, conditions = conditions[0], conditions[1:]
		}
	}
	return err
}

func (s *session) checkSchemaUnchanged(ctx context.Context) error {
	_, err := s.compareSchema(ctx)
	return err
}

// compareSchema compares the catalogs, since the source publishes no schema change. It returns the tables that checkRewrite suspects,
// and those in which the truncation of a partition may have deleted other rows.
func (s *session) compareSchema(ctx context.Context) (suspectTables []*table, err error) {
	objects, err := s.listSourceObjects(ctx)
	if err != nil && !isTransient(err) {
		// A concurrent DROP can fail the functions that format definitions.
		objects, err = s.listSourceObjects(ctx)
	}
	if err != nil {
		return nil, err
	}
	originals, isCurrent := map[string]*object{}, map[string]bool{}
	for _, o := range s.objects {
		originals[o.getFingerprint()] = o
	}
	for _, o := range objects {
		fingerprint := o.getFingerprint()
		original := originals[fingerprint]
		if original == nil && o.isOwnedByDatabaseOwner() {
			continue // Release 0.4 did not record it. After a real change, the previous owner is missing.
		} else if original == nil {
			return nil, newSchemaChangeError("%s was created or altered", o)
		}
		isCurrent[fingerprint] = true
		for index := 0; original.hasMigratedRows() && index < len(o.Table.Members); index++ {
			before, after := original.Table.Members[index], o.Table.Members[index]
			if before.ColumnNames != nil && !slices.Equal(before.ColumnNames, after.ColumnNames) {
				return nil, newSchemaChangeError("the columns of partition %s were altered", after.Name)
			}
			if isSuspect, err := s.checkRewrite(ctx, before, after); err != nil {
				return nil, err
			} else if isSuspect || after.HasTextExpression && before.Filenode != after.Filenode {
				suspectTables = append(suspectTables, original.Table)
			}
		}
	}
	for _, o := range s.objects {
		if !isCurrent[o.getFingerprint()] {
			return nil, newSchemaChangeError("%s was dropped", o)
		}
	}
	return slices.Compact(suspectTables), s.checkPublication(ctx)
}

func listColumnNames(columns []column) (names []string) {
	for _, c := range columns {
		names = append(names, c.Name)
	}
	return names
}
