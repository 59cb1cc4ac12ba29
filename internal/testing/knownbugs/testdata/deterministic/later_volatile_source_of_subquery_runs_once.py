"""docs/sql.md: PostgreSQL's results.

A correlated subquery calls nextval in the nullable side of an outer join, and another in the offset of a window frame.
Expected: each execution of the subquery makes a call.
Actual: the statement makes one call.
--control makes the call in the first FROM item.
"""
from harness import *

subqueries = ["SELECT n + i FROM (SELECT nextval('calls') n) a"] if IS_CONTROL else [
    "SELECT max(n) FROM (SELECT i) b LEFT JOIN (SELECT nextval('calls') n) a ON n >= i",
    "SELECT count(*) OVER (ORDER BY j ROWS nextval('calls') PRECEDING) FROM generate_series(i, 20) j ORDER BY j DESC LIMIT 1"]
compare_with_postgres("CREATE SEQUENCE calls;" + "".join(f"SELECT ({subquery}) FROM generate_series(1, 3) i ORDER BY i;" for subquery in subqueries))
