-- A left join or a DISTINCT is removed only if it cannot change the result.
CREATE TABLE rd_customers (id int PRIMARY KEY, email text UNIQUE);
CREATE TABLE rd_orders (id int PRIMARY KEY, customer_id int, code varchar(8) UNIQUE, total int NOT NULL);
CREATE TABLE rd_lines (order_id int, number int, quantity int NOT NULL, PRIMARY KEY (order_id, number));
INSERT INTO rd_customers VALUES (1, 'a'), (2, NULL), (3, NULL);
INSERT INTO rd_orders SELECT i, nullif(i % 5, 0), CASE WHEN i % 3 > 0 THEN 'c' || i END, i * 7 % 4 FROM generate_series(1, 12) i;
INSERT INTO rd_lines SELECT i, n, (i + n) % 3 FROM generate_series(1, 12) i, generate_series(1, i % 4) n;
CREATE VIEW rd_list AS SELECT o.*, upper(c.email) AS email, l.number, l.quantity + 1 AS quantity, (SELECT email FROM rd_customers WHERE id = l.number) AS packer FROM rd_orders o LEFT JOIN rd_customers c ON c.id = o.customer_id LEFT JOIN rd_lines l ON l.order_id = o.id LEFT JOIN rd_lines m ON m.quantity = l.quantity;

-- Duplicates do not matter.
SELECT DISTINCT id, total FROM rd_list ORDER BY total DESC, id LIMIT 5 OFFSET 2;
SELECT DISTINCT total FROM rd_list ORDER BY 1;
SELECT DISTINCT code FROM rd_list ORDER BY 1;
SELECT count(DISTINCT id), count(DISTINCT code), count(DISTINCT total), sum(DISTINCT id), max(total), array_agg(DISTINCT id) FROM rd_list;
SELECT total, count(DISTINCT id) FILTER (WHERE id > 3), count(DISTINCT customer_id) FROM rd_list GROUP BY ROLLUP (total) ORDER BY 1;
SELECT id FROM rd_customers c WHERE EXISTS (SELECT FROM rd_list WHERE customer_id = c.id AND total = 1) ORDER BY 1;
SELECT id, id NOT IN (SELECT customer_id FROM rd_list WHERE total = 2) FROM rd_orders ORDER BY 1;
SELECT id FROM rd_list UNION SELECT number FROM rd_list ORDER BY 1;
WITH totals AS MATERIALIZED (SELECT DISTINCT total FROM rd_list) SELECT count(*) FROM totals a, totals b;

-- The join is read.
SELECT DISTINCT id, packer FROM rd_list ORDER BY 1, 2;
SELECT DISTINCT id FROM rd_list WHERE quantity = 2 OR total = 0 ORDER BY 1;
SELECT DISTINCT ON (id) id, number FROM rd_list ORDER BY id, quantity DESC, number;
SELECT count(DISTINCT id) FILTER (WHERE quantity > 1), count(DISTINCT email) FROM rd_list;
SELECT count(*) FROM (SELECT DISTINCT id, number FROM rd_list) pairs;
SELECT DISTINCT id, n FROM rd_list, generate_series(1, quantity) n ORDER BY 1, 2;
SELECT DISTINCT id FROM rd_list v WHERE NOT EXISTS (SELECT FROM rd_customers WHERE id = v.number + 2) ORDER BY 1;
SELECT id FROM rd_list GROUP BY id HAVING max(number) > 1 ORDER BY 1;
SELECT count(DISTINCT c.id), count(DISTINCT o.id) FROM rd_orders o JOIN rd_customers c ON c.id = o.customer_id;

-- Duplicates matter.
SELECT count(*), count(DISTINCT id), sum(total) FROM rd_list;
SELECT DISTINCT count(*) FROM rd_list GROUP BY id ORDER BY 1;
SELECT id FROM rd_list GROUP BY id HAVING count(*) > 1 ORDER BY 1;
SELECT DISTINCT id FROM (SELECT id FROM rd_list ORDER BY id LIMIT 9) page ORDER BY 1;
SELECT DISTINCT id, count(*) OVER (PARTITION BY id), count(*) OVER () FROM rd_list ORDER BY 1;
SELECT max(position) FROM (SELECT row_number() OVER () AS position FROM rd_list) numbered;
SELECT DISTINCT id, position FROM (SELECT id, row_number() OVER (PARTITION BY id ORDER BY total) AS position FROM rd_list) numbered WHERE position <= 2 ORDER BY 1, 2;
SELECT id FROM rd_orders o WHERE EXISTS (SELECT FROM rd_list WHERE id = o.id OFFSET 1) ORDER BY 1;
SELECT DISTINCT (SELECT total FROM rd_list WHERE id = o.id) FROM rd_orders o;
SELECT DISTINCT id FROM (SELECT id FROM rd_list EXCEPT ALL SELECT id FROM rd_orders) repeated ORDER BY 1;
WITH ids AS MATERIALIZED (SELECT id FROM rd_list) SELECT (SELECT count(DISTINCT id) FROM ids), (SELECT count(*) FROM ids);
SELECT count(*) FROM (SELECT DISTINCT id, gen_random_uuid() FROM rd_list) samples;
CREATE SEQUENCE rd_calls;
SELECT count(DISTINCT nextval('rd_calls')) FROM rd_list;

-- A unique key makes each group one row.
SELECT id, min(code), max(total + 1), bool_or(total > 1) FROM rd_list GROUP BY id ORDER BY min(total) DESC, id LIMIT 7;
SELECT id FROM rd_list GROUP BY id HAVING min(total) > 1 ORDER BY 1;
SELECT id, 12 / max(total) FROM rd_list WHERE total > 0 GROUP BY id HAVING 12 / min(total) > 4 ORDER BY 1;
SELECT id, min(total) FILTER (WHERE total > 1) FROM rd_list GROUP BY id ORDER BY 1;
SELECT code, min(total) FROM rd_list GROUP BY code ORDER BY 1;
SELECT DISTINCT min(total) FROM rd_list GROUP BY id ORDER BY 1;
SELECT DISTINCT ON (min(total)) id FROM rd_list GROUP BY id ORDER BY min(total), max(id) DESC;
SELECT id, min(total) FROM rd_list GROUP BY GROUPING SETS ((id), (id), ()) ORDER BY 1;
SELECT id, (SELECT count(*) FROM rd_lines WHERE quantity = min(v.total)) FROM rd_list v GROUP BY id ORDER BY 1;
SELECT id FROM rd_orders WHERE id IN (SELECT id FROM (SELECT id FROM rd_list GROUP BY id ORDER BY min(code), id LIMIT 3) page) ORDER BY 1;

-- Each row is changed once.
UPDATE rd_orders o SET total = o.total + 1 FROM rd_customers c LEFT JOIN rd_lines l ON l.number = c.id WHERE c.id = o.customer_id;
DELETE FROM rd_orders o USING rd_customers c LEFT JOIN rd_lines l ON l.number = c.id WHERE c.id = o.customer_id AND c.email = 'a';
SELECT * FROM rd_orders ORDER BY id;
DROP VIEW rd_list;
DROP TABLE rd_customers, rd_orders, rd_lines;
DROP SEQUENCE rd_calls;
