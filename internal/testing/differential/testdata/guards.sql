-- A subquery, a condition or an aggregate is evaluated for the rows that PostgreSQL evaluates it for.
CREATE TABLE gd_users (id int PRIMARY KEY);
CREATE TABLE gd_rules (id int PRIMARY KEY, kind text, target text, share_count int);
CREATE SEQUENCE gd_calls;
INSERT INTO gd_users SELECT generate_series(1, 20);
INSERT INTO gd_rules VALUES (1, 'user', '1', 2), (2, 'all', '*', 0);

-- A guarded EXISTS stops at its first row, and evaluates no select list.
SELECT id FROM gd_rules WHERE id = 2 OR EXISTS (SELECT FROM gd_users WHERE nextval('gd_calls') > 2) ORDER BY id;
SELECT CASE WHEN id = 1 THEN EXISTS (SELECT nextval('gd_calls') FROM gd_users) END FROM gd_rules ORDER BY id;
SELECT id = 2 OR EXISTS (SELECT FROM gd_users WHERE random() < 2 OFFSET 19), id = 2 OR EXISTS (SELECT FROM gd_users WHERE random() < 2 OFFSET 20), id = 2 OR EXISTS (SELECT random() FROM gd_users LIMIT 0) FROM gd_rules ORDER BY id;
SELECT id = 2 OR EXISTS (SELECT FROM gd_users WHERE random() < 2 LIMIT NULL), id = 2 OR EXISTS (SELECT FROM gd_users WHERE random() < 2 LIMIT 2 - share_count), id = 2 OR EXISTS (SELECT random() WHERE false UNION ALL SELECT random()) FROM gd_rules ORDER BY id;
SELECT currval('gd_calls');

-- AND and OR guard a correlated subquery that can fail.
SELECT id FROM gd_rules WHERE kind <> 'user' OR EXISTS (SELECT FROM gd_users u WHERE u.id = target::int) ORDER BY id;
SELECT id FROM gd_rules WHERE share_count = 0 OR 1 IN (SELECT u.id / share_count FROM gd_users u) ORDER BY id;
SELECT id FROM gd_rules WHERE kind = 'all' OR 1 = (SELECT id FROM gd_users WHERE id::text = target OR kind = 'all') ORDER BY id;
SELECT id, lag(id) OVER (ORDER BY id) IS NULL OR id > coalesce((SELECT share_count FROM gd_rules r WHERE r.id = u.id), 5) FROM gd_users u ORDER BY id;

-- A condition on a stable column precedes the volatile ones, except in a WITH query.
SELECT * FROM (SELECT id, nextval('gd_calls') AS number FROM gd_users) numbered WHERE id = 7;
SELECT * FROM (SELECT id, nextval('gd_calls') AS number FROM gd_users ORDER BY id) numbered WHERE number % 10 = 0 AND id > 3;
WITH numbered AS (SELECT id, nextval('gd_calls') AS number FROM gd_users ORDER BY id) SELECT * FROM numbered WHERE id = 7;
SELECT currval('gd_calls');

-- Grouping sets share each volatile input.
SELECT id % 2, count(*) FILTER (WHERE nextval('gd_calls') > 0), count(nextval('gd_calls')) FILTER (WHERE id > 5), count((SELECT nextval('gd_calls') + id)) FROM gd_users GROUP BY ROLLUP (1) ORDER BY 1;
SELECT id % 2, count(*) FILTER (WHERE nextval('gd_calls') > 0), count(id) FROM gd_users WHERE id < 0 GROUP BY ROLLUP (1);
SELECT currval('gd_calls');

-- The bound of an integer RANGE frame can pass the limits of bigint.
CREATE TABLE gd_keys (key bigint);
INSERT INTO gd_keys VALUES (NULL), (-9223372036854775808), (-9223372036854775807), (0), (9223372036854775806), (9223372036854775807);
SELECT key, count(*) OVER (ORDER BY key RANGE BETWEEN 5 PRECEDING AND 1 PRECEDING), count(*) OVER (ORDER BY key RANGE BETWEEN 1 FOLLOWING AND 5 FOLLOWING) FROM gd_keys ORDER BY key;
SELECT key, count(*) OVER (ORDER BY key DESC RANGE BETWEEN 5 PRECEDING AND 1 PRECEDING), count(*) OVER (ORDER BY key DESC NULLS LAST RANGE BETWEEN 1 FOLLOWING AND 9223372036854775807 FOLLOWING) FROM gd_keys ORDER BY key;
SELECT count(*) OVER (ORDER BY key RANGE -1 PRECEDING) FROM gd_keys;
SELECT count(*) OVER (ORDER BY key RANGE NULL PRECEDING) FROM gd_keys;
SELECT sum(total) FROM (SELECT sum(i % 997) OVER (ORDER BY i RANGE BETWEEN 10 PRECEDING AND 10 FOLLOWING) AS total FROM generate_series(1, 150000) i) sums;

-- An aggregate that is computed before its left join fails only for a row that the join keeps.
CREATE TABLE gd_products (id int PRIMARY KEY, name text);
CREATE TABLE gd_items (id int PRIMARY KEY, product_id int NOT NULL, price int, quantity int);
INSERT INTO gd_products SELECT i, 'product ' || i FROM generate_series(1, 2000) i;
INSERT INTO gd_items SELECT i, i % 1999 + 1, i % 997, i % 5 + 1 FROM generate_series(1, 60000) i;
INSERT INTO gd_items VALUES (0, -1, 2000000000, 2), (-1, 7, 1, 0);
ANALYZE gd_products, gd_items;
SELECT p.id, sum(price * quantity), avg(price * quantity), count(price * quantity) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY p.id;
SELECT p.id, sum(price / quantity) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 2 DESC, 1 LIMIT 3;
SELECT p.id, sum(price / quantity) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id WHERE name <> 'product 7' GROUP BY p.id ORDER BY p.id;
SELECT p.id, sum(price / quantity) FILTER (WHERE quantity > 0) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY p.id;
SELECT p.id, sum(price) FILTER (WHERE price / quantity > 1) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY p.id;
SELECT p.id, avg(price / quantity) FILTER (WHERE price / quantity > 1) FROM gd_products p LEFT JOIN gd_items ON product_id = p.id WHERE name <> 'product 7' GROUP BY p.id ORDER BY p.id;

-- So does one that is computed before an inner join, also in a group that the limit drops.
SELECT p.id, name, sum(price * quantity) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price / quantity) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price / quantity) FILTER (WHERE quantity > 0), count(DISTINCT price * quantity) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, count(*) FILTER (WHERE price * quantity > 2000), sum(price * quantity) FILTER (WHERE price * quantity > 0) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, count(*) FILTER (WHERE price / quantity > 100) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id HAVING max(price) * max(quantity) > 4900 AND count(*) > 1 ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id HAVING 100 / (p.id + 1) > 10 + min(quantity) ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id HAVING 1 / min(quantity) > 5 ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, name, sum(price / quantity) FROM gd_products p JOIN gd_items ON product_id = p.id GROUP BY p.id HAVING sum(price / quantity) < 0 ORDER BY 3 DESC, 1 LIMIT 3;

-- A subquery reads NULL for a key outside the grouping set.
SELECT id, (SELECT kind FROM gd_rules r WHERE r.id = u.id) IN (SELECT kind FROM gd_rules), count(*) FROM gd_users u WHERE id < 4 GROUP BY ROLLUP (id) ORDER BY id;
SELECT kind, id, (SELECT count(*) FROM gd_users u WHERE u.id <= r.id), EXISTS (SELECT FROM gd_rules o WHERE o.kind = r.kind), sum((SELECT r.id)) FROM gd_rules r GROUP BY CUBE (kind, id) ORDER BY 1, 2;
SELECT id, count(*) FROM gd_users u GROUP BY ROLLUP (id) HAVING (SELECT u.id) IS NULL OR id IN (SELECT r.id FROM gd_rules r, generate_series(1, 2) WHERE r.id = u.id) ORDER BY (SELECT -u.id);
SELECT id, (SELECT u.id), sum(count(*)) OVER (ORDER BY (SELECT u.id)) FROM gd_users u WHERE id < 0 OR id = 3 GROUP BY ROLLUP (id) ORDER BY id;

-- That also holds for a NOT NULL key on either side of IN or ALL.
SELECT id, count(*) FROM gd_users u WHERE id < 4 GROUP BY ROLLUP (id) HAVING id NOT IN (SELECT id FROM gd_rules WHERE id = 2) ORDER BY id;
SELECT id, id IN (SELECT id FROM gd_rules), id > ALL (SELECT id FROM gd_rules), (id, 1) NOT IN (SELECT id, 1 FROM gd_rules), id + 1 IN (SELECT id FROM gd_rules) FROM gd_users u WHERE id < 4 GROUP BY CUBE (id) ORDER BY id;
SELECT id, (SELECT u.id NOT IN (SELECT id FROM gd_rules)), 1 NOT IN (SELECT u.id), 1 IN (SELECT x FROM (SELECT u.id AS x) v), 1 IN (VALUES (u.id)), 1 IN (WITH w AS (SELECT u.id) SELECT * FROM w) FROM gd_users u WHERE id < 4 GROUP BY ROLLUP (id) ORDER BY id;
SELECT x FROM (SELECT id AS x FROM gd_users WHERE id < 4) v GROUP BY GROUPING SETS ((x), ()) ORDER BY x NOT IN (SELECT id FROM gd_rules WHERE id = 2), x DESC;
SELECT id, id NOT IN (SELECT id FROM gd_rules) FROM (gd_users u JOIN gd_rules r USING (id)) j GROUP BY ROLLUP (id) ORDER BY id;
SELECT r.id, count(r.id NOT IN (SELECT id FROM gd_rules)) OVER () FROM gd_users u JOIN gd_rules r USING (id) GROUP BY ROLLUP (r.id) ORDER BY 1;
SELECT 0 NOT IN (SELECT id FROM gd_rules GROUP BY ROLLUP (id));

-- A change of the time zone applies to the rest of its statement.
CREATE TABLE gd_events (created_at timestamptz);
INSERT INTO gd_events VALUES ('2024-01-01 20:00+00');
SELECT set_config('timezone', 'Asia/Tokyo', true), created_at::text, created_at::date FROM gd_events;
SELECT created_at::date, current_setting('timezone'), set_config('timezone', 'Asia/Tokyo', true), created_at::text, set_config('timezone', 'Asia/Dubai', true), created_at::text FROM gd_events;
SELECT max(created_at)::date, set_config('timezone', 'Asia/Tokyo', true) FROM gd_events;
SELECT e.day, set_config('timezone', 'Asia/Tokyo', true), e.label FROM (SELECT created_at::date AS day, created_at::text AS label FROM gd_events) e;
SELECT DISTINCT e.day, set_config('timezone', 'Asia/Tokyo', true) FROM (SELECT created_at::date AS day FROM gd_events) e ORDER BY 2, 1;
SELECT (SELECT e.created_at::date), (SELECT created_at::text FROM gd_events), set_config('timezone', 'Asia/Tokyo', true) FROM gd_events e;
SELECT e.day, count(*), set_config('timezone', 'Asia/Tokyo', true) FROM (SELECT created_at::date AS day FROM gd_events) e GROUP BY ROLLUP (day) LIMIT 9;
SELECT e.day, rank() OVER (), set_config('timezone', 'Asia/Tokyo', true) FROM (SELECT created_at::date AS day FROM gd_events) e;
UPDATE gd_events SET created_at = created_at FROM (SELECT created_at::date AS day FROM gd_events) e RETURNING e.day, set_config('timezone', 'Asia/Tokyo', true);
SELECT (max(created_at) OVER ())::date, created_at::text, set_config('timezone', 'Asia/Tokyo', true) FROM gd_events;
SELECT id, id + share_count, set_config('timezone', 'Asia/Tokyo', true) FROM gd_users FULL JOIN gd_rules USING (id) WHERE id < 4 ORDER BY 3, 1;
UPDATE gd_events SET created_at = created_at RETURNING created_at::date, set_config('timezone', 'Asia/Tokyo', true), created_at::date;
UPDATE gd_events SET created_at = date_trunc('day', created_at) + interval '20 hours' RETURNING set_config('timezone', 'Asia/Tokyo', true);
SELECT created_at::date, set_config('timezone', 'Asia/Tokyo', true) FROM gd_events GROUP BY created_at;
SELECT max(created_at)::date, created_at::date, set_config('timezone', 'Asia/Tokyo', true), max(created_at)::date FROM gd_events GROUP BY 2;
SELECT max(created_at)::date, set_config('timezone', 'Asia/Tokyo', true) FROM gd_events GROUP BY ROLLUP (created_at);
SELECT count(*) + 1, set_config('timezone', 'Asia/Tokyo', true) FROM gd_events GROUP BY 2;
DELETE FROM gd_events RETURNING created_at::text, set_config('timezone', 'Asia/Tokyo', true);
INSERT INTO gd_events VALUES ('2024-01-01 20:00+00') RETURNING created_at::date, set_config('timezone', 'Asia/Tokyo', true), created_at::date;
SELECT generate_series(1, 2) + 1, set_config('timezone', 'Asia/Tokyo', true);
DROP TABLE gd_events, gd_users, gd_rules, gd_keys, gd_products, gd_items;
DROP SEQUENCE gd_calls;
