"""A query's buffers stay within ordex.query_memory_budget, or it gets 53200.

Expected: 53200 for a row of 10 MB under a budget of 1 MB. Actual: the row is returned, since one row may always have 16 MiB.
--control computes a row of 20 MB.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("SET ordex.query_memory_budget = '1MB'")
    value = f"repeat('x', {10_000_000 if IS_CONTROL else 5_000_000} + number)"
    outcome = get_outcome(connection, f"SELECT {value}, {value} FROM generate_series(0, 0) number")
finish(outcome == "ERROR 53200", f"the query gave {outcome if isinstance(outcome, str) else 'its row'}")
