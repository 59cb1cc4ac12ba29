"""A store whose disk blocks stays live in meta, so its replicas are never rebuilt, and CREATE INDEX waits for it.

strace makes every sync of one of four stores block. The store stops its Raft heartbeats, but not those to meta.

Expected: the groups are healthy again after the 8 s of 40 ticks, --repair-delay (5 s here) and the copy.
Actual: the store stays `live` and the groups stay under-replicated.
--control pauses the store instead of blocking its disk.
"""
from harness import *

REPAIR_TIMEOUT_SECONDS = 35


def block_syncs(cluster, name):
    """Refuses io_submit, so that the process falls back to fdatasync, and delays that call for ten minutes."""
    cluster.spawn(["strace", "-f", "-qq", "-o", cluster.directory / "trace", "-p", cluster.processes[name]["pid"], "-e", "trace=io_submit,fdatasync,fsync",
                   "-e", "inject=io_submit:error=EINVAL", "-e", "inject=fdatasync,fsync:delay_enter=600s"])
    time.sleep(1)


with Cluster(store_count=4, gateway_count=1, flags=["--meta-flag=--repair-delay=5s"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 8, split_min = 0, split_max = 800)")
    if IS_CONTROL:
        cluster.send_signal("store-2", signal.SIGSTOP)
    else:
        block_syncs(cluster, "store-2")
    connection.execute("INSERT INTO orders SELECT generate_series(1, 800)")

    time.sleep(12)
    deadline = time.time() + REPAIR_TIMEOUT_SECONDS
    while (status := cluster.get_status())["under_replicated_group_count"] and time.time() < deadline:
        time.sleep(1)
    finish(status["under_replicated_group_count"] == 0,
           f"{status['live_store_count']} stores are live, and {status['under_replicated_group_count']} of {status['group_count']} groups are under-replicated")
