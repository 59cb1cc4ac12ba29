-- The objects of the source, in an order in which they can be created, apart from views that depend on later views.
-- An object's first statement is exact, and any other an approximation. It has none if it cannot be migrated.
WITH schemas AS (
	SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema' AND nspname !~ '^ordex_(cutover|failback|deleted)_[a-z2-7]{10}(_sequences|_triggers)?$'
), extension_members AS (
	SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), all_relations AS (
	SELECT c.*, c.oid::regclass::text AS name, nspname,
		CASE relkind WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'S' THEN 'sequence' ELSE 'table' END AS kind
	FROM pg_class c JOIN schemas s ON s.oid = relnamespace
	WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND (c.tableoid, c.oid) NOT IN (TABLE extension_members)
), relations AS (
	SELECT * FROM all_relations WHERE NOT relispartition
), columns AS (
	SELECT a.*, r.name AS table_name, r.kind, format('%s.%I', r.name, attname) AS name, pg_get_expr(adbin, adrelid) AS expression
	FROM relations r JOIN pg_attribute a ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
	LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
), enums AS (
	SELECT t.*, t.oid::regtype::text AS name FROM pg_type t JOIN schemas s ON s.oid = typnamespace
	WHERE typtype = 'e' AND (t.tableoid, t.oid) NOT IN (TABLE extension_members)
), sequences AS (
	SELECT r.oid, r.name, seqtypid::regtype AS type, deptype, c.table_name, c.attname, c.attidentity,
		format('START %s INCREMENT %s MINVALUE %s MAXVALUE %s %s', seqstart, seqincrement, seqmin, seqmax, CASE WHEN seqcycle THEN 'CYCLE' END) AS options
	FROM relations r JOIN pg_sequence ON seqrelid = r.oid
	LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = r.oid AND deptype IN ('a', 'i') AND refobjsubid > 0
	LEFT JOIN columns c ON attrelid = refobjid AND attnum = refobjsubid
), indexes AS NOT MATERIALIZED (
	SELECT *, ARRAY(SELECT attname FROM unnest(indkey[:indnkeyatts - 1]) WITH ORDINALITY k (number, position)
		LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = number ORDER BY position) AS column_names
	FROM pg_index WHERE indisvalid
), unvalidated_not_nulls AS (
	-- Old rows may be NULL, although attnotnull is set.
	SELECT conrelid, conkey[1] AS number FROM pg_constraint WHERE contype = 'n' AND NOT convalidated
), late_checks AS (
	-- The validation of a volatile CHECK would run its side effects as a superuser.
	SELECT format('%I ON %s', conname, r.name) AS name,
		CASE WHEN convalidated AND NOT 'v' = ANY (volatilities) THEN format('ALTER TABLE %s VALIDATE CONSTRAINT %I', r.name, conname) END AS validation
	FROM relations r JOIN pg_constraint ON conrelid = r.oid, LATERAL (SELECT ARRAY(
		SELECT provolatile::text FROM regexp_matches(conbin::text, ':(?:op)?funcid (\d+)', 'g') AS calls (ids) JOIN pg_proc p ON p.oid = ids[1]::oid)) AS functions (volatilities)
	WHERE contype IN ('c', 'n') AND (NOT convalidated OR conbin::text ~ '[{](SQLVALUEFUNCTION|COERCEVIAIO) ' OR 'i' <> ANY (volatilities))
), tables AS (
	SELECT r.name, json_build_object(
		'Name', r.name, 'SchemaName', nspname, 'RelationName', relname, 'Key', key.column_names,
		'PrimaryKey', (SELECT format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE conrelid = r.oid AND contype = 'p'),
		'HasDeferrableKey', EXISTS (SELECT FROM pg_index WHERE indrelid = r.oid AND NOT indimmediate),
		'IndexedColumn', (SELECT column_names[1] FROM indexes JOIN pg_class i ON i.oid = indexrelid JOIN pg_am ON pg_am.oid = i.relam
			WHERE indrelid = r.oid AND amname = 'btree' AND indpred IS NULL AND indkey[0] > 0 ORDER BY indisunique DESC, indexrelid LIMIT 1),
		'SourceColumns', (SELECT json_agg(json_build_object(
				'Name', attname, 'Number', attnum, 'Type', format_type(atttypid, atttypmod), 'DimensionCount', attndims,
				'BaseType', CASE WHEN typtype = 'd' THEN format_type(typbasetype, typtypmod) END,
				'IsNotNull', attnotnull AND (attrelid, attnum) NOT IN (SELECT conrelid, number FROM unvalidated_not_nulls),
				'Collation', nullif(attcollation, typcollation)::regcollation, 'IsVirtual', attgenerated = 'v',
				'Generation', (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum AND attgenerated <> '')
			) ORDER BY attnum)
			FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped),
		'Members', (SELECT json_agg(json_build_object(
				'OID', m.oid::bigint, 'Name', m.oid::regclass, 'IsLeaf', m.relkind <> 'p', 'IsUnlogged', m.relpersistence = 'u' OR m.relkind = 'f',
				'Condition', CASE WHEN NOT has_key_function THEN pg_get_partition_constraintdef(m.oid) END, 'HasKeyFunction', has_key_function, 'Filenode', m.relfilenode::bigint,
				'HasCollatedBounds', EXISTS (SELECT FROM pg_partition_ancestors(m.oid) JOIN pg_partitioned_table ON partrelid = relid AND relid <> m.oid
					JOIN pg_collation c ON c.oid = ANY (partcollation)
					WHERE NOT collisdeterministic OR partstrat = 'r' AND (getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII', 'LATIN1')
						OR CASE collprovider WHEN 'd' THEN 'a' < 'B' ELSE collname NOT IN ('C', 'POSIX') END)),
				'HasTextExpression', EXISTS (SELECT FROM pg_partition_ancestors(m.oid) JOIN pg_partitioned_table ON partrelid = relid AND relid <> m.oid
					WHERE partexprs::text ~ ':inputcollid [1-9]'),
				'ColumnNames', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
				'ColumnVersions', (SELECT string_agg(xmin::text, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped),
				'Identity', CASE m.relreplident WHEN 'd' THEN 'DEFAULT' WHEN 'f' THEN 'FULL' ELSE coalesce('USING INDEX ' || quote_ident(identity.relname), 'NOTHING') END,
				'NeedsFullIdentity', m.relreplident <> 'f' AND (identity.column_names = key.column_names) IS NOT TRUE
			) ORDER BY m.oid <> r.oid, m.oid)
			FROM (SELECT r.oid UNION SELECT relid FROM pg_partition_tree(r.oid)) tree JOIN pg_class m USING (oid)
			-- Only the built-in functions have OIDs below 10000.
			CROSS JOIN LATERAL (SELECT EXISTS (SELECT FROM pg_partition_ancestors(m.oid) JOIN pg_partitioned_table ON partrelid = relid AND relid <> m.oid
				WHERE partexprs::text ~ ':(op)?funcid \d{5}')) partition_keys (has_key_function)
			LEFT JOIN LATERAL (SELECT i.relname, column_names FROM indexes JOIN pg_class i ON i.oid = indexrelid
				WHERE indrelid = m.oid AND indimmediate AND (indisreplident OR indisprimary AND m.relreplident = 'd') LIMIT 1) identity ON true)
	) AS definition
	FROM relations r LEFT JOIN LATERAL (
		SELECT column_names FROM indexes WHERE indrelid = r.oid AND indisunique AND indimmediate AND indpred IS NULL AND indexprs IS NULL
			AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND attname = ANY (column_names)
				AND (NOT attnotnull OR attgenerated <> '' OR (attrelid, attnum) IN (SELECT conrelid, number FROM unvalidated_not_nulls)))
		ORDER BY indisreplident DESC, indisprimary DESC, indexrelid LIMIT 1) key ON true
	WHERE r.kind = 'table'
), owned (kind, name, owner, acl) AS (
	SELECT kind, name, relowner, relacl FROM relations
	UNION ALL SELECT 'schema', quote_ident(nspname), nspowner, nspacl FROM schemas
	UNION ALL SELECT 'type', name, typowner, NULL FROM enums
), grantees (grantee, grantee_name) AS (
	SELECT oid, quote_ident(rolname) FROM pg_roles UNION ALL SELECT 0, 'PUBLIC'
), objects (rank, kind, name, statements) AS (
	SELECT 1, 'schema', quote_ident(nspname), ARRAY[format('CREATE SCHEMA IF NOT EXISTS %I', nspname)] FROM schemas
	UNION ALL SELECT 2, 'extension', quote_ident(extname), ARRAY[format('CREATE EXTENSION IF NOT EXISTS %I', extname)] FROM pg_extension
	UNION ALL SELECT 3, 'type', name, ARRAY[format('CREATE TYPE %s AS ENUM (%s)', name,
			(SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = enums.oid))] FROM enums
	UNION ALL SELECT 4, 'sequence', name, ARRAY[format('CREATE SEQUENCE %s AS %s %s', name, type, options)] FROM sequences WHERE deptype IS DISTINCT FROM 'i'
	UNION ALL SELECT 5, 'table', name, NULL FROM tables
	UNION ALL SELECT 6, 'identity', name, ARRAY[format('ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)',
			table_name, attname, CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, name, options)] FROM sequences WHERE deptype = 'i' AND attname IS NOT NULL
	UNION ALL SELECT 7, 'default of', name, ARRAY[format('ALTER TABLE %s ALTER %I SET DEFAULT %s', table_name, attname, expression)]
		FROM columns WHERE expression IS NOT NULL AND attgenerated = ''
	UNION ALL SELECT 8, 'column of sequence', name, ARRAY[format('ALTER SEQUENCE %s OWNED BY %s.%I', name, table_name, attname)]
		FROM sequences WHERE deptype = 'a' AND attname IS NOT NULL
	UNION ALL SELECT CASE WHEN contype = 'f' OR NOT convalidated OR format('%I ON %s', conname, r.name) IN (SELECT name FROM late_checks) THEN 20 ELSE 9 END,
			CASE WHEN contype = 'f' THEN 'foreign key' ELSE 'constraint' END, format('%I ON %s', conname, r.name),
			ARRAY[statement, regexp_replace(statement, ' DEFERRABLE( INITIALLY DEFERRED)?$', '')]
		FROM all_relations r JOIN pg_constraint c ON conrelid = r.oid,
			format('ALTER TABLE %s ADD CONSTRAINT %I %s%s', r.name, conname, CASE WHEN contype <> 'n' THEN pg_get_constraintdef(c.oid)
					ELSE (SELECT format('CHECK (%I IS NOT NULL) NOT VALID', attname) FROM pg_attribute WHERE attrelid = r.oid AND attnum = conkey[1]) END,
				CASE WHEN contype = 'f' AND convalidated THEN ' NOT VALID' END) statement
		WHERE (contype IN ('c', 'u', 'x', 'f') OR contype = 'p' AND relispartition OR contype = 'n' AND NOT convalidated AND NOT relispartition)
			AND conparentid = 0 AND (coninhcount = 0 OR NOT relispartition)
	UNION ALL SELECT 10, kind, name, ARRAY[format('CREATE %s %s %s AS %s %s', kind, name,
			CASE relkind WHEN 'v' THEN 'WITH (' || array_to_string(reloptions, ', ') || ')' END, rtrim(pg_get_viewdef(oid), ';'),
			CASE relkind WHEN 'm' THEN 'WITH NO DATA' END)] FROM relations WHERE relkind IN ('v', 'm')
	UNION ALL SELECT 11, 'index', indexrelid::regclass::text, ARRAY[pg_get_indexdef(indexrelid)]
		FROM all_relations r JOIN indexes ON indrelid = r.oid JOIN pg_class i ON i.oid = indexrelid
		WHERE NOT i.relispartition AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')
	UNION ALL SELECT 12, 'function', p.oid::regprocedure::text, CASE WHEN prokind <> 'a' THEN ARRAY[pg_get_functiondef(p.oid)] END
		FROM pg_proc p JOIN schemas s ON s.oid = pronamespace
		WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
	UNION ALL SELECT 13, 'inheritance of', name, ARRAY[format('ALTER TABLE %s INHERIT %s', name, inhparent::regclass)] FROM relations JOIN pg_inherits ON inhrelid = oid
	UNION ALL SELECT 13, 'row security of', name, NULL FROM relations WHERE relrowsecurity
	UNION ALL SELECT 13, 'rule', format('%I ON %s', rulename, name), NULL FROM all_relations r JOIN pg_rewrite ON ev_class = r.oid WHERE rulename <> '_RETURN'
	UNION ALL SELECT 13, 'trigger', format('%I ON %s', tgname, name), ARRAY[pg_get_triggerdef(t.oid)]
		FROM all_relations r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal AND tgparentid = 0 AND tgenabled <> 'D'
			AND tgfoid::regproc::text !~ '^ordex_cutover_[a-z2-7]{10}(_sequences|_triggers)?\.refuse_write$'
	UNION ALL SELECT 13, 'event trigger', quote_ident(evtname), NULL FROM pg_event_trigger WHERE (tableoid, oid) NOT IN (TABLE extension_members)
	UNION ALL SELECT 13, 'large objects of', quote_ident(current_database()), NULL WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
	-- Any other member of a schema, such as a domain, a foreign table or an operator.
	UNION ALL SELECT 13, o.type, o.identity, NULL
		FROM pg_depend d JOIN schemas s ON refclassid = 'pg_namespace'::regclass AND refobjid = s.oid, pg_identify_object(classid, objid, 0) o
		WHERE deptype = 'n' AND classid NOT IN ('pg_proc'::regclass, 'pg_extension'::regclass, 'pg_statistic_ext'::regclass)
			AND o.type NOT IN ('table', 'view', 'materialized view', 'sequence') AND NOT (o.type = 'type' AND objid IN (SELECT oid FROM enums))
			AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = d.classid AND e.objid = d.objid AND e.deptype IN ('e', 'i'))
	-- A view reads with its owner's privileges, so it must not stay with the role of the migration.
	-- The case of the keywords is that of the statements in stored migrations.
	UNION ALL SELECT 14, 'owner of', kind || ' ' || name, ARRAY[format('ALTER %s %s OWNER TO %s',
			CASE WHEN datdba IS NULL THEN kind ELSE upper(kind) END, name, coalesce(datdba, owner)::regrole)]
		FROM owned LEFT JOIN pg_database ON owner = 'pg_database_owner'::regrole AND datname = current_database()
		WHERE (coalesce(datdba, owner)::regrole::text !~ '^pg_' OR kind ~ 'view') AND NOT (kind = 'sequence' AND name IN (SELECT name FROM sequences WHERE deptype IS NOT NULL))
	UNION ALL SELECT 15, 'privileges of', format('%s on %s %s', grantee_name, kind, name), ARRAY[format('GRANT %s ON %s %s TO %s %s',
			string_agg(DISTINCT privilege_type, ', '), CASE WHEN kind IN ('schema', 'sequence') THEN kind END, name, grantee_name,
			CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)]
		FROM owned, aclexplode(acl) JOIN grantees USING (grantee) WHERE grantee <> owner GROUP BY kind, name, grantee_name, is_grantable
	UNION ALL SELECT 15, 'privileges of', format('%s on column %s', grantee_name, name),
			ARRAY[format('GRANT %s (%I) ON %s TO %s', privilege_type, attname, table_name, grantee_name)]
		FROM columns, aclexplode(attacl) JOIN grantees USING (grantee)
	UNION ALL SELECT 16, 'default privileges of', grantee_name, ARRAY[format('ALTER DEFAULT PRIVILEGES FOR ROLE %s %s GRANT %s ON %s TO %s',
			defaclrole::regrole, 'IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace, string_agg(DISTINCT privilege_type, ', '),
			CASE defaclobjtype WHEN 'r' THEN 'TABLES' ELSE 'SEQUENCES' END, grantee_name)]
		FROM pg_default_acl, aclexplode(defaclacl) JOIN grantees USING (grantee) WHERE defaclobjtype IN ('r', 'S') AND grantee <> defaclrole
		GROUP BY defaclrole, defaclnamespace, defaclobjtype, grantee_name
	UNION ALL SELECT 21, 'validation of', format('%I ON %s', conname, name), ARRAY[format('ALTER TABLE %s VALIDATE CONSTRAINT %I', name, conname)]
		FROM relations r JOIN pg_constraint ON conrelid = r.oid WHERE contype = 'f' AND convalidated AND conparentid = 0
	UNION ALL SELECT 21, 'rows of', name, ARRAY['REFRESH MATERIALIZED VIEW ' || name] FROM relations WHERE relkind = 'm' AND relispopulated
	UNION ALL SELECT 22, 'comment on', name, ARRAY[format('COMMENT ON %s IS %L', name, description)] FROM (
			SELECT kind || ' ' || name, 'pg_class'::regclass, oid, 0 FROM relations
			UNION ALL SELECT 'column ' || name, 'pg_class', attrelid, attnum FROM columns
			UNION ALL SELECT 'index ' || indexrelid::regclass, 'pg_class', indexrelid, 0 FROM relations JOIN indexes ON indrelid = oid
			UNION ALL SELECT format('constraint %I ON %s', conname, name), 'pg_constraint', c.oid, 0 FROM relations r JOIN pg_constraint c ON conrelid = r.oid
			UNION ALL SELECT 'type ' || name, 'pg_type', oid, 0 FROM enums
			UNION ALL SELECT format('schema %I', nspname), 'pg_namespace', oid, 0 FROM schemas WHERE nspname <> 'public'
		) commented (name, classoid, objoid, objsubid) JOIN pg_description USING (classoid, objoid, objsubid)
)
SELECT json_build_object('Kind', kind, 'Name', o.name, 'Statements', statements, 'IsAfterRows', rank >= 20, 'Table', definition,
	'IsAtCutover', c.name IS NOT NULL, 'ValidationStatement', CASE kind WHEN 'constraint' THEN validation END,
	'Owner', json_build_object('TableName', s.table_name, 'ColumnName', s.attname), 'DropStatement', CASE
	WHEN kind IN ('type', 'sequence', 'table', 'view', 'materialized view') THEN format('DROP %s IF EXISTS %s CASCADE', kind, o.name)
	WHEN kind = 'foreign key' THEN regexp_replace(o.name, '^((?:"[^"]*")+|[^" ]+) ON (.*)$', 'ALTER TABLE IF EXISTS \2 DROP CONSTRAINT IF EXISTS \1') END)
FROM objects o LEFT JOIN tables t ON kind = 'table' AND t.name = o.name LEFT JOIN sequences s ON s.name = o.name
	AND (kind = 'identity' OR kind = 'sequence' AND s.attidentity = '')
LEFT JOIN late_checks c ON c.name = CASE kind WHEN 'constraint' THEN o.name WHEN 'comment on' THEN substring(o.name FROM '^constraint (.*)') END
ORDER BY rank, kind, o.name COLLATE "C", statements
