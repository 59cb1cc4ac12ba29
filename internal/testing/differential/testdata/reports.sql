CREATE TABLE receipts (id int PRIMARY KEY, shop int, region varchar(9), sold date, amount numeric(8, 2), weight float8, delay interval);
CREATE INDEX ON receipts (shop, sold);
CREATE TABLE quotas (shop bigint PRIMARY KEY, region text, amount numeric);
INSERT INTO receipts SELECT i, nullif(i % 7, 3), nullif('r' || i % 4, 'r0'), date '2024-01-01' + nullif(i * 13 % 61, 4), nullif(i * i % 97, 1) / 4.0, i % 16 / 4.0, i % 9 * interval '7 hours' FROM generate_series(1, 3000) i;
INSERT INTO quotas SELECT i, nullif('r' || i % 5, 'r1'), i * 100 FROM generate_series(4, 9) i;

-- Full joins
SELECT * FROM (SELECT * FROM receipts WHERE id < 20) s FULL JOIN quotas USING (shop);
SELECT s.id, t.shop FROM receipts s FULL JOIN quotas t ON t.shop = s.shop AND s.id < 9 AND t.region = 'r0' WHERE s.id < 30 OR s.id IS NULL ORDER BY 1, 2 LIMIT 40;
SELECT shop, a.n, t.amount FROM (SELECT shop, count(*) n FROM receipts GROUP BY 1) a FULL JOIN quotas t USING (shop) WHERE shop > 4 ORDER BY 1;
SELECT count(*), count(a.shop), count(b.shop), count(g) FROM quotas a FULL JOIN quotas b ON a.shop = b.shop + 2 FULL JOIN generate_series(1, 5) g ON g = b.shop;
SELECT count(*), count(a.id), count(b.id) FROM (SELECT id FROM receipts ORDER BY random() LIMIT 100) a FULL JOIN receipts b USING (id);
SELECT j.* FROM (quotas NATURAL FULL JOIN (VALUES (4, 'r4'), (5, 'x')) v (shop, region)) j;
SELECT t.shop, x.* FROM quotas t LEFT JOIN (quotas a FULL JOIN quotas b ON a.shop = b.shop + 3) x (c, d, e, f) ON x.f = t.shop + 1;
SELECT shop, (SELECT count(*) FROM (SELECT id FROM receipts WHERE shop = t.shop AND id < 50) a FULL JOIN (SELECT 5 id) b USING (id)) FROM quotas t;
SELECT to_json(a) FROM quotas a FULL JOIN quotas b ON a.shop = b.shop + 2; -- unsupported

-- Grouping sets
SELECT region, shop, count(*), sum(amount), sum(shop), grouping(region, shop) FROM receipts GROUP BY ROLLUP (region, shop) ORDER BY 6, 1, 2;
SELECT coalesce(region, 'all'), shop + 1, count(DISTINCT sold) FILTER (WHERE id > 2900) FROM receipts GROUP BY CUBE (region, shop) HAVING shop IS NULL OR grouping(region) = 1;
SELECT date_trunc('month', sold::timestamp), t.region, avg(s.amount) FROM receipts s JOIN quotas t USING (shop) GROUP BY GROUPING SETS (1, (t.region), (), ());
SELECT region, count(*), max(id) FROM receipts WHERE id < 0 GROUP BY ROLLUP (region);
SELECT region, shop, count(*) FROM receipts GROUP BY DISTINCT region, ROLLUP (region, shop), ROLLUP ((shop, region));
SELECT count(*) FROM receipts GROUP BY ();
SELECT count(*) FROM receipts WHERE shop IN (SELECT shop FROM quotas) AND id > (SELECT 5) GROUP BY ROLLUP (shop) ORDER BY shop DESC LIMIT 3;
SELECT DISTINCT shop % 2, grouping(shop) FROM receipts GROUP BY shop;
SELECT region, rank() OVER (PARTITION BY grouping(region) ORDER BY sum(id), region), lag(region) OVER (ORDER BY sum(id)) FROM receipts GROUP BY ROLLUP (region);
SELECT * FROM (SELECT shop, region, count(*) FROM receipts WHERE shop = 2 GROUP BY CUBE (shop, region)) s WHERE shop IS NULL AND region = 'r1';
SELECT t.shop, s.* FROM quotas t, LATERAL (SELECT region, count(*) FROM receipts WHERE shop = t.shop GROUP BY ROLLUP (1)) s;
SELECT id, shop FROM receipts GROUP BY ROLLUP (id);
SELECT grouping(id) FROM receipts GROUP BY shop;
SELECT 1 FROM receipts WHERE grouping(shop) = 0 GROUP BY shop;
SELECT (SELECT amount FROM quotas WHERE shop = receipts.shop) FROM receipts GROUP BY ROLLUP (shop);

-- Statistics
SELECT shop, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_cont(0.33) WITHIN GROUP (ORDER BY id DESC), percentile_disc(0.9) WITHIN GROUP (ORDER BY sold), mode() WITHIN GROUP (ORDER BY region DESC) FROM receipts GROUP BY 1;
SELECT percentile_cont(ARRAY[0, 0.1111, NULL, 1]) WITHIN GROUP (ORDER BY delay), percentile_disc(ARRAY[0, 0.25, 1]) WITHIN GROUP (ORDER BY weight DESC), mode() WITHIN GROUP (ORDER BY id) FROM receipts;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FILTER (WHERE id < 0), percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY id) FROM receipts;
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY id) FROM receipts;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY region) FROM receipts;
SELECT percentile_disc(weight) WITHIN GROUP (ORDER BY id) FROM receipts;
SELECT shop, stddev(id), stddev_pop(amount), variance(id * 3000000000), var_pop(amount), var_samp(shop), round(stddev(weight)::numeric, 9), round(var_pop(weight::real)::numeric, 9) FROM receipts GROUP BY 1;
SELECT stddev(id), var_pop(id), stddev(weight), stddev_pop(weight), variance('NaN'::numeric), var_pop('NaN'::numeric), var_pop('Infinity'::float8) FROM receipts WHERE id = 1;
SELECT id, stddev(amount) OVER (ORDER BY id ROWS 3 PRECEDING) FROM receipts WHERE id < 9;
SELECT width_bucket(id, 100, 2900, 7), width_bucket(amount, 20.5, 1, 4), width_bucket(weight, 0, 3, 10), count(*) FROM receipts GROUP BY 1, 2, 3;
SELECT width_bucket(1, 2, 2, 3);
SELECT width_bucket(1.0, 0, 2, 0);

-- Tiles and ranges
SELECT id, ntile(7) OVER w, ntile(100) OVER w, ntile(NULL) OVER w, nth_value(region, 3) OVER w FROM receipts WHERE id < 200 WINDOW w AS (PARTITION BY shop ORDER BY id);
SELECT ntile(0) OVER () FROM receipts;
SELECT nth_value(id, 0) OVER () FROM receipts;
SELECT id, sum(amount) OVER (ORDER BY sold RANGE '6 days' PRECEDING), count(*) OVER (ORDER BY shop DESC RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING), max(id) OVER (ORDER BY amount NULLS FIRST RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING) FROM receipts WHERE id < 200;
SELECT sum(id) OVER (ORDER BY id RANGE -1 PRECEDING) FROM receipts;
SELECT sum(id) OVER (ORDER BY id, shop RANGE 1 PRECEDING) FROM receipts;

-- Aggregates of two variables
SELECT shop, round(corr(amount, id)::numeric, 8), round(covar_pop(amount, weight)::numeric, 8), round(covar_samp(id, amount)::numeric, 8), round(regr_slope(amount, shop)::numeric, 8), round(regr_intercept(amount, id)::numeric, 8) FROM receipts GROUP BY ROLLUP (shop);
SELECT id, round((corr(amount, id) FILTER (WHERE id <> 4) OVER w)::numeric, 8), covar_pop(id, 1) OVER w, covar_samp(id, 1) OVER w FROM receipts WHERE id < 9 WINDOW w AS (ORDER BY id);
SELECT corr(id, id), covar_pop(id, id), covar_samp(id, id), regr_intercept(id, id) FROM receipts WHERE id < 0;
SELECT covar_pop(id, 'NaN'), regr_slope('Infinity', id), regr_slope(2 * id, id) FROM receipts WHERE id < 4;
SELECT corr(region, id) FROM receipts;
CREATE TABLE full_orders (id int PRIMARY KEY, region text);
CREATE TABLE full_refunds (id bigint PRIMARY KEY, amount int);
INSERT INTO full_orders VALUES (1, 'east'), (2, 'east'), (3, NULL);
INSERT INTO full_refunds VALUES (1, 5), (4, 7);
SELECT o.region, sum(amount) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY region ORDER BY 1;
SELECT region, sum(amount) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY o.region ORDER BY 1;
SELECT id, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY o.id, r.id ORDER BY 1;
SELECT id, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY o.id ORDER BY 1;
SELECT id, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) FULL JOIN full_orders p USING (id) GROUP BY o.id, r.id, p.id ORDER BY 1;
SELECT DISTINCT upper(o.region) FROM full_orders o FULL JOIN full_refunds r USING (id) ORDER BY upper(region);
SELECT o.region, amount, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY GROUPING SETS ((o.region), (region, amount)) ORDER BY 1, 2, 3;
SELECT o.region, r.amount, count(*) FROM full_orders o FULL JOIN full_refunds r ON o.id = r.id GROUP BY o.id, r.id ORDER BY 1, 2;
SELECT region, amount FROM full_orders o FULL JOIN full_refunds r USING (id) FULL JOIN (SELECT 9 AS id) p USING (id) GROUP BY o.id, ROLLUP (amount) ORDER BY 1, 2;
SELECT amount FROM (full_orders o FULL JOIN full_refunds r USING (id)) j GROUP BY id;
SELECT j.id, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) AS j GROUP BY id ORDER BY 1;
SELECT coalesce(o.id, r.id), count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY ROLLUP (id) ORDER BY 1;
SELECT id, count(*) FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY coalesce(o.id, r.id) ORDER BY 1;
SELECT id, count(*) FROM full_orders o FULL JOIN (full_refunds r FULL JOIN full_orders p USING (id)) USING (id) GROUP BY CUBE (o.id, r.id, p.id) ORDER BY 1, 2;
SELECT id, count(*) FROM full_orders o FULL JOIN (full_refunds r FULL JOIN full_orders p USING (id) CROSS JOIN (SELECT 1) one) j USING (id) GROUP BY CUBE (o.id, j.id) ORDER BY 1, 2;
SELECT a, b, count(*) FROM (SELECT id AS a, id AS b FROM full_orders) o FULL JOIN full_refunds r ON a = r.id GROUP BY GROUPING SETS (a, b) ORDER BY 1, 2, 3;
SELECT id, id + 1 FROM full_orders o FULL JOIN full_refunds r USING (id) GROUP BY GROUPING SETS (coalesce(o.id, r.id), id) ORDER BY 1, 2;
SELECT DISTINCT grouping(id), grouping(id, id + 1) FROM full_orders GROUP BY ROLLUP (id, id + 1) ORDER BY grouping(id), grouping(id, id + 1);
DROP TABLE full_orders, full_refunds;
CREATE TABLE page_customers (id int PRIMARY KEY, name text);
CREATE TABLE page_orders (id int PRIMARY KEY, customer_id int, total int);
CREATE INDEX ON page_orders (customer_id);
INSERT INTO page_customers SELECT i, 'c' || i FROM generate_series(1, 1000) i;
INSERT INTO page_orders SELECT i, nullif(i % 1000, 0), i % 77 FROM generate_series(1, 20000) i;
ANALYZE page_customers, page_orders;
SELECT o.customer_id, o.total, c.name FROM page_orders o JOIN page_customers c ON c.id = o.customer_id ORDER BY o.customer_id DESC NULLS LAST, o.total LIMIT 5;
DROP TABLE page_customers, page_orders;
