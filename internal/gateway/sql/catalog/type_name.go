package catalog

import (
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// unsupportedTypes are built into PostgreSQL. They get 0A000, where a misspelled name gets 42704.
var unsupportedTypes = strings.Fields(`timetz money inet cidr macaddr macaddr8 bit varbit xml jsonpath record
	point line lseg box path polygon circle int4range int8range numrange tsrange tstzrange daterange xid xid8 tid
	regclass regtype regoper regnamespace regrole`)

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
