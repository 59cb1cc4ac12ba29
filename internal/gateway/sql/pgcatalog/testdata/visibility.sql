-- Each view of information_schema shows a role only what PostgreSQL shows it.
CREATE ROLE clerks
CREATE ROLE clerk IN ROLE clerks
CREATE ROLE stranger
CREATE ROLE keeper
CREATE SCHEMA shown AUTHORIZATION keeper
CREATE SCHEMA unusable AUTHORIZATION keeper
SET ROLE keeper
GRANT USAGE ON SCHEMA shown TO clerks
CREATE TABLE shown.parent (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY, number serial)
CREATE TABLE shown.with_select (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT SELECT ON shown.with_select TO clerks
CREATE TABLE shown.with_insert (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT INSERT ON shown.with_insert TO clerks
CREATE TABLE shown.with_update (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT UPDATE ON shown.with_update TO clerks
CREATE TABLE shown.with_delete (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT DELETE ON shown.with_delete TO clerks
CREATE TABLE shown.with_truncate (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT TRUNCATE ON shown.with_truncate TO clerks
CREATE TABLE shown.with_references (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT REFERENCES ON shown.with_references TO clerks
CREATE TABLE shown.with_trigger (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT TRIGGER ON shown.with_trigger TO clerks
CREATE TABLE shown.with_maintain (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT MAINTAIN ON shown.with_maintain TO clerks
CREATE TABLE shown.with_public (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
CREATE TABLE shown.with_owned (id int PRIMARY KEY REFERENCES shown.parent CHECK (id > 0))
GRANT SELECT ON shown.with_public TO PUBLIC
CREATE TABLE unusable.granted (id int)
CREATE VIEW shown.granted_view AS SELECT 'secret' AS code
CREATE VIEW shown.hidden_view AS SELECT 'secret' AS code
CREATE SEQUENCE shown.granted_sequence
GRANT SELECT ON unusable.granted, shown.granted_view, shown.granted_sequence TO clerk
RESET ROLE
ALTER TABLE shown.with_owned OWNER TO clerks
CREATE VIEW listed AS SELECT * FROM (
	SELECT 'schemata' AS source, schema_name::text, '' AS name FROM information_schema.schemata
	UNION ALL SELECT 'tables', table_schema, table_name FROM information_schema.tables
	UNION ALL SELECT 'views', table_schema, table_name || (view_definition IS NULL) FROM information_schema.views
	UNION ALL SELECT 'sequences', sequence_schema, sequence_name FROM information_schema.sequences
	UNION ALL SELECT 'columns', table_schema, table_name || column_name FROM information_schema.columns
	UNION ALL SELECT 'table_privileges', table_schema, table_name || grantee || privilege_type FROM information_schema.table_privileges
	UNION ALL SELECT 'role_table_grants', table_schema, table_name || grantee || privilege_type FROM information_schema.role_table_grants
	UNION ALL SELECT 'table_constraints', table_schema, constraint_name FROM information_schema.table_constraints WHERE constraint_name !~ 'not_null'
	UNION ALL SELECT 'referential_constraints', constraint_schema, constraint_name || unique_constraint_name FROM information_schema.referential_constraints
	UNION ALL SELECT 'key_column_usage', table_schema, constraint_name FROM information_schema.key_column_usage
	UNION ALL SELECT 'constraint_column_usage', table_schema, table_name || constraint_name FROM information_schema.constraint_column_usage WHERE constraint_name !~ 'not_null'
	) objects WHERE schema_name IN ('shown', 'unusable')
GRANT SELECT ON listed TO PUBLIC
SET ROLE clerk
TABLE listed ORDER BY 1, 2, 3
SET ROLE stranger
TABLE listed ORDER BY 1, 2, 3
SET ROLE keeper
TABLE listed ORDER BY 1, 2, 3
SET ROLE NONE
TABLE listed ORDER BY 1, 2, 3
DROP VIEW listed
SET client_min_messages = warning
DROP SCHEMA shown, unusable CASCADE
DROP ROLE clerk, clerks, stranger, keeper
