package pgcatalog

import (
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Source supplies the state that is not in the catalog. The Session of the expr.Context implements it.
type Source interface {
	SlotSource
	ListSessions() ([]*metapb.Session, error)
	ListLocks() ([]*metapb.LockStatus, error)
	ListSettings() [][2]string
	ListCursors() []Cursor
	// ListStatements first discards the statistics if isReset is set.
	ListStatements(isReset bool) ([]*metapb.StatementStatistics, error)
	// ListContention first discards the statistics if isReset is set.
	ListContention(isReset bool) ([]*metapb.KeyContention, error)
	// ListUsage returns counts by index ID. It first discards them if isReset is set.
	ListUsage(isReset bool) (map[uint32]*metapb.IndexUsage, error)
	// FormatKey returns "(columns)=(values)".
	FormatKey(table *catalog.Table, index *catalog.Index, key []byte) string
	// GetIndexSizes returns bytes by index ID.
	GetIndexSizes() (map[uint32]uint64, error)
	// GetLastValue returns the columns last_value and is_called of a sequence.
	GetLastValue(sequenceID uint32) (value int64, isCalled bool, err error)
	GetPrincipal() *catalog.Principal
}

// Column is a column of a Relation.
type Column struct {
	Name string
	Type types.Type
	// constant is the value of every row that does not set the column.
	constant types.Datum
	// getProperty, unless it is nil, replaces constant by a property of the table that the row belongs to.
	getProperty func(*catalog.Catalog, catalog.Entry) types.Datum
	// isKey reports that the value is the OID or the name of the table, index or constraint that the row belongs to.
	isKey bool
}

// Relation is a system table or view.
type Relation struct {
	Columns []Column
	// listTableRows returns the rows about one table. If it is nil, startScan gives all rows.
	listTableRows func(*Objects, *numberedTable) []row
	startScan     func(*Objects, *expr.Context) (rowIterator, error)
	// listingPrivileges, unless it is 0, hides the entries on which the role has none of them.
	listingPrivileges catalog.Privileges
}

// row maps column names to values.
type row map[string]types.Datum

// rowIterator returns nil after the last row.
type rowIterator func() row

func init() {
	for name := range relations {
		catalog.RegisterSystemRelation(name)
	}
	for name := range standardRelations {
		catalog.RegisterStandardRelation(name)
	}
	for name, privileges := range listingPrivileges {
		standardRelations[name].listingPrivileges = privileges
	}
}

// FindRelation returns a system relation, or nil.
func FindRelation(schemaName, name string) *Relation {
	switch schemaName {
	case "", SchemaName:
		return relations[name]
	case standardSchemaName:
		return standardRelations[name]
	}
	return nil
}

var properties = map[string]func(*catalog.Catalog, catalog.Entry) types.Datum{
	"$oid":  func(_ *catalog.Catalog, entry catalog.Entry) types.Datum { return newOID(entry.GetID()) },
	"$name": func(_ *catalog.Catalog, entry catalog.Entry) types.Datum { return types.NewText(entry.GetName()) },
	"$schema": func(_ *catalog.Catalog, entry catalog.Entry) types.Datum {
		return types.NewText(entry.GetProperties().GetSchemaName())
	},
	"$schema_oid": func(c *catalog.Catalog, entry catalog.Entry) types.Datum {
		if schema := c.GetSchemaOf(entry); schema != nil {
			return newOID(schema.ID)
		}
		return types.Null
	},
	"$owner_oid": func(_ *catalog.Catalog, entry catalog.Entry) types.Datum {
		return newOID(entry.GetProperties().GetOwnerID())
	},
	"$owner": func(c *catalog.Catalog, entry catalog.Entry) types.Datum {
		return types.NewText(getRoleName(c, entry.GetProperties().GetOwnerID()))
	},
	"$acl": formatAccessList,
}

// setProperties completes a row about entry.
func (r *Relation) setProperties(values row, schema *catalog.Catalog, entry catalog.Entry) row {
	for _, column := range r.Columns {
		if _, isSet := values[column.Name]; column.getProperty != nil && !isSet {
			values[column.Name] = column.getProperty(schema, entry)
		}
	}
	return values
}

// parseColumns takes a comma-separated list of "name type [constant or property]". A * before the name marks a key.
func parseColumns(definitions string) (columns []Column) {
	for definition := range strings.SplitSeq(definitions, ",") {
		fields := strings.Fields(definition)
		name, isKey := strings.CutPrefix(fields[0], "*")
		typeName, isArray := strings.CutSuffix(fields[1], "[]")
		typeName, isVector := strings.CutSuffix(typeName, "vector")
		dataType, err := types.LookupName(typeName, nil)
		dataType.IsArray, dataType.IsVector = isArray || isVector, isVector
		column := Column{Name: name, Type: dataType, isKey: isKey}
		column.getProperty = properties[fields[len(fields)-1]]
		if err == nil && len(fields) > 2 && column.getProperty == nil {
			column.constant, err = types.ParseText(dataType, strings.Trim(strings.Join(fields[2:], " "), "'"), &types.Environment{})
		}
		if err != nil {
			panic("invalid system column " + name + ": " + err.Error())
		}
		columns = append(columns, column)
	}
	return columns
}

// newConstantRelation returns a relation whose rows never change.
func newConstantRelation(columns string, rows ...row) *Relation {
	return newSessionRelation(columns, func(*expr.Context) ([]row, error) { return rows, nil }, keepRow)
}

func keepRow(r row) row { return r }

// newSessionRelation returns a relation with a row for each element that list returns when a scan starts.
func newSessionRelation[T any](columns string, list func(*expr.Context) ([]T, error), describe func(T) row) *Relation {
	return newCatalogRelation(columns, func(_ *Objects, ctx *expr.Context) ([]T, error) { return list(ctx) }, func(_ *Objects, element T) row { return describe(element) })
}

// newCatalogRelation is newSessionRelation for functions that need the catalog.
func newCatalogRelation[T any](columns string, list func(*Objects, *expr.Context) ([]T, error), describe func(*Objects, T) row) *Relation {
	return &Relation{Columns: parseColumns(columns), startScan: func(objects *Objects, ctx *expr.Context) (rowIterator, error) {
		elements, err := list(objects, ctx)
		return func() (next row) {
			if len(elements) > 0 {
				next, elements = describe(objects, elements[0]), elements[1:]
			}
			return next
		}, err
	}}
}

// newObjectRelation returns a relation with builtInRows, and a row for each object of kind.
func newObjectRelation(columns string, kind catalog.Kind, describe func(*catalog.Object) row, builtInRows ...row) *Relation {
	relation := &Relation{Columns: parseColumns(columns)}
	relation.startScan = func(objects *Objects, ctx *expr.Context) (rowIterator, error) {
		isHidden := func(entry *catalog.Object) bool {
			return !relation.isListed(ctx.Session.(Source).GetPrincipal(), entry)
		}
		rows, entries := builtInRows, slices.DeleteFunc(objects.catalog.ListObjects(kind), isHidden)
		return func() (next row) {
			if len(rows) > 0 {
				next, rows = rows[0], rows[1:]
			} else if len(entries) > 0 {
				next, entries = relation.setProperties(describe(entries[0]), objects.catalog, entries[0]), entries[1:]
			}
			return next
		}, nil
	}
	return relation
}

// describeByProperties is the description of a row whose columns are all constants or properties.
func describeByProperties[T any](T) row { return row{} }

// newTableRelation returns a relation with a row for each element that list returns for each table, view and sequence.
func newTableRelation[T any](columns string, list func(*numberedTable) []T, describe func(T) row) *Relation {
	return newDependentTableRelation(columns, list, func(_ *Objects, element T) row { return describe(element) })
}

// newDependentTableRelation is newTableRelation for rows that depend on other entries or the search path.
func newDependentTableRelation[T any](columns string, list func(*numberedTable) []T, describe func(*Objects, T) row) *Relation {
	return newFilteredTableRelation(columns, func(objects *Objects, table *numberedTable) (rows []row) {
		elements := list(table)
		if attributes, isAttributeList := any(&elements).(*[]attribute); isAttributeList && objects.columnNumber != 0 {
			*attributes = slices.DeleteFunc(*attributes, func(a attribute) bool { return int64(a.number) != objects.columnNumber })
		}
		for _, element := range elements {
			rows = append(rows, describe(objects, element))
		}
		return rows
	})
}

// newFilteredTableRelation returns a relation with the rows that listRows selects for each table, view and sequence.
func newFilteredTableRelation(columns string, listRows func(*Objects, *numberedTable) []row) *Relation {
	relation := &Relation{Columns: parseColumns(columns)}
	relation.listTableRows = func(objects *Objects, table *numberedTable) []row {
		rows := listRows(objects, table)
		for _, values := range rows {
			relation.setProperties(values, objects.catalog, table.entry)
		}
		return rows
	}
	return relation
}

func newTextArray(texts []string) types.Datum {
	elements := make([]types.Datum, len(texts))
	for i, text := range texts {
		elements[i] = types.NewText(text)
	}
	return types.NewArray(elements)
}

func newInt[T int | int16 | int32 | int64 | uint32](value T) types.Datum {
	return types.NewInt(int64(value))
}

func newIntArray(numbers []int) types.Datum {
	elements := make([]types.Datum, len(numbers))
	for i, number := range numbers {
		elements[i] = newInt(number)
	}
	return types.NewArray(elements)
}

func newVector(numbers []int) types.Datum { return newIntArray(numbers).WithLowerBound(0) }

// newOptionalText returns NULL for an empty text.
func newOptionalText(text string) types.Datum {
	if text == "" {
		return types.Null
	}
	return types.NewText(text)
}

// newTime returns NULL for 0.
func newTime(unixMicroseconds int64) types.Datum {
	if unixMicroseconds == 0 {
		return types.Null
	}
	return newInt(datetime.ConvertFromTime(time.UnixMicro(unixMicroseconds)))
}
