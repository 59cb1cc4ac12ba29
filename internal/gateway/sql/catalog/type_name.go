package catalog

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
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
	columnTypes := t.ListColumnTypes()
	if !slices.ContainsFunc(columnTypes, func(columnType types.Type) bool { return needsSchema(columnType.GetEnum()) }) {
		return t
	}
	qualified := t.Clone()
	// The text was formatted from a syntax tree.
	_ = qualified.EditTrees(func(root *pg.Node, defaultOf *Column) error {
		candidates := columnTypes
		if defaultOf != nil {
			candidates = []types.Type{defaultOf.Type}
		}
		syntaxtree.Walk(root, func(node *pg.Node) bool {
			qualifyEnumName(node.GetTypeCast().GetTypeName(), candidates)
			return true
		})
		return nil
	})
	return qualified
}

// qualifyEnumName adds the schema to name, which may be nil, if the enum among candidates that it stands for needs that.
func qualifyEnumName(name *pg.TypeName, candidates []types.Type) {
	if index := resolveEnumName(name, candidates); index >= 0 && needsSchema(candidates[index].GetEnum()) {
		enum := candidates[index].GetEnum()
		name.Names = []*pg.Node{pg.MakeStrNode(enum.Schema), pg.MakeStrNode(enum.Name)}
	}
}
