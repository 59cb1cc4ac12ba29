CREATE ROLE heir
CREATE ROLE migrator IN ROLE heir
CREATE SCHEMA inventory
GRANT USAGE, CREATE ON SCHEMA inventory TO migrator
CREATE TABLE inventory.prices (amount int)
GRANT SELECT ON inventory.prices TO heir
SET client_min_messages = error
SET ROLE migrator
CREATE TABLE inventory.items (id serial PRIMARY KEY)
CREATE TYPE inventory.color AS ENUM ('red')
REASSIGN OWNED BY migrator TO heir
SELECT tableowner FROM pg_tables WHERE schemaname = 'inventory' AND tablename = 'items'
CREATE TABLE inventory.notes (note text)
GRANT SELECT ON inventory.notes TO heir
DROP OWNED BY heir
SELECT has_table_privilege('heir', 'inventory.prices', 'SELECT'), has_table_privilege('heir', 'inventory.notes', 'SELECT')
RESET ROLE
RESET client_min_messages
DROP SCHEMA inventory CASCADE
DROP OWNED BY heir
DROP ROLE migrator, heir
