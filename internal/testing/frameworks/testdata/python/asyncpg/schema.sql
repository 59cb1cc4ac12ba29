CREATE TYPE order_status AS ENUM ('open', 'shipped');
CREATE TABLE customers (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    email text NOT NULL,
    country char(3) NOT NULL DEFAULT 'US',
    fax text,
    deleted_at timestamptz
);
CREATE UNIQUE INDEX customer_email ON customers (lower(email)) WHERE deleted_at IS NULL;
CREATE TABLE products (
    sku text PRIMARY KEY,
    price integer NOT NULL,
    stock integer NOT NULL CHECK (stock >= 0),
    tags text[] NOT NULL DEFAULT '{}'
);
CREATE TABLE orders (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    customer_id bigint NOT NULL REFERENCES customers ON DELETE CASCADE,
    number integer NOT NULL UNIQUE,
    status order_status NOT NULL DEFAULT 'open',
    data jsonb NOT NULL DEFAULT '{}',
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX order_history ON orders (customer_id, created_at DESC);
CREATE INDEX open_orders ON orders (created_at) WHERE status = 'open';
CREATE INDEX orders_by_coupon ON orders ((data ->> 'coupon'));
CREATE TABLE lines (
    order_id uuid REFERENCES orders ON DELETE CASCADE,
    sku text REFERENCES products,
    quantity smallint NOT NULL,
    PRIMARY KEY (order_id, sku)
);
