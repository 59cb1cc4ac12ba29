package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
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

// identifierType is regclass, regtype or regnamespace.
type identifierType struct {
	// findOID returns 0, and findName "", for an object that does not exist.
	findOID     func(objects *Objects, name string) int64
	findName    func(objects *Objects, oid int64) string
	missingCode string
}

var (
	// classNames has the system relations that clients name as the class of an object.
	classNames = map[int64]string{1247: "pg_type", classCatalogOID: "pg_class", constraintCatalogOID: "pg_constraint", 2615: "pg_namespace", 3079: "pg_extension"}

	identifierTypes = map[string]identifierType{
		"regclass": {(*Objects).findRelationOID, (*Objects).findRelationName, pgerrcode.UndefinedTable},
		"regtype": {findTypeOID, func(objects *Objects, oid int64) string {
			return formatType(objects, []types.Datum{newInt(oid), types.Null}).Text()
		}, pgerrcode.UndefinedObject},
		"regproc":      functionIdentifierType,
		"regprocedure": functionIdentifierType,
		"regnamespace": newNamedIdentifierType(catalog.KindSchema, map[int64]string{systemSchemaOID: SchemaName}),
		"regrole":      newNamedIdentifierType(catalog.KindRole, nil),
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

// forOperand returns the objects in which a cast looks up operand.
func (o *Objects) forOperand(operand expr.Expr) *Objects {
	if operand.Type() != types.Unknown {
		return o
	}
	return o.forLiterals()
}

func (o *Objects) forLiterals() *Objects {
	return &Objects{catalog: cmp.Or(o.LiteralCatalog, o.catalog), relationIndex: o.relationIndex}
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

// identifier is a value of an identifierType. It evaluates to the OID if it was cast from a name, and to the
// name if it was cast from an OID.
type identifier struct {
	expr.Expr
	objects  *Objects
	typeName string
}

// IsIdentifierType reports whether NewCast knows typeName.
func IsIdentifierType(typeName string) bool { return identifierTypes[typeName].findOID != nil }

// NewCast casts a name or an OID to an identifier type.
func (o *Objects) NewCast(typeName string, operand expr.Expr) (expr.Expr, error) {
	operand = ConvertToOID(operand)
	if operand.Type().IsText() || operand.Type() == types.Unknown {
		return o.newOIDLookup(typeName, operand, false)
	}
	call, err := expr.NewStableCall(typeName, types.Text, []types.Type{types.OID}, []expr.Expr{operand}, func(values []types.Datum) (types.Datum, error) {
		switch oid := values[0]; {
		case oid.IsNull():
			return types.Null, nil
		case oid.Int() == 0:
			return types.NewText("-"), nil
		default:
			return types.NewText(cmp.Or(identifierTypes[typeName].findName(o, oid.Int()), fmt.Sprint(oid.Int()))), nil
		}
	})
	return &identifier{call, o, typeName}, err
}

// NewOIDCast returns the OID of an object of an identifier type, given its name or its OID.
func (o *Objects) NewOIDCast(typeName string, operand expr.Expr) (expr.Expr, error) {
	value, err := o.NewCast(typeName, operand)
	if err != nil {
		return nil, err
	}
	return ConvertToOID(value), nil
}

// NewArrayCast casts an array of names to one of an identifier type, which evaluates to the OIDs.
func (o *Objects) NewArrayCast(typeName string, operand expr.Expr) (expr.Expr, error) {
	checkUsage, source := o.newUsageCheck(typeName), o.forOperand(operand)
	return expr.NewSessionCall(typeName, types.OID.Array(), []types.Type{types.Text.Array()}, []expr.Expr{operand}, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		if values[0].IsNull() {
			return types.Null, nil
		}
		var oids []types.Datum
		for name := range values[0].Elements() {
			oid, err := source.lookUpOID(typeName, name, false)
			if err := cmp.Or(err, checkUsage(ctx, name, oid)); err != nil {
				return types.Null, err
			}
			oids = append(oids, oid)
		}
		return types.NewArray(oids), nil
	})
}

func (o *Objects) lookUpOID(typeName string, name types.Datum, isOptional bool) (types.Datum, error) {
	kind := identifierTypes[typeName]
	if oid, err := strconv.ParseUint(name.Text(), 10, 32); err == nil {
		return newInt(uint32(oid)), nil
	}
	if oid := kind.findOID(o, name.Text()); oid != 0 {
		return newInt(oid), nil
	}
	if isOptional || name.IsNull() {
		return types.Null, nil
	}
	return types.Null, sqlerror.Newf(kind.missingCode, `object "%s" does not exist`, name.Text())
}

func (o *Objects) newOIDLookup(typeName string, name expr.Expr, isOptional bool) (expr.Expr, error) {
	checkUsage, source := o.newUsageCheck(typeName), o
	if !isOptional { // The argument of a function such as to_regclass is text.
		source = o.forOperand(name)
	}
	call, err := expr.NewSessionCall(typeName, types.OID, []types.Type{types.Text}, []expr.Expr{name}, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		oid, err := source.lookUpOID(typeName, values[0], isOptional)
		return oid, cmp.Or(err, checkUsage(ctx, values[0], oid))
	})
	if err != nil {
		return nil, err
	}
	return &identifier{call, o, typeName}, nil
}

// newUsageCheck returns the check that the session may use the schema of the object that it has named.
func (o *Objects) newUsageCheck(typeName string) func(ctx *expr.Context, name, oid types.Datum) error {
	isExempt := o.IsInStoredText
	return func(ctx *expr.Context, name, oid types.Datum) error {
		source, hasSession := ctx.Session.(Source)
		if _, err := strconv.ParseUint(name.Text(), 10, 32); isExempt || !hasSession || oid.IsNull() || err == nil {
			return nil
		}
		if relation, isRelation := o.byOID[oid.Int()]; isRelation {
			return o.catalog.CheckSchemaUsage(source.GetPrincipal(), relation.table.entry)
		}
		if dataType, _ := o.catalog.LookupType(uint32(oid.Int()), -1); typeName == "regtype" && dataType.GetEnum() != nil {
			return o.catalog.CheckSchemaUsage(source.GetPrincipal(), o.catalog.GetObject(catalog.GetTypeID(dataType)))
		}
		return nil
	}
}

// IsName reports whether value is a name, or an identifier that was cast from one.
func IsName(value expr.Expr) bool {
	if _, isIdentifier := value.(*identifier); isIdentifier {
		return value.Type() == types.OID
	}
	return value.Type().IsText() || value.Type() == types.Unknown
}

// ConvertToOID returns the OID of an identifier, and any other value unchanged.
func ConvertToOID(value expr.Expr) expr.Expr {
	id, isIdentifier := value.(*identifier)
	switch {
	case !isIdentifier:
		return value
	case id.Type() == types.Text:
		return id.Operands()[0]
	}
	return id.Expr
}

// ConvertToName returns the name of an identifier, and any other value unchanged.
func ConvertToName(value expr.Expr) expr.Expr {
	if id, isIdentifier := value.(*identifier); isIdentifier && id.Type() == types.OID {
		value, _ = id.objects.NewCast(id.typeName, id.Expr) // An OID is a valid operand.
	}
	return value
}

// GetNameType returns the type of value, if that is an identifier that was cast from an OID, or "".
func GetNameType(value expr.Expr) string {
	if id, isIdentifier := value.(*identifier); isIdentifier && id.Type() == types.Text {
		return id.typeName
	}
	return ""
}

// ConvertForLiterals converts name, which the session has for an object of an identifier type, to that in the search path of literals.
func (o *Objects) ConvertForLiterals(typeName string, name expr.Expr) (expr.Expr, error) {
	target := o.forLiterals()
	if slices.Equal(o.catalog.SearchPath, target.catalog.SearchPath) {
		return name, nil
	}
	return expr.NewStableCall("convert_"+typeName, types.Text, []types.Type{types.Text}, []expr.Expr{name}, func(values []types.Datum) (types.Datum, error) {
		converted, _ := o.convertName(typeName, values[0], target)
		return converted, nil
	})
}

// ConvertForEquality returns values in the form that tests them for equality with the name that the session has for an object
// of an identifier type. A literal that names no object matches nothing.
func (o *Objects) ConvertForEquality(typeName string, values []expr.Expr) (_ []expr.Expr, err error) {
	if !slices.ContainsFunc(values, func(value expr.Expr) bool { return value.Type() == types.Unknown }) {
		return values, nil
	}
	normalizeName := func(values []types.Datum) (types.Datum, error) {
		name, isFound := o.forLiterals().convertName(typeName, values[0], o)
		if !isFound {
			if _, isVisible := o.convertName(typeName, name, o); isVisible {
				return types.NewText(""), nil
			}
		}
		return name, nil
	}
	converted := make([]expr.Expr, len(values))
	for i := 0; i < len(values) && err == nil; i++ {
		if converted[i] = ConvertToName(values[i]); values[i].Type() == types.Unknown {
			converted[i], err = expr.NewStableCall("normalize_"+typeName, types.Text, []types.Type{types.Text}, values[i:i+1], normalizeName)
		}
	}
	return converted, err
}

// convertName returns the name in target of the object that has name in o, or else name itself.
func (o *Objects) convertName(typeName string, name types.Datum, target *Objects) (_ types.Datum, isFound bool) {
	// An optional lookup cannot fail.
	oid, _ := o.lookUpOID(typeName, name, true)
	if oid.IsNull() {
		return name, false
	}
	return types.NewText(cmp.Or(identifierTypes[typeName].findName(target, oid.Int()), name.Text())), true
}

// ConvertForComparison returns value in the form that compares with other.
func ConvertForComparison(value, other expr.Expr) expr.Expr {
	if id, isIdentifier := value.(*identifier); isIdentifier && strings.HasPrefix(id.typeName, "regproc") && other.Type().IsText() {
		return ConvertToName(value) // The catalogs give functions by name.
	}
	if other.Type().IsText() || other.Type() == types.Unknown {
		return value
	}
	return ConvertToOID(value)
}
