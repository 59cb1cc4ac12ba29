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
DROP VIEW rp_call;
DROP TABLE rp_items;
DROP SEQUENCE rp_calls, rp_other_calls;
