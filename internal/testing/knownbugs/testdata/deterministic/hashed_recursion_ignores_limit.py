"""LIMIT ends a recursive query without an end condition that is joined to a table.

Expected: PostgreSQL's three rows. Actual: 53200, since the recursion is read whole into a hash table.
--control gives the recursion an end.
"""
from harness import *

compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
INSERT INTO items SELECT i, i FROM generate_series(1, 3) i;
ANALYZE items;
WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers {"WHERE n < 100" if IS_CONTROL else ""})
SELECT count(*) FROM (SELECT FROM numbers JOIN items ON size = n LIMIT 3) matches;
""")
