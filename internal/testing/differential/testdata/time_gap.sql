-- Local times that a time zone skips equal the same instants as later ones. PostgreSQL's own index scans miss
-- them, so it is kept from using its indexes: the tables are small, and are analyzed.
CREATE TABLE door_events (id int PRIMARY KEY, door int NOT NULL, local_time timestamp, copy timestamp, day date);
INSERT INTO door_events SELECT i, i % 2, t, t, date '2011-12-27' + i % 7 FROM generate_series(0, 15) i, LATERAL (SELECT timestamp '2024-03-10 01:00' + i * interval '15 min') s(t);
CREATE UNIQUE INDEX ON door_events (local_time);
CREATE INDEX ON door_events (door, copy DESC);
CREATE INDEX ON door_events (day);
ANALYZE door_events;
SET TimeZone = 'America/New_York';
SELECT id FROM door_events WHERE local_time >= timestamptz '2024-03-10 07:00Z' AND local_time < timestamptz '2024-03-10 08:00Z' ORDER BY local_time;
SELECT id FROM door_events WHERE local_time > timestamptz '2024-03-10 07:15Z' AND local_time <= timestamptz '2024-03-10 07:30Z' ORDER BY local_time DESC;
SELECT id FROM door_events WHERE local_time >= timestamptz '2024-03-10 07:30Z' ORDER BY id;
SELECT id FROM door_events WHERE local_time < timestamptz '2024-03-10 07:30Z' ORDER BY id;
SELECT id FROM door_events WHERE local_time = timestamptz '2024-03-10 07:30Z' ORDER BY id DESC;
SELECT id FROM door_events WHERE local_time = ANY ('{2024-03-10 07:30Z, 2024-03-10 06:30Z, 2024-03-10 07:00Z}'::timestamptz[]) ORDER BY local_time;
SELECT id FROM door_events WHERE door IN (0, 1) AND copy > timestamptz '2024-03-10 07:15Z' AND copy <= timestamptz '2024-03-10 07:45Z' ORDER BY copy;
SELECT id FROM door_events WHERE door = 0 AND (copy, id) > (timestamptz '2024-03-10 07:30Z', 3) ORDER BY id;
SELECT id FROM door_events WHERE (local_time, id) < (timestamptz '2024-03-10 07:30Z', 8) ORDER BY id;
SELECT v.n, e.id FROM (VALUES (1, timestamptz '2024-03-10 07:45Z'), (2, '2024-03-10 08:00Z')) v(n, t) JOIN door_events e ON (e.local_time = v.t) IS TRUE ORDER BY 1, 2;
SET TimeZone = 'Pacific/Apia';
SELECT id FROM door_events WHERE day = timestamptz '2011-12-30 10:00Z' ORDER BY id;
SELECT id FROM door_events WHERE day >= timestamptz '2011-12-30 10:00Z' ORDER BY id;
SELECT id FROM door_events WHERE day > timestamptz '2011-12-30 10:00Z' ORDER BY id;
SELECT id FROM door_events WHERE day < timestamptz '2011-12-30 10:00Z' ORDER BY id;
SELECT id FROM door_events WHERE day <= timestamptz '2011-12-30 10:00Z' ORDER BY id;
RESET TimeZone;
DROP TABLE door_events;
