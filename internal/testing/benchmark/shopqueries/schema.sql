-- A shop with 2 million orders over two years. Customers, sellers and products are skewed, statuses depend on
-- age, and customer 0 is a wholesaler with 2% of the orders. A statement with :first and :last runs once per batch of order IDs.
CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL UNIQUE, country text NOT NULL, tier text NOT NULL, joined_at timestamptz NOT NULL);
CREATE TABLE sellers (id bigint PRIMARY KEY, name text NOT NULL UNIQUE, region text NOT NULL);
CREATE TABLE products (id bigint PRIMARY KEY, sku text NOT NULL UNIQUE, name text NOT NULL, category text NOT NULL, price_cents bigint NOT NULL);
CREATE INDEX ON products (category);
CREATE TABLE orders (
    id bigint PRIMARY KEY, customer_id bigint NOT NULL, seller_id bigint NOT NULL, created_at timestamptz NOT NULL,
    status text NOT NULL, total_cents bigint NOT NULL, coupon text, shipping_address text NOT NULL);
CREATE INDEX orders_by_customer ON orders (customer_id, created_at);
CREATE INDEX orders_by_seller ON orders (seller_id, created_at);
CREATE INDEX orders_by_status ON orders (status, created_at);
CREATE INDEX orders_by_time ON orders (created_at);
CREATE TABLE line_items (
    order_id bigint, line_number int, product_id bigint NOT NULL, quantity int NOT NULL, price_cents bigint NOT NULL, PRIMARY KEY (order_id, line_number));
CREATE INDEX line_items_by_product ON line_items (product_id);
CREATE TABLE shipments (
    id bigint PRIMARY KEY, order_id bigint NOT NULL, carrier text NOT NULL, tracking_code text NOT NULL UNIQUE, shipped_at timestamptz NOT NULL, delivered_at timestamptz);
CREATE INDEX shipments_by_order ON shipments (order_id);
CREATE INDEX shipments_by_carrier ON shipments (carrier, shipped_at);
CREATE TABLE returns (
    id bigint PRIMARY KEY, order_id bigint NOT NULL, line_number int NOT NULL, reason text NOT NULL, refund_cents bigint NOT NULL, requested_at timestamptz NOT NULL);
CREATE INDEX returns_by_order ON returns (order_id);
CREATE INDEX returns_by_time ON returns (requested_at);
INSERT INTO customers SELECT i, 'Customer ' || left(md5('n' || i), 10), 'c' || i || '@example.com', (ARRAY['US', 'US', 'US', 'DE', 'FR', 'GB', 'JP'])[1 + i % 7],
    CASE WHEN i % 199 = 0 THEN 'gold' ELSE 'basic' END, timestamptz '2022-01-01 00:00+00' + i * interval '50 minutes' FROM generate_series(0, 20499) i;
INSERT INTO sellers SELECT i, 'Seller ' || i, (ARRAY['north', 'south', 'east', 'west'])[1 + i % 4] FROM generate_series(1, 500) i;
INSERT INTO products SELECT i, 'SKU-' || 1000000 + i, 'Product ' || left(md5('p' || i), 12), 'category ' || i % 40, 199 + i * 37 % 20000 FROM generate_series(1, 100000) i;
INSERT INTO orders SELECT i, CASE WHEN i % 50 = 7 THEN 0 ELSE 1 + floor(20000 * power((i * 7919 % 2000003 * 104729 % 2000003) / 2000003.0::float8, 1.5::float8)) END,
    1 + floor(500 * power((i * i % 1000003 * 611953 % 1000003) / 1000003.0::float8, 4)), timestamptz '2024-01-01 00:00+00' + i * interval '31 seconds',
    CASE WHEN i % 20011 = 0 THEN 'held' WHEN i % 23 = 0 AND i < 1980000 THEN 'returned' WHEN i % 41 = 0 THEN 'cancelled' WHEN i > 1996000 THEN 'pending'
    WHEN i > 1980000 THEN 'shipped' ELSE 'delivered' END, 500 + i * i % 99991, CASE WHEN i % 97 = 0 THEN 'SAVE' || i % 30 END,
    i * 13 % 9973 || ' ' || md5('a' || i) || ' Street, Springfield' FROM generate_series(:first::bigint, :last) i;
INSERT INTO line_items SELECT i, n, 1 + floor(99000 * power(((i * 5 + n) * 1299709 % 10000019 * 15485863 % 10000019) / 10000019.0::float8, 3)), 1 + (i + n) % 4, 199 + (i * 31 + n * 977) % 20000
    FROM generate_series(:first::bigint, :last) i, generate_series(1, 1 + i * i % 1009 % 5) n;
INSERT INTO shipments SELECT i, i, (ARRAY['ups', 'ups', 'dhl', 'fedex', 'usps', 'usps', 'gls'])[1 + i % 7], 'T' || md5('t' || i),
    timestamptz '2024-01-02 00:00+00' + i * interval '31 seconds', CASE WHEN i <= 1980000 AND i % 5003 > 0 THEN timestamptz '2024-01-03 00:00+00' + i * interval '31 seconds' + i % 11 * interval '12 hours' END
    FROM generate_series(:first::bigint, :last) i WHERE i <= 1996000 AND i % 41 > 0;
INSERT INTO returns SELECT i / 23, i, 1, CASE WHEN i % 997 = 0 THEN 'counterfeit' ELSE (ARRAY['size', 'damaged', 'late', 'unwanted'])[1 + i % 4] END, 199 + i * 31 % 20000,
    timestamptz '2024-01-09 00:00+00' + i * interval '31 seconds' FROM generate_series(:first::bigint, :last) i WHERE i % 23 = 0 AND i < 1980000;
ANALYZE;
