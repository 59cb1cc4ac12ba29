CREATE SCHEMA audit
CREATE SCHEMA audit
CREATE SCHEMA IF NOT EXISTS audit
CREATE SCHEMA IF NOT EXISTS public
CREATE SCHEMA pg_mine
CREATE TABLE missing.events (id int)
CREATE TABLE audit.events (id serial PRIMARY KEY, note text UNIQUE)
CREATE TABLE events (id int PRIMARY KEY, audit_id int REFERENCES audit.events ON DELETE CASCADE)
INSERT INTO audit.events (note) VALUES ('a'), ('b') RETURNING audit.events.id
INSERT INTO events VALUES (10, 1), (20, 2)
INSERT INTO events VALUES (30, 10)
CREATE INDEX by_id ON audit.events (id DESC)
CREATE INDEX by_id ON events (id DESC)

-- A cached or prepared plan follows the search path.
PREPARE list_events AS SELECT id FROM events ORDER BY id
EXECUTE list_events
SELECT max(id) FROM events
SET search_path = "No Schema", audit, public
SHOW search_path
SELECT current_schema, current_schemas(true)
EXECUTE list_events
SELECT max(id) FROM events
DELETE FROM events WHERE id = 1
SELECT * FROM public.events
DROP INDEX by_id
DROP INDEX audit.by_id
CREATE TABLE placed (id int)
SELECT * FROM audit.placed
SET search_path = ''
SELECT current_schema
SELECT * FROM events
CREATE TABLE nowhere (id int)
RESET search_path
SELECT * FROM placed

ALTER TABLE audit.placed SET SCHEMA public
SELECT * FROM placed
ALTER TABLE audit.events SET SCHEMA public
ALTER TABLE placed SET SCHEMA missing
ALTER SCHEMA audit RENAME TO history
INSERT INTO events VALUES (30, 1)
INSERT INTO events VALUES (30, 2)
SELECT * FROM history.events

BEGIN
CREATE SCHEMA draft
SAVEPOINT before_drop
DROP SCHEMA draft
ROLLBACK TO before_drop
CREATE TABLE draft.notes (id int)
INSERT INTO draft.notes VALUES (1)
ROLLBACK
SELECT * FROM draft.notes

DROP SCHEMA history
DROP SCHEMA missing
DROP SCHEMA IF EXISTS missing
DROP TABLE events, placed
DROP SCHEMA history CASCADE
SELECT * FROM history.events

-- The name of an index must be free in its own schema only.
CREATE SCHEMA renaming; CREATE SCHEMA IF NOT EXISTS public; CREATE TABLE public.taken_name (id int); CREATE TABLE renaming.first (id int PRIMARY KEY)
ALTER INDEX renaming.first_pkey RENAME TO taken_name
ALTER TABLE renaming.first RENAME CONSTRAINT taken_name TO first
