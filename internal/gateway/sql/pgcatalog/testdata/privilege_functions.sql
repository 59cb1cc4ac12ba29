CREATE ROLE tested_reader
CREATE ROLE tested_owner
CREATE ROLE tested_member IN ROLE tested_owner
CREATE ROLE "Public"
CREATE SCHEMA tested AUTHORIZATION tested_owner
GRANT USAGE ON SCHEMA tested TO tested_reader
SET ROLE tested_owner
CREATE TABLE tested.items (id serial PRIMARY KEY)
CREATE TABLE tested.pg_roles (id int)
CREATE VIEW tested.item_ids AS SELECT id FROM tested.items
CREATE MATERIALIZED VIEW tested.item_copies AS SELECT id FROM tested.items
CREATE TABLE tested.identities (id int GENERATED ALWAYS AS IDENTITY)
GRANT SELECT ON tested.items TO PUBLIC
GRANT INSERT ON tested.items TO tested_reader, "Public"
GRANT USAGE ON SEQUENCE tested.items_id_seq TO PUBLIC
RESET ROLE

-- The name of a schema is literal.
CREATE SCHEMA "Tested"
CREATE SCHEMA "eu.tested"
CREATE SCHEMA "tested ""quoted"""
CREATE SCHEMA "2200"
CREATE TABLE "Tested".invoices (id int)
GRANT CREATE ON SCHEMA "eu.tested", "2200" TO tested_reader
SELECT name, has_schema_privilege('tested_reader', name, 'USAGE'), has_schema_privilege('tested_reader', name, 'CREATE'), has_schema_privilege(name, 'USAGE')
	FROM (VALUES ('tested'), ('Tested'), ('eu.tested'), ('tested "quoted"'), ('2200'), (NULL)) schemas (name) ORDER BY name COLLATE "C"
SELECT tablename, has_schema_privilege('tested_reader', schemaname, 'USAGE') FROM pg_tables WHERE schemaname = 'Tested' AND has_schema_privilege(current_user, schemaname, 'USAGE')
SELECT has_schema_privilege('tested_reader', oid, 'USAGE'), has_schema_privilege('tested_reader', 'tested'::regnamespace, 'USAGE') FROM pg_namespace WHERE nspname = 'Tested'
SELECT has_schema_privilege('TESTED', 'USAGE')
SELECT has_schema_privilege('"tested"', 'USAGE')
SELECT has_schema_privilege('', 'USAGE')
-- That of a relation is SQL.
SELECT has_table_privilege('tested_reader', 'TESTED.Items', 'INSERT'), has_table_privilege('tested_reader', '"Tested".invoices', 'INSERT')

-- The role "public" has what was granted to PUBLIC.
SELECT name, has_table_privilege(name, 'tested.items', 'SELECT'), has_table_privilege(name, 'tested.items', 'INSERT'),
	has_sequence_privilege(name, 'tested.items_id_seq', 'USAGE'), has_schema_privilege(name, 'tested', 'USAGE')
	FROM (VALUES ('public'), ('Public')) roles (name) ORDER BY name COLLATE "C"
SELECT has_table_privilege(0::oid, 'tested.items', 'SELECT'), has_table_privilege(0::oid, 'tested.items', 'INSERT'), has_table_privilege(1::oid, 'tested.items', 'SELECT')
SELECT has_table_privilege('PUBLIC', 'tested.items', 'SELECT')
SELECT pg_has_role('public', 'tested_owner', 'MEMBER')
SELECT pg_has_role('public', 'MEMBER')
SELECT pg_has_role('tested_member', 'tested_owner', 'MEMBER'), pg_has_role('Public', 'tested_owner'::regrole, 'MEMBER'), pg_has_role('Public', 'USAGE')

-- System schemas and relations
SELECT has_schema_privilege('tested_reader', name, 'USAGE'), has_schema_privilege('public', name, 'CREATE'), has_schema_privilege(name, 'CREATE'),
	has_schema_privilege(NULL::name, name, 'USAGE'), has_schema_privilege(name, NULL) FROM (VALUES ('pg_catalog'), ('information_schema')) schemas (name)
SELECT has_schema_privilege('pg_catalog', 'READ')
SELECT has_table_privilege('tested_reader', name, 'SELECT'), has_table_privilege('tested_reader', name, 'DELETE'), has_table_privilege(name, 'DELETE')
	FROM (VALUES ('pg_class'), ('pg_catalog.pg_attribute'), ('PG_ROLES'), ('information_schema.tables')) relations (name)
SELECT has_table_privilege('public', 'pg_type'::regclass, 'SELECT')
SELECT has_table_privilege('information_schema.absent', 'SELECT')
SET search_path = tested
SELECT has_table_privilege('tested_reader', 'pg_roles', 'SELECT'), has_table_privilege('tested_reader', 'tested.pg_roles', 'SELECT')
SET search_path = tested, pg_catalog
SELECT has_table_privilege('tested_reader', 'pg_roles', 'SELECT')
CREATE TABLE tested.tables (id int)
SET search_path = information_schema, tested
SELECT has_table_privilege('tested_reader', 'tables', 'SELECT')
SET search_path = tested, information_schema
SELECT has_table_privilege('tested_reader', 'tables', 'SELECT'), has_table_privilege('tested_reader', 'columns', 'SELECT')
RESET search_path

-- Every kind of relation, and the OID of another kind
SELECT relname, has_table_privilege('tested_reader', oid, 'SELECT'), has_table_privilege('tested_member', oid, 'SELECT'), has_schema_privilege('tested_reader', oid, 'USAGE'),
	has_table_privilege(relnamespace, 'SELECT') FROM pg_class WHERE relnamespace = 'tested'::regnamespace ORDER BY relname COLLATE "C"

-- Only an owner has the grant option.
SELECT name, has_table_privilege(name, 'tested.items', 'SELECT WITH GRANT OPTION'), has_table_privilege(name, 'tested.items', 'select with grant option , insert'),
	has_schema_privilege(name, 'tested', 'USAGE WITH GRANT OPTION') FROM (VALUES ('public'), ('tested_reader'), ('tested_member')) roles (name) ORDER BY name COLLATE "C"

-- The name of a relation needs USAGE on its schema.
SET ROLE tested_reader
SELECT has_table_privilege('"Tested".invoices', 'SELECT')
SELECT has_schema_privilege('Tested', 'USAGE'), has_table_privilege('information_schema.columns', 'SELECT')
RESET ROLE

SET client_min_messages = warning
DROP SCHEMA tested, "Tested", "eu.tested", "tested ""quoted""", "2200" CASCADE
DROP ROLE tested_reader, tested_member, tested_owner, "Public"
