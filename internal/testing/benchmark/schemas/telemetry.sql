-- Sensor readings: composite keys, rows stored in the order in which they are read, and aggregates.
CREATE TABLE devices (site text, unit int, model text NOT NULL, installed_on date NOT NULL, PRIMARY KEY (site, unit));
CREATE TABLE readings (
    site text, unit int, recorded_at timestamp, temperature double precision NOT NULL, energy numeric(12, 3) NOT NULL, fault_code smallint,
    PRIMARY KEY (site, unit, recorded_at));
CREATE INDEX ON readings (fault_code, recorded_at);
INSERT INTO devices SELECT 'site-' || i / 20, i % 20, 'model-' || i % 7, date '2020-01-01' + i FROM generate_series(0, 999) i;
INSERT INTO readings SELECT 'site-' || d / 20, d % 20, timestamp '2026-01-01' + t * interval '10 minutes' + d * interval '1 millisecond',
    (d * 31 + t * 17) % 400 / 8.0, (d * 13 + t * 101) % 9973 / 7.0, CASE WHEN (d + t * 7) % 97 = 0 THEN (d + t) % 20 END
    FROM generate_series(0, 999) d, generate_series(0, 499) t;

-- latest readings: SELECT site, unit FROM devices
SELECT * FROM readings WHERE site = $1 AND unit = $2 ORDER BY recorded_at DESC LIMIT 100;

-- first and last time: SELECT site, unit FROM devices
SELECT min(recorded_at), max(recorded_at) FROM readings WHERE site = $1 AND unit = $2;

-- totals of a day: SELECT site, unit, timestamp '2026-01-01' + unit % 3 * interval '1 day' FROM devices
SELECT count(*), avg(temperature), sum(energy) FROM readings
WHERE site = $1 AND unit = $2 AND recorded_at >= $3 AND recorded_at < $3 + interval '1 day';

-- hourly maximum: SELECT site, unit FROM devices
SELECT date_trunc('hour', recorded_at), max(temperature) FROM readings WHERE site = $1 AND unit = $2 GROUP BY 1 ORDER BY 1;

-- latest of each device: SELECT site FROM devices
SELECT d.unit, d.model, r.recorded_at, r.temperature FROM devices d LEFT JOIN LATERAL
(SELECT * FROM readings r WHERE r.site = d.site AND r.unit = d.unit ORDER BY recorded_at DESC LIMIT 1) r ON true
WHERE d.site = $1 ORDER BY d.unit;

-- recent faults: SELECT i FROM generate_series(0, 19) i
SELECT r.site, r.unit, r.recorded_at, r.temperature, d.model FROM readings r JOIN devices d USING (site, unit)
WHERE r.fault_code = $1 ORDER BY r.recorded_at DESC LIMIT 30;

-- hottest of a site: SELECT site, 49 + i / 100.0 FROM (SELECT DISTINCT site FROM devices) d, generate_series(0, 9) i
SELECT unit, recorded_at, temperature FROM readings WHERE site = $1 AND temperature > $2 ORDER BY temperature DESC, recorded_at LIMIT 10;

-- energy of a site: SELECT DISTINCT site FROM devices
SELECT unit, count(*), sum(energy) FROM readings WHERE site = $1 GROUP BY unit ORDER BY unit;

-- count of all rows: SELECT
SELECT count(*) FROM readings;
