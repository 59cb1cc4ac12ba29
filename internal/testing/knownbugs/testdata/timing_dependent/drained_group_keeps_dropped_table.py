"""docs/internals/placement.md: the surplus groups of a smaller cluster are drained and dropped.

With a retention of an hour, tables are dropped, and three of six stores are decommissioned.
Expected: three groups remain.
Actual: all six do, until the retention has passed.
--control updates the tables instead.
"""
from harness import *

with Cluster(store_count=6, gateway_count=1, flags=["--meta-flag=--gc-delay=500ms", "--meta-flag=--history-retention=1h"]) as cluster:
    connection = cluster.connect()
    for index in range(8):
        connection.execute(f"CREATE TABLE t{index} (id int PRIMARY KEY, n int)")
        connection.execute(f"INSERT INTO t{index} SELECT i, i FROM generate_series(1, 500) i")
    for index in range(8):
        connection.execute(f"UPDATE t{index} SET n = 0" if IS_CONTROL else f"DROP TABLE t{index}")
    cluster.run_admin("decommission", "4", "5", "6", timeout=100, check=True)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.get_status()["group_count"] == 3, 30, "three groups")
    group_count = cluster.get_status()["group_count"]
finish(group_count == 3, f"{group_count} groups remain, expected 3")
