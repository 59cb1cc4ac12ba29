package pgcatalog

import (
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// relations has the subset of each system relation's columns that clients read.
var relations = map[string]*Relation{
	"pg_namespace": newObjectRelation("oid oid $oid, nspname text $name, nspowner oid $owner_oid, nspacl text[] $acl", catalog.KindSchema, describeByProperties,
		row{"oid": newInt(systemSchemaOID), "nspname": types.NewText(SchemaName), "nspowner": newInt(administratorOID)}),
	"pg_database": newConstantRelation(`oid oid 1, datname text ordex, datdba oid 10, encoding int4 6, datlocprovider text c, datcollate text C,
		datctype text C, datlocale text, daticulocale text, daticurules text, datallowconn bool t, datistemplate bool f, datacl text[]`, row{}),
	"pg_roles":        rolesRelation,
	"pg_user":         usersRelation,
	"pg_auth_members": membersRelation,
	"pg_tablespace":   newConstantRelation("oid oid 1663, spcname text pg_default, spcowner oid 10", row{}),
	"pg_am":           newConstantRelation("oid oid, amname text", describeMethod(catalog.OrderedMethod), describeMethod(catalog.InvertedMethod)),
	"pg_collation": newConstantRelation(`oid oid, collname text, collnamespace oid 11, collprovider text c, collisdeterministic bool t, collencoding int4 -1,
		collcollate text, collctype text, colllocale text, collicurules text`, describeCollation("C"), describeCollation("POSIX")),
	"pg_opclass": operatorClassesRelation,
	"pg_type":    typeRelation,
	"pg_enum":    enumRelation,
	"pg_settings": newSessionRelation("name text, setting text",
		func(ctx *expr.Context) ([][2]string, error) { return ctx.Session.(Source).ListSettings(), nil },
		func(setting [2]string) row {
			return row{"name": types.NewText(setting[0]), "setting": types.NewText(setting[1])}
		}),
	"pg_publication":           publicationRelation,
	"pg_publication_namespace": publishedSchemasRelation,
	"pg_publication_rel":       publicationMembersRelation,
	"pg_publication_tables":    publishedTablesRelation,
	"pg_replication_slots":     slotsRelation,
	"pg_cursors":               cursorsRelation,
	"pg_stat_statements":       statementsRelation,
	"ordex_contention":         contentionRelation,
	"pg_stat_activity": newSessionRelation(`pid int4, datname text ordex, usesysid oid, usename text, application_name text, client_addr text,
		client_port int4, backend_start timestamptz, query_start timestamptz, wait_event_type text, wait_event text, state text, query text`,
		listSessions, describeSession),
	"pg_locks": newCatalogRelation(`locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text, transactionid int8, classid oid,
		objid oid, objsubid int2, virtualtransaction text, pid int4, mode text ExclusiveLock, granted bool, fastpath bool f, waitstart timestamptz, key text`,
		listLocks, describeLock),

	"pg_class": newTableRelation(`*oid oid, *relname text, relnamespace oid $schema_oid, reltype oid 0, reloftype oid 0,
		relowner oid $owner_oid, relam oid 0, reltablespace oid 0, relpages int4 0,
		reltuples float4 -1, reltoastrelid oid 0, relhasindex bool f, relpersistence text p, relkind text, relnatts int2, relchecks int2 0,
		relhasrules bool f, relhastriggers bool f, relrowsecurity bool f, relforcerowsecurity bool f, relreplident text n, relispartition bool f,
		relacl text[] $acl, reloptions text[], relpartbound text, relispopulated bool t`, listTableAndIndexes, describeClass),
	"pg_attribute": newTableRelation(`*attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, atttypmod int4, attnotnull bool f,
		atthasdef bool f, attidentity text '', attgenerated text '', attisdropped bool f, attcollation oid 0, attstorage text p,
		attcompression text '', attstattarget int2, attacl text[], attndims int2 0, attoptions text[]`, listAllAttributes, describeAttribute),
	"pg_attrdef": newDependentTableRelation("*adrelid oid $oid, adnum int2, adbin text", listDefaults, func(o *Objects, a attribute) row {
		return row{"adnum": newInt(a.number), "adbin": types.NewText(o.formatDefault(a.column))}
	}),
	"pg_index": newTableRelation(`*indexrelid oid, *indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool,
		indisprimary bool, indimmediate bool t, indisclustered bool f, indisvalid bool t, indisreplident bool f, indisready bool t,
		indisexclusion bool f, indkey int2vector, indoption int2vector, indclass oidvector, indcollation oidvector, indexprs text, indpred text`,
		listIndexes, describeIndex),
	"pg_constraint": newTableRelation(`oid oid, conname text, connamespace oid $schema_oid, contype text, condeferrable bool f, condeferred bool f,
		convalidated bool t, *conrelid oid, contypid oid 0, conindid oid 0, conparentid oid 0, confrelid oid 0, conkey int2[], connoinherit bool f, conislocal bool t,
		coninhcount int2 0, confupdtype text ' ', confdeltype text ' ', confmatchtype text ' ', confkey int2[]`, listConstraints, describeConstraint),
	"pg_sequence":    sequenceRelation,
	"pg_sequences":   sequencesRelation,
	"pg_depend":      dependenciesRelation,
	"pg_description": newTableRelation("*objoid oid, classoid oid, objsubid int4 0, description text", listComments, keepRow),
	"pg_tables":      newTableRelation("schemaname text $schema, *tablename text $name, tableowner text $owner", selectKinds(catalog.KindTable), describeByProperties),
	"pg_views": newDependentTableRelation("schemaname text $schema, *viewname text $name, viewowner text $owner, definition text",
		selectKinds(catalog.KindView), func(o *Objects, view object) row {
			return row{"definition": formatView(o, []types.Datum{newInt(view.getOID())})}
		}),
	"pg_matviews": newDependentTableRelation(
		"schemaname text $schema, *matviewname text $name, matviewowner text $owner, tablespace text, hasindexes bool, ispopulated bool, definition text",
		selectKinds(catalog.KindMaterializedView), func(o *Objects, view object) row {
			class := describeClass(view)
			return row{"hasindexes": class["relhasindex"], "ispopulated": class["relispopulated"], "definition": formatView(o, []types.Datum{class["oid"]})}
		}),
	"pg_statio_all_tables": newTableRelation("*relid oid $oid, schemaname text $schema, *relname text $name", selectKinds(catalog.KindTable), describeByProperties),
	"pg_stat_user_indexes": indexUsageRelation,
	"pg_stat_user_tables":  tableUsageRelation,
	"pg_indexes": newTableRelation("schemaname text $schema, *tablename text $name, *indexname text, indexdef text", listIndexes, func(o object) row {
		return row{"indexname": types.NewText(o.getName()), "indexdef": types.NewText(o.table.FormatIndex(o.index))}
	}),
	"ordex_dump_statements": newCatalogRelation("is_after_tables bool, statement text", listScriptStatements, func(_ *Objects, statement catalog.ScriptStatement) row {
		return row{"is_after_tables": types.NewBool(statement.Phase == catalog.AfterTables), "statement": types.NewText(statement.Text)}
	}),
	"ordex_tables": newDependentTableRelation("name text, definition text, building_index_count int4, *oid oid $oid", selectKinds(catalog.KindTable), func(objects *Objects, o object) row {
		definition := objects.catalog.MarkSharedNames(o.table.Table).FormatDefinition()
		building := slices.DeleteFunc(slices.Clone(o.table.Indexes), func(index *catalog.Index) bool { return index.State == catalog.IndexPublic })
		return row{"name": types.NewText(o.table.GetKey()), "definition": types.NewText(definition), "building_index_count": newInt(len(building))}
	}),

	"pg_extension": newConstantRelation("oid oid 13000, extname text, extowner oid 10, extnamespace oid 11, extrelocatable bool f, extversion text",
		row{"extname": types.NewText(catalog.PreinstalledExtensionName), "extversion": types.NewText(catalog.ExtensionVersions[catalog.PreinstalledExtensionName])}),
	"pg_available_extensions": newConstantRelation("name text, default_version text, installed_version text, comment text", listAvailableExtensions()...),

	// Ordex has no objects of these kinds.
	"pg_foreign_table": newConstantRelation("ftrelid oid, ftserver oid, ftoptions text[]"),
	"pg_inherits":      newConstantRelation("inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
	"pg_policies": newConstantRelation(
		"schemaname text, tablename text, policyname text, permissive text, roles text[], cmd text, qual text, with_check text"),
	"pg_policy": newConstantRelation(
		"oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text, polwithcheck text"),
	"pg_range":   newConstantRelation("rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid"),
	"pg_rewrite": newConstantRelation("oid oid, rulename text, ev_class oid, ev_type text, ev_enabled text, is_instead bool"),
	"pg_statistic_ext": newConstantRelation(
		"oid oid, stxrelid oid, stxname text, stxnamespace oid, stxowner oid, stxkeys int2[], stxstattarget int2, stxkind text[]"),
	"pg_subscription_rel": newConstantRelation("srsubid oid, srrelid oid, srsubstate text, srsublsn pg_lsn"),
	"pg_trigger": newConstantRelation(`oid oid, tgrelid oid, tgparentid oid, tgname text, tgfoid oid, tgtype int2, tgenabled text, tgisinternal bool,
		tgconstrrelid oid, tgconstraint oid, tgdeferrable bool, tginitdeferred bool`),
}

func listScriptStatements(objects *Objects, ctx *expr.Context) ([]catalog.ScriptStatement, error) {
	statements, err := objects.catalog.ListScriptStatements(ctx.Session.(Source).GetPrincipal().IsSuperuser)
	for i := 0; i < len(statements) && err == nil; i++ {
		err = ctx.Reserve(len(statements[i].Text))
	}
	return statements, err
}

// listAvailableExtensions reports each extension as installed, since CREATE EXTENSION adds nothing.
func listAvailableExtensions() (rows []row) {
	for _, name := range slices.Sorted(maps.Keys(catalog.ExtensionVersions)) {
		version := types.NewText(catalog.ExtensionVersions[name])
		rows = append(rows, row{"name": types.NewText(name), "default_version": version, "installed_version": version})
	}
	return rows
}

func describeCollation(name string) row {
	text := types.NewText(name)
	return row{"oid": newInt(collationOIDs[name]), "collname": text, "collcollate": text, "collctype": text}
}
