"""docs/operations.md: `admin recover` needs --abandon-groups only if disks of stores are lost.

Release 0.4 decommissions a store, and so drops a group, while meta's survivor is down. This build recovers meta, with all other stores running.
Expected: the recovery finishes.
Actual: it waits for the dropped group until --abandon-groups is added. No row is lost.
--control decommissions no store.
"""
from recovery_support import *

with RecoveryCluster(6, ["--meta-flag=--gc-delay=1s"], os.environ["ORDEX_PREVIOUS"]) as cluster:
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 24, split_min = 1, split_max = 1200)")
    cluster.execute("INSERT INTO orders SELECT generate_series(1, 1200)")
    cluster.stop_first_meta_member()
    removed_stores = [] if IS_CONTROL else ["store-6"]
    for name in removed_stores:
        cluster.wait_for_meta_members(4)
        cluster.run_admin("decommission", "--store=" + cluster.processes[name]["address"], check=True)
        wait_until(lambda: cluster.get_status()["group_count"] == 5, 30, "five groups")
        time.sleep(4)  # The stores delete its replicas.
    cluster.kill_together(list(cluster.processes))
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.binary = os.environ["ORDEX"]
    for process in cluster.processes.values():
        process["command"] = [cluster.binary, *process["command"][1:]] + [f"--runtime-dir={cluster.directory / 'runtime'}"] * (process["role"] == "meta")
    cluster.restart_all([name for name in cluster.processes if name not in removed_stores])
    wait_until(lambda: "would continue" in cluster.run_admin("recover").stdout, 60, "the report of admin recover")

    is_finished = cluster.try_recovery() or cluster.try_recovery()
    report = cluster.run_admin("recover").stdout
    if not is_finished:
        wait_until(lambda: cluster.try_recovery("--abandon-groups"), 40, "the recovery")
    assert cluster.execute("SELECT count(*) FROM orders") == [(1200,)]
finish(is_finished, f"after two confirmations: {report}")
