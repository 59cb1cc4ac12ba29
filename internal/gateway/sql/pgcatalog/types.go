package pgcatalog

import (
	"maps"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var typeRelation = newCatalogRelation(`oid oid, typname text, typnamespace oid 11, typlen int2, typtype char b, typdelim char, typelem oid 0,
	typarray oid 0, typbasetype oid 0, typrelid oid 0, typcollation oid 0, typnotnull bool f, typtypmod int4 -1,
	typdefault text, typinput text, typcategory text, typowner oid 10, typndims int4 0, typisdefined bool t, typacl text[]`, listTypes, describeType)

var enumRelation = newCatalogRelation("oid oid, enumtypid oid, enumsortorder float4, enumlabel name", listEnumLabels, describeEnumLabel)

func listTypes(objects *Objects, _ *expr.Context) (list []types.Type, _ error) {
	for kind := types.KindBool; kind < types.KindVoid; kind++ {
		list = append(list, types.Type{Kind: kind}, types.Type{Kind: kind}.Array())
	}
	for _, enum := range objects.catalog.ListObjects(catalog.KindType) {
		list = append(list, enum.GetEnumType(), enum.GetEnumType().Array())
	}
	return list, nil
}

type enumLabel struct {
	enum       *catalog.Object
	index, oid uint32
}

func listEnumLabels(objects *Objects, ctx *expr.Context) (labels []enumLabel, err error) {
	const labelBytes = 16
	for _, enum := range objects.catalog.ListObjects(catalog.KindType) {
		for index := range enum.EnumMembers {
			labels = append(labels, enumLabel{enum, uint32(index), firstUserOID + uint32(len(labels))})
		}
	}
	return labels, ctx.Retain(labelBytes * len(labels))
}

func describeEnumLabel(_ *Objects, label enumLabel) row {
	return row{
		"oid": newInt(label.oid), "enumtypid": newOID(label.enum.ID), "enumsortorder": types.NewFloat(float64(label.index + 1)),
		"enumlabel": types.NewText(label.enum.EnumMembers[label.index].Label),
	}
}

// getTypeName returns pg_type.typname.
func getTypeName(t types.Type) string {
	if t.IsArray {
		return "_" + t.CatalogName()
	}
	return t.CatalogName()
}

// describeStandardType returns the columns of information_schema.columns that name t.
func describeStandardType(t types.Type) row {
	result := row{"data_type": types.NewText(t.Base().String()), "udt_name": types.NewText(getTypeName(t))}
	if enum := t.GetEnum(); enum != nil {
		result["data_type"], result["udt_schema"] = types.NewText("USER-DEFINED"), types.NewText(enum.Schema)
	}
	if t.IsArray {
		result["data_type"] = types.NewText("ARRAY")
	} else {
		maps.Copy(result, describePrecision(t))
	}
	return result
}

func describeType(objects *Objects, t types.Type) row {
	result := row{"oid": newInt(t.OID()), "typname": types.NewText(getTypeName(t)), "typlen": newInt(t.Size()), "typdelim": types.NewText(",")}
	if t.IsArray {
		result["typelem"] = newInt(t.Element().OID())
		result["typinput"] = types.NewText("array_in")
	} else {
		result["typarray"] = newInt(t.Array().OID())
		result["typinput"] = types.NewText(t.CatalogName() + "_in")
	}
	if enum := objects.catalog.GetObject(catalog.GetTypeID(t)); enum != nil {
		result["typnamespace"], result["typowner"] = properties["$schema_oid"](objects.catalog, enum), properties["$owner_oid"](objects.catalog, enum)
		if !t.IsArray {
			result["typtype"], result["typinput"] = types.NewText("e"), types.NewText("enum_in")
		}
	}
	result["typcategory"] = types.NewText(getTypeCategory(t))
	return result
}

func getTypeCategory(t types.Type) string {
	switch {
	case t.IsArray:
		return "A"
	case t.Kind == types.KindEnum:
		return "E"
	case t == types.Bool:
		return "B"
	case t.IsDateTime() || t == types.Time:
		return "D"
	case t.IsNumber():
		return "N"
	case t.IsText():
		return "S"
	case t == types.Interval:
		return "T"
	}
	return "U"
}
