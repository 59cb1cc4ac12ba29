"""docs/sql.md: a statement gives PostgreSQL's results.

Grouping sets name both the USING column of a full join, and the COALESCE of its sides.
Expected: HAVING, GROUPING and a window read the same one of these keys as in PostgreSQL.
Actual: they read the key that is written as they are, so other rows and values result.
--control names the column twice.
"""
from harness import *

KEY = "k" if IS_CONTROL else "coalesce(a.k, b.k)"
GROUPS = f"FROM a FULL JOIN b USING (k) GROUP BY GROUPING SETS (k, {KEY})"
compare_with_postgres(f"""CREATE TABLE a (k int); CREATE TABLE b (k int); INSERT INTO a VALUES (1), (2); INSERT INTO b VALUES (2), (3);
SELECT k {GROUPS} HAVING {KEY} > 2;
WITH report AS MATERIALIZED (SELECT k, GROUPING({KEY}) {GROUPS}) SELECT * FROM report ORDER BY 1, 2;
WITH report AS MATERIALIZED (SELECT k, sum({KEY}) OVER (PARTITION BY {KEY}) {GROUPS}) SELECT * FROM report ORDER BY 1, 2;""", gateway_count=1)
