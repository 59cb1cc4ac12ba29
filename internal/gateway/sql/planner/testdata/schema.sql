CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL);
CREATE TABLE products (id bigint PRIMARY KEY, name text NOT NULL, category text NOT NULL, price_cents bigint NOT NULL);
CREATE TABLE orders (
    id bigint PRIMARY KEY, customer_id bigint NOT NULL, seller_id bigint NOT NULL, created_at timestamptz NOT NULL,
    status text NOT NULL, total_cents bigint NOT NULL, shipping_address text NOT NULL);
CREATE INDEX orders_by_customer ON orders (customer_id, created_at);
CREATE INDEX orders_by_seller ON orders (seller_id, created_at);
CREATE TABLE line_items (
    order_id bigint, line_number int, product_id bigint NOT NULL, quantity int NOT NULL, price_cents bigint NOT NULL,
    PRIMARY KEY (order_id, line_number));

CREATE TABLE users (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email varchar(100) NOT NULL, phone text, team_id int,
    is_active bool NOT NULL DEFAULT true, score int, joined_on date);
CREATE UNIQUE INDEX users_by_email ON users (email);
CREATE UNIQUE INDEX users_by_phone ON users (phone);
CREATE INDEX users_by_team ON users (team_id, score DESC NULLS LAST) INCLUDE (email);
CREATE TABLE teams (id int PRIMARY KEY, name text NOT NULL, region text);

CREATE TABLE tickets (
    tenant_id int, id bigint, requester_id bigint NOT NULL, group_id int, status text NOT NULL, subject text NOT NULL,
    updated_at timestamptz NOT NULL, PRIMARY KEY (tenant_id, id));
CREATE INDEX tickets_by_status ON tickets (status, updated_at);
CREATE INDEX tickets_by_group ON tickets (group_id, updated_at);
CREATE INDEX tickets_by_requester ON tickets (tenant_id, requester_id);
CREATE INDEX tickets_by_time ON tickets (tenant_id, updated_at);
CREATE INDEX tickets_by_global_time ON tickets (updated_at);

CREATE TABLE readings (id bigint, channel int, taken_at timestamptz NOT NULL, level float8, PRIMARY KEY (id, channel)) WITH (hash_buckets = 16);
CREATE INDEX readings_by_time ON readings (taken_at) WITH (hash_buckets = 4);
