package planner

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// BindType resolves a type name with its modifiers. schema may be nil if the type is built in.
func BindType(schema *catalog.Catalog, name *pg.TypeName) (types.Type, error) {
	return newBinder(schema, Options{}).bindType(name)
}

// BindTableType is BindType in a constraint or an index of table, which can name only the enums of its columns.
func BindTableType(table *catalog.Table, name *pg.TypeName) (types.Type, error) {
	return (&binder{columnTypes: table.ListColumnTypes()}).bindType(name)
}

func (b *binder) bindType(name *pg.TypeName) (types.Type, error) {
	if name.Setof || name.PctType || len(name.ArrayBounds) > 1 {
		return types.Unknown, newUnsupportedError(name.Location, "SETOF, %TYPE or a multidimensional array type")
	}
	modifiers := make([]int32, len(name.Typmods))
	for i, node := range name.Typmods {
		modifier, err := parser.ParseTypeModifier(node)
		if err != nil {
			return types.Unknown, addPosition(err, name.Location)
		}
		modifiers[i] = modifier
	}
	result, err := b.lookupType(name, modifiers)
	if err != nil {
		return types.Unknown, addPosition(err, name.Location)
	}
	b.recorder.recordType(name, result, modifiers)
	result.IsArray = len(name.ArrayBounds) > 0
	return result, nil
}

func (b *binder) lookupType(name *pg.TypeName, modifiers []int32) (types.Type, error) {
	typeName, mayBeBuiltIn := getBuiltInName(name.Names)
	if _, err := types.LookupName(typeName, nil); mayBeBuiltIn && err == nil {
		return types.LookupName(typeName, modifiers)
	}
	switch enum := b.findEnum(name); {
	case enum != types.Unknown && len(modifiers) > 0:
		return enum, sqlerror.Newf(pgerrcode.SyntaxError, `type modifier is not allowed for type "%s"`, enum)
	case enum != types.Unknown && b.catalog != nil:
		return enum, b.requireSchemaUsage(b.catalog.GetObject(catalog.GetTypeID(enum)))
	case enum != types.Unknown:
		return enum, nil
	case mayBeBuiltIn && (catalog.IsUnsupportedType(typeName) || isBuiltInArrayName(typeName)):
		return enum, sqlerror.NewUnsupported(`type "` + typeName + `"`)
	}
	err := catalog.KindType.NewUndefinedError(typeName)
	if b.catalog == nil {
		err = err.WithHint("A constraint or an index can name only the enum types of its table's columns.")
	} else if b.isRowType(name) {
		err = sqlerror.NewUnsupported(`the row type "` + typeName + `"`)
	}
	return types.Unknown, err
}

// isBuiltInArrayName reports whether typeName is the catalog name of an array, such as _int4.
func isBuiltInArrayName(typeName string) bool {
	element, hasPrefix := strings.CutPrefix(typeName, "_")
	_, err := types.LookupName(element, nil)
	return hasPrefix && (err == nil || catalog.IsUnsupportedType(element))
}

func (b *binder) isRowType(name *pg.TypeName) bool {
	parts := append([]string{""}, listStrings(name.Names)...)
	entry, err := b.catalog.ResolveRelation(parts[len(parts)-2], parts[len(parts)-1])
	return err == nil && entry.GetKind().HasRowType()
}

// findEnum returns Unknown if name stands for no enum.
func (b *binder) findEnum(name *pg.TypeName) types.Type {
	if b.catalog == nil {
		for _, columnType := range b.columnTypes {
			if catalog.IsEnumName(name, columnType.GetEnum()) {
				return columnType.Element()
			}
		}
		return types.Unknown
	}
	var object *catalog.Object
	if b.stored != nil && !b.stored.isBeingDefined {
		object = b.catalog.FindRecordedType(name.Names, b.stored.dependencies)
	} else if len(name.Names) <= 2 {
		parts := append([]*pg.Node{nil}, name.Names...)
		object = b.catalog.ResolveObject(catalog.KindType, parts[len(parts)-2].GetString_().GetSval(), getLastString(parts))
	}
	if object == nil {
		return types.Unknown
	}
	if b.stored != nil && b.stored.isBeingDefined {
		b.stored.addDependency(object)
	}
	return object.GetEnumType()
}
