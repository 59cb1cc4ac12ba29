-- The stale statistics are taken after the first part, when the tables are small and their values are different.
CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL UNIQUE, country text NOT NULL, tier text NOT NULL);
CREATE INDEX ON customers (country);
CREATE TABLE products (id int PRIMARY KEY, sku int NOT NULL UNIQUE, category int NOT NULL);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int NOT NULL, seller_id int NOT NULL, placed int NOT NULL, status text NOT NULL, total int NOT NULL, coupon int);
CREATE INDEX ON orders (customer_id, placed);
CREATE INDEX ON orders (seller_id, placed);
CREATE INDEX ON orders (status);
CREATE INDEX ON orders (placed);
CREATE TABLE items (order_id int, line int, product_id int NOT NULL, quantity int NOT NULL, PRIMARY KEY (order_id, line));
CREATE INDEX ON items (product_id);
CREATE TABLE shipments (id int PRIMARY KEY, order_id int NOT NULL, carrier int NOT NULL, shipped int NOT NULL);
CREATE INDEX ON shipments (order_id);
CREATE INDEX ON shipments (carrier, shipped);
CREATE TABLE refunds (id int PRIMARY KEY, order_id int NOT NULL, batch int NOT NULL, amount int NOT NULL);
CREATE INDEX ON refunds (order_id);
CREATE INDEX ON refunds (batch);
INSERT INTO customers SELECT i, 'c' || i || '@shop', 'country 9', 'gold' FROM generate_series(0, 9) i;
INSERT INTO products SELECT i, 1000 + i, i FROM generate_series(0, 9) i;
INSERT INTO orders SELECT i, 9, i % 40, i / 3, CASE WHEN i % 50 = 0 THEN 'done' ELSE 'held' END, i, 1 FROM generate_series(1, 150) i;
INSERT INTO items SELECT i, 1, 9, 9 FROM generate_series(1, 150) i;
INSERT INTO shipments SELECT i, i, 5, i FROM generate_series(1, 100) i;
INSERT INTO refunds SELECT i, i * 10, 0, i FROM generate_series(1, 10) i;

-- A few customers, sellers and products have most rows. Seller 1, customer 2 and product 3 have only old rows.
INSERT INTO customers SELECT i, 'c' || i || '@shop', 'country ' || i * i % 601 / 300 + i / 595, CASE WHEN i % 97 = 0 THEN 'gold' ELSE 'basic' END FROM generate_series(10, 599) i;
INSERT INTO products SELECT i, 1000 + i, i / 25 FROM generate_series(10, 499) i;
INSERT INTO orders SELECT i, CASE WHEN i < 3000 AND i % 2 = 0 THEN 2 WHEN c = 2 THEN 0 ELSE c END, CASE WHEN i < 4000 AND i % 3 > 0 THEN 1 WHEN s = 1 THEN 0 ELSE s END,
    i / 3 + i * 7 % 40, CASE WHEN i % 1500 = 0 THEN 'disputed' WHEN i > 11500 THEN 'new' WHEN i % 9 = 0 THEN 'returned' ELSE 'done' END,
    i * i % 1009, CASE WHEN i % 11 = 0 THEN i % 200 END
    FROM (SELECT i, floor(600 * power(i * 7919 % 12007 / 12007.0::float8, 4))::int c, floor(40 * power(i * i % 10007 / 10007.0::float8, 5))::int s FROM generate_series(151, 12000) i) r;
INSERT INTO items SELECT i, n, CASE WHEN i < 2500 AND n = 1 THEN 3 WHEN p = 3 THEN 0 ELSE p END, 1 + (i + n) % 4 + i % 3001 / 3000 * 5
    FROM (SELECT i, n, floor(500 * power((i * 3 + n) * 7919 % 36007 / 36007.0::float8, 6))::int p FROM generate_series(151, 12000) i, generate_series(1, 1 + i % 3) n) r;
INSERT INTO shipments SELECT i, i - i % 7 / 6, CASE WHEN i % 2000 = 0 THEN 4 WHEN i < 3000 THEN 3 ELSE i % 5 / 2 END, i / 3 + 50 FROM generate_series(101, 11500) i;
INSERT INTO refunds SELECT i, i * 9, i / 8 * (i % 2), i * 31 % 1009 FROM generate_series(11, 700) i;
