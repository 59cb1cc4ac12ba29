package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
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

// resolveEnumName returns the index in candidates of the enum that name, which may be nil, stands for, or -1. As when stored
// text is bound, a built-in type of Ordex comes first, and then the first match.
func resolveEnumName(name *pg.TypeName, candidates []types.Type) int {
	if parts := name.GetNames(); len(parts) == 1 {
		if _, err := types.LookupName(parts[0].GetString_().GetSval(), nil); err == nil {
			return -1
		}
	}
	return slices.IndexFunc(candidates, func(candidate types.Type) bool { return IsEnumName(name, candidate.GetEnum()) })
}

// ListCastEnumIDs returns the IDs of the enums that the casts in root, a constraint or an index expression of t, name.
func (t *Table) ListCastEnumIDs(root *pg.Node) (ids []uint32) {
	columnTypes := t.ListColumnTypes()
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if index := resolveEnumName(node.GetTypeCast().GetTypeName(), columnTypes); index >= 0 {
			ids = append(ids, GetTypeID(columnTypes[index]))
		}
		return true
	})
	return ids
}

// NamesEnum reports whether text, a stored expression of t, has a cast to enum.
func (t *Table) NamesEnum(text string, enum *types.Enum) bool {
	root, _ := parser.ParseExpression(text) // The text was formatted from a syntax tree.
	return slices.Contains(t.ListCastEnumIDs(root), enum.OID-FirstUserOID)
}

// ConvertEnumDefault turns the labels in the default of c into text, if c no longer has the enum of previousType. It
// converts only constants and arrays of them, since an operator or a function may depend on the order of the labels.
func (c *Column) ConvertEnumDefault(previousType types.Type) error {
	if previousID := GetTypeID(previousType); c.Default == "" || previousID == 0 || previousID == c.TypeID {
		return nil
	}
	root, err := parser.ParseExpression(c.Default)
	if err != nil || !isConstantValue(root) {
		return err
	}
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if name := node.GetTypeCast().GetTypeName(); resolveEnumName(name, []types.Type{previousType}) == 0 {
			name.Names = []*pg.Node{pg.MakeStrNode("text")}
		}
		return true
	})
	c.Default, err = parser.FormatExpression(root)
	return err
}

// isConstantValue reports whether node has only literals, casts and array constructors.
func isConstantValue(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil {
		return isConstantValue(cast.Arg)
	}
	if array := node.GetAArrayExpr(); array != nil {
		return !slices.ContainsFunc(array.Elements, func(element *pg.Node) bool { return !isConstantValue(element) })
	}
	return node.GetAConst() != nil
}

// KeepEnumCasts makes each cast in t, a clone of previous, name the enum that it names in previous, if a column still has that.
// It follows a change of the name of an enum or of the type of a column.
func (t *Table) KeepEnumCasts(previous *Table) error {
	if !slices.ContainsFunc(t.Columns, func(column Column) bool { return column.TypeID != 0 }) {
		return nil
	}
	return t.EditTrees(func(root *pg.Node, defaultOf *Column) error {
		before, after := previous.ListColumnTypes(), t.ListColumnTypes()
		if defaultOf != nil {
			position, _ := t.FindColumn(defaultOf.Name)
			before, after = before[position:position+1], after[position:position+1]
		}
		syntaxtree.Walk(root, func(node *pg.Node) bool {
			name := node.GetTypeCast().GetTypeName()
			if index := resolveEnumName(name, before); index >= 0 {
				restoreEnumName(name, before[index].GetEnum(), after)
			}
			return true
		})
		return nil
	})
}

// restoreEnumName makes name stand for the version of previous that is among candidates, if there is one.
func restoreEnumName(name *pg.TypeName, previous *types.Enum, candidates []types.Type) {
	index := slices.IndexFunc(candidates, func(candidate types.Type) bool { return candidate.Element().OID() == previous.OID })
	if index < 0 {
		return
	}
	enum := candidates[index].GetEnum()
	if enum.Name == previous.Name && enum.Schema == previous.Schema && resolveEnumName(name, candidates) == index {
		return
	}
	name.Names = []*pg.Node{pg.MakeStrNode(enum.Name)}
	if needsSchema(enum) || resolveEnumName(name, candidates) != index {
		name.Names = []*pg.Node{pg.MakeStrNode(enum.Schema), pg.MakeStrNode(enum.Name)}
	}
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
		columns[position].Type = convert(columns[position].Type)
	}
}

// updateTypeName replaces the parts of a type name in a view by the current ones.
func (c *Catalog) updateTypeName(parts []*pg.Node, dependencies []Dependency) {
	if object := c.FindRecordedType(parts, dependencies); object != nil {
		parts[0], parts[1] = pg.MakeStrNode(object.GetSchemaName()), pg.MakeStrNode(object.Name)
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
