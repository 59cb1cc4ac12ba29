"""Minor differences that migration tools meet. Each case prints another result than on PostgreSQL, without 0A000.

Control: only the tables are created.
"""
from harness import IS_CONTROL, compare_with_postgres

SETUP = """
CREATE TABLE customer_shipping_address_history (id serial PRIMARY KEY, external_reference_number_of_carrier text UNIQUE);
CREATE TABLE notes (id serial, body text COLLATE "C", retention interval DEFAULT '1 day');
CREATE SEQUENCE invoice_numbers AS integer MAXVALUE 2147483647;
"""
CASES = """
-- A default name above 63 bytes is truncated differently, so IF EXISTS leaves the constraint in place.
ALTER TABLE customer_shipping_address_history DROP CONSTRAINT IF EXISTS customer_shipping_address_his_external_reference_number_of__key;
INSERT INTO customer_shipping_address_history (external_reference_number_of_carrier) VALUES ('a'), ('a');
-- Django's inspectdb, SQLAlchemy and ActiveRecord's schema dump lose a column's collation.
SELECT c.collname FROM pg_attribute a JOIN pg_collation c ON c.oid = a.attcollation WHERE attrelid = 'notes'::regclass AND attname = 'body';
-- ActiveRecord sets this style, and omits a default that it cannot parse from the schema dump.
SET IntervalStyle = iso_8601;
SELECT column_default FROM information_schema.columns WHERE table_name = 'notes' AND column_name = 'retention';
-- A maximum that equals the old type's follows the new type.
ALTER SEQUENCE invoice_numbers AS bigint;
SELECT setval('invoice_numbers', 3000000000);
-- A serial column is no identity column.
ALTER TABLE notes ALTER id TYPE numeric;
-- PostgreSQL updates a reference whose new key is equal but not identical.
CREATE TABLE rates (rate numeric PRIMARY KEY);
CREATE TABLE prices (rate numeric REFERENCES rates ON UPDATE CASCADE);
INSERT INTO rates VALUES (1.5);
INSERT INTO prices VALUES (1.5);
UPDATE rates SET rate = round(rate, 2);
SELECT * FROM prices;
-- A table's storage parameter from pg_dump gives 22023, not 0A000.
CREATE TABLE sessions (id integer) WITH (autovacuum_vacuum_scale_factor = 0.01);
"""
compare_with_postgres(SETUP + ("" if IS_CONTROL else CASES))
