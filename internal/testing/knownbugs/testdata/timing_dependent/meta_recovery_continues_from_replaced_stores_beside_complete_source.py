"""Loss. docs/operations.md: after meta's loss, a table whose rows moved to stores that do not answer stays unavailable until those return.

A cluster of 0.4 has the new binary, without `admin upgrade`. Half of its groups are on three stores that run throughout. While meta's
survivor is down, two stores of the other half are replaced, and ranges move. That half is silent when the recovery begins.
Its replaced stores return first, and then all others.
Expected: the table has all its old rows.
Actual: it lacks those that moved to the second half, whose groups continue from the replaced stores without a report.
Cause: hasSilentSource is false for a source with all voters, and raiseSurvivorPositions ignores its destinations at cluster version 4.
--control starts the replaced stores last. --upgrade runs `admin upgrade` first.
"""
from recovery_support import *


def list_store_names(store_ids):
    addresses = [store["address"] for store in cluster.get_status()["stores"] if store["id"] in store_ids]
    return [name for name, process in cluster.processes.items() if process["address"] in addresses]


def start_stores(names):
    cluster.restart_all(names)
    time.sleep(6)


cluster = RecoveryCluster(6, ["--meta-flag=--gc-delay=1s", "--meta-flag=--repair-delay=2s", "--meta-flag=--disable-balancer"])
cluster.binary, cluster.start = os.environ["ORDEX_PREVIOUS"], lambda: Cluster.start(cluster)
with cluster:
    cluster.binary = os.environ["ORDEX"]
    cluster.kill_together(list(cluster.processes))
    for process in cluster.processes.values():
        process["command"] = [cluster.binary, *process["command"][1:]] + [f"--runtime-dir={cluster.directory}"] * (process["role"] == "meta")
    cluster.restart_all(cluster.processes)
    cluster.wait_until_healthy()
    if "--upgrade" in sys.argv:
        wait_until(lambda: cluster.run_admin("upgrade").returncode == 0, 30, "admin upgrade")
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 24, split_min = 1, split_max = 1200)")
    cluster.execute("INSERT INTO orders SELECT generate_series(1, 1200)")
    first_half = list_store_names(cluster.get_status()["groups"][0]["store_ids"])
    second_half = [name for name in cluster.get_names("store") if name not in first_half]
    cluster.stop_first_meta_member()

    cluster.kill_together(second_half[:2])
    for number, name in enumerate(second_half[:2], 7):
        command = cluster.processes[name]["command"]
        cluster.add_store(f"store-{number}", command[command.index("--zone") + 1] if "--zone" in command else f"zone-{number % 3 + 1}")
    wait_until(lambda: cluster.get_status()["live_store_count"] == 6, 30, "six live stores")
    cluster.wait_until_healthy(40)
    cluster.run_admin("scatter", "--table", "orders", check=True)
    time.sleep(3)  # The sources delete their copies.
    cluster.remove_disks(cluster.get_names("meta")[1:])

    current_stores = [name for name in cluster.get_names("store") if cluster.is_running(name) and name not in first_half]
    cluster.kill_together(current_stores)
    cluster.restart_all(cluster.get_names("meta")[:3])
    cluster.recover()
    start_stores(current_stores if IS_CONTROL else second_half[:2])
    start_stores(second_half[:2] if IS_CONTROL else current_stores)
    print(cluster.run_admin("recover", "--confirm", check=True).stdout)
    [(row_count,)] = cluster.execute("SELECT count(*) FROM orders")
finish(row_count == 1200, f"the table has {row_count} of 1200 old rows")
