CREATE TABLE makers (id bigint PRIMARY KEY, code text UNIQUE, rank int); CREATE INDEX ON makers (rank)
CREATE TABLE parts (id int PRIMARY KEY, maker_id int REFERENCES makers, spare_id bigint REFERENCES makers DEFERRABLE INITIALLY DEFERRED)
INSERT INTO makers VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 30)
-- Points, filters and scans see the earlier statements.
BEGIN; INSERT INTO makers VALUES (4, 'd', 40); UPDATE makers SET rank = rank + 1 WHERE id = 4; DELETE FROM makers WHERE id = 3
SELECT * FROM makers WHERE id IN (1, 3, 4) ORDER BY id
SELECT rank FROM makers WHERE code = 'd'
UPDATE makers SET rank = 0 WHERE id = 4 AND rank = 40
UPDATE makers SET code = repeat('x', 900) WHERE id = 1 RETURNING length(code)
SELECT md5(code) FROM makers WHERE id = 1
-- A scan after a savepoint prepares the writes before it, which ROLLBACK TO must keep.
SAVEPOINT before_scan; UPDATE makers SET rank = 5 WHERE id = 4
SELECT id, rank FROM makers WHERE rank < 100 ORDER BY rank
ROLLBACK TO before_scan
SELECT rank FROM makers WHERE id = 4
-- Errors come from their statements.
INSERT INTO makers VALUES (5, 'd', 0)
ROLLBACK TO before_scan
INSERT INTO makers VALUES (5, 'b', 0)
ROLLBACK TO before_scan
INSERT INTO parts VALUES (1, 3, NULL)
ROLLBACK TO before_scan
INSERT INTO parts VALUES (1, 2, NULL), (2, 9, NULL)
ROLLBACK TO before_scan
INSERT INTO parts VALUES (1, 4, 3), (2, 2, 2); INSERT INTO makers VALUES (3, 'a', 31)
-- A cursor sees the writes before it, and no later ones.
DECLARE ranks CURSOR FOR SELECT rank FROM makers WHERE id IN (3, 4) ORDER BY id
SAVEPOINT after_cursor; UPDATE makers SET rank = 0 WHERE id = 3; SELECT sum(rank) FROM makers; ROLLBACK TO after_cursor
UPDATE makers SET rank = 1 WHERE id = 4
FETCH ALL FROM ranks
COMMIT
SELECT id, left(code, 1), rank FROM makers WHERE rank < 100 ORDER BY rank
BEGIN; INSERT INTO parts VALUES (3, NULL, 1); DELETE FROM makers WHERE id = 1
COMMIT
-- A schema change sees the writes before it.
BEGIN; INSERT INTO parts VALUES (3, 2, NULL); CREATE UNIQUE INDEX ON parts (maker_id)
ROLLBACK
BEGIN; INSERT INTO parts VALUES (3, 2, NULL); SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT kept; TRUNCATE parts; ROLLBACK TO kept; COMMIT
SELECT * FROM parts ORDER BY id
