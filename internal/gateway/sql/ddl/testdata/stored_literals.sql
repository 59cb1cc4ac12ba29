-- A time literal keeps the value that it had in the session of its definition.
SET timezone = 'America/New_York'
CREATE TABLE timed (id int PRIMARY KEY, at timestamptz CHECK (at >= '2024-01-01'), expires timestamptz DEFAULT '2030-01-01',
	due date, CHECK (at <> ALL ('{2024-05-01, 2024-05-02 12:00}')), CHECK ('2024-06-01' BETWEEN at AND due),
	stamps timestamptz[] DEFAULT ARRAY['2030-01-01']::timestamptz[], created timestamp(3) DEFAULT 'now')
ALTER TABLE timed ADD CHECK (at NOT IN ('2024-03-01', '2024-03-02'))
ALTER TABLE timed ADD later timestamptz DEFAULT timestamptz '2031-01-01' + interval '1 hour'
CREATE VIEW timed_february AS SELECT id FROM timed WHERE at >= '2024-02-01'
CREATE VIEW timed_groups AS SELECT at >= '2024-02-01' AS is_late, count(*) FROM timed GROUP BY at >= '2024-02-01'
CREATE VIEW timed_subqueries AS SELECT id IN (SELECT id FROM timed WHERE at >= '2024-02-01') AS is_late, count(*) FROM timed
	GROUP BY id IN (SELECT id FROM timed WHERE at >= '2024-02-01')
CREATE VIEW timed_forms AS WITH bounds (at) AS (VALUES ('2024-01-01'), (NULL::timestamptz))
	SELECT at FROM bounds UNION SELECT '2024-01-02' UNION SELECT coalesce(NULL::timestamptz, '2024-01-03')
	UNION SELECT generate_series('2024-01-04'::timestamptz, '2024-01-04', '1 hour') UNION SELECT greatest('2024-01-05', min(at)) FROM bounds
	UNION SELECT lag(at, 5, '2024-01-06') OVER () FROM bounds UNION SELECT CASE WHEN at IS NULL THEN '2024-01-07' ELSE at END FROM bounds
CREATE VIEW timed_gap AS SELECT '2024-03-10 02:30' BETWEEN timestamptz '2024-03-10 07:30+00' AND timestamp '2024-03-10 02:30' AS is_inside
CREATE VIEW timed_clock AS SELECT 'now'::timestamptz AS defined, 'now'::text::timestamptz AS read
SET timezone = 'Asia/Tokyo'
INSERT INTO timed (id, at) VALUES (1, '2024-01-01 04:00+00')
INSERT INTO timed (id, at) VALUES (1, '2024-05-02 16:00+00')
INSERT INTO timed (id, at) VALUES (1, '2024-03-02 05:00+00')
INSERT INTO timed (id, at, due) VALUES (1, '2024-06-01 03:00+00', '2024-05-31')
INSERT INTO timed (id, at, due) VALUES (1, '2024-06-01 03:00+00', '2024-06-01')
INSERT INTO timed (id, at) VALUES (2, '2024-02-01 04:00+00') RETURNING expires, stamps, later
SELECT count(DISTINCT created) FROM timed
SELECT * FROM timed_february
SELECT * FROM timed_groups ORDER BY 1
SELECT * FROM timed_subqueries ORDER BY 1
SELECT * FROM timed_forms ORDER BY 1
SELECT * FROM timed_gap
SELECT defined < now(), read = now() FROM timed_clock

-- Only the literals that depend on the session change.
CREATE TABLE invoiced (number int, created timestamptz, issued date, note text)
CREATE UNIQUE INDEX ON invoiced (number) WHERE created >= '2024-01-01' AND issued >= '2024-01-01' AND note = '2024-01-01'
INSERT INTO invoiced VALUES (1, '2024-01-02', '2023-12-31', '2024-01-01'), (1, '2024-01-01', '2024-01-01', '2024-01-01')
INSERT INTO invoiced VALUES (1, '2024-01-01', '2024-01-01', '2024-01-01')

-- A change of type converts literals as it does rows.
CREATE TABLE retyped (a timestamptz CHECK (a >= '2024-01-01 00:00+00'), b timestamp CHECK (b >= '2024-01-01'), c date CHECK (c >= '2024-01-01 12:00'))
INSERT INTO retyped VALUES ('2024-01-01 00:00+00', '2024-01-01', '2024-01-01')
ALTER TABLE retyped ALTER a TYPE timestamp, ALTER b TYPE timestamptz, ALTER c TYPE timestamp
INSERT INTO retyped (a) VALUES ('2024-01-01 08:00')
INSERT INTO retyped (b) VALUES ('2023-12-31 23:00')
RESET timezone

-- Renaming a label changes the literals of that enum, and no others.
CREATE TYPE lead_state AS ENUM ('new', 'won')
CREATE TABLE leads (state lead_state DEFAULT 'new', source text CHECK (source <> 'new' OR state = ANY ('{new}')))
CREATE VIEW lead_counts AS SELECT state = 'new' AS is_new, source = 'new' AS is_direct, count(*) FROM leads GROUP BY state = 'new', source = 'new'
CREATE VIEW lead_totals AS SELECT sum(count) FROM lead_counts WHERE 'new'::lead_state < 'won'
CREATE VIEW lead_flags AS SELECT DISTINCT (SELECT state = 'new'::lead_state) FROM leads ORDER BY (SELECT state = 'new'::lead_state)
CREATE VIEW note_counts AS SELECT note = 'new' AS is_new, count(*) FROM invoiced GROUP BY note = 'new'
ALTER TYPE lead_state RENAME VALUE 'new' TO 'open'
INSERT INTO leads (source) VALUES ('new') RETURNING *
SELECT * FROM lead_counts, lead_totals, lead_flags, note_counts

-- Dropping an enum drops the constraints that name it.
CREATE TABLE labeled_leads (state lead_state, label text CHECK (label <> 'won'::lead_state::text))
DROP VIEW lead_flags, lead_totals, lead_counts; DROP TABLE leads
DROP TYPE lead_state CASCADE
INSERT INTO labeled_leads VALUES ('won')

-- A view depends on the index that it names.
CREATE TABLE watched (id int PRIMARY KEY, total int, code int UNIQUE, note int); CREATE INDEX watched_total ON watched (total); CREATE INDEX watched_note ON watched (note)
CREATE VIEW watched_first AS SELECT 'watched_total'::regclass::text AS name, 'watched_code_key'::regclass::text AS key
CREATE VIEW watched_second AS TABLE watched_first
DROP INDEX watched_total
ALTER TABLE watched DROP total
ALTER TABLE watched DROP CONSTRAINT watched_code_key
DROP TABLE watched
DROP INDEX watched_note; TRUNCATE watched; ALTER INDEX watched_total RENAME TO watched_sum
TABLE watched_second
DROP INDEX watched_sum CASCADE
SELECT count(*) FROM pg_views WHERE viewname LIKE 'watched%'
