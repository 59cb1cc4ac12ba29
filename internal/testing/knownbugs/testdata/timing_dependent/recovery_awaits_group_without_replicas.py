"""docs/operations.md: `admin recover` needs --abandon-groups only if disks of stores are lost.

A fourth store joins, so meta records a fourth group, and is lost before a replica of it has an entry. The stores are paused to widen that interval.
Expected: with all stores running again, the recovery finishes.
Actual: it waits for the new group until --abandon-groups is added. No row is lost.
--control lets the group form first.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 24, split_min = 1, split_max = 1200)")
    cluster.execute("INSERT INTO orders SELECT generate_series(1, 1200)")
    cluster.wait_for_meta_members(5)
    cluster.add_store("store-4", cluster.get_status()["stores"][0]["zone"])
    if not IS_CONTROL:
        time.sleep(4)  # Meta adds the group 5 s after the registration, and misses a store after 3 s.
        for name in cluster.get_names("store"):
            cluster.send_signal(name, signal.SIGSTOP)
    wait_until(lambda: cluster.get_status()["group_count"] == 4, 20, "four groups")
    if IS_CONTROL:
        time.sleep(5)
        cluster.wait_until_healthy()
    cluster.kill_together(list(cluster.processes))
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.restart_all(list(cluster.processes))
    wait_until(lambda: "would continue" in cluster.run_admin("recover").stdout, 60, "the report of admin recover")

    is_finished = cluster.try_recovery() or cluster.try_recovery()
    report = cluster.run_admin("recover").stdout
    if not is_finished:
        assert "No replica of groups [4] answers" in report, report
        wait_until(lambda: cluster.try_recovery("--abandon-groups"), 40, "the recovery")
    assert cluster.execute("SELECT array_agg(id ORDER BY id) FROM orders") == [(list(range(1, 1201)),)]
finish(is_finished, f"after two confirmations: {report}")
