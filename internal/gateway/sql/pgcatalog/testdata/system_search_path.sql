-- The search path can list the system schemas.
CREATE SCHEMA listed; CREATE TABLE listed.schemata (schema_name text); INSERT INTO listed.schemata VALUES ('own')
SET search_path = information_schema, listed
SELECT count(*) FROM tables WHERE information_schema.tables.table_schema = 'listed'
SELECT schema_name FROM schemata WHERE schema_name IN ('listed', 'own')
SELECT current_schema, current_schemas(false), current_schemas(true)
CREATE VIEW listed.names AS SELECT schema_name FROM schemata WHERE schemata.schema_name IN ('listed', 'own')
SET search_path = listed, information_schema, pg_catalog
SELECT schema_name FROM schemata WHERE schema_name IN ('listed', 'own')
SELECT current_schema, current_schemas(false), current_schemas(true)
SET search_path = pg_catalog
SELECT current_schema, current_schemas(false), current_schemas(true)
SELECT count(*) FROM tables WHERE information_schema.tables.table_schema = 'listed'
SELECT * FROM listed.names
RESET search_path; DROP SCHEMA listed CASCADE
