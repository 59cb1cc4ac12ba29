CREATE EXTENSION IF NOT EXISTS pg_stat_statements;
CREATE ROLE readers;
CREATE USER dashboard PASSWORD 'dashboard password' IN ROLE readers;
CREATE ROLE service;
CREATE SCHEMA "Back Office" AUTHORIZATION service;
ALTER ROLE dashboard SET search_path = "Back Office", public;
GRANT USAGE ON SCHEMA "Back Office" TO readers;
CREATE TYPE order_status AS ENUM ('new', 'paid', 'sent');
CREATE SEQUENCE "Back Office".invoice_numbers START 1000 INCREMENT 10;
CREATE SEQUENCE unused AS smallint INCREMENT -1 CYCLE;

CREATE TABLE buyers (
    id serial PRIMARY KEY,
    email varchar(80) NOT NULL CHECK (email LIKE '%@%'),
    country char(3) NOT NULL DEFAULT 'DE',
    tier varchar(8) DEFAULT 'plain' CHECK (tier IN ('plain', 'gold')),
    token uuid DEFAULT gen_random_uuid(),
    fax text
);
CREATE UNIQUE INDEX buyers_by_email ON buyers (lower(email));
CREATE TABLE products (
    id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY,
    parent_id int REFERENCES products,
    name text NOT NULL UNIQUE,
    tags text[] NOT NULL DEFAULT '{}',
    attributes jsonb DEFAULT '{}',
    raw json
);
CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    customer_id int NOT NULL REFERENCES buyers ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    status order_status NOT NULL DEFAULT 'new',
    invoice bigint DEFAULT nextval('"Back Office".invoice_numbers'),
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX orders_by_customer ON orders (customer_id, created_at DESC) INCLUDE (status);
CREATE INDEX open_orders ON orders (created_at) WHERE status <> 'sent';
CREATE TABLE line_items (
    order_id bigint REFERENCES orders ON DELETE CASCADE,
    product_id int REFERENCES products,
    price numeric(8, 2) NOT NULL CHECK (price > 0),
    PRIMARY KEY (order_id, product_id)
);
CREATE TABLE "Back Office".events (order_id bigint REFERENCES orders ON DELETE SET NULL, note text, payload bytea);
ALTER TABLE "Back Office".events OWNER TO service;

CREATE VIEW paid_orders AS SELECT * FROM orders WHERE status >= 'paid';
CREATE VIEW "Back Office".revenue AS
    SELECT b.id, email, sum(price) AS total, row_number() OVER (ORDER BY sum(price) DESC, b.id) AS rank,
        (SELECT json_agg(o.id ORDER BY o.id) FROM orders o WHERE o.customer_id = b.id AND o.status IN ('new', 'sent')) AS order_ids
    FROM buyers b JOIN paid_orders p ON p.customer_id = b.id JOIN line_items ON order_id = p.id
    WHERE extract(year FROM created_at) = 2024 AND tier IN ('plain', 'gold')
    GROUP BY b.id, email;
ALTER TABLE buyers RENAME TO customers;
ALTER TABLE customers DROP fax;
ALTER TABLE orders ADD email text;
ALTER TABLE line_items RENAME price TO unit_price;

GRANT SELECT ON "Back Office".revenue, products TO readers;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO service;
ALTER DEFAULT PRIVILEGES FOR ROLE service GRANT SELECT ON TABLES TO readers;
COMMENT ON TABLE orders IS 'A customer''s orders';
COMMENT ON COLUMN orders.invoice IS 'Printed
on paper';

INSERT INTO customers (email, token) SELECT 'User' || n || '@example.com', md5(n::text)::uuid FROM generate_series(1, 20) n;
INSERT INTO products (parent_id, name, tags, attributes, raw)
    SELECT 100, 'product ' || n, ARRAY['a b', NULL, n::text], jsonb_build_object('size', n), '{"b":  1, "a": "\\"}' FROM generate_series(1, 5) n;
INSERT INTO orders (customer_id, status, created_at)
    SELECT 1 + n % 20, (ARRAY['new', 'paid', 'sent'])[1 + n % 3]::order_status, timestamptz '2024-01-01Z' + n * interval '1 hour' FROM generate_series(1, 300) n;
INSERT INTO line_items SELECT o.id, p.id, o.id / 4.0 FROM orders o, products p WHERE (o.id + p.id) % 3 = 0;
INSERT INTO "Back Office".events VALUES (1, E'tab\tand\nline', '\x00ff'), (1, E'tab\tand\nline', '\x00ff'), (300, NULL, '');
DELETE FROM orders WHERE id > 290;
