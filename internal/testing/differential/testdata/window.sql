CREATE TABLE bills (id int PRIMARY KEY, payer int, day int, total numeric, note varchar(9));
CREATE INDEX ON bills (payer, day);
INSERT INTO bills SELECT i, nullif(i % 7, 3), nullif(i * 13 % 11, 4), CASE WHEN i % 2 = 0 THEN i % 5 ELSE i % 5 * 1.0 END, nullif('n' || i % 4, 'n0') FROM generate_series(1, 300) i;
SELECT id, row_number() OVER (PARTITION BY payer ORDER BY day DESC, id), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM bills WINDOW w AS (PARTITION BY note ORDER BY day NULLS FIRST);
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY payer ORDER BY day DESC, id) n FROM bills WHERE payer IN (1, 2, 5)) b WHERE n <= 3 ORDER BY payer, n;
SELECT * FROM (SELECT id, payer, day, rank() OVER (PARTITION BY payer ORDER BY day), count(*) OVER (), sum(id) OVER (PARTITION BY day) FROM bills) b WHERE payer = 2 AND day > 5;
SELECT * FROM (SELECT id, payer, count(*) OVER (), rank() OVER (PARTITION BY payer ORDER BY day) FROM bills) b WHERE payer = 2 AND id > 50;
SELECT id, total::text, count(*) OVER (PARTITION BY total) FROM bills;
SELECT id, count(*) OVER () FROM bills WHERE day > 3 ORDER BY id DESC LIMIT 5 OFFSET 2;
SELECT count(*) OVER (), row_number() OVER () FROM bills WHERE id < 0;
SELECT row_number() OVER (), 'x', NULL, rank() OVER (PARTITION BY 'a', 1 ORDER BY 2);
SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY payer) FROM bills) b;
SELECT DISTINCT payer FROM (SELECT payer, row_number() OVER (PARTITION BY payer) FROM bills) b;
SELECT id, lag(note) OVER w, lead(total, 2, -1) OVER w, lag(id, day - 5, 0.5) OVER w, first_value(note) OVER w, last_value(id) OVER w FROM bills WINDOW p AS (PARTITION BY payer), w AS (p ORDER BY id);
SELECT id, lead(id, $1, $2) OVER (ORDER BY id % $3, id) FROM bills; -- parameters: 2|7|9
SELECT id, sum(total) OVER (ORDER BY day), avg(id) FILTER (WHERE day > 5) OVER (PARTITION BY payer % 2), max(note) OVER (ORDER BY day RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM bills;
SELECT id, sum(id) OVER (w ROWS 2 PRECEDING), array_agg(day) OVER (w ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), string_agg(note, ',') OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING), last_value(id) OVER (w ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM bills WINDOW w AS (PARTITION BY payer ORDER BY id);
SELECT payer, day / 3, sum(total), sum(sum(total)) OVER (PARTITION BY day / 3), rank() OVER (ORDER BY count(*) DESC) FROM bills GROUP BY 1, 2 HAVING count(*) > 4;
SELECT id, sum(id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM bills;
SELECT id, sum(id) OVER (ORDER BY id ROWS 2 PRECEDING) FROM bills;
SELECT id, sum(id) OVER (ORDER BY id ROWS -1 PRECEDING) FROM bills;
SELECT id, sum(id) OVER (ORDER BY id ROWS NULL PRECEDING) FROM bills;
SELECT id, sum(id) OVER w, count(*) OVER w FROM bills WINDOW w AS (PARTITION BY id % 3 ORDER BY id + 1 ROWS BETWEEN $1 PRECEDING AND $2 FOLLOWING); -- parameters: 2|9223372036854775807
SELECT count(*), rank() OVER (ORDER BY max(id)) FROM bills WHERE id < 0;
SELECT DISTINCT payer, count(*) OVER (PARTITION BY payer) + 1 FROM bills ORDER BY count(*) OVER (PARTITION BY payer) + 1, payer;
SELECT DISTINCT ON (payer) payer, id FROM bills ORDER BY payer, rank() OVER (ORDER BY id DESC), 2;
SELECT a.id, b.* FROM bills a LEFT JOIN LATERAL (SELECT a.day, id, rank() OVER (PARTITION BY a.day ORDER BY id + a.id) n, 1 one FROM bills WHERE payer = a.id ORDER BY id DESC LIMIT 2) b ON true WHERE a.id < 12;
SELECT id, (SELECT max(id) FROM bills WHERE day = b.id), sum((SELECT count(*) FROM bills WHERE payer = b.id)) OVER (ORDER BY id) FROM bills b WHERE id < 20;
SELECT id FROM bills WHERE id IN (SELECT rank() OVER (ORDER BY day) FROM bills);
WITH n AS (SELECT id, row_number() OVER (ORDER BY day, id) r FROM bills) SELECT a.id, b.id FROM n a JOIN n b ON b.r = a.r + 1;
INSERT INTO bills SELECT 1000 + row_number() OVER (ORDER BY id), payer, '3' FROM bills WHERE day = 1 RETURNING *;
UPDATE bills SET day = rank() OVER ();
DELETE FROM bills RETURNING rank() OVER ();
SELECT id FROM bills WHERE rank() OVER () = 1;
SELECT rank() OVER () FROM bills GROUP BY 1;
SELECT 1 FROM bills HAVING rank() OVER () = 1;
SELECT rank() OVER (ORDER BY day) FROM bills GROUP BY payer;
SELECT sum(rank() OVER ()) FROM bills;
SELECT sum(rank() OVER ()) OVER () FROM bills;
SELECT row_number() FROM bills;
SELECT abs(id) OVER () FROM bills;
SELECT lag(id, note) OVER () FROM bills;
SELECT rank() OVER w FROM bills;
SELECT sum(id) OVER (ORDER BY id RANGE 2 PRECEDING) FROM bills; -- unsupported
SELECT sum(id) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE TIES) FROM bills; -- unsupported
-- Set operations.
SELECT payer, note FROM bills WHERE id < 60 INTERSECT SELECT day, note FROM bills WHERE id < 30;
SELECT payer, note FROM bills INTERSECT ALL SELECT day, note FROM bills;
SELECT day FROM bills EXCEPT SELECT payer FROM bills ORDER BY 1 DESC LIMIT 3;
SELECT payer FROM bills EXCEPT ALL SELECT day::bigint FROM bills;
SELECT 1 UNION ALL SELECT 1 UNION ALL SELECT 2 EXCEPT ALL SELECT '1' UNION ALL SELECT 3 INTERSECT SELECT 3;
SELECT count(*) FROM (SELECT payer, day FROM bills EXCEPT ALL SELECT day, payer FROM bills) d WHERE payer > 2;
SELECT id FROM bills b WHERE EXISTS (SELECT b.day EXCEPT SELECT b.payer);
SELECT id FROM bills EXCEPT SELECT note FROM bills;
-- Recursive queries.
WITH RECURSIVE r (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r WHERE n < 1000) SELECT count(*), sum(n) FROM r;
WITH RECURSIVE r AS (SELECT id, 0 depth, ARRAY[id] path FROM bills WHERE id = $1 UNION ALL SELECT b.id, depth + 1, path || ARRAY[b.id] FROM r JOIN bills b ON b.id / 2 = r.id) SELECT * FROM r; -- parameters: 3
WITH RECURSIVE r AS (SELECT id, day FROM bills WHERE id > 295 UNION SELECT b.id, b.day FROM bills b JOIN r ON b.id = r.day) SELECT a.id, b.id FROM r a LEFT JOIN r b ON a.day = b.id;
WITH RECURSIVE r AS (SELECT payer FROM bills UNION SELECT b.day FROM bills b JOIN r ON b.total = r.payer) SELECT * FROM r WHERE payer > 4;
SELECT id, (WITH RECURSIVE r (n) AS (SELECT b.id UNION ALL SELECT n / 2 FROM r WHERE n > b.payer) SELECT count(*) FROM r) FROM bills b;
WITH RECURSIVE a AS (SELECT * FROM b UNION ALL SELECT 2), b (n) AS (SELECT id FROM bills WHERE id < 0 UNION ALL SELECT n FROM b) SELECT * FROM a;
WITH RECURSIVE r AS ((SELECT payer FROM bills ORDER BY payer LIMIT 1) UNION ALL SELECT (SELECT min(payer) FROM bills WHERE payer > r.payer) FROM r WHERE payer IS NOT NULL) SELECT * FROM r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r WHERE n < 300) DELETE FROM bills WHERE id IN (SELECT n FROM r) RETURNING id;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r WHERE n < 3) SELECT * FROM r;
WITH RECURSIVE r (n) AS (SELECT n FROM r UNION ALL SELECT 1) SELECT * FROM r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) SELECT * FROM r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM r) SELECT * FROM r;
WITH RECURSIVE r AS (SELECT * FROM bills WHERE id = 299 UNION ALL SELECT b.* FROM bills b, r WHERE b.id = r.id / 3) SELECT * FROM r;
DROP TABLE bills;
