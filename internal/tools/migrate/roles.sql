-- The roles of the source and their settings, in the form of objects.sql. $1 maps names to password verifiers.
-- The approximation of a role cannot log in, so that it never has more access than the original.
WITH roles AS (
	SELECT * FROM pg_roles WHERE rolname !~ '^pg_'
), objects (rank, kind, name, statements) AS (
	SELECT 1, 'role', quote_ident(rolname), ARRAY[concat_ws(' ', format('CREATE ROLE %I', rolname),
			CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
			'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')), 'PASSWORD ' || quote_literal($1::json ->> rolname::text)),
			format('CREATE ROLE %I NOLOGIN', rolname)]
		FROM roles
	UNION ALL SELECT DISTINCT 2, 'membership of', format('%I in %s', rolname, roleid::regrole), ARRAY[format('GRANT %s TO %I', roleid::regrole, rolname)]
		FROM pg_auth_members m JOIN roles ON roles.oid = member WHERE (to_json(m) ->> 'inherit_option')::boolean IS NOT FALSE
	UNION ALL SELECT 3, 'privileges of', format('%s on the database', grantee::regrole), ARRAY[format('GRANT CREATE ON DATABASE ordex TO %s', grantee::regrole)]
		FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) JOIN roles ON roles.oid = grantee
		WHERE datname = current_database() AND privilege_type = 'CREATE' AND NOT rolsuper
	UNION ALL SELECT 4 + (setdatabase > 0)::int, 'setting', format('%s of %s', name, target),
			ARRAY[format('ALTER %s SET %I = %s', target, name, CASE name WHEN 'search_path' THEN value ELSE quote_literal(value) END)]
		FROM pg_db_role_setting, pg_options_to_table(setconfig) AS options (name, value), coalesce('role ' || nullif(setrole, 0)::regrole, 'database ordex') target
		WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
			AND (setrole > 0 OR name <> 'default_transaction_read_only') AND setrole::regrole::text <> quote_ident($2)
)
SELECT json_build_object('Kind', kind, 'Name', name, 'Statements', statements) FROM objects ORDER BY rank, name
