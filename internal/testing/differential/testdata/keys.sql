-- Keys that several clauses repeat, grouping sets, guards, frames, and the order of an INSERT's expressions.
CREATE TABLE ks_items (id int PRIMARY KEY, size int, code varchar(5), level real);
INSERT INTO ks_items VALUES (1, 1, 'a', 0.1), (2, NULL, 'a', 0.2), (5, 3, 'b', 0.3), (6, 7, NULL, 0.4), (7, 0, 'c', 0.5);

SELECT EXISTS (SELECT FROM ks_items other WHERE other.id = i.size), count(*) FROM ks_items i GROUP BY EXISTS (SELECT FROM ks_items other WHERE other.id = i.size) ORDER BY 1;
SELECT (SELECT code FROM ks_items WHERE id = i.size), count(*) FROM ks_items i GROUP BY 1 HAVING (SELECT code FROM ks_items WHERE id = i.size) > 'a' ORDER BY 1;
SELECT (SELECT code FROM ks_items WHERE id = i.size), (SELECT code FROM ks_items WHERE id = i.size) FROM ks_items i GROUP BY ROLLUP ((SELECT code FROM ks_items WHERE id = i.size)) ORDER BY 1;
SELECT NOT size IN (SELECT id FROM ks_items), count(*) FROM ks_items GROUP BY size IN (SELECT id FROM ks_items) HAVING size IN (SELECT id FROM ks_items) ORDER BY 1;
SELECT DISTINCT (SELECT max(id) FROM ks_items WHERE id < i.size + 1) FROM ks_items i ORDER BY (SELECT max(id) FROM ks_items WHERE id < i.size + 1);
SELECT DISTINCT (SELECT max(id) FROM ks_items WHERE id < i.size + 2) FROM ks_items i ORDER BY (SELECT max(id) FROM ks_items WHERE id < i.size + 1);
SELECT DISTINCT ON ((SELECT i.id / 3)) id FROM ks_items i ORDER BY (SELECT i.id / 3), id;
SELECT code::text FROM ks_items GROUP BY code::text HAVING ks_items.code::text = 'a';
SELECT code FROM ks_items GROUP BY code::text;
SELECT count(*) FROM ks_items GROUP BY size BETWEEN 1 AND 3 HAVING size BETWEEN 1 AND 3 AND count(*) > 0;
SELECT size > 0 AND id > 1 AS both_match, count(*) FROM ks_items GROUP BY both_match HAVING size > 0 AND id > 1;
SELECT count(*) FROM ks_items GROUP BY size IS NOT DISTINCT FROM 3 HAVING size IS NOT DISTINCT FROM 3;
SELECT id, code FROM ks_items GROUP BY id, ROLLUP (size) ORDER BY 1;
SELECT id, code FROM ks_items GROUP BY ROLLUP (id, size);
SELECT size::bigint = 3, count(*) FROM ks_items GROUP BY ROLLUP (size::bigint, size);
SELECT size::bigint = 3, count(*) FROM ks_items GROUP BY GROUPING SETS (size::bigint, size);
SELECT size, count(*) FROM ks_items GROUP BY GROUPING SETS (size BETWEEN 1 AND 3, size) HAVING size BETWEEN 1 AND 3;

SELECT id, coalesce(id::text, (SELECT code FROM ks_items WHERE id = 5)) FROM ks_items GROUP BY ROLLUP (id);
SELECT id, CASE WHEN id IS NULL THEN (SELECT count(*) FROM ks_items WHERE id + 1 > 2) END FROM ks_items GROUP BY ROLLUP (id);
SELECT id, CASE WHEN coalesce(id, (SELECT 0 / count(*) FROM ks_items)) = 0 THEN (SELECT 1 / count(*) FROM ks_items) END FROM ks_items GROUP BY ROLLUP (id);
SELECT id, count(*) FROM ks_items GROUP BY ROLLUP (id) HAVING coalesce(id, 0) IN (SELECT id FROM ks_items);
SELECT 1 AS source, id, 1, coalesce(id, 1) FROM ks_items GROUP BY ROLLUP (1, 2) HAVING count(*) >= 1;
SELECT 'all' AS source, id, coalesce(id::text, 'all') FROM ks_items GROUP BY ROLLUP (1, 2);
SELECT id % 2 AS first, id % 2 AS second, count(*), GROUPING(id % 2) FROM ks_items GROUP BY GROUPING SETS (1, 2);
SELECT code AS first, code AS second, code, count(*) FROM ks_items GROUP BY ROLLUP (first, second);
SELECT first, second, GROUPING(first, second), sum(id) FROM (SELECT id, code AS first, code AS second FROM ks_items) codes GROUP BY ROLLUP (first, second);
SELECT first, count(*) FROM ks_items LEFT JOIN (SELECT id, code AS first, code AS second FROM ks_items WHERE id > 1) codes USING (id) GROUP BY GROUPING SETS (first, second) HAVING second IS NULL;

SELECT id, sum(10 / size) FILTER (WHERE size <> 0) OVER (ORDER BY id), string_agg((10 / size)::text, ',') FILTER (WHERE size <> 0) OVER (ORDER BY id) FROM ks_items;
SELECT id, json_object_agg(id, 10 / size) FILTER (WHERE size <> 0) OVER (ORDER BY id)::text, corr(id, 10 / size) FILTER (WHERE size > 6) OVER () FROM ks_items;
SELECT sum((SELECT max(id) / i.size FROM ks_items)) FILTER (WHERE size <> 0) FROM ks_items i;
SELECT id, CASE WHEN size <> 0 THEN 7 / size IN (SELECT id FROM ks_items) END FROM ks_items;
INSERT INTO ks_items VALUES (8, 0) ON CONFLICT (id) DO UPDATE SET size = (SELECT max(id) / excluded.size FROM ks_items) RETURNING id, size;
INSERT INTO ks_items VALUES (8, 0), (6, 2) ON CONFLICT (id) DO UPDATE SET size = (SELECT max(id) / excluded.size FROM ks_items) WHERE excluded.size > 0 RETURNING id, size;
INSERT INTO ks_items VALUES (9, 0) ON CONFLICT (id) DO UPDATE SET (size, code) = (SELECT id, code FROM ks_items) RETURNING id, size;
INSERT INTO ks_items VALUES (10, 2), (1, 0) ON CONFLICT DO NOTHING RETURNING id, 10 / size, (10 / size)::numeric(5, 2), (SELECT id FROM ks_items other WHERE other.id <= 2 - ks_items.size);

INSERT INTO ks_items VALUES (10, 3), (11, 1) ON CONFLICT (id) DO UPDATE SET size = excluded.size RETURNING to_jsonb(old), to_jsonb(new);
INSERT INTO ks_items VALUES (12, 1) RETURNING to_json(old), to_jsonb(old) IS NULL, to_jsonb(new);
DELETE FROM ks_items WHERE id > 10 RETURNING to_jsonb(old), to_jsonb(new);
SELECT to_jsonb(b), count(*) FROM ks_items a LEFT JOIN ks_items b ON b.id = a.id + 1 GROUP BY to_jsonb(b);
SELECT CASE WHEN size > 1 IS TRUE THEN 1 END, count(*) FROM ks_items GROUP BY size > 1 IS TRUE HAVING size > 1 IS TRUE;

SELECT '2024-06-01 12:00' BETWEEN first AND last FROM (VALUES (date '2024-05-01', timestamp '2024-06-01 06:00')) offers (first, last);
SELECT '2024-06-01 12:00' IN (first, last) FROM (VALUES (date '2024-05-01', timestamp '2024-06-01 12:00')) offers (first, last);

SELECT id, count(*) OVER (ORDER BY level RANGE BETWEEN 0.1 PRECEDING AND 0.1 FOLLOWING) FROM ks_items;
SELECT key, count(*) OVER (ORDER BY key RANGE BETWEEN CURRENT ROW AND 10 FOLLOWING), count(*) OVER (ORDER BY key RANGE BETWEEN 1 FOLLOWING AND 10 FOLLOWING) FROM (VALUES (1::bigint), (9223372036854775807)) keys (key);
SELECT key, count(*) OVER (ORDER BY key RANGE 'Infinity' PRECEDING), count(*) OVER (ORDER BY key DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM (VALUES (1::float8), ('Infinity'), ('-Infinity'), ('NaN'), (NULL)) keys (key);
SELECT key, count(*) OVER (ORDER BY key RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM (VALUES (1::numeric), ('Infinity'), ('-Infinity')) keys (key);
SELECT key, count(*) OVER (ORDER BY key RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING) FROM (VALUES (date '2024-01-01'), ('infinity'), ('-infinity')) keys (key);

CREATE TABLE ks_comments (id serial PRIMARY KEY, thread_id int, label text);
INSERT INTO ks_comments (label) VALUES ('first');
INSERT INTO ks_comments (thread_id) VALUES (currval('ks_comments_id_seq'));
INSERT INTO ks_comments (label, id) VALUES ('C-' || lastval(), DEFAULT);
ALTER TABLE ks_comments ALTER label SET DEFAULT 'C-' || currval('ks_comments_id_seq');
CREATE UNIQUE INDEX ON ks_comments (label);
INSERT INTO ks_comments (label) VALUES (DEFAULT);
INSERT INTO ks_comments (thread_id) VALUES (1), (2) ON CONFLICT (label) DO NOTHING;
INSERT INTO ks_comments (label, thread_id) VALUES ('one', lastval()), ('two', lastval());
SELECT * FROM ks_comments;
SELECT nextval('ks_comments_id_seq') % 3 + 100 FROM generate_series(1, 6) ORDER BY nextval('ks_comments_id_seq') % 3 + 100;
SELECT currval('ks_comments_id_seq');

-- A subquery runs only where it is reached, and a volatile test runs once.
CREATE SEQUENCE ks_tests;
CREATE SEQUENCE ks_branches;
SELECT id, CASE WHEN id = 1 THEN 0 WHEN nextval('ks_tests') % 2 = 0 THEN (SELECT nextval('ks_branches') + i.id) ELSE -1 END FROM ks_items i ORDER BY id;
SELECT id, CASE nextval('ks_tests') % 3 WHEN 0 THEN (SELECT nextval('ks_branches') + i.id) WHEN 5 THEN (SELECT id FROM ks_items) END FROM ks_items i ORDER BY id;
SELECT id, coalesce(size, nullif(nextval('ks_tests') % 2, 0), (SELECT nextval('ks_branches') + i.id)) FROM ks_items i ORDER BY id;
SELECT id, id < 3 OR nextval('ks_tests') % 2 = 0 OR (SELECT nextval('ks_branches') > i.id), id < 3 AND (SELECT 1 / (5 - i.id)) = 0 FROM ks_items i ORDER BY id;
SELECT count((SELECT nextval('ks_branches') + i.id)) FILTER (WHERE nextval('ks_tests') % 2 = 0) FROM ks_items i;
SELECT EXISTS (SELECT nextval('ks_branches') FROM ks_items), nextval('ks_tests'), (SELECT currval('ks_tests'));
SELECT currval('ks_tests'), currval('ks_branches');
SELECT id FROM ks_items i WHERE size = 0 OR (SELECT 10 / i.size) > 3;
SELECT id, size <> 0 AND 10 / size IN (SELECT id FROM ks_items) FROM ks_items;
SELECT id, row_number() OVER (ORDER BY id) = 1 OR (SELECT 10 / i.id) > 3, CASE WHEN rank() OVER (ORDER BY id) = 1 THEN id + 1 IN (SELECT size FROM ks_items) END FROM ks_items i;
DROP SEQUENCE ks_tests, ks_branches;

-- A statement reads the setting that it has changed.
CREATE VIEW ks_visible AS SELECT id FROM ks_items WHERE current_setting('app.code') = 'all' OR code = current_setting('app.code');
SET app.code = 'all';
SELECT CASE WHEN set_config('app.code', 'a', true) = 'a' THEN (SELECT count(*) FROM ks_visible) END;
SELECT page.id FROM (SELECT set_config('app.code', 'a', true) AS code) setting, LATERAL (SELECT id FROM ks_visible WHERE setting.code = 'a') page;
SELECT set_config('app.code', 'a', true), (SELECT count(*) FROM ks_visible);
DROP VIEW ks_visible;

DROP TABLE ks_items, ks_comments;

-- A repeated key may differ in its qualifiers.
CREATE TABLE ks_parts (id int PRIMARY KEY, kind int);
INSERT INTO ks_parts VALUES (1, 1), (2, 0), (3, 1), (4, 3);
SELECT (SELECT max(o.id) FROM ks_parts o WHERE o.kind = p.kind), count(*) FROM ks_parts p GROUP BY (SELECT max(id) FROM ks_parts o WHERE kind = p.kind) ORDER BY 1;
SELECT (SELECT max(o.id) FROM ks_parts o WHERE o.kind = p.kind + 1), count(*) FROM ks_parts p GROUP BY (SELECT max(id) FROM ks_parts o WHERE kind = p.kind + 1) ORDER BY 1;
SELECT (SELECT max(o.id) FROM ks_parts o WHERE o.kind = p.kind + 2), count(*) FROM ks_parts p GROUP BY (SELECT max(id) FROM ks_parts o WHERE kind = p.kind + 1) ORDER BY 1;
SELECT (SELECT max(o.id) FROM ks_parts o WHERE o.kind = p.kind), count(*) FROM ks_parts p GROUP BY (SELECT max(id) FROM ks_parts o WHERE o.kind = kind) ORDER BY 1;
SELECT (SELECT kind), count(*) FROM ks_parts p GROUP BY ROLLUP ((SELECT p.kind)) HAVING (SELECT kind) > 0 ORDER BY (SELECT p.kind);
SELECT (SELECT p.kind), count(*) FROM ks_parts p GROUP BY (SELECT kind) ORDER BY (SELECT kind);
SELECT DISTINCT (SELECT kind) FROM ks_parts p ORDER BY (SELECT p.kind);
SELECT DISTINCT ON ((SELECT kind)) id FROM ks_parts p ORDER BY (SELECT p.kind), id;
SELECT (SELECT a.kind), count(*) FROM ks_parts a JOIN ks_parts b USING (id) GROUP BY (SELECT b.kind);
SELECT (SELECT kind), count(*) FROM ks_parts a FULL JOIN ks_parts b USING (kind) GROUP BY (SELECT b.kind);
SELECT (SELECT nothing.kind), count(*) FROM ks_parts p GROUP BY (SELECT kind);
SELECT (SELECT size), sum(total) FROM (SELECT (SELECT kind) AS size, count(*) AS total FROM ks_parts p GROUP BY (SELECT p.kind)) g GROUP BY (SELECT g.size) ORDER BY 1;
CREATE VIEW ks_kinds AS SELECT (SELECT max(o.id) FROM ks_parts o WHERE o.kind = p.kind), count(*) FROM ks_parts p GROUP BY (SELECT max(id) FROM ks_parts o WHERE kind = p.kind);
SELECT * FROM ks_kinds ORDER BY 1;
SELECT (SELECT max), count(*) FROM ks_kinds;
DROP VIEW ks_kinds;

-- Functions and shared queries read a key that is NULL outside its grouping set.
SELECT kind, (SELECT count(*) FROM generate_series(1, kind)), count(*) FROM ks_parts GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind, id, (SELECT sum(x * n) FROM unnest(ARRAY[kind, id, 7]) WITH ORDINALITY u (x, n)) FROM ks_parts GROUP BY CUBE (kind, id) ORDER BY 1, 2;
SELECT kind, (WITH w AS (SELECT kind AS value LIMIT 1) SELECT a.value + b.value FROM w a, w b) FROM ks_parts GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind, (WITH w AS (SELECT generate_series(0, kind) AS value ORDER BY 1 DESC LIMIT 2), v AS (SELECT a.value + b.value AS value FROM w a, w b ORDER BY 1 LIMIT 3) SELECT sum(a.value * b.value) FROM v a, v b) FROM ks_parts GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind, (WITH RECURSIVE r AS (SELECT 0 AS n UNION ALL SELECT n + 1 FROM r WHERE n < kind) SELECT sum(n) FROM r) FROM ks_parts GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind, 1 IN (SELECT nullif(id, 2) FROM ks_parts WHERE id >= p.kind ORDER BY id LIMIT 2) FROM ks_parts p GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind, (SELECT sum(n) FROM (SELECT sum(kind + x) OVER (ORDER BY x) AS n FROM generate_series(1, 2) x) w) FROM ks_parts GROUP BY ROLLUP (kind) ORDER BY 1;
SELECT kind FROM ks_parts GROUP BY ROLLUP (kind) HAVING NOT EXISTS (SELECT FROM generate_series(1, kind)) ORDER BY 1;
WITH w AS (SELECT random() AS r) SELECT count(DISTINCT r) FROM (SELECT (SELECT r FROM w WHERE kind >= 0) FROM ks_parts GROUP BY ROLLUP (kind) UNION ALL TABLE w) u;
DROP TABLE ks_parts;

-- The occurrences of a key are the same if their names resolve alike, whatever their qualifiers.
CREATE TABLE ks_boxes (id int PRIMARY KEY, kind int);
INSERT INTO ks_boxes VALUES (1, 1), (2, 0), (3, 1);
SELECT (SELECT max(id) FROM public.ks_boxes other WHERE other.kind = ks_boxes.kind), count(*) FROM ks_boxes GROUP BY (SELECT max(id) FROM ks_boxes other WHERE other.kind = ks_boxes.kind) ORDER BY 1;
SELECT (SELECT max(other.id) FROM ks_boxes other WHERE kind = public.ks_boxes.kind), count(*) FROM ks_boxes GROUP BY (SELECT max(id) FROM public.ks_boxes other WHERE other.kind = ks_boxes.kind) ORDER BY (SELECT max(id) FROM ks_boxes other WHERE kind = ks_boxes.kind);
SELECT (SELECT count(*) FROM pg_namespace WHERE oid::int = kind) FROM ks_boxes GROUP BY (SELECT count(*) FROM pg_catalog.pg_namespace WHERE oid::int = kind);
WITH ks_boxes AS (SELECT 7 AS id) SELECT (SELECT max(id) + p.kind FROM ks_boxes) FROM public.ks_boxes p GROUP BY (SELECT max(id) + p.kind FROM public.ks_boxes);
SELECT (SELECT a.kind), (SELECT b.kind), count(*) FROM ks_boxes a, ks_boxes b GROUP BY (SELECT b.kind), (SELECT a.kind) ORDER BY 1, 2;
SELECT (SELECT a.kind) FROM ks_boxes a, ks_boxes b GROUP BY (SELECT b.kind);
SELECT CASE WHEN a.kind > 0 THEN (SELECT 1 / a.kind) END FROM ks_boxes a, ks_boxes b WHERE b.id = 1 ORDER BY (SELECT 1 / b.kind), a.id;
SELECT DISTINCT rank() OVER (ORDER BY kind) + sum((SELECT id)) FROM ks_boxes GROUP BY kind ORDER BY rank() OVER (ORDER BY kind) + sum((SELECT ks_boxes.id));
SELECT array_agg(DISTINCT (SELECT kind) ORDER BY (SELECT ks_boxes.kind) DESC) FROM ks_boxes;

-- A subquery in GROUP BY cannot have an aggregate of its query.
SELECT (SELECT max(p.id) + p.kind FROM ks_boxes LIMIT 1), count(*) FROM ks_boxes p GROUP BY (SELECT max(p.id) + p.kind FROM ks_boxes LIMIT 1);
SELECT (SELECT max(p.id)) FROM ks_boxes p GROUP BY 1;
SELECT EXISTS (SELECT FROM ks_boxes WHERE id = max(p.id)) AS is_found FROM ks_boxes p GROUP BY ROLLUP (is_found);
SELECT max(id) + 1 IN (SELECT id FROM ks_boxes) FROM ks_boxes GROUP BY 1;
DROP TABLE ks_boxes;

-- A key is recognized under NOT, and if its constants or its collation have another spelling.
CREATE TABLE ks_sales (amount int, region text, day date);
INSERT INTO ks_sales VALUES (120, 'a', '2020-01-01'), (0, 'É', '2021-02-03'), (NULL, NULL, NULL);
SELECT amount / (10 * 10), count(*) FROM ks_sales GROUP BY ROLLUP (amount, amount / 100);
SELECT extract(year FROM day), date_trunc('mon' || 'th', day + interval '1 day' * 2), sum(amount) * (1 + 1), lag(count(*), 2 - 1) OVER (ORDER BY extract(year FROM day), GROUPING(extract(year FROM day)), 0 + 0, GROUPING(date_trunc('mon' || 'th', day + interval '1 day' * 2)) ROWS 1 + 1 PRECEDING) FROM ks_sales GROUP BY ROLLUP (1, 2);
SELECT NOT amount <= 1, NOT region IS NULL, count(*) FROM ks_sales GROUP BY amount <= 1, region IS NULL;
SELECT amount / (10 * 10::int4), count(*) FROM ks_sales GROUP BY ROLLUP (amount / (10 * CAST(10 AS integer)), amount % 7);
SELECT amount / pg_catalog.abs(10), count(*) FROM ks_sales GROUP BY ROLLUP (amount / abs(10), amount);
SELECT region COLLATE pg_catalog."C", count(*) FROM ks_sales GROUP BY ROLLUP (region COLLATE "C", length(region));
DROP TABLE ks_sales;
