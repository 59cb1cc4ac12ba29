-- The roles of the source and their settings, in the form of objects.sql. $1 maps names to password verifiers.
-- A role never has more access than the original: its approximation cannot log in, and a membership that is restricted has no statement.
WITH roles AS (
	-- The limit of the database is a way to stop the writes before the cutover, so it revokes no role's login.
	SELECT r.*, may_connect AND (rolsuper OR datconnlimit <> 0) AS can_connect, may_connect AND (rolvaliduntil < now()) IS NOT TRUE AS has_login
	FROM pg_roles r, pg_database d,
		LATERAL (SELECT rolcanlogin AND (rolsuper OR rolconnlimit <> 0 AND has_database_privilege(r.oid, d.oid, 'CONNECT'))) access (may_connect)
	WHERE rolname !~ '^pg_' AND datname = current_database()
), memberships AS (
	-- Before PostgreSQL 16, a membership has neither option.
	SELECT rolname, roleid, bool_or(coalesce((to_json(m) ->> 'inherit_option')::boolean, rolinherit)) AS can_inherit,
		bool_or(coalesce((to_json(m) ->> 'set_option')::boolean, true)) AS can_set
	FROM pg_auth_members m JOIN roles ON roles.oid = member GROUP BY rolname, roleid
), objects (rank, kind, name, statements, severity, problem, revocations, setting) AS (
	SELECT 1, 'role', quote_ident(rolname), ARRAY[concat_ws(' ', format('CREATE ROLE %I', rolname),
			CASE WHEN can_connect THEN 'LOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
			'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')), 'PASSWORD ' || quote_literal($1::json ->> rolname::text)),
			format('CREATE ROLE %I NOLOGIN', rolname)],
			'note', CASE WHEN rolcanlogin AND NOT can_connect THEN 'it may not connect to this database, so it gets NOLOGIN' END,
			array_remove(ARRAY[CASE WHEN has_login THEN format('ALTER ROLE %I NOLOGIN', rolname) END, CASE WHEN rolsuper THEN format('ALTER ROLE %I NOSUPERUSER', rolname) END], NULL), NULL::json
		FROM roles
	UNION ALL SELECT 1, 'connection limit of', quote_ident(rolname), NULL, 'note', NULL, NULL, NULL FROM roles WHERE can_connect AND NOT rolsuper AND rolconnlimit > 0
	UNION ALL SELECT 2, 'membership of', format('%I in %s', rolname, roleid::regrole),
			CASE WHEN can_inherit AND can_set THEN ARRAY[format('GRANT %s TO %I', roleid::regrole, rolname)] END,
			CASE WHEN can_inherit AND NOT can_set AND roleid IN (SELECT oid FROM roles) THEN 'unsupported' ELSE 'note' END,
			CASE WHEN NOT can_set THEN 'it has SET FALSE, which Ordex lacks' WHEN NOT can_inherit THEN 'it has INHERIT FALSE, which Ordex lacks' END,
			CASE WHEN can_inherit AND can_set THEN ARRAY[format('REVOKE %s FROM %I', roleid::regrole, rolname)] END, NULL
		FROM memberships WHERE can_inherit OR can_set
	UNION ALL SELECT 3, 'privileges of', format('%s on the database', grantee::regrole), ARRAY[format('GRANT CREATE ON DATABASE ordex TO %s', grantee::regrole)], 'note', NULL,
			ARRAY[format('REVOKE CREATE ON DATABASE ordex FROM %s', grantee::regrole)], NULL
		FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) JOIN roles ON roles.oid = grantee
		WHERE datname = current_database() AND privilege_type = 'CREATE' AND NOT rolsuper
	UNION ALL SELECT 4 + (setdatabase > 0)::int, 'setting', format('%s of %s', name, target), NULL, 'note', NULL, NULL, json_build_object('Target', target, 'Name', name, 'Value', value)
		FROM pg_db_role_setting, pg_options_to_table(setconfig) AS options (name, value), coalesce('role ' || nullif(setrole, 0)::regrole, 'database ordex') target
		WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
			AND (setrole > 0 OR name <> 'default_transaction_read_only') AND setrole::regrole::text <> quote_ident($2)
)
SELECT json_build_object('Kind', kind, 'Name', name, 'Statements', statements, 'Severity', severity, 'Problem', problem, 'Setting', setting,
	'Revocations', revocations, 'Verifier', (SELECT $1::json ->> rolname::text FROM roles WHERE kind = 'role' AND quote_ident(rolname) = name))
FROM objects ORDER BY rank, name
