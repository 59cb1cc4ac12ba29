"""docs/sql.md: PostgreSQL's results.

A lateral subquery with ORDER BY, DISTINCT or a window, and no limit, calls nextval in its FROM item.
Expected: each execution of the subquery makes a call.
Actual: the statement makes one call.
--control adds a LIMIT.
"""
from harness import *

source, limit = "FROM (SELECT nextval('calls') n) a", "LIMIT 9" if IS_CONTROL else ""
subqueries = [f"SELECT n + i {source} ORDER BY 1", f"SELECT DISTINCT n + i {source}", f"SELECT sum(n + i) OVER () {source}"]
compare_with_postgres("CREATE SEQUENCE calls;" + "".join(
    f"SELECT * FROM generate_series(1, 3) i, LATERAL ({subquery} {limit}) b ORDER BY i;" for subquery in subqueries))
