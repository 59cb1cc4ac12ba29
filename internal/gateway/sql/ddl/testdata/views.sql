CREATE TABLE buyers (id int PRIMARY KEY, name text, note text)
CREATE TABLE purchases (id int PRIMARY KEY, buyer_id int, total numeric(8, 2))
INSERT INTO buyers VALUES (1, 'a', 'x'), (2, 'b', 'y'), (3, 'c', 'z')
INSERT INTO purchases VALUES (1, 1, 5), (2, 1, 7.5), (3, 2, 1)
CREATE VIEW large AS SELECT * FROM purchases WHERE (total - 1) * 2 > 3
CREATE VIEW large AS SELECT 1
CREATE VIEW totals (buyer, amount) AS SELECT name, sum(total) FROM buyers b LEFT JOIN large ON buyer_id = b.id GROUP BY b.id
CREATE VIEW broken AS SELECT id, id FROM buyers
CREATE VIEW broken (a, b) AS SELECT id FROM buyers
CREATE VIEW broken AS SELECT missing FROM buyers
CREATE VIEW broken AS SELECT $1
SELECT * FROM totals ORDER BY 1
SELECT public.large.id FROM large WHERE id > 1
WITH purchases AS (SELECT 1) SELECT count(*) FROM large
COPY (SELECT * FROM large ORDER BY id) TO STDOUT
SELECT table_name, column_name, data_type, numeric_scale FROM information_schema.columns WHERE table_name IN ('large', 'totals') ORDER BY 1, ordinal_position
SELECT table_name, table_type FROM information_schema.tables WHERE table_name IN ('large', 'buyers') ORDER BY 1

-- A view keeps its meaning when its tables change.
ALTER TABLE purchases ADD name text
ALTER TABLE purchases RENAME total TO price
ALTER TABLE purchases RENAME TO sales
CREATE TABLE purchases (id int)
SELECT * FROM large ORDER BY id
SELECT * FROM totals ORDER BY 1
DROP TABLE purchases
ALTER TABLE sales ALTER price TYPE text
ALTER TABLE sales DROP price
ALTER TABLE buyers DROP note
DROP TABLE sales
DROP VIEW large
DROP TABLE large
DROP VIEW sales
CREATE OR REPLACE VIEW large AS SELECT id FROM sales
CREATE OR REPLACE VIEW large AS SELECT id, buyer_id, price AS total, name FROM sales WHERE price > 6
SELECT * FROM totals ORDER BY 1
BEGIN
ALTER VIEW large RENAME TO larger
SELECT id FROM larger
DROP VIEW totals
ROLLBACK

COMMENT ON TABLE buyers IS 'it''s a table'
COMMENT ON COLUMN buyers.name IS 'a column'
COMMENT ON COLUMN buyers.missing IS 'a column'
COMMENT ON COLUMN public.large.total IS 'of a view'
COMMENT ON VIEW large IS 'a view'
COMMENT ON VIEW buyers IS 'a view'
COMMENT ON INDEX buyers_pkey IS 'an index'
SELECT relname, objsubid, description FROM pg_description JOIN pg_class ON oid = objoid WHERE relnamespace = 'public'::regnamespace ORDER BY 1, 2
COMMENT ON TABLE buyers IS NULL
SELECT obj_description('buyers'::regclass, 'pg_class'), obj_description('large'::regclass), col_description('buyers'::regclass, 2)

ALTER TABLE buyers DROP name CASCADE
SELECT * FROM totals
DROP VIEW IF EXISTS totals
DROP TABLE sales, buyers CASCADE
SELECT * FROM large

-- Column aliases keep their columns, and a whole row has the table's current ones.
CREATE TABLE changing (a int, b int, c int)
CREATE TABLE documented (name text, CHECK (to_jsonb(documented) IS NOT NULL))
INSERT INTO changing VALUES (1, 2, 3); INSERT INTO documented VALUES ('x')
CREATE VIEW changing_second AS SELECT second, c FROM changing AS n (first, second)
CREATE VIEW changing_join AS SELECT y FROM (changing CROSS JOIN (SELECT 1) AS s) AS j (x, y)
CREATE VIEW documents AS SELECT to_json(documented)::text AS plain, (SELECT to_json(d)::text FROM documented AS d (label)) AS aliased FROM documented
ALTER TABLE changing DROP a
ALTER TABLE documented ADD price int; ALTER TABLE documented RENAME name TO title; ALTER TABLE documented RENAME TO described
SELECT * FROM changing_second, changing_join, documents
INSERT INTO described VALUES ('y', 1)

-- A view that groups by a primary key needs it.
CREATE TABLE keyed (id int PRIMARY KEY, name text)
CREATE VIEW keyed_ids AS SELECT id FROM keyed GROUP BY id
CREATE VIEW keyed_names AS SELECT id, name FROM keyed GROUP BY id
CREATE VIEW keyed_count AS SELECT count(*) FROM keyed_names
ALTER TABLE keyed DROP CONSTRAINT keyed_pkey
ALTER TABLE keyed DROP CONSTRAINT keyed_pkey CASCADE
SELECT * FROM keyed_ids
SELECT * FROM keyed_count
