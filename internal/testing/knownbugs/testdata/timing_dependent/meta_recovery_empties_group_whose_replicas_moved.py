"""docs/operations.md: `admin recover` "keeps all that is left", and the tables of a group that does not answer stay unavailable.

While one meta member is down, three new stores replace the three old ones. The four other members lose their disks.
The new stores are down during `admin recover`, with intact disks, and the old ones run.
Expected: the table has its 100 rows once the new stores have returned.
Actual: the report says that the table stays unavailable, but the command succeeds, and the table is empty.
--control restarts the new stores before the recovery. The script depends on timing.
"""
from recovery_support import *

NEW_STORES = ["store-4", "store-5", "store-6"]
with RecoveryCluster(flags=["--meta-flag=--gc-delay=1s"]) as cluster:
    old_stores = cluster.get_names("store")
    cluster.connect().execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100)")
    cluster.stop_first_meta_member()
    for index, name in enumerate(NEW_STORES):
        cluster.add_store(name, f"zone-{index + 1}")
        cluster.run_admin("decommission", "--store", cluster.processes[old_stores[index]]["address"], check=True)
    cluster.kill_together(cluster.get_names("meta") + NEW_STORES)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.restart_all(cluster.get_names("meta") + old_stores + (NEW_STORES if IS_CONTROL else []))
    status = cluster.recover()
    if not IS_CONTROL:
        cluster.restart_all(NEW_STORES)
    time.sleep(5)
    cluster.run_admin("recover", "--confirm")
    (row_count,), = cluster.execute("SELECT count(*) FROM orders")
finish(row_count == 100, f"admin recover exited with {status}, and {row_count} of 100 rows remain")
