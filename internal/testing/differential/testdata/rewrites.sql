-- Rewrites and derived orders keep the rows of a query, and evaluate nothing for rows that it drops.
CREATE TABLE rw_products (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE rw_orders (id int PRIMARY KEY, product_id int NOT NULL, status int NOT NULL, created int NOT NULL, quantity int NOT NULL);
CREATE TABLE rw_lines (order_id int, number int, product_id int NOT NULL, shipped int NOT NULL, PRIMARY KEY (order_id, number));
CREATE INDEX ON rw_lines (product_id);
INSERT INTO rw_products SELECT i, md5(i::text) FROM generate_series(1, 200) i;
INSERT INTO rw_orders SELECT i, 1 + i % 199, i % 7 % 3, i * 7919 % 30011, 1 + i % 5 FROM generate_series(1, 12000) i;
INSERT INTO rw_orders VALUES (0, -1, 0, 100000, 0);
INSERT INTO rw_lines SELECT i, n, (i * 31 + n * 577) % 997, 50000 FROM generate_series(1, 12000) i, generate_series(1, 2) n;
ANALYZE rw_products, rw_orders, rw_lines;

-- The order of a subquery that an EXISTS or a LATERAL subquery drives is not that of the enclosing query.
SELECT id FROM (SELECT * FROM rw_orders o WHERE EXISTS (SELECT FROM rw_lines l WHERE l.order_id = o.id AND l.product_id = 77 AND l.shipped > o.created) ORDER BY id DESC LIMIT 20) page ORDER BY created, id;
SELECT DISTINCT status FROM (SELECT * FROM rw_orders o WHERE EXISTS (SELECT FROM rw_lines l WHERE l.order_id = o.id AND l.product_id = 77 AND l.shipped > o.created) ORDER BY id LIMIT 20) page ORDER BY status;
SELECT id FROM (SELECT o.id, o.created FROM rw_orders o, LATERAL (SELECT * FROM rw_lines WHERE order_id = o.id AND product_id = 77 ORDER BY number LIMIT 1) l ORDER BY o.id LIMIT 20) page ORDER BY created, id;

-- A bound on row_number limits each partition, and not the number of partitions.
SELECT count(*) FROM (SELECT o.id, row_number() OVER (PARTITION BY o.product_id ORDER BY o.id DESC) AS number FROM rw_orders o JOIN rw_products p ON p.id = o.product_id) ranked WHERE number <= 3;

-- A hashed join of two tables can have several matches for the key of the first.
CREATE TABLE rw_shipments (id int PRIMARY KEY);
CREATE TABLE rw_parcels (id int PRIMARY KEY, shipment_id int NOT NULL, weight int NOT NULL);
CREATE TABLE rw_deliveries (id int PRIMARY KEY, shipment_id int);
INSERT INTO rw_shipments SELECT generate_series(1, 5000);
INSERT INTO rw_parcels SELECT i, 1 + i % 5000, i * 7919 % 1009 % 2 FROM generate_series(1, 11000) i;
INSERT INTO rw_deliveries SELECT i, 1 + i * 17 % 5000 FROM generate_series(1, 30000) i;
ANALYZE rw_shipments, rw_parcels, rw_deliveries;
SELECT o.id, p.weight FROM rw_deliveries o LEFT JOIN (rw_shipments s JOIN rw_parcels p ON p.shipment_id = s.id) ON s.id = o.shipment_id ORDER BY o.id, p.weight;
SELECT o.id, p.weight, count(*) FROM rw_deliveries o LEFT JOIN (rw_shipments s JOIN rw_parcels p ON p.shipment_id = s.id) ON s.id = o.shipment_id GROUP BY 1, 2 ORDER BY 1, 2;

-- Order 0 has no product, and product 200 has no order.
SELECT p.id, p.name, sum(o.created * o.created) FROM rw_orders o JOIN rw_products p ON p.id = o.product_id GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 3;
SELECT p.id, p.name FROM rw_orders o JOIN rw_products p ON p.id = o.product_id GROUP BY p.id HAVING 10 / max(o.quantity) > 0 ORDER BY count(*), 1 LIMIT 3;
SELECT p.id, sum(o.created / o.quantity) FROM rw_products p LEFT JOIN rw_orders o ON o.product_id = p.id WHERE p.name < '2' GROUP BY p.id ORDER BY p.id;
SELECT o.id FROM rw_orders o JOIN rw_products p ON p.id = o.product_id WHERE o.id < 100 ORDER BY 100 / o.quantity, o.id LIMIT 5;
CREATE INDEX ON rw_orders (product_id);
SELECT o.id, (SELECT 1 / (p.id - 200)) FROM rw_products p JOIN rw_orders o ON o.product_id = p.id WHERE p.id > 197 ORDER BY p.id, o.id;
SELECT o.id, (SELECT n FROM generate_series(1, 2) n WHERE n = 1 OR p.id = 200) FROM rw_products p JOIN rw_orders o ON o.product_id = p.id WHERE p.id > 197 ORDER BY p.id, o.id;

-- The order of a subquery reaches the aggregates of a query that has an order of its own.
SELECT status, array_agg(id) FROM (SELECT * FROM rw_orders WHERE id < 10 ORDER BY id DESC) newest GROUP BY status ORDER BY status;

-- Equal values can differ in their text and in the results of functions.
SELECT * FROM (SELECT id::numeric(5, 1) AS value FROM rw_products EXCEPT SELECT id::numeric(5, 2) FROM rw_products) remaining WHERE value::text LIKE '%.0';
SELECT (WITH label AS (SELECT value::text LIMIT 1) SELECT a.value || b.value FROM label a, label b) FROM (VALUES (1.0), (1.00)) prices (value);
SELECT (WITH RECURSIVE days (number, due) AS (SELECT 1, date '2024-01-15' + period UNION ALL SELECT number + 1, due + period FROM days WHERE number < 12) SELECT max(due) FROM days) FROM (VALUES (interval '1 month'), ('30 days')) plans (period);

-- An intersection of indexes does not read the expression of one in the other.
CREATE TABLE rw_names (id int PRIMARY KEY, name text NOT NULL, kind int);
INSERT INTO rw_names SELECT i, md5(i::text), i * 7919 % 1000 FROM generate_series(1, 20000) i;
CREATE INDEX ON rw_names (kind);
CREATE INDEX ON rw_names (lower(name));
ANALYZE rw_names;
SELECT id, name FROM rw_names WHERE lower(name) BETWEEN 'a' AND 'a8' AND (kind BETWEEN 5 AND 40 AND lower(name) > 'a1' OR kind BETWEEN 100 AND 130 AND lower(name) < 'a5') ORDER BY lower(name);

SET ordex.query_memory_budget = '4MB';
-- A sort takes smaller passes if a grouping before it holds most of the budget.
SELECT i + 0, count(*), sum(i) FROM generate_series(1, 63000) i GROUP BY 1 ORDER BY 3 DESC;
-- A sort whose presorted key has few values can exceed the budget too.
CREATE TABLE rw_codes (id int PRIMARY KEY, status int NOT NULL, code text NOT NULL);
CREATE INDEX ON rw_codes (status) INCLUDE (code);
INSERT INTO rw_codes SELECT i, 1, md5(i::text) FROM generate_series(1, 60000) i;
ANALYZE rw_codes;
SELECT id, code FROM rw_codes ORDER BY status, code;
-- So is a large union.
SELECT count(*) FROM (SELECT code FROM rw_codes UNION SELECT upper(code) FROM rw_codes) codes;
RESET ordex.query_memory_budget;

-- A recursive query runs only as far as it is read.
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM numbers LIMIT 5;
WITH RECURSIVE path (id) AS (SELECT 1 UNION ALL SELECT p.id % 3 + 1 FROM path JOIN rw_products p USING (id)) SELECT EXISTS (SELECT FROM path WHERE id = 3), (SELECT id FROM path OFFSET 7 LIMIT 1);
SELECT id, (WITH RECURSIVE numbers (n) AS (SELECT p.id % 3 UNION ALL SELECT n + 1 FROM numbers WHERE n < 9) SELECT n FROM numbers OFFSET p.id LIMIT 1) FROM rw_products p WHERE id < 12;
SELECT start, (WITH RECURSIVE numbers (n) AS (SELECT start % 40 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM numbers WHERE n % 7 = 0 AND n >= start LIMIT 1) FROM generate_series(1, 100) start;
SELECT id, (WITH RECURSIVE path (id) AS (SELECT o.id % 4 + 1 UNION ALL SELECT p.id % 5 + 1 FROM path JOIN rw_products p USING (id)) SELECT id FROM path OFFSET o.id LIMIT 1) FROM rw_products o WHERE id < 30;
SELECT id, (WITH RECURSIVE path (id) AS (SELECT o.id % 4 UNION SELECT (id + 2) % 9 FROM path) SELECT id FROM path OFFSET o.id LIMIT 1) FROM rw_products o WHERE id < 30;
CREATE TABLE rw_sizes (id int PRIMARY KEY, size int);
INSERT INTO rw_sizes VALUES (1, 1), (2, 2), (3, 3);
ANALYZE rw_sizes;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n, id FROM numbers JOIN rw_sizes ON size = n LIMIT 3;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n, a.id FROM rw_sizes a, numbers, rw_sizes b WHERE a.size = n AND b.size = n LIMIT 3;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM rw_sizes, numbers WHERE id = 999 LIMIT 3;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM rw_sizes JOIN numbers ON n = size WHERE id = 2 LIMIT 1;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM rw_sizes JOIN numbers ON n = size WHERE size > 999 LIMIT 1;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM numbers WHERE EXISTS (SELECT FROM rw_sizes WHERE size > 999) LIMIT 1;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n FROM numbers, generate_series(1, 0) LIMIT 1;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT n, position FROM numbers JOIN unnest(ARRAY[4, 5]) WITH ORDINALITY list (element, position) ON element = n WHERE position > 1 LIMIT 1;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers), levels (depth) AS (SELECT 1 UNION ALL SELECT depth + 1 FROM levels WHERE depth < 3) SELECT n FROM numbers, levels WHERE depth > 5 LIMIT 1;
DROP TABLE rw_sizes;

-- A union of constant rows is a VALUES list.
SELECT 1 AS id, 'a' AS label UNION ALL SELECT 2, NULL UNION ALL SELECT 2, NULL;
SELECT 1 UNION SELECT 1 UNION SELECT NULL UNION SELECT 3 ORDER BY 1 LIMIT 2;
SELECT 1 UNION ALL SELECT 2 WHERE false UNION ALL (SELECT 3 LIMIT 0) UNION ALL SELECT 4 HAVING false;

-- A volatile expression is evaluated once for each row of its query.
CREATE SEQUENCE rw_numbers;
CREATE TABLE rw_vouchers (id int PRIMARY KEY, code text NOT NULL DEFAULT 'V' || nextval('rw_numbers'));
CREATE UNIQUE INDEX ON rw_vouchers (lower(code));
INSERT INTO rw_vouchers (id) VALUES (1), (2), (3) ON CONFLICT DO NOTHING;
INSERT INTO rw_vouchers (id) SELECT generate_series(4, 100) ON CONFLICT DO NOTHING;
SELECT count(*), currval('rw_numbers') FROM rw_vouchers;
CREATE TABLE rw_users (id serial PRIMARY KEY, token uuid NOT NULL DEFAULT gen_random_uuid(), email text NOT NULL UNIQUE, deleted date);
CREATE UNIQUE INDEX ON rw_users (token) WHERE deleted IS NULL;
INSERT INTO rw_users (email) VALUES ('a'), ('b'), ('c') ON CONFLICT DO NOTHING RETURNING id, email;
SELECT count(*) FROM generate_series(1, 100) WHERE nextval('rw_numbers') % 4 IN (SELECT status FROM rw_orders WHERE id < 10);
SELECT count(*) FROM generate_series(1, 100) WHERE nextval('rw_numbers') % 4 IN (SELECT id FROM rw_products);
SELECT count(DISTINCT number), currval('rw_numbers') > 0 FROM (SELECT unnest(ARRAY[nextval('rw_numbers')]) AS number FROM rw_products) numbers;
SELECT count(*) FROM (SELECT generate_series(1, 3) FROM rw_products WHERE nextval('rw_numbers') % 2 = 0) series;
WITH numbered AS (SELECT p.id, (SELECT nextval('rw_numbers') WHERE p.id > 0) AS number FROM rw_products p) SELECT count(DISTINCT number) FROM numbered JOIN rw_deliveries d ON d.shipment_id = numbered.id WHERE d.id < 3000;
WITH numbered AS (SELECT p.id, (SELECT nextval('rw_numbers') WHERE p.id > 0) AS number FROM rw_products p) SELECT count(DISTINCT number) FROM numbered JOIN rw_orders o ON o.product_id = numbered.id WHERE o.id < 1000;
SELECT count(DISTINCT number) FROM (SELECT (SELECT nextval('rw_numbers') WHERE p.id > 0) AS number FROM rw_products p JOIN rw_orders o ON o.product_id = p.id WHERE p.id < 3) numbers;
SELECT count(*) FROM (SELECT (SELECT nextval('rw_numbers') WHERE p.id > 0) FROM rw_products p) unread;
SELECT count(*) FROM rw_products p LEFT JOIN LATERAL (SELECT nextval('rw_numbers') WHERE p.id > 100) unread ON true;
SELECT nextval('rw_numbers') FROM rw_products ORDER BY id LIMIT 2 OFFSET 5;
SELECT (SELECT nextval('rw_numbers')) FROM rw_products WHERE id < 0;
SELECT nextval('rw_numbers') + id, row_number() OVER (ORDER BY id DESC) FROM rw_products WHERE id < 5 ORDER BY id DESC LIMIT 3;
SELECT nextval('rw_numbers') % 2, count(*) FROM rw_products GROUP BY ROLLUP (1);
SELECT id % 2, sum(nextval('rw_numbers')) FROM rw_products GROUP BY ROLLUP (1) HAVING id % 2 IS NULL;
WITH RECURSIVE batch AS (SELECT nextval('rw_numbers') AS id), steps (depth, id) AS (SELECT 1, 0::bigint UNION ALL SELECT depth + 1, batch.id FROM steps, batch WHERE depth < 5) SELECT * FROM steps;

DROP TABLE rw_products, rw_orders, rw_lines, rw_shipments, rw_parcels, rw_deliveries, rw_names, rw_codes, rw_vouchers, rw_users;
DROP SEQUENCE rw_numbers;
