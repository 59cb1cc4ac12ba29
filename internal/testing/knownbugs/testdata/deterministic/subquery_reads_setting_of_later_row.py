"""docs/sql.md: PostgreSQL's results.

A statement calls set_config for each of three rows, and a lateral subquery that reads a table uses the setting.
Expected: each execution of the subquery sees the value of its row.
Actual: all see that of the last row.
--control has one row.
"""
from harness import *

compare_with_postgres(f"""CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3); SET shop.tenant = '0';
    SELECT i, item_count FROM generate_series(1, {1 if IS_CONTROL else 3}) i, LATERAL (SELECT set_config('shop.tenant', i::text, true) tenant) a,
        LATERAL (SELECT count(*) item_count FROM items WHERE tenant > '' AND abs(id) <= current_setting('shop.tenant')::int) b ORDER BY i;""")
