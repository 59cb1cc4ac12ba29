"""docs/sql.md: PostgreSQL's results.

A condition on a parameter keeps a subquery in FROM from running, and its LIMIT is negative.
Expected: no row.
Actual: 2201W.
--control passes 0.
"""
from harness import *

compare_with_postgres(f"""CREATE TABLE items (id int PRIMARY KEY);
    PREPARE page (int) AS SELECT * FROM (SELECT id FROM items LIMIT $1) a WHERE $1 > 0; EXECUTE page({0 if IS_CONTROL else -1});""")
