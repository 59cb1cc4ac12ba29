package pgcatalog

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// identifierType has the lookups of a types.Identifier.
type identifierType struct {
	// findOID returns 0, and findName "", for an object that does not exist.
	findOID     func(objects *Objects, name string) int64
	findName    func(objects *Objects, oid int64) string
	missingCode string
}

var (
	// classNames has the system relations that clients name as the class of an object.
	classNames = map[int64]string{1247: "pg_type", classCatalogOID: "pg_class", constraintCatalogOID: "pg_constraint", 2615: "pg_namespace", 3079: "pg_extension"}

	identifierTypes = map[types.Identifier]identifierType{
		types.RegClass: {(*Objects).findRelationOID, (*Objects).findRelationName, pgerrcode.UndefinedTable},
		types.RegType: {findTypeOID, func(objects *Objects, oid int64) string {
			return formatType(objects, []types.Datum{newInt(oid), types.Null}).Text()
		}, pgerrcode.UndefinedObject},
		types.RegProc:      functionIdentifierType,
		types.RegProcedure: functionIdentifierType,
		types.RegNamespace: newNamedIdentifierType(catalog.KindSchema, map[int64]string{systemSchemaOID: SchemaName}),
		types.RegRole:      newNamedIdentifierType(catalog.KindRole, nil),
	}
)

// functionNames has the function by which clients recognize the array types in pg_type.
var functionNames = map[int64]string{750: "array_in"}

var functionIdentifierType = identifierType{
	findOID: func(_ *Objects, signature string) int64 {
		name, _, _ := strings.Cut(strings.TrimPrefix(signature, SchemaName+"."), "(")
		return findKey(functionNames, name)
	},
	findName:    func(_ *Objects, oid int64) string { return functionNames[oid] },
	missingCode: pgerrcode.UndefinedFunction,
}

// newNamedIdentifierType returns the identifier type of a kind outside schemas.
func newNamedIdentifierType(kind catalog.Kind, builtInNames map[int64]string) identifierType {
	findOID := func(objects *Objects, text string) int64 {
		_, name, _ := catalog.SplitQualifiedName(text)
		if found := objects.catalog.FindObject(kind, name); found != nil {
			return ConvertIDToOID(found.ID)
		}
		return findKey(builtInNames, name)
	}
	findName := func(objects *Objects, oid int64) string {
		if found := objects.catalog.GetObject(ConvertOIDToID(oid)); found != nil && found.Kind == kind {
			return catalog.FormatName(found)
		}
		return builtInNames[oid]
	}
	return identifierType{findOID, findName, kind.NewUndefinedError("").Code}
}

func findKey(names map[int64]string, name string) int64 {
	for oid, candidate := range names {
		if candidate == name {
			return oid
		}
	}
	return 0
}

func (o *Objects) findRelationOID(text string) int64 {
	schema, name, _ := catalog.SplitQualifiedName(text)
	if _, index := o.catalog.FindIndex(o.catalog.ResolveName(catalog.KindTable, schema, name)); index != nil {
		return ConvertIDToOID(index.ID)
	}
	if entry, err := o.catalog.ResolveRelation(schema, name); err == nil {
		return ConvertIDToOID(entry.GetID())
	}
	return findKey(classNames, name)
}

func (o *Objects) findRelationName(oid int64) string {
	if found, isFound := o.byOID[oid]; isFound {
		return o.catalog.FormatVisibleName(found.table.entry, found.getName())
	}
	return classNames[oid]
}

func findTypeOID(objects *Objects, name string) int64 {
	const maxTypeNameBytes = 256
	if len(name) > maxTypeNameBytes {
		return 0
	}
	// The grammar knows the aliases, such as int and decimal.
	node, err := parser.ParseExpression("NULL::" + name)
	if err != nil || node.GetTypeCast().GetArg().GetAConst() == nil {
		return 0
	}
	parsed := node.GetTypeCast().TypeName
	elementName, isArray := strings.CutPrefix(parsed.Names[len(parsed.Names)-1].GetString_().GetSval(), "_")
	dataType, err := types.LookupName(elementName, nil)
	if err != nil {
		parts := append([]*pg.Node{nil}, parsed.Names...)
		enum := objects.catalog.ResolveObject(catalog.KindType, parts[len(parts)-2].GetString_().GetSval(), elementName)
		if enum == nil {
			return 0
		}
		dataType = enum.GetEnumType()
	}
	dataType.IsArray = isArray || len(parsed.ArrayBounds) > 0
	return int64(dataType.OID())
}

// resolver implements types.IdentifierResolver.
type resolver struct {
	objects *Objects
	// principal, unless it is nil, needs USAGE on the schema of each object that it names.
	principal *catalog.Principal
}

// NewResolver returns the resolver of a session.
func (o *Objects) NewResolver(principal *catalog.Principal) types.IdentifierResolver {
	return resolver{o, principal}
}

// NewLiteralResolver returns the resolver for the literals of a view, whose reader needs no privilege for them.
func NewLiteralResolver(schema *catalog.Catalog) types.IdentifierResolver {
	return resolver{objects: &Objects{catalog: schema}}
}

func (r resolver) FormatOID(kind types.Identifier, oid int64) string {
	if oid == 0 {
		return "-"
	}
	if r.objects.relationIndex == nil {
		r.objects = GetObjects(r.objects.catalog) // Few literals need the index.
	}
	return cmp.Or(identifierTypes[kind].findName(r.objects, oid), fmt.Sprint(oid))
}

func (r resolver) FindOID(kind types.Identifier, name string) (int64, error) {
	if oid, err := strconv.ParseUint(name, 10, 32); err == nil || name == "-" {
		return int64(oid), nil
	}
	oid := identifierTypes[kind].findOID(r.objects, name)
	if oid == 0 {
		return 0, sqlerror.Newf(identifierTypes[kind].missingCode, `object "%s" does not exist`, name)
	}
	return oid, r.checkSchemaUsage(kind, oid)
}

func (r resolver) checkSchemaUsage(kind types.Identifier, oid int64) error {
	if r.principal == nil {
		return nil
	}
	schema := r.objects.catalog
	if relation, isRelation := r.objects.byOID[oid]; isRelation {
		return schema.CheckSchemaUsage(r.principal, relation.table.entry)
	}
	if dataType, _ := schema.LookupType(uint32(oid), -1); kind == types.RegType && dataType.GetEnum() != nil {
		return schema.CheckSchemaUsage(r.principal, schema.GetObject(catalog.GetTypeID(dataType)))
	}
	return nil
}

// findOptionalOID returns NULL if name is NULL, or that of no object.
func findOptionalOID(ctx *expr.Context, kind types.Identifier, name types.Datum) (types.Datum, error) {
	if name.IsNull() {
		return types.Null, nil
	}
	oid, err := types.ParseText(kind.GetType(), name.Text(), &ctx.Environment)
	if sqlerror.HasCode(err, identifierTypes[kind].missingCode) {
		return types.Null, nil
	}
	return oid, err
}

// NewOIDCast returns the OID of an object, given its name or its OID.
func NewOIDCast(kind types.Identifier, operand expr.Expr) (expr.Expr, error) {
	return expr.NewCast(operand, kind.GetType(), expr.Explicit)
}
