CREATE TABLE migrations (version int PRIMARY KEY)
BEGIN
CREATE TABLE notes (id serial PRIMARY KEY, body text)
INSERT INTO notes (body) VALUES ('a'), ('b')
CREATE UNIQUE INDEX notes_by_body ON notes (body)
SELECT id FROM notes WHERE body = 'b'
INSERT INTO migrations VALUES (1)
ROLLBACK
SELECT * FROM notes
SELECT * FROM migrations
BEGIN; CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE INDEX notes_by_body ON notes (body)
INSERT INTO notes VALUES (1, 'a'), (2, 'b'); ALTER TABLE notes ADD COLUMN rank int DEFAULT 5; INSERT INTO migrations VALUES (1); COMMIT
SELECT * FROM notes WHERE body >= 'a' ORDER BY body
-- An error in a query string undoes its earlier schema changes.
DROP TABLE notes; CREATE TABLE other (id int); INSERT INTO migrations VALUES (1)
SELECT count(*) FROM notes
SELECT * FROM other
BEGIN; TRUNCATE notes; INSERT INTO notes VALUES (1, 'new'); SELECT * FROM notes; ROLLBACK
SELECT * FROM notes ORDER BY id
BEGIN; CREATE UNIQUE INDEX notes_unique ON notes (body); CREATE INDEX notes_by_rank ON notes (rank); ROLLBACK
INSERT INTO notes VALUES (3, 'a')
BEGIN; CREATE INDEX notes_by_rank ON notes (rank); CREATE INDEX notes_both ON notes (rank, body); DROP INDEX notes_both; ANALYZE notes; COMMIT
SELECT id FROM notes WHERE rank = 5 ORDER BY id
SELECT indexname FROM pg_indexes WHERE tablename = 'notes' ORDER BY 1
BEGIN; INSERT INTO notes VALUES (4, 'd'); DROP TABLE notes; CREATE TABLE notes (name text PRIMARY KEY); INSERT INTO notes VALUES ('x'); COMMIT
SELECT * FROM notes
BEGIN; CREATE TABLE temporary_one (id int); INSERT INTO temporary_one VALUES (1); DROP TABLE temporary_one; COMMIT
BEGIN; INSERT INTO notes VALUES ('y'); ALTER TABLE notes ADD COLUMN n int; UPDATE notes SET n = 1 WHERE name = 'x'; COMMIT
SELECT * FROM notes ORDER BY name
-- A migration changes, fills and constrains a table that has rows.
BEGIN; ALTER TABLE notes ADD COLUMN code int UNIQUE CHECK (code > 0); UPDATE notes SET code = ascii(name)
CREATE INDEX ON notes (n, code); INSERT INTO notes VALUES ('z', 1, 7); DELETE FROM notes WHERE name = 'x'
ALTER TABLE notes ALTER COLUMN code SET NOT NULL; SELECT code FROM notes WHERE n = 1; COMMIT
SELECT name FROM notes WHERE code > 0 ORDER BY code
INSERT INTO notes VALUES ('a', 1, 7)
INSERT INTO notes VALUES ('a', 1, 0)
INSERT INTO notes VALUES ('a', 1, NULL)
ALTER TABLE notes ALTER COLUMN n SET NOT NULL
ALTER TABLE notes ALTER COLUMN name DROP NOT NULL
ALTER TABLE notes ADD CHECK (code < 100)
ALTER TABLE notes ADD COLUMN same int DEFAULT 1 UNIQUE
ALTER TABLE notes ADD CONSTRAINT small CHECK (code < 200), ALTER COLUMN code DROP NOT NULL
UPDATE notes SET code = 200 WHERE name = 'z'
UPDATE notes SET code = NULL
DELETE FROM notes
ALTER TABLE notes ADD COLUMN required int NOT NULL
BEGIN; CREATE INDEX CONCURRENTLY ON notes (required)
ROLLBACK
CREATE INDEX CONCURRENTLY ON notes (required)

-- The last of several statements is in a block.
CREATE TABLE locked_last (id int)
SET lock_timeout = '1min'; LOCK TABLE locked_last
LOCK TABLE locked_last
RESET lock_timeout; DROP TABLE locked_last
