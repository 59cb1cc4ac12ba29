-- Aggregates that the stores compute in part: over more entries than one request examines, and with the
-- own writes of a transaction.
CREATE TABLE sales (id int PRIMARY KEY, region int, kind text, quantity smallint, cents bigint, price numeric, weight float8, is_paid bool, note text);
CREATE INDEX ON sales (region, kind);
CREATE TABLE regions (id int PRIMARY KEY, zone text, factor int);
INSERT INTO regions SELECT i, 'zone ' || i % 3, i FROM generate_series(0, 9) i;
INSERT INTO sales SELECT i, nullif(i % 8, 7), 'kind ' || nullif(i % 5, 0), nullif(i % 300, 1), 9223372036854775807 - i, CASE i % 1000 WHEN 3 THEN 1e30 WHEN 4 THEN 0.00000000000000000001 ELSE (i % 97 - 40) * 0.25 END, i % 13, i % 11 > 0, repeat(chr(97 + i % 26), i % 80) FROM generate_series(1, 9000) i;
SELECT count(*), count(region), sum(quantity), avg(quantity), sum(cents), avg(cents), sum(price), avg(price) FROM sales;
SELECT min(note), max(note), min(price), max(weight), bool_and(is_paid), bool_or(is_paid) FROM sales WHERE kind = 'kind 2';
SELECT count(*), sum(price), min(note) FROM sales WHERE quantity < 0;
SELECT kind, is_paid, count(*), sum(price), sum(weight) FROM sales GROUP BY 1, 2 ORDER BY 1, 2;
SELECT region, count(*), count(kind) FROM sales GROUP BY region ORDER BY region DESC LIMIT 3 OFFSET 1;
SELECT quantity % 3, count(*) FILTER (WHERE is_paid), count(DISTINCT kind), sum(DISTINCT quantity), max(quantity + region), sum(price) FROM sales GROUP BY 1 ORDER BY 1;
SELECT r.zone, count(*), sum(s.price), max(r.factor) FROM sales s JOIN regions r ON r.id = s.region WHERE s.quantity % 2 = 0 GROUP BY 1 ORDER BY 1;
SELECT r.zone, sum(r.factor), count(*) FROM sales s JOIN regions r ON r.id = s.region GROUP BY 1 ORDER BY 1;
SELECT r.id, r.zone, count(*), count(s.kind) FROM regions r LEFT JOIN sales s ON s.region = r.id GROUP BY r.id ORDER BY r.id;
SELECT r.id, (SELECT count(*) FROM sales WHERE region = r.id AND kind > 'kind 1') FROM regions r ORDER BY r.id;
SELECT count(*), sum(quantity) FROM sales s WHERE EXISTS (SELECT 1 FROM regions r WHERE r.id = s.region AND r.factor > s.quantity);
SELECT count(*), sum(quantity) FROM (SELECT quantity FROM sales ORDER BY id LIMIT 5000) s;
SELECT count(*) BETWEEN 100 AND 8900 FROM sales WHERE random() < 0.5;
SELECT kind, sum(CASE WHEN is_paid THEN region END), avg(region * 0.5), count(region + 1), count(DISTINCT region), min(region - 1), count(*) FILTER (WHERE region > 2), sum(quantity) FROM sales GROUP BY 1 ORDER BY 1;
SELECT DISTINCT kind, region FROM sales ORDER BY 1, 2;
SELECT region, array_agg(id ORDER BY kind DESC, id), array_agg(id ORDER BY kind NULLS FIRST, id DESC), string_agg(kind, ', ' ORDER BY id) FROM sales WHERE id < 60 GROUP BY 1 ORDER BY 1;
SELECT array_agg(DISTINCT kind), array_agg(DISTINCT region + 1 ORDER BY region + 1 DESC), string_agg(DISTINCT kind, '|'), count(DISTINCT kind ORDER BY kind), sum(DISTINCT weight) FROM sales;
SELECT string_agg(note, kind ORDER BY id) FILTER (WHERE is_paid), string_agg(note::bytea, ',' ORDER BY -id), string_agg(note::varchar(3), NULL ORDER BY id), sum(weight ORDER BY id) FROM sales WHERE id BETWEEN 75 AND 85;
SELECT string_agg(kind, ','), array_agg(id ORDER BY id), string_agg('a', 'b') FROM sales WHERE id < 0;
SELECT r.id, (SELECT string_agg(s.id::text, $1 ORDER BY s.id DESC) FROM sales s WHERE s.region = r.id AND s.id < 30) FROM regions r ORDER BY r.id; -- parameters: +
SELECT array_agg(DISTINCT kind ORDER BY id) FROM sales;
SELECT string_agg(id, ',') FROM sales;
SELECT string_agg(kind) FROM sales;
SELECT array_agg(id ORDER BY count(*)) FROM sales;
BEGIN;
DELETE FROM sales WHERE id % 7 = 0;
UPDATE sales SET region = 1, price = 'NaN' WHERE id = 4001;
INSERT INTO sales (id, region, quantity, price) SELECT i, i % 2, 5, 1.125 FROM generate_series(-50, 0) i;
SELECT region, count(*), sum(quantity), sum(price) FROM sales GROUP BY region ORDER BY region;
ROLLBACK;
DROP TABLE sales, regions;
