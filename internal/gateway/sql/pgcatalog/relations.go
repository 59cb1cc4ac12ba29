package pgcatalog

import (
	"net"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// absentRelations list objects of kinds that Ordex does not have.
var absentRelations = []string{
	"pg_enum", "pg_extension", "pg_foreign_table", "pg_inherits", "pg_matviews", "pg_policy", "pg_publication",
	"pg_range", "pg_rewrite", "pg_sequence", "pg_sequences", "pg_statistic_ext", "pg_trigger", "pg_views",
}

// relations has the subset of each system relation's columns that clients read.
var relations = map[string]relation{
	"pg_namespace": {"oid oid, nspname text, nspowner oid 10", func(*State) []row {
		return []row{
			{"oid": quoteValue(systemSchemaOID), "nspname": "'pg_catalog'"},
			{"oid": quoteValue(publicSchemaOID), "nspname": quoteText(catalog.SchemaName)},
		}
	}},
	"pg_database": {`oid oid 1, datname text, datdba oid 10, encoding int4 6, datlocprovider text c, datcollate text C, datctype text C,
		datlocale text, daticulocale text, daticurules text, datallowconn bool t, datistemplate bool f`,
		func(state *State) []row { return []row{{"datname": quoteText(state.Database)}} }},
	"pg_roles": {`oid oid, rolname text, rolsuper bool t, rolcanlogin bool t, rolinherit bool t, rolcreaterole bool f,
		rolcreatedb bool f, rolconnlimit int4 -1, rolvaliduntil timestamptz, rolreplication bool f, rolbypassrls bool f`,
		func(state *State) []row { return []row{{"oid": quoteValue(userOID), "rolname": quoteText(state.User)}} }},
	"pg_am":          {"oid oid, amname text btree", func(*State) []row { return []row{{"oid": quoteValue(btreeOID)}} }},
	"pg_collation":   {columns: "oid oid, collname text"},
	"pg_description": {columns: "objoid oid, classoid oid, objsubid int4, description text"},
	"pg_type": {`oid oid, typname text, typnamespace oid 11, typlen int2, typtype text b, typdelim text, typelem oid 0, typarray oid 0,
		typbasetype oid 0, typrelid oid 0, typcollation oid 0, typnotnull bool f, typtypmod int4 -1`,
		mapRows(func(*State) []types.Type { return listTypes() }, describeType)},
	"pg_class": {`oid oid, relname text, relnamespace oid 2200, reloftype oid 0, relowner oid 10, relam oid 0, reltablespace oid 0,
		reltuples float4 -1, reltoastrelid oid 0, relhasindex bool f, relpersistence text p, relkind text, relnatts int2, relchecks int2 0,
		relhasrules bool f, relhastriggers bool f, relrowsecurity bool f, relforcerowsecurity bool f, relreplident text d, relispartition bool f`,
		mapRows(listTablesAndIndexes, describeClass)},
	"pg_attribute": {`attrelid oid, attname text, atttypid oid, attlen int2, attnum int2, atttypmod int4, attnotnull bool f, atthasdef bool f,
		attidentity text '', attgenerated text '', attisdropped bool f, attcollation oid 0, attstorage text p, attcompression text '', attstattarget int2`,
		mapRows(listAttributes(listTablesAndIndexes), describeAttribute)},
	"pg_attrdef": {"adrelid oid, adnum int2, adbin text", mapRows(listDefaults, func(_ *State, a attribute) row {
		return row{"adrelid": quoteValue(a.getOID()), "adnum": quoteValue(a.number), "adbin": quoteText(a.column.Default)}
	})},
	"pg_index": {`indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool f, indisprimary bool,
		indimmediate bool t, indisclustered bool f, indisvalid bool t, indisreplident bool f, indkey int2[], indpred text`,
		mapRows(listIndexes, describeIndex)},
	"pg_constraint": {`oid oid, conname text, connamespace oid 2200, contype text, condeferrable bool f, condeferred bool f, convalidated bool t,
		conrelid oid, conindid oid 0, conparentid oid 0, confrelid oid 0, conkey int2[], connoinherit bool f, conislocal bool t, coninhcount int2 0`,
		mapRows(listConstraints, describeConstraint)},
	"pg_tables": {"schemaname text public, tablename text, tableowner text", mapRows(listTables, func(state *State, o object) row {
		return row{"tablename": quoteText(o.getName()), "tableowner": quoteText(state.User)}
	})},
	"pg_indexes": {"schemaname text public, tablename text, indexname text, indexdef text", mapRows(listIndexes, func(_ *State, o object) row {
		return row{"tablename": quoteText(o.table.Name), "indexname": quoteText(o.getName()), "indexdef": quoteText(o.table.FormatIndex(o.index))}
	})},
	"pg_settings": {"name text, setting text", mapRows(func(state *State) [][2]string { return state.ListSettings() },
		func(_ *State, setting [2]string) row {
			return row{"name": quoteText(setting[0]), "setting": quoteText(setting[1])}
		})},
	"pg_stat_activity": {`pid int4, datname text, usename text, application_name text, client_addr text, client_port int4,
		backend_start timestamptz, query_start timestamptz, state text, query text`,
		mapRows(func(state *State) []*metapb.Session { return state.ListSessions() }, describeSession)},
	"ordex_tables": {"name text, definition text, building_index_count int4", mapRows(listTables, func(_ *State, o object) row {
		building := slices.DeleteFunc(slices.Clone(o.table.Indexes), func(index *catalog.Index) bool { return index.State == catalog.IndexPublic })
		return row{"name": quoteText(o.getName()), "definition": quoteText(o.table.FormatDefinition()), "building_index_count": quoteValue(len(building))}
	})},
	"information_schema.tables": {"table_catalog text, table_schema text public, table_name text, table_type text",
		mapRows(listTables, func(state *State, o object) row {
			return row{"table_catalog": quoteText(state.Database), "table_name": quoteText(o.getName()), "table_type": "'BASE TABLE'"}
		})},
	"information_schema.columns": {`table_catalog text, table_schema text public, table_name text, column_name text, ordinal_position int4,
		column_default text, is_nullable text YES, data_type text, udt_name text, is_identity text NO, identity_generation text, identity_increment text`,
		mapRows(listAttributes(listTables), describeStandardColumn)},
}

func listTablesAndIndexes(state *State) []object {
	return slices.Concat(listTables(state), listIndexes(state))
}

// attribute is a column of a table or an index.
type attribute struct {
	object
	number int
	column *catalog.Column
}

func listAttributes(listObjects func(*State) []object) func(*State) []attribute {
	return func(state *State) (attributes []attribute) {
		for _, o := range listObjects(state) {
			for i, position := range o.listPositions() {
				attributes = append(attributes, attribute{o, i + 1, &o.table.Columns[position]})
			}
		}
		return attributes
	}
}

func listDefaults(state *State) []attribute {
	return slices.DeleteFunc(listAttributes(listTables)(state), func(a attribute) bool { return a.column.Default == "" })
}

func describeType(_ *State, t types.Type) row {
	result := row{"oid": quoteValue(t.OID()), "typname": quoteText(t.CatalogName()), "typlen": quoteValue(t.Size()), "typdelim": "','"}
	if t.IsArray {
		result["typname"], result["typelem"] = quoteText("_"+t.CatalogName()), quoteValue(t.Element().OID())
	} else {
		result["typarray"] = quoteValue(t.Array().OID())
	}
	return result
}

func describeClass(_ *State, o object) row {
	result := row{"oid": quoteValue(o.getOID()), "relname": quoteText(o.getName()), "relnatts": quoteValue(len(o.listPositions()))}
	if o.table.Statistics != nil {
		result["reltuples"] = quoteValue(o.table.Statistics.RowCount)
	}
	if o.index != nil {
		result["relkind"], result["relam"] = "'i'", quoteValue(btreeOID)
		return result
	}
	result["relkind"], result["relchecks"] = "'r'", quoteValue(len(o.table.Checks))
	result["relhasindex"] = quoteValue(len(o.table.ListVisibleIndexes()) > 0)
	return result
}

func describeAttribute(_ *State, a attribute) row {
	column := a.column
	result := row{
		"attrelid": quoteValue(a.getOID()), "attname": quoteText(column.Name), "attnum": quoteValue(a.number),
		"atttypid": quoteValue(column.Type.OID()), "attlen": quoteValue(column.Type.Size()), "atttypmod": quoteValue(column.Type.Modifier()),
	}
	if a.index == nil {
		result["attnotnull"], result["atthasdef"] = quoteValue(column.NotNull), quoteValue(column.Default != "")
		result["attidentity"] = [...]string{catalog.IdentityByDefault: "'d'", catalog.IdentityAlways: "'a'"}[column.Identity]
	}
	return result
}

func describeStandardColumn(state *State, a attribute) row {
	column := a.column
	result := row{
		"table_catalog": quoteText(state.Database), "table_name": quoteText(a.getName()), "column_name": quoteText(column.Name),
		"ordinal_position": quoteValue(a.number), "column_default": quoteOptional(column.Default),
		"data_type": quoteText(column.Type.Base().String()), "udt_name": quoteText(column.Type.CatalogName()),
	}
	if column.NotNull {
		result["is_nullable"] = "'NO'"
	}
	if column.Identity != catalog.IdentityNone {
		result["is_identity"], result["identity_generation"] = "'YES'", quoteText(column.Identity.String())
		result["identity_increment"] = quoteValue(column.Sequence.Increment)
	}
	return result
}

func describeIndex(_ *State, o object) row {
	return row{
		"indexrelid": quoteValue(o.getOID()), "indrelid": quoteValue(o.getTableOID()),
		"indnatts": quoteValue(len(o.listPositions())), "indnkeyatts": quoteValue(len(o.index.KeyColumns)),
		"indisunique": quoteValue(o.index.Unique), "indisprimary": quoteValue(o.index == o.table.GetPrimaryIndex()),
		"indkey": quoteNumbers(o.listColumnNumbers(o.listPositions())),
	}
}

func describeConstraint(_ *State, c constraint) row {
	result := row{"oid": quoteValue(c.oid), "conname": quoteText(c.name), "contype": quoteText(c.kind), "conrelid": quoteValue(c.getTableOID())}
	if c.index != nil {
		result["conindid"], result["conkey"] = quoteValue(c.getOID()), quoteNumbers(c.listColumnNumbers(c.index.ListKeyPositions()))
	}
	return result
}

func describeSession(state *State, s *metapb.Session) row {
	host, port, _ := net.SplitHostPort(s.ClientAddress) // Both are empty, and so NULL, for another kind of address.
	return row{
		"pid": quoteValue(s.ProcessId), "datname": quoteText(state.Database), "usename": quoteText(state.User),
		"application_name": quoteText(s.ApplicationName), "client_addr": quoteOptional(host), "client_port": quoteOptional(port),
		"backend_start": quoteTime(s.OpenTime), "query_start": quoteTime(s.QueryTime), "state": quoteText(s.State), "query": quoteText(s.Query),
	}
}
