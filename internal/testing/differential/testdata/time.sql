CREATE TABLE openings (id int, opens time PRIMARY KEY, closes time(1) DEFAULT '17:00' CHECK (closes <> '03:00'), breaks time[], noted timestamp);
INSERT INTO openings SELECT n, time '00:00' + n * interval '7 min 1.25 s', make_time(n % 24, 30, n / 7.0), ARRAY[time '12:00' - n * interval '1 h'], timestamp '1999-12-30' + n * interval '53 min' FROM generate_series(0, 150) n;
INSERT INTO openings (opens) VALUES ($1) RETURNING *; -- parameters: 24:00
INSERT INTO openings (opens, closes) VALUES (timestamp '2024-01-01 23:58', interval '27 h');
CREATE INDEX ON openings (closes DESC);
CREATE INDEX ON openings ((noted::time), (closes - opens));
CREATE INDEX ON openings ((noted::timestamptz::time));
SELECT * FROM openings WHERE opens BETWEEN $1 AND '10:00' ORDER BY opens DESC; -- parameters: 8:00 am
SELECT id, closes FROM openings WHERE closes > '21:30:10.05' OR closes IN ('00:30', '01:30:00.1') ORDER BY closes DESC, id;
SELECT id FROM openings WHERE noted::time < '03:00' AND opens + '1 hour' > closes;
SELECT id FROM openings WHERE '11:00' = ANY (breaks) AND extract(hour FROM opens) < 9;
SELECT id % 3, min(opens), max(closes), sum(opens), avg(closes), count(DISTINCT breaks) FROM openings GROUP BY 1;
SELECT a.id, b.id FROM openings a JOIN openings b ON a.noted::time = b.breaks[1];
SELECT localtime = now()::time, localtime(0) = 'now'::time(0), 'now'::text::time = localtimestamp::time;
ALTER TABLE openings ALTER closes TYPE time(0), ADD cleaned time DEFAULT '6:00';
ALTER TABLE openings ALTER noted TYPE time;
CREATE VIEW long_openings AS SELECT id, closes::time(3), noted, cleaned FROM openings WHERE closes > time '12:00';
SELECT * FROM long_openings;
SELECT column_name::text, data_type::text, datetime_precision::int, column_default::text FROM information_schema.columns WHERE table_name = 'openings';
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'long_openings'::regclass AND attnum > 0;
SELECT current_time; -- unsupported
SELECT opens AT TIME ZONE 'UTC' FROM openings; -- unsupported
SELECT opens::timetz FROM openings; -- unsupported
SELECT opens < interval '1 h' FROM openings; -- unsupported
SELECT to_char(opens, 'HH24') FROM openings; -- unsupported
SELECT count(*) OVER (ORDER BY opens RANGE '1 hour' PRECEDING) FROM openings; -- unsupported
SELECT timestamp '2024-01-01' AT TIME ZONE INTERVAL '2 hours'; -- unsupported
SELECT now() AT LOCAL; -- unsupported
DROP TABLE openings CASCADE;
