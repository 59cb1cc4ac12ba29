package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
)

// The OID of an entry is its ID plus FirstUserOID, and that of the array type of an enum its ID plus firstArrayOID.
const (
	FirstUserOID  = 16384
	firstArrayOID = 1 << 29
)

// GetEnumType returns the type that an object of KindType defines.
func (o *Object) GetEnumType() types.Type {
	return types.NewEnumType(types.Enum{
		OID: FirstUserOID + o.ID, ArrayOID: firstArrayOID + o.ID, Schema: o.GetSchemaName(), Name: o.Name, SQLName: formatShortName(o), Members: o.EnumMembers,
	})
}

// GetTypeID returns the ID of the object that defines t or its elements, and 0 for a built-in type.
func GetTypeID(t types.Type) uint32 {
	if enum := t.GetEnum(); enum != nil {
		return enum.OID - FirstUserOID
	}
	return 0
}

// SetType sets Type and TypeID.
func (c *Column) SetType(t types.Type) { c.Type, c.TypeID = t, GetTypeID(t) }

// ListDefaultTypes returns the type of c, and the other enums that its default names.
func (c *Column) ListDefaultTypes() []types.Type {
	result := []types.Type{c.Type}
	for _, dependency := range c.DefaultDependencies {
		if dependency.Enum != nil {
			result = append(result, types.NewEnumType(*dependency.Enum))
		}
	}
	return result
}

// ChangeType is SetType for a column that may have a default, which keeps the enums that it names.
func (c *Column) ChangeType(t types.Type) {
	dependencies := slices.Clone(c.DefaultDependencies)
	if enum := c.Type.GetEnum(); enum != nil && c.Default.HasReference(PartType, c.TypeID) {
		dependencies = append(dependencies, Dependency{ID: c.TypeID, Name: FormatQualifiedName(enum.Schema, enum.Name), Enum: enum})
	}
	c.SetType(t)
	c.DefaultDependencies = slices.DeleteFunc(dependencies, func(dependency Dependency) bool { return dependency.Enum != nil && dependency.ID == c.TypeID })
}

// LookupType is types.LookupOID with the enums of c.
func (c *Catalog) LookupType(oid uint32, modifier int32) (types.Type, bool) {
	if oid < FirstUserOID {
		return types.LookupOID(oid, modifier)
	}
	if object := c.GetObject(oid - FirstUserOID); object != nil && object.Kind == KindType {
		return object.GetEnumType(), true
	}
	if object := c.GetObject(oid - firstArrayOID); object != nil && object.Kind == KindType {
		return object.GetEnumType().Array(), true
	}
	return types.Unknown, false
}

// FormatType returns the SQL that names t under the search path of c.
func (c *Catalog) FormatType(t types.Type) string {
	object := c.GetObject(GetTypeID(t))
	switch {
	case object == nil:
		return t.String()
	case t.IsArray:
		return c.FormatType(t.Element()) + "[]"
	}
	return c.FormatVisibleName(object, object.Name)
}

// IsEnumName reports whether name, which may lack the schema, stands for enum. Either may be nil.
func IsEnumName(name *pg.TypeName, enum *types.Enum) bool {
	parts := name.GetNames()
	return enum != nil && len(parts) > 0 && parts[len(parts)-1].GetString_().GetSval() == enum.Name &&
		(len(parts) == 1 || parts[len(parts)-2].GetString_().GetSval() == enum.Schema)
}

// ReplaceEnums changes the copies of enum definitions that a clone of a table or view has, so that the rows of
// a table can be read with its descriptor alone. replacements has the new types by the OIDs of the old ones.
func ReplaceEnums(entry Entry, replacements map[uint32]types.Type) {
	convert := func(t types.Type) types.Type {
		replacement, isReplaced := replacements[t.Element().OID()]
		if !isReplaced {
			return t
		}
		replacement.IsArray = t.IsArray
		return replacement
	}
	var columns []Column
	switch entry := entry.(type) {
	case *Table:
		columns = entry.Columns
		for _, index := range entry.Indexes {
			_ = index.EditExpressions(func(expression *IndexExpression, _ bool) error {
				expression.Tree = expression.Tree.MapTypes(convert)
				return nil
			})
		}
	case *Object:
		if entry.View != nil {
			entry.View.Columns = slices.Clone(entry.View.Columns)
			columns = entry.View.Columns
		}
	}
	for position := range columns {
		column := &columns[position]
		column.Type, column.DefaultDependencies = convert(column.Type), slices.Clone(column.DefaultDependencies)
		for i, dependency := range column.DefaultDependencies {
			if dependency.Enum != nil {
				column.DefaultDependencies[i].Enum = convert(types.NewEnumType(*dependency.Enum)).GetEnum()
			}
		}
	}
}

// FindRecordedType returns the enum that a view with dependencies names by parts, or nil.
func (c *Catalog) FindRecordedType(parts []*pg.Node, dependencies []Dependency) *Object {
	if len(parts) != 2 {
		return nil
	}
	name := FormatQualifiedName(parts[0].GetString_().GetSval(), parts[1].GetString_().GetSval())
	for _, dependency := range dependencies {
		if object := c.GetObject(dependency.ID); dependency.Name == name && object != nil && object.Kind == KindType {
			return object
		}
	}
	return nil
}
