-- Expressions that the stores evaluate in filters, groupings and top N. A failure must reach the client only if the gateway would meet it.
CREATE TABLE meterings (id int PRIMARY KEY, taken_at timestamptz, amount numeric(8, 2), divisor int, label varchar(8), ratio float8);
INSERT INTO meterings SELECT i, timestamptz '2024-03-08 00:00Z' + i * interval '17 min', i * i % 997 / 7.0, nullif(i % 5, 4), (ARRAY['Ab', 'ab', 'É', NULL])[1 + i % 4], nullif(i % 9, 0) / 4.0 FROM generate_series(1, 600) i;
SELECT date_trunc('day', taken_at), count(*), sum(amount * divisor), min(-id), avg(id + 1) FROM meterings GROUP BY 1 ORDER BY 1;
SELECT lower(label), extract(dow FROM taken_at), max(abs(amount - 50)) FILTER (WHERE id % 3 = 0) FROM meterings GROUP BY 1, 2 ORDER BY 1, 2;
SELECT sum(CASE WHEN divisor > 0 THEN id / divisor ELSE 0 END), count(coalesce(divisor, nullif(id % 2, 0))), count(DISTINCT id % 7) FROM meterings;
SELECT sum(id / divisor) FROM meterings;
SELECT count(*) FROM meterings GROUP BY 100 / (id - 300);
SELECT sum(id * 4000000) FROM meterings;
SELECT count(*) FROM meterings WHERE divisor <> 0 AND id / divisor > 100;
SELECT count(*) FROM meterings WHERE 100 / (id - 300) > 0;
SELECT id FROM meterings WHERE upper(label) = 'É' AND label ~* '^é' AND length(label) + id < 30 ORDER BY id;
SELECT count(*) FROM meterings WHERE lower(label COLLATE "C") = 'É';
SELECT id FROM meterings ORDER BY amount DESC, id LIMIT 5;
SELECT id FROM meterings ORDER BY ratio NULLS FIRST, label DESC NULLS LAST, -id LIMIT $1 OFFSET $2; -- parameters: 4|20
SELECT id FROM meterings WHERE id < 9 ORDER BY amount, id LIMIT $1; -- parameters: NULL
SELECT id FROM meterings ORDER BY 100 / (id - 300), id LIMIT 3;
SET TimeZone = 'America/New_York';
SELECT taken_at::date, count(*), max(taken_at + interval '1 day') FROM meterings GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM meterings WHERE extract(hour FROM taken_at) = 2;
SELECT id FROM meterings ORDER BY extract(hour FROM taken_at), id LIMIT 5;
RESET TimeZone;
DROP TABLE meterings;
