"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

An upsert of the rows 2 and 1, without ORDER BY, waits for a transaction that has updated row 2. That transaction then locks row 1.
Expected: both succeed, since both take the rows in the same order.
Actual: the upsert locks in key order and holds row 1. NOWAIT gets 55P03, and a wait would deadlock.
--control gives the upsert an ORDER BY. The script depends on timing.
"""
from harness import *

UPSERT = f"INSERT INTO jobs SELECT * FROM (VALUES (2), (1)) AS v (id) {'ORDER BY id DESC' if IS_CONTROL else ''} ON CONFLICT (id) DO UPDATE SET attempts = 0"


def run_statements(server):
    holder, upserter, observer = server.connect(), server.connect(), server.connect()
    holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, attempts int); INSERT INTO jobs VALUES (1), (2)")
    holder.execute("BEGIN; UPDATE jobs SET attempts = 1 WHERE id = 2")
    upsert = start_waiting_statement(upserter, UPSERT, observer)
    time.sleep(1)
    outcome = get_outcome(holder, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT")
    holder.execute("COMMIT")
    return outcome, upsert.result()


with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    actual, expected = run_statements(cluster), run_statements(postgres)
finish(actual == expected, f"the outcomes are {actual}, expected {expected}")
