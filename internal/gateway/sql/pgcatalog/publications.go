package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var (
	publicationRelation = newObjectRelation(`oid oid $oid, pubname name $name, pubowner oid $owner_oid, puballtables bool, pubinsert bool, pubupdate bool,
		pubdelete bool, pubtruncate bool, pubviaroot bool, pubgencols char n`, catalog.KindPublication, describePublication)
	publishedSchemasRelation   = newPublicationRelation("oid oid, pnpubid oid, pnnspid oid", listPublishedSchemas)
	publicationMembersRelation = newPublicationRelation("oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector", listPublicationMembers)
	publishedTablesRelation    = newPublicationRelation("pubname name, schemaname name, tablename name, attnames name[], rowfilter text", listPublishedTables)

	publicationTablesFunction = &RecordFunction{Columns: parseColumns("pubid oid, relid oid, attrs int2vector, qual text"), isVariadic: true, visitRows: visitPublishedTables}
)

func newPublicationRelation(columns string, listRows func(*Objects, *catalog.Object) []row) *Relation {
	return newCatalogRelation(columns, func(objects *Objects, _ *expr.Context) (rows []row, _ error) {
		for _, publication := range objects.catalog.ListPublications() {
			rows = append(rows, listRows(objects, publication)...)
		}
		// Nothing refers to these OIDs.
		for index, values := range rows {
			values["oid"] = newInt(index + 1)
		}
		return rows, nil
	}, func(_ *Objects, values row) row { return values })
}

func describePublication(entry *catalog.Object) row {
	publication := entry.Publication
	result := row{"puballtables": types.NewBool(publication.HasAllTables), "pubviaroot": types.NewBool(publication.UsesPartitionRoot)}
	for _, operation := range catalog.AllOperations {
		result["pub"+string(operation)] = types.NewBool(publication.HasOperation(operation))
	}
	if publication.HasGeneratedColumns {
		result["pubgencols"] = types.NewText("s")
	}
	return result
}

func listPublishedSchemas(_ *Objects, entry *catalog.Object) (rows []row) {
	for _, id := range entry.Publication.SchemaIDs {
		rows = append(rows, row{"pnpubid": newOID(entry.ID), "pnnspid": newOID(id)})
	}
	return rows
}

func listPublicationMembers(objects *Objects, entry *catalog.Object) (rows []row) {
	for _, member := range entry.Publication.Tables {
		found := objects.byOID[ConvertIDToOID(member.ID)]
		values := row{"prpubid": newOID(entry.ID), "prrelid": newOID(member.ID), "prqual": newOptionalText(member.FormatFilter(found.table.Table))}
		if member = member.ResolveColumns(found.table.Table); member.Columns != nil {
			values["prattrs"] = newVector(found.listColumnNumbers(member.Columns))
		}
		rows = append(rows, values)
	}
	return rows
}

// listPublishedTables has the columns of both pg_publication_tables and pg_get_publication_tables.
func listPublishedTables(objects *Objects, entry *catalog.Object) (rows []row) {
	for _, table := range objects.catalog.ListTables() {
		if member, isPublished := objects.catalog.FindPublishedTable(entry.Publication, table); isPublished {
			rows = append(rows, row{
				"pubname": types.NewText(entry.Name), "schemaname": types.NewText(table.GetSchemaName()), "tablename": types.NewText(table.Name),
				"attnames": newTextArray(member.ListColumnNames(table)), "rowfilter": newOptionalText(member.FormatFilter(table)),
				"relid": newOID(table.ID), "attrs": newVector(objects.byOID[ConvertIDToOID(table.ID)].listColumnNumbers(member.ListColumns(table))),
			})
		}
	}
	return rows
}

func visitPublishedTables(objects *Objects, _ *expr.Context, names []types.Datum, visit func(...types.Datum) error) error {
	for _, name := range names {
		entry := objects.catalog.ResolveObject(catalog.KindPublication, "", name.Text())
		if entry == nil {
			return catalog.KindPublication.NewUndefinedError(name.Text())
		}
		for _, values := range listPublishedTables(objects, entry) {
			if err := visit(newOID(entry.ID), values["relid"], values["attrs"], values["rowfilter"]); err != nil {
				return err
			}
		}
	}
	return nil
}

func isPublishable(objects *Objects, values []types.Datum) types.Datum {
	found, isFound := objects.byOID[values[0].Int()]
	if !isFound {
		return types.Null
	}
	return types.NewBool(found.index == nil && found.table.entry.GetKind() == catalog.KindTable)
}

func findReplicaIdentityIndex(objects *Objects, values []types.Datum) types.Datum {
	if table, isTable := objects.catalog.GetEntry(ConvertOIDToID(values[0].Int())).(*catalog.Table); isTable && table.FindReplicaIdentityIndex() != nil {
		return newOID(table.FindReplicaIdentityIndex().ID)
	}
	return types.Null
}
