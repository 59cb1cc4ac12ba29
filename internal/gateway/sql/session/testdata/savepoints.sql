CREATE TABLE parcels (id int PRIMARY KEY, code text UNIQUE, weight int); CREATE INDEX ON parcels (weight)
INSERT INTO parcels VALUES (1, 'a', 10), (2, 'b', 20)
SAVEPOINT outside
RELEASE outside
SELECT 1; ROLLBACK TO outside
-- Inserts, updates and deletions are undone in every index.
BEGIN; SAVEPOINT start
INSERT INTO parcels VALUES (3, 'c', 30); DELETE FROM parcels WHERE id = 3; INSERT INTO parcels VALUES (3, 'd', 40)
DELETE FROM parcels WHERE id = 1; UPDATE parcels SET code = 'a' WHERE id = 2
SAVEPOINT middle
UPDATE parcels SET id = id + 10, code = code || 'x', weight = 0; INSERT INTO parcels VALUES (1, 'b', 5)
ROLLBACK TO middle
SELECT * FROM parcels ORDER BY id
SELECT id FROM parcels WHERE code = 'a'; SELECT id FROM parcels WHERE code = 'b'; SELECT id FROM parcels WHERE weight >= 0 ORDER BY weight
-- A savepoint can be used again, and ends a failure.
INSERT INTO parcels VALUES (4, 'e', 50), (5, 'd', 60)
SELECT 1
SAVEPOINT refused
RELEASE middle
ROLLBACK TO missing
ROLLBACK TO SAVEPOINT middle
INSERT INTO parcels VALUES (4, 'e', 50)
COPY parcels FROM STDIN
	6	f	70
	x	g	80
ROLLBACK TO middle; SELECT id FROM parcels ORDER BY id
ROLLBACK TO start; SELECT * FROM parcels ORDER BY id
ROLLBACK TO middle
ROLLBACK TO start; INSERT INTO parcels VALUES (3, 'c', 30)
-- A name refers to its newest savepoint.
SAVEPOINT same; DELETE FROM parcels WHERE id = 1; SAVEPOINT same; DELETE FROM parcels WHERE id = 2; SAVEPOINT nested
ROLLBACK TO same; SELECT id FROM parcels ORDER BY id
RELEASE same; SELECT id FROM parcels ORDER BY id
ROLLBACK TO same; RELEASE start; COMMIT
SELECT * FROM parcels ORDER BY id
BEGIN; ROLLBACK TO same
ROLLBACK
BEGIN; DELETE FROM parcels; SAVEPOINT failed; SELECT 1 / 0
COMMIT
SELECT count(*) FROM parcels
-- Settings are restored.
BEGIN; SET app.level = 'one'; SAVEPOINT a; SET app.level = 'two'; SET LOCAL TimeZone = 'Asia/Tokyo'; SET TRANSACTION READ ONLY
ROLLBACK TO a; SHOW app.level; SHOW TimeZone; UPDATE parcels SET weight = 11 WHERE id = 1; COMMIT; SHOW app.level
-- Cursors from before a savepoint keep their position, later ones are closed, and a failed one stays failed.
BEGIN; DECLARE early CURSOR FOR SELECT id FROM parcels ORDER BY id; DECLARE failing CURSOR FOR SELECT 6 / (2 - n) FROM generate_series(1, 3) n
SAVEPOINT a; FETCH early; DECLARE late CURSOR FOR SELECT 1; FETCH failing
FETCH failing
ROLLBACK TO a; FETCH early
FETCH late
ROLLBACK TO a; FETCH failing
ROLLBACK TO a; DELETE FROM parcels; ROLLBACK TO a; FETCH ALL early; COMMIT
-- Schema changes are undone.
BEGIN; SAVEPOINT a; CREATE TABLE undone (id int); INSERT INTO undone VALUES (1); TRUNCATE parcels; ROLLBACK TO a; SELECT count(*) FROM parcels
SELECT * FROM undone
ROLLBACK TO a; CREATE TABLE kept (id serial PRIMARY KEY, size int); SAVEPOINT b; INSERT INTO kept (size) VALUES (1), (1); SAVEPOINT c
CREATE UNIQUE INDEX ON kept (size)
ROLLBACK TO c; ALTER TABLE kept ADD COLUMN extra int DEFAULT 7; TRUNCATE kept RESTART IDENTITY; DROP TABLE parcels
ROLLBACK TO c; DROP TABLE kept; CREATE TABLE kept (other text); INSERT INTO kept VALUES ('x')
ROLLBACK TO c; INSERT INTO kept (size) VALUES (1); COMMIT
INSERT INTO kept (size) VALUES (2); SELECT * FROM kept ORDER BY id; SELECT * FROM parcels ORDER BY id
SELECT indexname FROM pg_indexes WHERE tablename IN ('kept', 'undone')
