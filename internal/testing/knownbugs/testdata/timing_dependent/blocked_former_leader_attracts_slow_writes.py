"""A former leader whose disk is blocked makes every write fail that takes its successor over 150 ms.

strace makes every sync of the leader block, and the groups elect a successor. Then the syncs of the other two stores take
200 ms. A write that has waited 150 ms asks the other replicas who leads. The former leader still says that it does, so the
gateway abandons the attempt, sends it there, returns after 150 ms, and so on.

Expected: an INSERT takes about 200 ms.
Actual: it fails with 58000 after 30 s, as does every later one.
--control pauses the leader instead of blocking its disk.
"""
from harness import *


def delay_syncs(cluster, name, delay):
    """Refuses io_submit, so that the process falls back to fdatasync, and delays that call."""
    cluster.spawn(["strace", "-f", "-qq", "-o", cluster.directory / f"{name}.trace", "-p", cluster.processes[name]["pid"], "-e", "trace=io_submit,fdatasync,fsync",
                   "-e", "inject=io_submit:error=EINVAL", "-e", f"inject=fdatasync,fsync:delay_enter={delay}"])
    time.sleep(1)


with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    # The groups of three stores have the same leader.
    leader_address = next(store["address"] for store in cluster.get_status()["stores"] if store["leader_count"] > 0)
    leader = next(name for name, process in cluster.processes.items() if process["address"] == leader_address)
    if IS_CONTROL:
        cluster.send_signal(leader, signal.SIGSTOP)
    else:
        delay_syncs(cluster, leader, "600s")
    connection.execute("INSERT INTO orders VALUES (1)")

    for name in cluster.get_names("store"):
        if name != leader:
            delay_syncs(cluster, name, "200ms")
    start_time = time.time()
    outcome = get_outcome(connection, "INSERT INTO orders VALUES (2)")
    finish(outcome == "INSERT 0 1", f"the INSERT gave {outcome} after {time.time() - start_time:.1f} s")
