"""docs/operations.md: `admin status` reports unhealthy groups. docs/internals/replication.md: writes continue even if the data volumes of all stores block.

strace blocks the reads of all stores. The rows are in memory, so reads and writes succeed.
Expected: status counts no group as unavailable, as on d01c3c0.
Actual: it counts every group as unavailable and without a leader, and every store as `live`.
--control blocks one store.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=512MiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 0)")
    time.sleep(3)
    for name in cluster.get_names("store")[-1 if IS_CONTROL else 0:]:
        cluster.spawn(["strace", "-f", "-qq", "-o", cluster.directory / f"trace-{name}", "-p", cluster.processes[name]["pid"],
                       "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s"])
    time.sleep(20)
    connection.execute("UPDATE orders SET amount = 1")
    status = cluster.get_status()
    states = [(store["state"], store["leader_count"]) for store in status["stores"]]
    cluster.children.reverse()
    finish(status["unavailable_group_count"] == 0, f"an UPDATE succeeded, and {status['unavailable_group_count']} groups count as unavailable; states and leader counts: {states}")
