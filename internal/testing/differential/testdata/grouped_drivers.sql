-- A grouped subquery drives the lookups only if a row without a match cannot pass.
CREATE TABLE carts (id int PRIMARY KEY, minimum int)
CREATE TABLE cart_items (cart_id int, product_id int, quantity int); CREATE INDEX ON cart_items (product_id); CREATE INDEX ON cart_items (cart_id)
INSERT INTO carts SELECT n, n % 3 FROM generate_series(1, 2000) n
INSERT INTO cart_items SELECT nullif(n % 1500, 7), n % 500, nullif(n % 7, 0) FROM generate_series(1, 4000) n
ANALYZE carts, cart_items
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) > 0
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) >= 0
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) = 2
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(quantity) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) < 3
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) + 1 FROM cart_items WHERE cart_id = carts.id AND product_id = 7) = 1
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) >= minimum
SELECT count(*), sum(id) FROM carts WHERE (SELECT sum(quantity) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) > 3
SELECT count(*), sum(id) FROM carts WHERE (SELECT max(quantity) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) IS NULL
SELECT count(*), sum(id) FROM carts WHERE coalesce((SELECT sum(quantity) FROM cart_items WHERE cart_id = carts.id AND product_id = 7), 0) < 5
SELECT count(*), sum(id) FROM carts WHERE (SELECT coalesce(min(quantity), 9) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) < 5
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7) > 0 OR id = 3
SELECT count(*), sum(id) FROM carts WHERE (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7 HAVING count(*) > 2) IS NULL
SELECT count(*), sum(id) FROM carts WHERE EXISTS (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7)
SELECT count(*), sum(id) FROM carts WHERE EXISTS (SELECT 1 FROM cart_items WHERE cart_id = carts.id AND product_id = 7 HAVING count(*) > 2)
SELECT count(*), sum(id) FROM carts WHERE EXISTS (SELECT 1 FROM cart_items WHERE cart_id = carts.id AND product_id = 7 HAVING count(*) < 3)
SELECT count(*), sum(id) FROM carts WHERE NOT EXISTS (SELECT 1 FROM cart_items WHERE cart_id = carts.id AND product_id = 7 HAVING count(*) > 2)
SELECT count(*), sum(id) FROM carts WHERE EXISTS (SELECT 1 FROM cart_items WHERE cart_id = carts.id AND product_id = 7 GROUP BY cart_id HAVING sum(quantity) > 6)
SELECT count(*), sum(id) FROM carts WHERE minimum IN (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7)
SELECT count(*), sum(id) FROM carts WHERE minimum IN (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7 GROUP BY quantity)
SELECT count(*), sum(id) FROM carts WHERE 0 IN (SELECT count(*) FROM cart_items WHERE cart_id = carts.id AND product_id = 7)
SELECT count(*), sum(id) FROM carts WHERE EXISTS (SELECT row_number() OVER () FROM cart_items WHERE cart_id = carts.id AND product_id = 7 OFFSET 2)
DROP TABLE carts, cart_items
