"""LIMIT ends a recursive query without an end condition, also in a correlated subquery.

Expected: PostgreSQL's rows. Actual: 53200 at the second outer row. --control has one outer row.
"""
from harness import *

compare_with_postgres(f"""
SELECT start, (WITH RECURSIVE candidates(n) AS (SELECT start UNION ALL SELECT n + 1 FROM candidates)
  SELECT n FROM candidates WHERE n % 7 = 0 LIMIT 1)
FROM generate_series(1, {1 if IS_CONTROL else 2}) start;
""")
