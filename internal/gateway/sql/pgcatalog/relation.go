package pgcatalog

import (
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Source supplies the state that is not in the catalog. The Session of the expr.Context implements it.
type Source interface {
	ListSessions() ([]*metapb.Session, error)
	ListLocks() ([]*metapb.LockStatus, error)
	ListSettings() [][2]string
}

// Column is a column of a Relation.
type Column struct {
	Name string
	Type types.Type
	// constant is the value of every row that does not set the column.
	constant types.Datum
	// isKey reports that the value is the OID or the name of the table or index that the row belongs to.
	isKey bool
}

// Relation is a system table or view.
type Relation struct {
	Columns []Column
	// listTableRows returns the rows about one table. If it is nil, startScan gives all rows.
	listTableRows func(*numberedTable) []row
	startScan     func(*expr.Context) (rowIterator, error)
}

// row maps column names to values.
type row map[string]types.Datum

// rowIterator returns nil after the last row.
type rowIterator func() row

// IsSystemSchema reports whether name is the schema of system relations.
func IsSystemSchema(name string) bool { return name == SchemaName || name == standardSchemaName }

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

// parseColumns takes a comma-separated list of "name type [constant]". A * before the name marks a key.
func parseColumns(definitions string) (columns []Column) {
	for definition := range strings.SplitSeq(definitions, ",") {
		fields := strings.Fields(definition)
		name, isKey := strings.CutPrefix(fields[0], "*")
		typeName, isArray := strings.CutSuffix(fields[1], "[]")
		typeName, isVector := strings.CutSuffix(typeName, "vector")
		dataType, err := types.LookupName(typeName, nil)
		dataType.IsArray, dataType.IsVector = isArray || isVector, isVector
		column := Column{Name: name, Type: dataType, isKey: isKey}
		if err == nil && len(fields) > 2 {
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
	return &Relation{Columns: parseColumns(columns), startScan: func(ctx *expr.Context) (rowIterator, error) {
		elements, err := list(ctx)
		return func() (next row) {
			if len(elements) > 0 {
				next, elements = describe(elements[0]), elements[1:]
			}
			return next
		}, err
	}}
}

// newTableRelation returns a relation with a row for each element that list returns for each table.
func newTableRelation[T any](columns string, list func(*numberedTable) []T, describe func(T) row) *Relation {
	return &Relation{Columns: parseColumns(columns), listTableRows: func(table *numberedTable) (rows []row) {
		for _, element := range list(table) {
			rows = append(rows, describe(element))
		}
		return rows
	}}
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
	return newInt(types.ConvertFromTime(time.UnixMicro(unixMicroseconds)))
}
