"""A recursive query can start with indkey::int2[] and continue with another smallint[].

Expected: the index's column numbers are removed one by one, as on PostgreSQL and d01c3c0.
Actual: 42804, since the anchor's type differs from smallint[] in its lower bound.
--control starts with the same numbers as an array literal.
"""
from harness import *

keys = "'{3,1,2}'::int2[]" if IS_CONTROL else "indkey::int2[]"
compare_with_postgres(f"""
CREATE TABLE items (a int, b int, c int);
CREATE INDEX items_index ON items (c, a, b);
WITH RECURSIVE remaining (keys, number) AS (
    SELECT {keys}, 1 FROM pg_index WHERE indexrelid = 'items_index'::regclass
    UNION ALL SELECT array_remove(keys, number::int2), number + 1 FROM remaining WHERE number < 3)
SELECT array_to_string(keys, ',') FROM remaining ORDER BY number;
""")
