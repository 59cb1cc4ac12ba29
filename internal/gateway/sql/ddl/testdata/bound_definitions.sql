-- Catalogs show a default as PostgreSQL does.
CREATE TABLE reflected (a date DEFAULT ('now'::text)::date, b timestamptz DEFAULT ('now'::text)::timestamp(6) with time zone, c float8 DEFAULT 1e-5, d numeric DEFAULT .5, e interval DEFAULT interval '2 hours', f date DEFAULT CURRENT_DATE, g int DEFAULT -1, h bigint DEFAULT 10000000000, i numeric DEFAULT 1e5, j float8 DEFAULT -0.50, k bigint DEFAULT 7, l text DEFAULT 'a'::varchar, m bool DEFAULT true, n numeric DEFAULT 1e-30)
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'reflected' ORDER BY 1
CREATE TYPE box_size AS ENUM ('small', 'large')
CREATE TABLE null_defaults (a text DEFAULT NULL, b text DEFAULT NULL::text, c varchar(9) DEFAULT NULL, d numeric(5, 2) DEFAULT NULL::numeric, e box_size DEFAULT NULL, f bigint DEFAULT NULL::int, g int DEFAULT 1, h box_size[] DEFAULT '{small,NULL}')
ALTER TABLE null_defaults ALTER g SET DEFAULT NULL
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'null_defaults' ORDER BY 1
ALTER TABLE null_defaults ALTER b TYPE int USING b::int

-- A type modifier may be a string or an identifier.
CREATE TABLE rounded (amount numeric DEFAULT 1.25::numeric('5', "1") CHECK (amount::numeric(5, '0') > 0))
CREATE UNIQUE INDEX ON rounded ((amount::numeric("5", '-1')))
CREATE VIEW rounded_amounts AS SELECT amount::numeric(5, '0') FROM rounded
INSERT INTO rounded DEFAULT VALUES RETURNING *
INSERT INTO rounded VALUES (0.4)
INSERT INTO rounded VALUES (3)
TABLE rounded_amounts

-- Under the collation "C", only ASCII letters have cases.
CREATE TABLE collated_codes (code text COLLATE "C" CHECK (code ~* '^é[a-cà-å]'))
INSERT INTO collated_codes VALUES ('éB'), ('éá')
INSERT INTO collated_codes VALUES ('Éb')
INSERT INTO collated_codes VALUES ('éÁ')

-- References follow renames, and added columns capture no name.
CREATE TABLE crates (id int PRIMARY KEY, size box_size DEFAULT 'small' CHECK (size <> ALL ('{large}') AND to_jsonb(crates) ? 'id'))
CREATE TABLE lids (id int, color text)
INSERT INTO crates VALUES (1), (2)
INSERT INTO lids VALUES (1, 'red')
CREATE VIEW covered AS SELECT * FROM crates NATURAL FULL JOIN lids NATURAL JOIN (SELECT 1 AS one) constants
CREATE VIEW named_by_type AS SELECT box_size FROM (SELECT 'small'::box_size) sizes
CREATE VIEW index_count AS SELECT count(*) FROM (SELECT coalesce(indrelid::regclass) AS name FROM pg_index UNION SELECT 'lids') names WHERE name = ANY ('{crates,lids}'::regclass[])
CREATE VIEW type_names AS SELECT 'box_size[]'::regtype::text AS name
ALTER TABLE crates ADD color text DEFAULT 'blue', ADD one int
ALTER TABLE crates RENAME size TO volume
ALTER TABLE crates RENAME TO chests
ALTER TABLE lids RENAME TO crates
ALTER TYPE box_size RENAME TO chest_size
ALTER TYPE chest_size RENAME VALUE 'large' TO 'it''s, "big"'
ALTER TYPE chest_size RENAME VALUE 'small' TO 'large'
INSERT INTO chests VALUES (3) RETURNING *
INSERT INTO chests VALUES (4, 'it''s, "big"')
SELECT * FROM covered, named_by_type, index_count, type_names ORDER BY 1
SELECT column_default FROM information_schema.columns WHERE table_name = 'null_defaults' AND column_name = 'h'
