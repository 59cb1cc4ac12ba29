"""statement_timeout ends a statement, also while it is planned.

The query has 1,500 conditions of the form (a > n OR c = n), and both columns lead an index.
Expected: a result or 57014 soon after the timeout of 1 s. Actual: planning uses a core for many seconds. --control has no index on c.
"""
from harness import *

CONDITION_COUNT, MAX_SECONDS = 1500, 5
with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (a int, b int, c int, PRIMARY KEY (a, b)); CREATE INDEX ON orders (b, c)")
    if not IS_CONTROL:
        connection.execute("CREATE INDEX ON orders (c)")
    connection.execute("SET statement_timeout = '1s'")
    start_time = time.time()
    outcome = get_outcome(connection, "SELECT count(*) FROM orders WHERE " + " AND ".join(f"(a > {n} OR c = {n})" for n in range(CONDITION_COUNT)))
    seconds = time.time() - start_time
finish(seconds < MAX_SECONDS, f"the query gave {outcome} after {seconds:.1f} s")
