CREATE ROLE shop LOGIN PASSWORD 'secret';
CREATE ROLE readers;
GRANT readers TO shop;
ALTER ROLE shop SET search_path = sales, "Odd. schema";
CREATE SCHEMA sales AUTHORIZATION shop;
CREATE SCHEMA "Odd. schema";
CREATE TYPE sales.status AS ENUM ('new', 'it''s paid', 'shipped');
CREATE SEQUENCE sales.invoice_numbers START -10 INCREMENT -5;

CREATE TABLE customers (
	id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email varchar(40) NOT NULL UNIQUE, visit_count int NOT NULL DEFAULT 0 CHECK (visit_count >= 0),
	dropped int, profile text, country char(3) COLLATE "C");
ALTER TABLE customers DROP dropped, ALTER profile SET STORAGE EXTERNAL;
CREATE UNIQUE INDEX ON customers (lower(email)) WHERE visit_count >= 0;
CREATE TABLE sales.orders (
	note text, id bigserial PRIMARY KEY, customer_id int REFERENCES customers ON DELETE SET NULL, status sales.status NOT NULL DEFAULT 'new',
	history sales.status[], total numeric(12, 2), placed_at timestamptz DEFAULT now(), invoice bigint DEFAULT nextval('sales.invoice_numbers'));
ALTER TABLE sales.orders ALTER note SET STORAGE EXTERNAL;
CREATE INDEX ON sales.orders (customer_id, placed_at DESC) INCLUDE (total);
CREATE TABLE sales.lines (
	order_id bigint REFERENCES sales.orders ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE, number smallint, price numeric NOT NULL, PRIMARY KEY (number, order_id));
CREATE TABLE "Odd. schema"."a ""table""; --" (
	"select" text PRIMARY KEY, "T.x" bytea, "n" interval, "ü$1" jsonb, c0 double precision, "it's" uuid, k date, t boolean[]);
CREATE TABLE audit (action text, details json, amount real);
CREATE TABLE tags (value int, label text);
CREATE INDEX ON tags (value);
CREATE TABLE codes (id int PRIMARY KEY, code text NOT NULL UNIQUE, use_count int);
ALTER TABLE codes REPLICA IDENTITY USING INDEX codes_code_key;
CREATE TABLE versions (version text NOT NULL UNIQUE, applied_count int);
CREATE TABLE events (id serial, kind int, payload text, PRIMARY KEY (id, kind)) PARTITION BY RANGE (kind);
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (5);
CREATE TABLE events_other (payload text, kind int NOT NULL, id int NOT NULL);
ALTER TABLE events ATTACH PARTITION events_other DEFAULT;
CREATE INDEX ON events (payload);
CREATE TABLE empty (id int PRIMARY KEY, parent_id int REFERENCES empty);

CREATE VIEW z_totals AS SELECT customer_id, sum(total) AS total FROM sales.orders GROUP BY 1;
CREATE VIEW a_report AS SELECT email, total FROM customers JOIN z_totals ON customer_id = id;
COMMENT ON COLUMN customers.email IS 'it''s unique';
ALTER TABLE sales.orders OWNER TO shop;
GRANT SELECT ON a_report TO readers;
ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO readers;

INSERT INTO customers (email, profile, country) SELECT n || '@example.com', repeat(md5(n::text), n % 3 * 200), 'de' FROM generate_series(1, 50) n;
INSERT INTO sales.orders (note, customer_id, history, total) SELECT repeat('n', n % 2 * 5000), n % 50 + 1, '{new,"it''s paid",NULL}', 3 FROM generate_series(1, 200) n;
INSERT INTO sales.lines SELECT id, n, n FROM sales.orders, generate_series(1, 2) n;
INSERT INTO "Odd. schema"."a ""table""; --" VALUES
	(E'\uFEFFmark', '\x00ff', '-1 year 2 days -03:00:00.5', '{"b": 1.50, "a": [null]}', 0.1, gen_random_uuid(), '0044-03-15 BC', '{t,NULL}'),
	(E'tab\t, newline\n and \\.', '', '0', 'null', 'NaN', NULL, 'infinity', '{}'), ('', NULL, NULL, NULL, '-0', NULL, NULL, NULL);
INSERT INTO audit SELECT nullif(n % 3, 0), '{"a":  1}', nullif(n % 2, 0) / 3.0 FROM generate_series(1, 30) n;
INSERT INTO audit VALUES (NULL, NULL, NULL), ('', NULL, NULL);
INSERT INTO tags SELECT nullif(n % 7, 0), n % 2 FROM generate_series(1, 40) n;
INSERT INTO codes SELECT n, 'code ' || n, 0 FROM generate_series(1, 10) n;
INSERT INTO versions VALUES ('1', -1), ('2', 0);
ALTER TABLE versions ADD CHECK (applied_count >= 0) NOT VALID;
INSERT INTO events (kind, payload) SELECT n % 10, n FROM generate_series(1, 100) n;
