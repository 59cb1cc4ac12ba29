"""SQLAlchemy reflects from Ordex what it reflects from PostgreSQL, and COMMENT ON works for constraints.

Expected: the comment of each of four constraints, through pg_description joined as SQLAlchemy's inspector joins it.
Actual: COMMENT ON CONSTRAINT succeeds, but the join finds none of them.
--control comments on the table instead.
"""
from harness import IS_CONTROL, compare_with_postgres

SETUP = """
CREATE TABLE products (
    id integer CONSTRAINT product_key PRIMARY KEY, sku text CONSTRAINT product_sku UNIQUE,
    price integer CONSTRAINT product_price CHECK (price > 0), successor_id integer CONSTRAINT product_successor REFERENCES products);
"""
CONSTRAINT_COMMENTS = """
COMMENT ON CONSTRAINT product_key ON products IS 'assigned by the catalog service';
COMMENT ON CONSTRAINT product_sku ON products IS 'printed on labels';
COMMENT ON CONSTRAINT product_price ON products IS 'in cents';
COMMENT ON CONSTRAINT product_successor ON products IS 'shown when sold out';
SELECT c.conname, d.description FROM pg_constraint c
LEFT JOIN pg_description d ON d.objoid = c.oid AND d.classoid = 'pg_catalog.pg_constraint'::regclass
WHERE c.conrelid = 'products'::regclass AND c.contype IN ('p', 'u', 'c', 'f') ORDER BY 1;
"""
TABLE_COMMENT = """
COMMENT ON TABLE products IS 'for sale';
SELECT description FROM pg_description WHERE objoid = 'products'::regclass AND classoid = 'pg_catalog.pg_class'::regclass;
"""
compare_with_postgres(SETUP + (TABLE_COMMENT if IS_CONTROL else CONSTRAINT_COMMENTS))
