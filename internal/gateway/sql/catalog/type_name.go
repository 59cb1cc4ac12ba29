package catalog

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
)

// unsupportedTypes are built into PostgreSQL. They get 0A000, where a misspelled name gets 42704.
var unsupportedTypes = strings.Fields(`time timetz money inet cidr macaddr macaddr8 bit varbit xml tsvector tsquery jsonpath record
	point line lseg box path polygon circle int4range int8range numrange tsrange tstzrange daterange pg_lsn xid xid8 tid
	regclass regtype regoper regconfig regnamespace regrole`)

// IsUnsupportedType reports whether name is that of a type that only PostgreSQL has.
func IsUnsupportedType(name string) bool { return slices.Contains(unsupportedTypes, name) }

// isBuiltInTypeName reports whether name, without a schema, stands for a built-in type in Ordex or in PostgreSQL.
func isBuiltInTypeName(name string) bool {
	_, err := types.LookupName(name, nil)
	return err == nil || IsUnsupportedType(name) || strings.HasPrefix(name, "_") || strings.HasPrefix(name, "pg_") ||
		slices.Contains(strings.Fields("serial serial2 serial4 serial8 smallserial bigserial"), name)
}

// needsSchema reports whether the name of enum alone could mean another type, or none, in a dump.
func needsSchema(enum *types.Enum) bool {
	return enum != nil && (enum.Schema != PublicSchemaName || isBuiltInTypeName(enum.Name))
}

func formatColumnType(columnType types.Type) string {
	enum := columnType.GetEnum()
	if !needsSchema(enum) {
		return columnType.FormatCastName()
	}
	return FormatQualifiedName(enum.Schema, enum.Name) + strings.TrimPrefix(columnType.String(), enum.SQLName)
}

// QualifyEnums returns t, or a clone for formatting whose expressions name each enum with the schema that it needs.
// The stored text can omit the schema, since it is bound to the types of the columns.
func (t *Table) QualifyEnums() *Table {
	var enums []*types.Enum
	for i := range t.Columns {
		if enum := t.Columns[i].Type.GetEnum(); needsSchema(enum) {
			// A built-in type of Ordex hides the enum in stored text too.
			if _, err := types.LookupName(enum.Name, nil); err != nil {
				enums = append(enums, enum)
			}
		}
	}
	if len(enums) == 0 {
		return t
	}
	qualified := t.Clone()
	// The text was formatted from a syntax tree.
	_ = qualified.EditSyntax(func(node *pg.Node) {
		name := node.GetTypeCast().GetTypeName()
		if index := slices.IndexFunc(enums, func(enum *types.Enum) bool { return IsEnumName(name, enum) }); index >= 0 {
			name.Names = []*pg.Node{pg.MakeStrNode(enums[index].Schema), pg.MakeStrNode(enums[index].Name)}
		}
	})
	return qualified
}
