"""A recursion that only LIMIT ends returns no rows if it is joined to a function without rows.

Expected: no rows. Actual: it runs until its timeout or its memory budget ends it.
--control joins a function with one row.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '3s'")
    outcome = get_outcome(connection, "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) "
                                      f"SELECT n FROM numbers, generate_series(1, {int(IS_CONTROL)}) LIMIT 1")
finish(outcome == ([(1,)] if IS_CONTROL else []), f"the query gave {outcome}")
