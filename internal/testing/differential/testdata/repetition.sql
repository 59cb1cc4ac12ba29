-- Each execution of a correlated subquery evaluates its volatile relations.
CREATE TABLE rp_items (id int PRIMARY KEY, kind int NOT NULL, label text NOT NULL);
INSERT INTO rp_items SELECT i, i % 3 + 1, repeat('x', i % 3 + 1) FROM generate_series(1, 6) i;
CREATE SEQUENCE rp_calls;
CREATE SEQUENCE rp_other_calls;
CREATE VIEW rp_call AS SELECT nextval('rp_calls') n;

-- Lateral subqueries that are not merged into their parent.
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT n + i FROM rp_call ORDER BY 1) b ORDER BY i;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT DISTINCT n + i FROM rp_call) b ORDER BY i;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT sum(n + i) OVER () FROM rp_call) b ORDER BY i;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT unnest(ARRAY[n, i]) FROM rp_call) b ORDER BY 1, 2;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT n + i FROM rp_call UNION SELECT -i) b ORDER BY 1, 2;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT n + i + nextval('rp_other_calls') FROM rp_call) b ORDER BY i;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT n FROM rp_call LEFT JOIN rp_items ON kind = i) b ORDER BY i;
SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT n + i FROM rp_call) b ORDER BY i;

-- IN, ALL and EXISTS, also for equal outer values.
SELECT setval('rp_calls', 1, false);
SELECT i, i IN (SELECT n FROM rp_call WHERE i > 0) FROM generate_series(1, 3) i ORDER BY i;
SELECT id, id + 3 = ALL (SELECT nullif(n, 6) FROM rp_call WHERE kind > 0) FROM rp_items ORDER BY id;
SELECT id, nullif(id, 2) + 9 NOT IN (SELECT n FROM rp_call WHERE n > kind + 8) FROM rp_items ORDER BY id;
SELECT i, CASE WHEN i > 1 THEN i + 14 IN (SELECT n FROM rp_call WHERE i > 0) END FROM generate_series(1, 3) i ORDER BY i;
SELECT setval('rp_calls', 1, false);
SELECT i, EXISTS (SELECT FROM rp_call WHERE n >= i) FROM generate_series(1, 3) i ORDER BY i;
SELECT i FROM generate_series(4, 6) i WHERE EXISTS (SELECT FROM rp_call WHERE n = i OFFSET 0) ORDER BY i;
SELECT id FROM rp_items WHERE EXISTS (SELECT FROM rp_call WHERE n - 6 = id LIMIT 1);
SELECT nextval('rp_calls');

-- The nullable side of an outer join, and further items.
SELECT (SELECT max(n) FROM (SELECT i) b LEFT JOIN rp_call ON n >= i) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT n FROM rp_items LEFT JOIN rp_call ON n >= i WHERE kind = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT n FROM rp_items a LEFT JOIN (SELECT o.label || nextval('rp_calls') n FROM rp_items WHERE id = 1) b ON true WHERE a.label = o.label) FROM rp_items o ORDER BY id;
SELECT ARRAY(SELECT n FROM rp_items a LEFT JOIN (rp_items b LEFT JOIN rp_call ON n >= i) ON b.kind = a.kind WHERE a.kind = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT n * 100 + m + i FROM rp_call, (SELECT nextval('rp_other_calls') m) b) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT n * 100 + m + i FROM (VALUES (nextval('rp_other_calls')), (0)) b (m), rp_call ORDER BY 1) FROM generate_series(1, 3) i ORDER BY i;

-- The offset of a window frame, and a subquery that reads only outer columns.
SELECT setval('rp_calls', 1, false);
SELECT ARRAY(SELECT count(*) OVER (ORDER BY j ROWS nextval('rp_calls') PRECEDING) FROM generate_series(i, 9) j ORDER BY j) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT count(*) OVER (ORDER BY j ROWS nextval('rp_calls') % 3 + i PRECEDING) FROM generate_series(1, 9) j ORDER BY j) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT (SELECT nextval('rp_calls') + i) FROM rp_items) FROM generate_series(1, 3) i ORDER BY i;

-- An uncorrelated WITH query, function or subquery keeps its rows.
SELECT (WITH a AS (SELECT * FROM rp_call) SELECT max(n) FROM (SELECT i) b LEFT JOIN a ON n >= i) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT max(n) FROM rp_items LEFT JOIN nextval('rp_calls') n ON n >= i) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT m FROM rp_items LEFT JOIN (SELECT (SELECT nextval('rp_other_calls')) * 100 + nextval('rp_calls') m) a ON m >= i WHERE kind = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT nextval('rp_calls'), nextval('rp_other_calls');

-- A volatile term of ON is evaluated for each pair of rows, even if ON reads no preserved column.
SELECT count(b.id) FROM rp_items a LEFT JOIN rp_items b ON b.id = 1 AND nextval('rp_calls') % 2 = 0;
SELECT count(x) FROM (VALUES (1)) b (x) RIGHT JOIN rp_items a ON nextval('rp_calls') % 2 = 0;
SELECT count(*) FROM rp_items a LEFT JOIN rp_items b ON b.id = 1 AND nextval('rp_calls') % 2 = 0 WHERE b.id IS NULL;
SELECT count(*) FROM rp_items a LEFT JOIN rp_items b ON b.id = 1 AND nextval('rp_calls') % (SELECT 2) = 0 WHERE b.kind > 0;
SELECT count(n) FROM rp_items a CROSS JOIN generate_series(1, 2) LEFT JOIN (SELECT count(*) n FROM rp_items) b ON nextval('rp_calls') % 3 = 0;
SELECT nextval('rp_calls');

-- A volatile argument of an aggregate, or key of a window, has one value for each row.
SELECT setval('rp_calls', 1, false);
SELECT array_agg(DISTINCT nextval('rp_calls') % 4) FROM rp_items;
SELECT sum(DISTINCT nextval('rp_calls') % 4) FILTER (WHERE id > 2) FROM rp_items;
SELECT string_agg(DISTINCT (nextval('rp_calls') % 4)::text, ',' ORDER BY (nextval('rp_calls') % 4)::text DESC) FROM rp_items;
SELECT jsonb_agg(nextval('rp_calls') % 5 ORDER BY nextval('rp_calls') % 5) FROM rp_items;
SELECT row_number() OVER w, count(*) OVER w FROM rp_items WINDOW w AS (PARTITION BY nextval('rp_calls') % 4);
SELECT percent_rank() OVER (ORDER BY nextval('rp_calls') % 4), cume_dist() OVER (ORDER BY nextval('rp_calls') % 4) FROM rp_items;
SELECT count(*) OVER (ORDER BY nextval('rp_calls') RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM rp_items;
SELECT rank() OVER (ORDER BY rank() OVER () + random()) FROM rp_items;
SELECT nextval('rp_calls');

-- Conditions on the clock, and volatile terms of ON that read the preserved side.
SELECT id, kind NOT IN (SELECT nullif(b.id, 3) FROM rp_items b WHERE b.kind = a.kind AND clock_timestamp() > '2001-01-01') FROM rp_items a ORDER BY id;
SELECT a.id, x.id FROM rp_items a, LATERAL (SELECT DISTINCT c.id FROM (SELECT * FROM rp_items WHERE clock_timestamp() > '2001-01-01') b JOIN rp_items c USING (kind) WHERE c.id < a.id) x ORDER BY 1, 2;
SELECT count(*) FROM rp_items a LEFT JOIN rp_items b ON b.id = 1 AND (nextval('rp_calls') + a.id * 0) % 2 = 0 WHERE b.kind > 0;
SELECT count(*) FROM rp_items a LEFT JOIN rp_items b ON b.id = 1 AND (nextval('rp_calls') + a.id * 0) % 2 = 0 WHERE b.id IS NULL;
SELECT count(*) FROM rp_items a CROSS JOIN (SELECT 2 n) d LEFT JOIN rp_items b ON b.id = 1 AND nextval('rp_calls') % n = 0 WHERE b.kind > 0;
SELECT count(*) FROM rp_items a CROSS JOIN (VALUES (2)) d (n) LEFT JOIN rp_items b ON b.id = 1 AND nextval('rp_calls') % n = 0 WHERE b.kind > 0;
SELECT nextval('rp_calls');

-- A shared query runs again for equal outer values.
SELECT (WITH a AS (SELECT n, kind FROM rp_call) SELECT max(a.n) FROM a JOIN a b USING (n)) FROM rp_items ORDER BY id;
SELECT (WITH RECURSIVE r (n, depth) AS (SELECT nextval('rp_calls'), 1 UNION ALL SELECT nextval('rp_calls'), depth + 1 FROM r WHERE depth < kind) SELECT sum(n) FROM r) FROM rp_items ORDER BY id;
SELECT ARRAY(WITH a AS (SELECT n + o.kind n FROM rp_call) SELECT (SELECT n FROM a WHERE id > 0) FROM rp_items WHERE id < (SELECT n FROM a) % 4 + 2) FROM rp_items o ORDER BY id;
SELECT (SELECT sum(n) FROM (SELECT 1 id, nextval('rp_calls') + o.kind n) a FULL JOIN rp_items USING (id)) FROM rp_items o ORDER BY id;
SELECT (SELECT sum(n) FROM (SELECT 1 id, nextval('rp_calls') n) a FULL JOIN (SELECT id FROM rp_items WHERE id < 3) b USING (id) WHERE i > 0) FROM generate_series(1, 3) i ORDER BY i;
SET ordex.query_memory_budget = '128kB';
SELECT count(DISTINCT code) FROM (SELECT (WITH a AS (SELECT gen_random_uuid() code, i % 2) SELECT code FROM a JOIN a b USING (code)) FROM generate_series(1, 5000) i) codes;
RESET ordex.query_memory_budget;

-- All uses of a query see the same rows of the shared queries in it.
CREATE VIEW rp_numbered AS WITH a AS (SELECT id, nextval('rp_calls') n FROM rp_items) SELECT * FROM a WHERE n > (SELECT min(n) FROM a);
WITH c AS (SELECT * FROM rp_numbered) SELECT count(*) FROM c JOIN c d USING (n);
WITH c AS (WITH RECURSIVE r (i, token) AS (SELECT 1, gen_random_uuid() UNION ALL SELECT i + 1, gen_random_uuid() FROM r WHERE i < 3) SELECT * FROM r) SELECT count(*) FROM c JOIN c d USING (token);
SELECT setval('rp_calls', 1, false);
SELECT n, i FROM rp_numbered FULL JOIN generate_series(1, 9) i ON i = n ORDER BY i;
SELECT n, i FROM rp_call FULL JOIN generate_series(6, 8) i ON i = n ORDER BY i;
DROP VIEW rp_call, rp_numbered;
DROP TABLE rp_items;
DROP SEQUENCE rp_calls, rp_other_calls;

-- Each iteration of a recursive query reads the clock again in a correlated subquery.
CREATE TABLE rp_leases (id int PRIMARY KEY, owner int);
INSERT INTO rp_leases VALUES (1, 1), (2, 1);
WITH RECURSIVE polls (owner) AS (SELECT 1 UNION ALL SELECT owner FROM polls WHERE (owner NOT IN (SELECT owner FROM rp_leases WHERE id > polls.owner AND clock_timestamp() < statement_timestamp() + interval '100ms')) IS FALSE) SELECT max(owner) FROM polls;
WITH RECURSIVE polls (owner) AS (SELECT 1 UNION ALL SELECT owner FROM polls WHERE (WITH live AS (SELECT id FROM rp_leases WHERE id > polls.owner AND clock_timestamp() < statement_timestamp() + interval '100ms') SELECT count(*) FROM live a JOIN live b USING (id)) > 0) SELECT max(owner) FROM polls;
DROP TABLE rp_leases;
