package pgcatalog

import "ordex.invalid/ordex.git/internal/data/types"

// The OIDs of pg_class and pg_constraint.
const classCatalogOID, constraintCatalogOID = 1259, 2606

func listComments(table *numberedTable) (rows []row) {
	add := func(catalogOID int, oid uint32, columnNumber int, comment string) {
		if comment != "" {
			rows = append(rows, row{"objoid": newInt(oid), "classoid": newInt(catalogOID), "objsubid": newInt(columnNumber), "description": types.NewText(comment)})
		}
	}
	for _, member := range listTableAndIndexes(table) {
		add(classCatalogOID, member.getOID(), 0, member.getComment())
	}
	for _, column := range listColumns(table) {
		add(classCatalogOID, column.getOID(), column.number, column.column.Comment)
	}
	for _, listed := range listConstraints(table) {
		add(constraintCatalogOID, listed.oid, 0, listed.comment)
	}
	return rows
}

func (o object) getComment() string {
	if o.index == nil {
		return o.table.Comment
	}
	return o.index.Comment
}

// getObjectComment implements obj_description. OIDs are unique across the system catalogs.
func getObjectComment(objects *Objects, values []types.Datum) types.Datum {
	oid := values[0].Int()
	if relation, isRelation := objects.byOID[oid]; isRelation {
		return newOptionalText(relation.getComment())
	}
	if entry := objects.catalog.GetEntry(ConvertOIDToID(oid)); entry != nil {
		return newOptionalText(entry.GetProperties().Comment)
	}
	return newOptionalText(objects.findConstraint(oid).comment)
}

func getColumnComment(objects *Objects, values []types.Datum) types.Datum {
	if relation, isRelation := objects.byOID[values[0].Int()]; isRelation && relation.index == nil {
		for _, column := range listColumns(relation.table) {
			if int64(column.number) == values[1].Int() {
				return newOptionalText(column.column.Comment)
			}
		}
	}
	return types.Null
}
