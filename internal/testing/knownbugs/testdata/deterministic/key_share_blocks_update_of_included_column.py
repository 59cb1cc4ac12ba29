"""Row locks conflict as in PostgreSQL.

After the first statement of a REPEATABLE READ transaction, FOR KEY SHARE locks a row. Another session updates a column that a unique index only includes.
Expected: the update succeeds. Actual: it waits. --control uses READ COMMITTED.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    locker, writer = cluster.connect(), cluster.connect()
    locker.execute("CREATE TABLE t (id int PRIMARY KEY, k int, v int, UNIQUE (k) INCLUDE (v)); INSERT INTO t VALUES (1, 1, 1)")
    for sql in (f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if IS_CONTROL else 'REPEATABLE READ'}", "SELECT 1 FROM t", "SELECT * FROM t FOR KEY SHARE"):
        locker.execute(sql)
    writer.execute("SET lock_timeout = '2s'")
    outcome = get_outcome(writer, "UPDATE t SET v = 2")
    finish(outcome == "UPDATE 1", f"the update gives {outcome}")
