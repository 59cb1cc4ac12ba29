"""If the disk of meta's leader blocks, the next leader hears from no store, so nothing is repaired.

strace makes every sync of the leader block. The other members elect a successor and the gateway follows it. The old leader
never learns that it was deposed, and keeps answering the stores' heartbeats from memory, so they never look for another.
Then one of four stores crashes.

Expected: after --repair-delay, three stores are live and no group is under-replicated.
Actual: the status shows no live store and every group as unavailable, and the crashed store's replicas are not rebuilt.
--control pauses the leader instead of blocking its disk.
"""
from harness import *

REPAIR_TIMEOUT_SECONDS = 40


def block_syncs(cluster, name):
    """Refuses io_submit, so that the process falls back to fdatasync, and delays that call for ten minutes."""
    cluster.spawn(["strace", "-f", "-qq", "-o", cluster.directory / "trace", "-p", cluster.processes[name]["pid"], "-e", "trace=io_submit,fdatasync,fsync",
                   "-e", "inject=io_submit:error=EINVAL", "-e", "inject=fdatasync,fsync:delay_enter=600s"])
    time.sleep(1)


with Cluster(store_count=4, gateway_count=1, flags=["--meta-flag=--repair-delay=5s"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    leader_address = cluster.get_status()["meta_leader"]
    leader = next(name for name, process in cluster.processes.items() if process["address"] == leader_address)
    if IS_CONTROL:
        cluster.send_signal(leader, signal.SIGSTOP)
    else:
        block_syncs(cluster, leader)
    connection.execute("INSERT INTO orders VALUES (1)")
    wait_until(lambda: cluster.get_status()["meta_leader"] != leader_address, 30, "another meta leader")

    cluster.kill("store-2")
    time.sleep(8)
    deadline = time.time() + REPAIR_TIMEOUT_SECONDS
    while (status := cluster.get_status())["under_replicated_group_count"] and time.time() < deadline:
        time.sleep(1)
    finish(status["under_replicated_group_count"] == 0 and status["live_store_count"] == 3,
           f"{status['live_store_count']} stores are live; of {status['group_count']} groups, {status['under_replicated_group_count']} "
           f"are under-replicated and {status['unavailable_group_count']} unavailable")
