"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

Expected: the definition of a primary key has its INCLUDE columns.
Actual: they are accepted and not stored, so the catalogs, dumps and LIKE omit them. No query's rows change.
--control uses a unique constraint.
"""
from harness import *

compare_with_postgres(f"""CREATE TABLE orders (id int, total int, CONSTRAINT orders_key {'UNIQUE' if IS_CONTROL else 'PRIMARY KEY'} (id) INCLUDE (total));
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'orders_key';""", gateway_count=1)
