"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

A DELETE of 50,000 rows waits for another transaction's deletion of half of them, and restarts. A third session then inserts a key of that half.
Expected: the insert succeeds at once.
Actual: it waits until the second transaction ends, which has kept the locks of its first attempt.
--control uses 50 rows. The script depends on the order of lock requests.
"""
from harness import *

ROW_COUNT = 50 if IS_CONTROL else 50000


def run_statements(server):
    first, second, third = server.connect(), server.connect(), server.connect()
    first.execute(f"CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")
    first.execute("BEGIN; DELETE FROM items WHERE id % 2 = 0")
    second.execute("BEGIN")
    deletion = start_waiting_statement(second, "DELETE FROM items", third)
    first.execute("COMMIT")
    third.execute("SET lock_timeout = '5s'")
    return deletion.result(), get_outcome(third, "INSERT INTO items VALUES (2)")


with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    actual, expected = run_statements(cluster), run_statements(postgres)
finish(actual == expected, f"the outcomes are {actual}, expected {expected}")
