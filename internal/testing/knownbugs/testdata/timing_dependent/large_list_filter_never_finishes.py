"""Queries give PostgreSQL's results. Here one that takes PostgreSQL under a second does not end.

A table of 100,000 rows is filtered by `= ANY($1)` on a column without an index, with an array of a million IDs.
Expected: a count within seconds, as with a tenth of the IDs, or a clear refusal.
Actual: no result in 40 s. A store sorts the list anew for each request, and only after 8 linear searches. The request's
time slice ends before that, so each request advances by a few rows.

The control has 100,000 IDs.
"""
from harness import *

ID_COUNT, ROW_COUNT = 100_000 if IS_CONTROL else 1_000_000, 100_000

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, customer_id int)")
    connection.execute(f"INSERT INTO orders SELECT i, 2000000 + i FROM generate_series(1, {ROW_COUNT}) i")
    connection.execute("SET statement_timeout = '40s'")
    ids = "{" + ",".join(map(str, [*range(ID_COUNT), 2000001])) + "}"
    start = time.time()
    outcome = get_outcome(connection, "SELECT count(*) FROM orders WHERE customer_id = ANY(%s::int[])", [ids])
    finish(outcome in ([(1,)], "ERROR 53200", "ERROR 54000"), f"{outcome} after {time.time() - start:.1f} s")
