-- An order history, with queries in the forms that application frameworks generate.
CREATE TYPE order_status AS ENUM ('new', 'paid', 'sent');
CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL);
CREATE TABLE products (id int PRIMARY KEY, name text NOT NULL, stock int NOT NULL, tags text[]);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int NOT NULL, number int NOT NULL UNIQUE, status order_status NOT NULL, details jsonb NOT NULL,
    created_at timestamptz NOT NULL, deleted_at timestamptz);
CREATE INDEX ON orders (customer_id, number);
CREATE TABLE line_items (order_id int, product_id int, price numeric(8, 2) NOT NULL, PRIMARY KEY (order_id, product_id));
CREATE UNIQUE INDEX ON customers (lower(email));
CREATE INDEX ON orders (created_at) WHERE status = 'new';
CREATE VIEW paid_orders AS SELECT * FROM orders WHERE status <> 'new';
INSERT INTO customers SELECT i, 'customer' || i || '@example.com' FROM generate_series(0, 4999) i;
INSERT INTO products SELECT i, 'Product ' || i, i % 50, ARRAY['tag' || i % 7, 'tag' || i % 11] FROM generate_series(0, 19999) i;
INSERT INTO orders SELECT i, i % 5000, 1000000 + i, (ARRAY['new', 'paid', 'sent'])[1 + i % 3]::order_status, jsonb_build_object('gift', i % 4 = 0, 'channel', 'web'),
    timestamptz '2026-01-01 00:00+00' + i * interval '1 minute' FROM generate_series(0, 199999) i;
INSERT INTO line_items SELECT i, (i * 7919 + line * 313) % 19997, i % 9000 / 100.0 + line FROM generate_series(0, 199999) i, generate_series(1, 3) line;

-- Knex page of a view: SELECT id, 1180000, 20 FROM customers
select * from paid_orders where customer_id = $1 and number < $2 order by number desc limit $3;

-- Knex items: SELECT id, id + 5000, id + 10000, id + 15000, id + 20000, id + 25000, id + 30000, id + 35000, id + 40000, id + 45000, id + 50000, id + 55000, id + 60000, id + 65000, id + 70000, id + 75000, id + 80000, id + 85000, id + 90000, id + 95000 FROM customers
select order_id, name, price from line_items inner join products on products.id = product_id where order_id in ($1,$2,$3,$4,$5,$6,$7,$8,$9,$10,$11,$12,$13,$14,$15,$16,$17,$18,$19,$20) order by price, name, order_id;

-- Drizzle nested page: SELECT 1, 1, id, 1180000, 20 FROM customers
select o.number, o.status, o.details, c.data, i.data from orders o
left join lateral (select json_build_array(c.email) as data from (select * from customers c where c.id = o.customer_id limit $1) c) c on true
left join lateral (select coalesce(json_agg(json_build_array(i.price, p.data) order by i.product_id), '[]'::json) as data
    from (select * from line_items i where i.order_id = o.id order by i.product_id) i
    left join lateral (select json_build_array(p.name, p.tags) as data from (select * from products p where p.id = i.product_id limit $2) p) p on true) i on true
where (o.customer_id = $3 and o.number < $4) order by o.number desc limit $5;

-- TypeORM keys of a page: SELECT id FROM customers
SELECT DISTINCT d.id, d.number FROM (SELECT o.id, o.customer_id, o.number, o.status, o.details, o.created_at, c.email, i.price, p.name FROM orders o
    LEFT JOIN customers c ON c.id = o.customer_id LEFT JOIN line_items i ON i.order_id = o.id LEFT JOIN products p ON p.id = i.product_id WHERE c.id = $1) d
ORDER BY d.number DESC, id ASC LIMIT 20 OFFSET 0;

-- TypeORM rows of a page: SELECT id, id, id + 5000, id + 10000, id + 15000, id + 20000, id + 25000, id + 30000, id + 35000, id + 40000, id + 45000, id + 50000, id + 55000, id + 60000, id + 65000, id + 70000, id + 75000, id + 80000, id + 85000, id + 90000, id + 95000 FROM customers
SELECT o.id, o.customer_id, o.number, o.status, o.details, o.created_at, c.id, c.email, i.price, p.id, p.name, p.stock FROM orders o
LEFT JOIN customers c ON c.id = o.customer_id LEFT JOIN line_items i ON i.order_id = o.id LEFT JOIN products p ON p.id = i.product_id
WHERE c.id = $1 AND o.id IN ($2,$3,$4,$5,$6,$7,$8,$9,$10,$11,$12,$13,$14,$15,$16,$17,$18,$19,$20,$21) ORDER BY o.number DESC, p.id;

-- TypeORM count: SELECT id FROM customers
SELECT COUNT(DISTINCT(o.id)) FROM orders o
LEFT JOIN customers c ON c.id = o.customer_id LEFT JOIN line_items i ON i.order_id = o.id LEFT JOIN products p ON p.id = i.product_id WHERE c.id = $1;

-- Prisma page after a cursor: SELECT id, 1150000 + id, 20, 1 FROM customers
SELECT id, number, status::text, details, customer_id FROM public.orders
WHERE (customer_id = $1 AND number <= (SELECT number FROM public.orders WHERE (number) = ($2))) ORDER BY number DESC LIMIT $3 OFFSET $4;

-- Prisma items: SELECT id, id + 5000, id + 10000, id + 15000, id + 20000, id + 25000, id + 30000, id + 35000, id + 40000, id + 45000, id + 50000, id + 55000, id + 60000, id + 65000, id + 70000, id + 75000, id + 80000, id + 85000, id + 90000, id + 95000, 0 FROM customers
SELECT order_id, product_id, price FROM public.line_items WHERE order_id IN ($1,$2,$3,$4,$5,$6,$7,$8,$9,$10,$11,$12,$13,$14,$15,$16,$17,$18,$19,$20) ORDER BY product_id ASC, order_id OFFSET $21;

-- Prisma nested page: SELECT 1, 1, id, 20 FROM customers
SELECT t0.id, t0.number, t0.status::text, t0.details, t0.customer_id, c.data, i.data FROM public.orders AS t0
LEFT JOIN LATERAL (SELECT JSONB_BUILD_OBJECT('email', t1.email) AS data FROM public.customers AS t1 WHERE t0.customer_id = t1.id LIMIT $1) AS c ON true
LEFT JOIN LATERAL (SELECT COALESCE(JSONB_AGG(data), '[]') AS data FROM (SELECT t4.data FROM (
    SELECT JSONB_BUILD_OBJECT('price', t3.price, 'productId', t3.product_id, 'product', p.data) AS data, t3.product_id
    FROM (SELECT t2.* FROM public.line_items AS t2 WHERE t0.id = t2.order_id) AS t3
    LEFT JOIN LATERAL (SELECT JSONB_BUILD_OBJECT('name', t6.name, 'tags', t6.tags) AS data FROM public.products AS t6 WHERE t3.product_id = t6.id LIMIT $2) AS p ON true
    ) AS t4 ORDER BY t4.product_id ASC) AS t5) AS i ON true
WHERE t0.customer_id = $3 ORDER BY t0.number DESC LIMIT $4;

-- GORM joined page: SELECT id, 1180000, 20 FROM customers
SELECT o.id, o.customer_id, o.number, o.status, o.details, o.created_at, o.deleted_at, c.id, c.email FROM orders o LEFT JOIN customers c ON o.customer_id = c.id
WHERE (customer_id = $1 AND number < $2) AND o.deleted_at IS NULL ORDER BY number DESC LIMIT $3;

-- Django sliced prefetch: SELECT id, id + 1, id + 2, id + 3, id + 4, id + 5, id + 6, id + 7, id + 8, id + 9 FROM customers
SELECT id, customer_id, number, status, details, created_at FROM (SELECT * FROM (
    SELECT o.id, o.customer_id, o.number, o.status, o.details, o.created_at, ROW_NUMBER() OVER (PARTITION BY o.customer_id ORDER BY o.number DESC) AS qual0
    FROM orders o WHERE o.customer_id IN ($1,$2,$3,$4,$5,$6,$7,$8,$9,$10) ORDER BY o.number DESC) qualify
WHERE (qual0 > 0 AND qual0 <= 3)) qualify_mask ORDER BY number DESC;

-- SQLAlchemy joined load: SELECT id, 20, 0 FROM customers
SELECT o.*, i.product_id, i.price FROM (SELECT o.id, o.customer_id, o.number, o.status, o.details, o.created_at FROM orders o
    WHERE o.customer_id = $1::INTEGER ORDER BY o.number DESC LIMIT $2::INTEGER OFFSET $3::INTEGER) AS o
LEFT OUTER JOIN line_items AS i ON o.id = i.order_id ORDER BY o.number DESC, i.product_id;

-- ActiveRecord page: SELECT id, 20, 20 FROM customers
SELECT orders.* FROM orders WHERE orders.customer_id = $1 ORDER BY orders.number DESC LIMIT $2 OFFSET $3;

-- ActiveRecord keys of an eager load: SELECT id, 20, 0 FROM customers
SELECT DISTINCT orders.number AS alias_0, orders.id FROM orders LEFT OUTER JOIN line_items ON line_items.order_id = orders.id
LEFT OUTER JOIN products ON products.id = line_items.product_id WHERE orders.customer_id = $1 ORDER BY orders.number DESC LIMIT $2 OFFSET $3;

-- ActiveRecord page of a partial index: SELECT 'new', created_at, 20 FROM orders WHERE id % 37 = 0
SELECT orders.* FROM orders WHERE orders.status = $1 AND orders.created_at >= $2 ORDER BY orders.created_at ASC LIMIT $3;

-- Django customer by email: SELECT email FROM customers
SELECT id, email FROM customers WHERE LOWER(email) = $1 LIMIT 21;

-- Django count of a paginator: SELECT id FROM customers
SELECT COUNT(*) AS "__count" FROM orders WHERE customer_id = $1;

-- Django array subquery: SELECT id FROM customers
SELECT orders.number, ARRAY(SELECT JSON_OBJECT((('name')::text) VALUE U2.name, (('price')::text) VALUE U0.price RETURNING JSONB) FROM line_items U0
    INNER JOIN products U2 ON (U0.product_id = U2.id) WHERE U0.order_id = (orders.id) ORDER BY U0.price ASC)
FROM orders WHERE orders.customer_id = $1 ORDER BY orders.number DESC LIMIT 20;

-- SQLAlchemy subquery load: SELECT id, 1180000, 20 FROM customers
SELECT i.order_id, i.product_id, i.price, o.id, p.id, p.name, p.stock, p.tags FROM (SELECT id FROM orders
    WHERE $1::INTEGER = customer_id AND number < $2::INTEGER ORDER BY number DESC LIMIT $3::INTEGER) AS o
JOIN line_items i ON o.id = i.order_id LEFT OUTER JOIN products AS p ON p.id = i.product_id ORDER BY i.price, i.order_id;

-- asyncpg history by email: SELECT upper(email), 1180000 FROM customers
SELECT o.number, o.status, o.created_at, l.items FROM customers c JOIN orders o ON o.customer_id = c.id,
LATERAL (SELECT jsonb_agg(jsonb_build_object('name', name, 'price', price) ORDER BY product_id) AS items
    FROM line_items JOIN products p ON p.id = product_id WHERE order_id = o.id) l
WHERE lower(c.email) = lower($1) AND o.number < $2 ORDER BY o.number DESC LIMIT 20;
