"""docs/operations.md: after meta's loss, a table whose rows moved to stores that do not answer stays unavailable until those return.

While meta's survivor is down, a cluster of 0.4 grows, and ranges move to the new groups. It gets the new binary after the loss of meta.
No store runs when the recovery begins, and then all return.
Expected: the table has all its old rows.
Actual: it lacks those of the new groups.
--control installs the new binary before the growth. The script depends on timing.
"""
from recovery_support import *


def install_new_binary():
    cluster.binary = os.environ["ORDEX"]
    cluster.kill_together(list(cluster.processes))
    for process in cluster.processes.values():
        process["command"] = [cluster.binary, *process["command"][1:]] + [f"--runtime-dir={cluster.directory}"] * (process["role"] == "meta")


cluster = RecoveryCluster(3, ["--meta-flag=--gc-delay=1s"])
cluster.binary, cluster.start = os.environ["ORDEX_PREVIOUS"], lambda: Cluster.start(cluster)
with cluster:
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 24, split_min = 1, split_max = 1200)")
    cluster.execute("INSERT INTO orders SELECT generate_series(1, 1200)")
    if IS_CONTROL:
        install_new_binary()
        cluster.restart_all(cluster.processes)
        cluster.wait_until_healthy()
    cluster.stop_first_meta_member()
    for number in (1, 2, 3):
        cluster.add_store(f"store-{3 + number}", f"zone-{number}")
    wait_until(lambda: cluster.get_status()["group_count"] == 6, 30, "six groups")
    cluster.wait_until_healthy()
    cluster.run_admin("scatter", "--table", "orders", check=True)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    install_new_binary()
    cluster.restart_all(cluster.get_names("meta") + cluster.get_names("gateway"))
    command = cluster.spawn([cluster.binary, "admin", "recover", "--confirm", "--meta", ",".join(cluster.meta_addresses)])
    wait_until(lambda: "a recovery is unfinished" in cluster.run_admin("status").stdout, 90, "the survey")
    command.kill()
    cluster.restart_all(cluster.get_names("store"))
    wait_until(lambda: cluster.run_admin("recover", "--confirm").returncode == 0, 60, "the recovery")
    [(row_count,)] = cluster.execute("SELECT count(*) FROM orders")
finish(row_count == 1200, f"the table has {row_count} of 1200 old rows")
