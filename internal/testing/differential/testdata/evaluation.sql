-- How often, and for which rows, subqueries and functions are evaluated.
CREATE TABLE jobs (id int PRIMARY KEY, priority int NOT NULL, votes int NOT NULL, payload text);
CREATE INDEX ON jobs (priority);
INSERT INTO jobs SELECT i, 100 - i, 0, CASE WHEN i % 3 = 0 THEN 'n/a' ELSE i::text END FROM generate_series(1, 10) i;

-- All uses of a subquery see the same rows.
WITH batch AS MATERIALIZED (SELECT * FROM jobs LIMIT 3) SELECT count(a.priority), count(b.payload) FROM batch a JOIN batch b USING (id);
WITH batch AS (SELECT * FROM jobs OFFSET 6) SELECT count(*) FROM (SELECT id, priority FROM batch) a WHERE priority > 0 AND id IN (SELECT id FROM batch WHERE payload > '');
WITH first AS (SELECT DISTINCT ON (votes) * FROM jobs) SELECT count(a.priority), count(b.payload) FROM first a JOIN first b USING (id);
WITH batch AS (SELECT * FROM jobs LIMIT 4), wrapped AS (SELECT * FROM batch) SELECT count(a.priority), count(b.payload) FROM wrapped a JOIN wrapped b USING (id) JOIN batch c USING (id);
WITH tokens AS (SELECT id, id AS copy, gen_random_uuid() u FROM jobs) SELECT sum(a.id), sum(a.copy), sum(b.copy) FROM tokens a JOIN tokens b USING (u);
WITH token AS (SELECT gen_random_uuid() u) SELECT count(DISTINCT (SELECT u FROM token WHERE jobs.id > 0)) FROM jobs;
SELECT id, (WITH later AS (SELECT * FROM jobs WHERE id + 0 > j.id % 4 LIMIT j.id % 4) SELECT count(a.priority) + count(b.payload) FROM later a JOIN later b USING (id)) FROM jobs j ORDER BY id;
SELECT id FROM jobs WHERE payload NOT IN (SELECT nullif(payload, '4') FROM jobs ORDER BY id LIMIT 3) ORDER BY id;
SELECT id FROM jobs WHERE payload NOT IN (SELECT nullif(payload, '4') FROM jobs ORDER BY id LIMIT 4) ORDER BY id;

-- A volatile function in FROM runs once.
SELECT count(DISTINCT u) FROM jobs, gen_random_uuid() u;
SELECT count(DISTINCT u) FROM jobs LEFT JOIN gen_random_uuid() u ON id > 2;
SELECT count(DISTINCT u) FROM jobs, unnest(ARRAY[gen_random_uuid(), gen_random_uuid()]) u;
SELECT count(DISTINCT u) FROM jobs, (SELECT * FROM gen_random_uuid() u) s;
SELECT count(DISTINCT u) FROM jobs, LATERAL md5(id || gen_random_uuid()::text) u;

-- An aggregate belongs to the innermost query whose columns it reads.
SELECT (SELECT sum((SELECT priority FROM jobs r WHERE r.id = j.id % 3))) FROM jobs j;
SELECT id % 2, (SELECT max(j.priority) + count(*) FROM jobs) FROM jobs j GROUP BY 1 ORDER BY 1;
SELECT (SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM jobs r WHERE r.id = j.id + 5))) FROM jobs j;
SELECT (SELECT sum((SELECT r.id + j.id)) FROM jobs r) FROM jobs j ORDER BY 1;
SELECT votes FROM jobs j GROUP BY votes HAVING EXISTS (SELECT FROM jobs r WHERE r.id = max(j.id));
SELECT id, (SELECT sum(j.priority)) FROM jobs j;
SELECT id FROM jobs j WHERE id = (SELECT max(j.id));
SELECT (SELECT sum(count(j.id))) FROM jobs j;
SELECT * FROM jobs j, LATERAL (SELECT sum(j.id)) s;

-- Set-returning functions and DISTINCT ON.
SELECT DISTINCT ON (id % 3) id % 3, generate_series(1, 2) FROM jobs ORDER BY id % 3;
SELECT DISTINCT ON (id % 3) id, generate_series(1, id) + (SELECT max(id) FROM jobs) FROM jobs ORDER BY id % 3, id LIMIT 4 OFFSET 1;
SELECT DISTINCT ON (id % 3) id % 3, generate_series(1, 2) FROM jobs ORDER BY id % 3, 2 DESC;
SELECT count(*) FROM (SELECT DISTINCT ON (id % 3) generate_series(1, 2) FROM jobs) s;
SELECT count(*) FROM generate_series(1.5, numeric 'NaN', 2);
SELECT count(*) FROM generate_series(1.5, 3, numeric 'Infinity');
SELECT count(*) FROM generate_series(timestamp '2024-01-01', timestamp '2024-01-02', interval 'infinity');

-- Guarded expressions.
WITH numbers AS MATERIALIZED (SELECT * FROM jobs WHERE payload ~ '^[0-9]+$') SELECT id FROM numbers WHERE payload::int > 5 ORDER BY id;
WITH numbers AS MATERIALIZED (SELECT j.payload::int AS n FROM jobs j JOIN jobs k ON k.id = j.id + 0 AND k.id % 3 > 0) SELECT n FROM numbers WHERE n > 5 ORDER BY n;
WITH numbers AS (SELECT * FROM jobs WHERE payload ~ '^[0-9]+$') SELECT count(*) FROM numbers a, numbers b WHERE a.payload::int > 5 AND b.payload::int < 5;
SELECT id FROM (SELECT * FROM jobs WHERE payload ~ '^[0-9]+$') numbers WHERE payload::int > 5 ORDER BY id;
SELECT id, CASE WHEN votes > 0 THEN votes * (SELECT 100 / sum(votes) FROM jobs) ELSE 0 END FROM jobs ORDER BY id;
SELECT id, CASE WHEN id > 9 THEN (SELECT 100 / sum(votes) FROM jobs) END FROM jobs ORDER BY id;
SELECT coalesce(id, (SELECT max(payload::int) FROM jobs)) FROM jobs ORDER BY 1;
SELECT CASE WHEN votes > 0 THEN EXISTS (SELECT FROM jobs k WHERE 1 / k.votes > 0) END FROM jobs;
SELECT CASE WHEN votes > 0 THEN id IN (SELECT 1 / j.votes FROM jobs k) END FROM jobs j;
SELECT CASE WHEN votes > 0 THEN (SELECT id FROM jobs WHERE 1 / j.votes > 0) END FROM jobs j;
SELECT (SELECT id FROM jobs), (SELECT 1 / sum(votes) FROM jobs) FROM jobs WHERE id < 0;

-- A row compared with a subquery.
SELECT id FROM jobs WHERE (votes, id) > (SELECT votes, id FROM jobs WHERE id = 7) ORDER BY votes, id LIMIT 20;
SELECT id, (votes, id) = (SELECT votes, id FROM jobs k WHERE k.id = 2 * j.id - 3), (votes, id) <> (SELECT 0, 2) FROM jobs j ORDER BY id;
SELECT (1, 2) < (SELECT votes, id FROM jobs);
SELECT (1, 2) < (SELECT 1, 2, 3);

-- The old and the new row, and qualified names.
UPDATE jobs SET votes = votes + 3 WHERE id = 1 RETURNING old.votes, new.votes, votes, new.votes - old.votes, public.jobs.id;
UPDATE jobs AS old SET votes = 9 WHERE id = 1 RETURNING old.votes, new.*;
INSERT INTO public.jobs VALUES (11, 1, 1, 'x') RETURNING public.jobs.id, old.*, new.payload, *;
INSERT INTO jobs VALUES (11, 2, 2, 'y'), (12, 3, 3, 'z') ON CONFLICT (id) DO UPDATE SET votes = excluded.votes RETURNING old.votes, new.votes, old.id IS NULL;
INSERT INTO jobs VALUES (12, 2, 2, 'y'), (13, 3, 3, 'z') ON CONFLICT DO NOTHING RETURNING old.votes, new.votes;
DELETE FROM jobs WHERE id > 10 RETURNING old.id, new.id, id;
SELECT public.j.id FROM jobs j;
SELECT count(pg_catalog.pg_class.relname) FROM pg_catalog.pg_class WHERE pg_catalog.pg_class.relname = 'jobs';
DROP TABLE jobs;

-- A volatile LIMIT or OFFSET is evaluated once for each execution of its query.
CREATE TABLE agents (id int PRIMARY KEY, price int);
INSERT INTO agents SELECT i, i * 7 % 100 FROM generate_series(1, 100) i;
CREATE SEQUENCE turns;
SELECT id FROM agents ORDER BY id OFFSET nextval('turns') LIMIT 1;
SELECT id FROM agents ORDER BY price OFFSET 90 - 9 * nextval('turns') LIMIT 1;
SELECT id FROM agents ORDER BY price LIMIT nextval('turns');
SELECT id FROM agents ORDER BY price LIMIT nextval('turns') * 0;
SELECT id FROM agents ORDER BY id LIMIT nextval('turns') FOR UPDATE;
SELECT i, id FROM generate_series(1, 3) i, LATERAL (SELECT id FROM agents WHERE id > i ORDER BY price OFFSET nextval('turns') LIMIT 1) a ORDER BY 1;
SELECT i, id FROM generate_series(1, 3) i, LATERAL (SELECT id FROM agents WHERE id > i ORDER BY id OFFSET nextval('turns') LIMIT 1 FOR UPDATE) a ORDER BY 1;
SELECT i, (SELECT id FROM agents WHERE id > 50 * i ORDER BY id OFFSET nextval('turns') LIMIT 1) FROM generate_series(1, 3) i ORDER BY 1;
SELECT (SELECT id FROM agents ORDER BY price OFFSET nextval('turns') LIMIT 1) FROM generate_series(1, 3);
SELECT id FROM agents UNION ALL SELECT price FROM agents ORDER BY 1 OFFSET nextval('turns') LIMIT 1;
SELECT nextval('turns');
SELECT count(*) FROM generate_series(1, 30) i, LATERAL (SELECT id FROM agents WHERE price > -i ORDER BY price OFFSET floor(random() * 100) LIMIT 1) a;

-- So are the offset of a window frame, and an uncorrelated EXISTS.
SELECT setval('turns', 1);
SELECT sum(i) OVER (ORDER BY i ROWS nextval('turns') PRECEDING) FROM generate_series(1, 6) i ORDER BY i;
SELECT sum(i) OVER w, min(i) OVER w FROM generate_series(1, 6) i WINDOW w AS (ORDER BY i RANGE nextval('turns') PRECEDING) ORDER BY i;
SELECT sum(count(*)) OVER (ORDER BY id / 9 ROWS nextval('turns') PRECEDING) FROM agents GROUP BY id / 9 ORDER BY id / 9;
SELECT setval('turns', 1);
SELECT count(*) FROM agents WHERE EXISTS (SELECT WHERE nextval('turns') = 2);
SELECT count(*) FROM agents WHERE NOT EXISTS (SELECT WHERE nextval('turns') = 4);
SELECT count(*) FROM agents WHERE EXISTS (SELECT FROM generate_series(1, 3) WHERE nextval('turns') = 5);
SELECT count(*) FROM agents WHERE id < 0 AND EXISTS (SELECT WHERE nextval('turns') > 0);
SELECT nextval('turns');

-- The LIMIT and OFFSET of a branch that is not taken are not evaluated.
SELECT CASE WHEN i > 0 THEN (SELECT id FROM agents ORDER BY price OFFSET i - 1 LIMIT 1) END FROM generate_series(0, 2) i ORDER BY i;
SELECT CASE WHEN i > 0 THEN (SELECT id FROM agents ORDER BY id OFFSET 4 / i LIMIT 1 FOR UPDATE) END FROM generate_series(0, 2) i ORDER BY i;
SELECT CASE WHEN 0 > 0 THEN (SELECT id FROM agents ORDER BY price OFFSET 0 - 1 LIMIT 1) END;
SELECT i FROM generate_series(-1, 1) i WHERE i < 0 OR EXISTS (SELECT FROM agents LIMIT i) ORDER BY i;
SELECT i FROM generate_series(-1, 2) i WHERE i < 0 OR (SELECT sum(id) FROM (SELECT id FROM agents ORDER BY id LIMIT i) a) > 2 ORDER BY i;
SELECT (SELECT id FROM agents WHERE i > 0 LIMIT i) FROM generate_series(-1, 0) i;
SELECT setval('turns', 1);
SELECT CASE WHEN i > 0 THEN (SELECT id FROM agents WHERE id > i ORDER BY id OFFSET nextval('turns') LIMIT 1) END FROM generate_series(0, 2) i ORDER BY i;
(SELECT id FROM agents ORDER BY id LIMIT nextval('turns')) UNION ALL (SELECT id FROM agents ORDER BY id LIMIT nextval('turns')) ORDER BY 1;
SELECT nextval('turns');

-- Neither are those of a subquery in FROM that a condition keeps from running.
PREPARE page (int) AS SELECT * FROM (SELECT id FROM agents ORDER BY id LIMIT $1) a WHERE $1 > 0;
EXECUTE page(2);
EXECUTE page(-1);
PREPARE later_page (int, bool) AS SELECT * FROM (SELECT * FROM (SELECT id FROM agents ORDER BY id OFFSET $1 - 1) a LIMIT 2) b WHERE (SELECT $2);
EXECUTE later_page(1, true);
EXECUTE later_page(0, false);
EXECUTE later_page(0, true);
DEALLOCATE page;
DEALLOCATE later_page;
SELECT * FROM (SELECT id FROM agents LIMIT -1) a WHERE now() IS NULL;

-- Each execution of a correlated subquery evaluates its volatile FROM item.
SELECT setval('turns', 1);
SELECT (SELECT id FROM (SELECT id FROM agents ORDER BY id OFFSET nextval('turns') LIMIT 1) a WHERE i = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT ARRAY(SELECT n + i FROM (SELECT nextval('turns') n UNION ALL SELECT nextval('turns')) a ORDER BY 1) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT n + i FROM (VALUES (nextval('turns'))) a (n)) FROM generate_series(1, 3) i ORDER BY i;
SELECT i, n FROM generate_series(1, 3) i, LATERAL (SELECT n FROM (SELECT nextval('turns') n) a WHERE i > 0 LIMIT 1) b ORDER BY i;
SELECT i, n FROM generate_series(1, 3) i, LATERAL (SELECT max(n) n FROM (SELECT nextval('turns') n) a WHERE i > 0 GROUP BY ROLLUP (n)) b ORDER BY i;
SELECT (SELECT max(n) FROM agents, (SELECT nextval('turns') n) a WHERE id = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT (WITH a AS (SELECT nextval('turns') n) SELECT n + i FROM a) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT n FROM (SELECT nextval('turns') n) a) FROM generate_series(1, 3);
SELECT id FROM agents WHERE EXISTS (SELECT FROM (SELECT nextval('turns') n) a WHERE n = id);
SELECT (SELECT n FROM (SELECT id, nextval('turns') n FROM agents) a WHERE id = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT max(n) FROM (SELECT id, nextval('turns') n FROM agents UNION ALL SELECT -id, 0 FROM agents) a WHERE id = i) FROM generate_series(1, 3) i ORDER BY i;
SELECT (SELECT count(*) FROM (SELECT nextval('turns') n UNION ALL SELECT nextval('turns')) a WHERE n > i) FROM generate_series(1, 3) i ORDER BY i;
SELECT nextval('turns');
DROP TABLE agents;
DROP SEQUENCE turns;

-- Nothing outside an EXCEPT fails for a row that it removes.
CREATE TABLE ev_codes (code text, quantity int);
INSERT INTO ev_codes VALUES ('n/a', 0), ('10', 7);
SELECT * FROM (SELECT code FROM ev_codes EXCEPT SELECT 'n/a') s WHERE code::int > 5;
SELECT * FROM (SELECT quantity FROM ev_codes EXCEPT ALL SELECT 0 ORDER BY 1) s WHERE 100 / quantity > 5 AND quantity < 9;
SELECT s.code FROM (SELECT code FROM ev_codes EXCEPT SELECT 'n/a') s JOIN ev_codes e ON e.quantity + 3 = s.code::int;
SELECT quantity FROM ev_codes WHERE quantity + 3 IN (SELECT code::int FROM (SELECT code FROM ev_codes EXCEPT SELECT 'n/a') s);
DROP TABLE ev_codes;
