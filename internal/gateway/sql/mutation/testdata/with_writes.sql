CREATE TABLE purchases (id serial PRIMARY KEY, code text UNIQUE, total int CHECK (total >= 0)); CREATE INDEX ON purchases (total)
CREATE TABLE purchase_lines (purchase_id int REFERENCES purchases, number int, PRIMARY KEY (purchase_id, number))
CREATE TABLE purchase_notes (purchase_id int REFERENCES purchases ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE old_purchases (LIKE purchases INCLUDING INDEXES); CREATE TABLE old_lines (LIKE purchase_lines, FOREIGN KEY (purchase_id) REFERENCES old_purchases ON UPDATE CASCADE)

-- Foreign keys are checked after all parts, and no part sees the writes of another.
WITH added AS (INSERT INTO purchases (code, total) SELECT 'c' || n, n FROM generate_series(1, 9) n RETURNING id),
	notes AS (INSERT INTO purchase_notes TABLE added)
	INSERT INTO purchase_lines SELECT id, n FROM added, generate_series(1, 2) n WHERE id < 5 RETURNING (SELECT count(*) FROM purchases)
WITH parent AS (INSERT INTO purchases VALUES (20)) INSERT INTO purchase_lines VALUES (20, 1)
WITH moved AS (DELETE FROM purchases WHERE id <= 2 RETURNING *) INSERT INTO old_purchases TABLE moved
WITH moved AS (DELETE FROM purchases WHERE id <= 2 RETURNING *), lines AS (DELETE FROM purchase_lines WHERE purchase_id IN (SELECT id FROM moved) RETURNING *),
	kept AS (INSERT INTO old_lines TABLE lines) INSERT INTO old_purchases TABLE moved
WITH gone AS (DELETE FROM purchases WHERE id = 9) INSERT INTO purchase_lines VALUES (9, 1)
WITH a AS (UPDATE purchases SET id = 19 WHERE id = 9) UPDATE old_purchases SET id = id + 10
WITH changed (key) AS (UPDATE purchases SET total = total * 10 WHERE id < 6 RETURNING id, old.total AS before, total, 'purchases'::regclass AS source)
	SELECT key, before, changed.total, p.total, source = 'purchases'::regclass, (SELECT sum(total) FROM changed c WHERE c.key < p.id) FROM changed JOIN purchases p ON id = key ORDER BY 1
WITH changed AS (UPDATE purchases SET total = total + 1 RETURNING id) SELECT FROM changed LIMIT 0
WITH failing AS (UPDATE purchases SET total = -1) DELETE FROM purchase_notes

-- Two parts meet at one row.
WITH first AS (UPDATE purchases SET total = 100 WHERE id IN (5, 6) RETURNING id) DELETE FROM purchases WHERE id IN (SELECT id + 1 FROM first ORDER BY 1) RETURNING id
WITH last AS (UPDATE purchases SET total = 1 WHERE id <= 5), second AS (UPDATE purchases SET total = 2 WHERE id <= 4) UPDATE purchases SET total = 3 WHERE id = 3
WITH gone AS (DELETE FROM old_lines RETURNING *) INSERT INTO old_lines SELECT purchase_id, -number FROM gone
WITH gone AS (DELETE FROM purchases WHERE id = 3 RETURNING *) INSERT INTO purchases SELECT id, code, total + 30 FROM gone
WITH gone AS (DELETE FROM purchases WHERE id = 8) INSERT INTO purchases VALUES (8)
WITH added AS (INSERT INTO purchases VALUES (8, 'new', 0) RETURNING id) UPDATE purchases SET total = 80 WHERE id IN (TABLE added)
WITH added AS (INSERT INTO purchases VALUES (30, 'x') RETURNING id) INSERT INTO purchases SELECT id + n, chr(119 + n) FROM added, generate_series(0, 2) n ON CONFLICT DO NOTHING RETURNING id
WITH changed AS (UPDATE purchases SET total = 0 WHERE id = 30 RETURNING id) INSERT INTO purchases TABLE changed ON CONFLICT (id) DO UPDATE SET total = 1
WITH gone AS (DELETE FROM purchase_lines WHERE purchase_id = 4 AND number = 1) INSERT INTO purchase_lines VALUES (4, 2), (4, 3) ON CONFLICT DO NOTHING

-- A query that several parts read is evaluated once.
CREATE SEQUENCE purchase_numbers START 40
WITH number AS (SELECT nextval('purchase_numbers') AS id), parent AS (INSERT INTO purchases TABLE number) INSERT INTO purchase_lines SELECT id, 1 FROM number RETURNING *
WITH job AS (SELECT id FROM purchases ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED), taken AS (UPDATE purchases p SET code = 'taken' FROM job WHERE p.id = job.id RETURNING code)
	SELECT * FROM job, taken
WITH RECURSIVE numbers (n) AS (SELECT 50 UNION ALL SELECT n + 1 FROM numbers), added AS (INSERT INTO purchases (TABLE numbers LIMIT 2) RETURNING id) SELECT sum(id) FROM added
PREPARE add_purchase AS WITH added AS (INSERT INTO purchases VALUES ($1, $2) RETURNING id) INSERT INTO purchase_lines SELECT id, $1 FROM added
EXECUTE add_purchase(60, 'p'); EXECUTE add_purchase(61, 'q')
DO $$ DECLARE n int := 61; BEGIN WITH gone AS (DELETE FROM purchase_lines WHERE number = n RETURNING 1) SELECT count(*) INTO n FROM gone; ASSERT n = 1; END $$
COPY (WITH gone AS (DELETE FROM purchases WHERE id = 61 RETURNING code) TABLE gone) TO STDOUT

WITH gone AS (DELETE FROM purchase_notes) TABLE gone
SELECT * FROM (WITH gone AS (DELETE FROM purchase_notes RETURNING *) TABLE gone) s
WITH a AS (WITH b AS (DELETE FROM purchase_notes) DELETE FROM old_lines) SELECT 1
WITH RECURSIVE gone AS (DELETE FROM purchase_notes USING gone RETURNING 1) SELECT 1
WITH unused AS (SELECT missing), gone AS (DELETE FROM purchase_notes) SELECT 1
CREATE VIEW refused AS WITH gone AS (DELETE FROM purchase_notes) SELECT 1
BEGIN; DECLARE refused CURSOR FOR WITH gone AS (DELETE FROM purchase_notes) SELECT 1
ROLLBACK; BEGIN READ ONLY; WITH gone AS (DELETE FROM purchase_notes) SELECT 1
ROLLBACK; BEGIN; SAVEPOINT a; WITH a AS (DELETE FROM purchase_lines), b AS (DELETE FROM purchases) SELECT count(*) FROM purchase_notes; TABLE purchase_notes; ROLLBACK TO a; COMMIT
CREATE ROLE archiver; GRANT SELECT ON purchase_notes TO archiver
SET ROLE archiver; WITH gone AS (DELETE FROM purchase_notes RETURNING *) TABLE gone
TABLE purchases ORDER BY id; SELECT id FROM purchases WHERE total >= 0 ORDER BY total, id
TABLE purchase_lines ORDER BY 1, 2; TABLE purchase_notes ORDER BY 1; TABLE old_lines ORDER BY 1, 2
CREATE TABLE tagged (id int PRIMARY KEY, tags int[]); CREATE INDEX ON tagged USING gin (tags); INSERT INTO tagged VALUES (1, '{1}'), (2, '{2}')
WITH first AS (UPDATE tagged SET tags = '{3}') UPDATE tagged SET tags = '{4}' WHERE id = 2; SELECT * FROM tagged WHERE tags && '{3,4}' ORDER BY id
