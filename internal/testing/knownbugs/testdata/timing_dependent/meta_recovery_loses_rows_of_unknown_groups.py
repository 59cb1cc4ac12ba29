"""docs/operations.md: `admin recover` "keeps all that is left", and the tables of a group that does not answer stay unavailable.

While one meta member is down, three stores join, and ranges move to their new groups. The four other members lose their disks.
The new stores are down during `admin recover`, with intact disks, and return after it.
Expected: the table is unavailable until they return, and then has its 1,200 rows.
Actual: the command succeeds, and the rows that had moved are missing, although they are older than the reported timestamp.
--control restarts the new stores before the recovery. The script depends on timing.
"""
from recovery_support import *

NEW_STORES = ["store-4", "store-5", "store-6"]


def has_six_groups():
    status = cluster.get_status()
    return status["group_count"] == 6 and not status["under_replicated_group_count"]


with RecoveryCluster(flags=["--meta-flag=--gc-delay=1s"]) as cluster:
    cluster.connect().execute("""CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 12, split_min = 1, split_max = 1200);
        INSERT INTO orders SELECT generate_series(1, 1200)""")
    cluster.stop_first_meta_member()
    for index, name in enumerate(NEW_STORES):
        cluster.add_store(name, f"zone-{index + 1}")
    wait_until(has_six_groups, 60, "six groups")
    cluster.run_admin("scatter", "--table", "orders", check=True)
    time.sleep(3)  # The former owners delete the moved rows.
    cluster.kill_together(cluster.get_names("meta") + NEW_STORES)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.restart_all(cluster.get_names("meta") + (NEW_STORES if IS_CONTROL else []))
    status = cluster.recover()
    if not IS_CONTROL:
        cluster.restart_all(NEW_STORES)
        time.sleep(5)
        cluster.run_admin("recover", "--confirm")
    (row_count,), = cluster.execute("SELECT count(*) FROM orders")
finish(row_count == 1200, f"admin recover exited with {status}, and {row_count} of 1200 rows remain")
