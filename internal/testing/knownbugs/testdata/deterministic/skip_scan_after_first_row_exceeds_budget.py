"""docs/settings.md: only a list of the statement itself is limited by the budget.

A subquery that the first row does not need has a skip scan, whose values do not fit the budget. The default budget needs tens of thousands.
Expected: its rows.
Actual: 53200, since a statement that has returned a row cannot change its plan.
--control needs the subquery for the first row.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("""CREATE TABLE events (tenant text, created_at int, PRIMARY KEY (tenant, created_at));
        INSERT INTO events SELECT repeat(md5((i % 50)::text), 10), i FROM generate_series(1, 20000) i""")
    connection.execute("ANALYZE events")
    connection.execute("SET ordex.query_memory_budget = '64kB'")
    outcome = get_outcome(connection, f"""SELECT CASE WHEN i = {1 if IS_CONTROL else 2} THEN (SELECT created_at FROM events WHERE created_at = 5) ELSE 5 END
        FROM generate_series(1, 2) i""")
finish(outcome == [(5,), (5,)], f"the query gave {outcome}")
