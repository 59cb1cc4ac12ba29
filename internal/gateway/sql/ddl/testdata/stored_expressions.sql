CREATE TABLE flags (active bool, paid bool, shipped bool, CHECK (active IS NOT DISTINCT FROM (paid OR shipped)))
INSERT INTO flags VALUES (false, false, true)
INSERT INTO flags VALUES (true, false, true)
ALTER TABLE flags ADD CHECK ((NOT paid) IS NOT NULL)
INSERT INTO flags VALUES (true, true, true)
INSERT INTO flags VALUES (true, NULL, true)
CREATE TABLE defaults (id int, a bool DEFAULT (false IS NOT DISTINCT FROM (false OR true)), b bool DEFAULT ((true OR false) IN (false)))
ALTER TABLE defaults ADD c bool DEFAULT ((true OR true) IS FALSE)
INSERT INTO defaults (id) VALUES (1) RETURNING *

-- A comparison of rows converts a time zone only within a pair of fields.
CREATE TABLE dated_rows (id int, day date, created_at timestamptz)
CREATE UNIQUE INDEX ON dated_rows (id) WHERE (day, created_at) <= ('2024-01-02', '2024-01-02 12:00+00')
CREATE INDEX ON dated_rows (id) WHERE (id, day) <= (1, created_at)
INSERT INTO dated_rows VALUES (1, '2024-01-02', '2024-01-02 11:00+00'), (1, '2024-01-02', '2024-01-02 13:00+00')
INSERT INTO dated_rows VALUES (1, '2024-01-01', '2024-01-02 13:00+00')
DROP TABLE dated_rows
