CREATE SCHEMA derived; SET search_path = derived
CREATE TYPE phase AS ENUM ('open', 'paid')
CREATE TABLE sales (unused int, id bigint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY, number serial, state phase NOT NULL DEFAULT 'open',
	code text COLLATE "C" CONSTRAINT code_length CHECK (length(sales.code) < 4), total numeric(6, 2) DEFAULT 1.5, parent bigint REFERENCES sales, UNIQUE NULLS NOT DISTINCT (code) INCLUDE (total))
ALTER TABLE sales DROP unused; ALTER TABLE sales ADD CHECK (total > 0) NOT VALID
CREATE INDEX sales_open ON sales (lower(code) DESC, total) WHERE state = 'open'
COMMENT ON COLUMN sales.code IS 'a'; COMMENT ON INDEX sales_open IS 'b'; COMMENT ON CONSTRAINT code_length ON sales IS 'c'; COMMENT ON CONSTRAINT sales_pkey ON sales IS 'd'
INSERT INTO sales (code, state) VALUES ('É', 'open'), (NULL, 'paid'), ('b', 'paid')
CREATE VIEW paid AS SELECT id, total FROM sales WHERE state = 'paid'

-- LIKE
CREATE TABLE like_all (added int UNIQUE, LIKE sales INCLUDING ALL)
CREATE TABLE like_none (LIKE sales)
CREATE TABLE like_some (LIKE sales INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY, PRIMARY KEY (number))
CREATE TABLE like_view (LIKE paid INCLUDING ALL); CREATE TABLE like_keyless (LIKE like_view INCLUDING ALL)
SELECT table_name, column_name, udt_name, numeric_scale, is_nullable, column_default IS NULL, identity_generation, identity_start, collation_name
	FROM information_schema.columns WHERE table_schema = 'derived' ORDER BY table_name, ordinal_position
SELECT conrelid::regclass::text, conname, contype, convalidated, obj_description(oid, 'pg_constraint') FROM pg_constraint
	WHERE connamespace = 'derived'::regnamespace AND contype <> 'n' ORDER BY conname, conrelid
SELECT relname, relkind, obj_description(oid, 'pg_class'), col_description(oid, 5) FROM pg_class WHERE relnamespace = 'derived'::regnamespace ORDER BY 1
INSERT INTO like_all (parent) VALUES (99) RETURNING *
INSERT INTO like_all DEFAULT VALUES
INSERT INTO like_all (code) VALUES ('long')
CREATE TABLE refused (id int, LIKE sales)
CREATE TABLE refused (a int PRIMARY KEY, LIKE sales INCLUDING INDEXES)
CREATE TABLE refused (LIKE sales_number_seq)
CREATE TABLE refused (LIKE refused)
DROP TABLE like_all, like_some

-- AS
CREATE TABLE copied (key) AS SELECT *, NULL AS nothing, ARRAY[state] AS states FROM sales
INSERT INTO copied (key) VALUES (1); SELECT *, lower(code) FROM copied ORDER BY key
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0 ORDER BY attnum
CREATE TABLE IF NOT EXISTS copied AS SELECT 1 / (id - 5) FROM sales
CREATE TABLE copied AS VALUES (1)
CREATE TABLE unfilled AS SELECT 1 / (id - 5) AS ratio FROM sales WITH NO DATA
CREATE TABLE refused AS SELECT 1 / (id - 9) FROM sales
CREATE TABLE refused AS SELECT id, id FROM sales
CREATE TABLE refused (a, b) AS SELECT 1
CREATE SCHEMA shadow; SET search_path = shadow, derived; CREATE TABLE sales AS TABLE sales; SET search_path = derived; DROP TABLE shadow.sales; DROP SCHEMA shadow
BEGIN; DELETE FROM sales WHERE id = 5; SAVEPOINT a; CREATE TABLE undone AS TABLE sales; ROLLBACK TO a; CREATE TABLE undone AS TABLE paid; TABLE undone ORDER BY 1; ROLLBACK
BEGIN READ ONLY; CREATE TABLE undone AS SELECT 1
ROLLBACK
DO $$ DECLARE lowest int := 7; BEGIN CREATE TABLE recent AS SELECT id FROM sales WHERE id >= lowest; END $$; TABLE recent ORDER BY 1

-- Materialized views
CREATE MATERIALIZED VIEW totals (phase) AS SELECT state, sum(total) AS total, current_user::text AS reader FROM sales GROUP BY state WITH NO DATA
CREATE VIEW totals_view AS TABLE totals; CREATE MATERIALIZED VIEW grand AS SELECT sum(total) FROM totals_view WITH NO DATA
PREPARE read_totals AS TABLE totals_view ORDER BY 1
EXECUTE read_totals
REFRESH MATERIALIZED VIEW grand
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
REFRESH MATERIALIZED VIEW totals; REFRESH MATERIALIZED VIEW grand; TABLE grand
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
CREATE UNIQUE INDEX totals_total ON totals (total)
UPDATE sales SET total = 3 WHERE state = 'open'; REFRESH MATERIALIZED VIEW totals
BEGIN; UPDATE sales SET total = 7; SAVEPOINT a; REFRESH MATERIALIZED VIEW CONCURRENTLY totals; SELECT phase FROM totals WHERE total = 14
ROLLBACK TO a; SELECT phase FROM totals WHERE total = 3; REFRESH MATERIALIZED VIEW totals; REFRESH MATERIALIZED VIEW totals; COMMIT
ALTER TABLE sales RENAME total TO amount; ALTER TYPE phase RENAME VALUE 'open' TO 'new'; ALTER MATERIALIZED VIEW totals RENAME phase TO state
ALTER MATERIALIZED VIEW grand RENAME TO overall; COMMENT ON MATERIALIZED VIEW overall IS 'e'; REFRESH MATERIALIZED VIEW overall WITH NO DATA; ANALYZE totals
SELECT matviewname, hasindexes, ispopulated, relkind, relispopulated, obj_description(oid, 'pg_class') FROM pg_matviews JOIN pg_class ON relname = matviewname ORDER BY 1
SELECT tablename FROM pg_tables WHERE tablename = 'totals' UNION SELECT table_name FROM information_schema.columns WHERE table_name = 'totals'
INSERT INTO totals DEFAULT VALUES
UPDATE totals SET total = 1
DELETE FROM totals
COPY totals FROM STDIN
TRUNCATE totals
SELECT FROM totals FOR UPDATE
ALTER TABLE totals ADD extra int
CREATE TABLE refused (total numeric REFERENCES totals (total))
CREATE SEQUENCE refused OWNED BY totals.total
CREATE OR REPLACE VIEW totals AS SELECT 1
DROP TABLE totals
DROP VIEW totals
DROP MATERIALIZED VIEW sales
DROP MATERIALIZED VIEW totals
REFRESH MATERIALIZED VIEW sales
REFRESH MATERIALIZED VIEW paid
DROP VIEW paid; ALTER TABLE sales ALTER amount TYPE float8
DROP VIEW paid; ALTER TABLE sales DROP amount

CREATE ROLE view_owner; CREATE ROLE view_maintainer; GRANT ALL ON SCHEMA derived TO view_owner, view_maintainer
ALTER MATERIALIZED VIEW totals OWNER TO view_owner
REFRESH MATERIALIZED VIEW totals
GRANT SELECT ON sales TO view_owner
SET ROLE view_maintainer; REFRESH MATERIALIZED VIEW totals
SET ROLE view_maintainer; CREATE TABLE refused AS TABLE sales
SET ROLE view_maintainer; CREATE TABLE refused (LIKE sales)
GRANT MAINTAIN ON totals TO view_maintainer; SET ROLE view_maintainer; REFRESH MATERIALIZED VIEW totals
TABLE totals
RESET ROLE; EXECUTE read_totals
BEGIN; DROP TYPE phase CASCADE; SELECT count(*) FROM pg_matviews; ROLLBACK
ALTER TABLE sales DROP amount CASCADE; DROP MATERIALIZED VIEW IF EXISTS overall
DROP SCHEMA derived CASCADE; DROP ROLE view_owner, view_maintainer

-- LIKE takes the collations of a view's columns.
CREATE TABLE collated_products (code text COLLATE "C", name text)
CREATE VIEW collated_view AS SELECT *, code || '' AS joined, name COLLATE "C" AS explicit, ARRAY[code] AS codes, length(code) FROM collated_products
CREATE VIEW collated_nested AS TABLE collated_view
CREATE MATERIALIZED VIEW collated_stored AS TABLE collated_nested
CREATE TABLE collated_first (LIKE collated_nested); CREATE TABLE collated_second (LIKE collated_stored)
SELECT table_name, column_name, collation_name FROM information_schema.columns WHERE table_name IN ('collated_first', 'collated_second') ORDER BY 1, 2
INSERT INTO collated_first (code, name) VALUES ('Ä', 'Ä') RETURNING lower(code), lower(name)
