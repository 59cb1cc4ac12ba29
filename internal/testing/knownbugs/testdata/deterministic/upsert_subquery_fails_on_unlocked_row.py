"""An upsert's subquery or RETURNING list still fails on a row that another transaction is changing.

An open transaction changes count from 0 to 5, and the upsert divides by count.
Expected, as on PostgreSQL: the upsert waits, and succeeds after the commit. Actual: it fails at once with 22012.
With --control the transaction commits before the upsert.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, finish, get_outcome

ACTIONS = ["SET average = 1 RETURNING 10 / count", "SET average = (SELECT 10 / totals.count)", "SET average = 1 WHERE EXISTS (SELECT WHERE 10 / totals.count > 0)"]

outcomes = []
with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
    holder, upserter = cluster.connect(0), cluster.connect(1)
    holder.execute("CREATE TABLE totals (id int PRIMARY KEY, count int, average int); INSERT INTO totals VALUES (1, 0, 0)")
    for action in ACTIONS:
        holder.execute("UPDATE totals SET count = 0")
        holder.execute("BEGIN; UPDATE totals SET count = 5" + "; COMMIT" * IS_CONTROL)
        upsert = executor.submit(get_outcome, upserter, f"INSERT INTO totals VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE {action}")
        wait([upsert], timeout=1)
        holder.execute("COMMIT")
        outcomes.append(upsert.result())
finish(outcomes == [[(2,)], "INSERT 0 1", "INSERT 0 1"], f"the upserts gave {outcomes}")
