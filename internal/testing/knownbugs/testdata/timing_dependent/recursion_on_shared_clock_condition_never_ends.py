"""A recursive query continues while an IN finds a lease that has not expired by clock_timestamp().

Expected: it ends when the lease expires, after 5 s. PostgreSQL is no reference here: it ends only if its plan does not hash the leases.
Actual: the subquery becomes a join whose source is read once, so it runs until it fails, with 53200 or at statement_timeout.
--control makes the subquery correlated.
"""
from harness import *

extra_condition = "AND id > polls.owner" if IS_CONTROL else ""
with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE leases (id int PRIMARY KEY, owner int); INSERT INTO leases VALUES (1, 1), (2, 1)")
    connection.execute("SET statement_timeout = '15s'")
    outcome = get_outcome(connection, f"""
        WITH RECURSIVE polls (owner) AS (
            SELECT 1 UNION ALL SELECT owner FROM polls WHERE owner IN (
                SELECT owner FROM leases WHERE clock_timestamp() < statement_timestamp() + interval '5s' {extra_condition}))
        SELECT max(owner) FROM polls""")
finish(outcome == [(1,)], f"the outcome is {outcome}")
