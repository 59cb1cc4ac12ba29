"""docs/operations.md: `admin recover` "keeps all that is left".

ALTER COLUMN ... TYPE rewrites a table while one store is down, and the disks of the two others are then lost.
Expected: the 1,000 rows that the survivor has remain.
Actual: the report warns of the rewrite, and --confirm leaves the table empty.
--control changes the type to bigint, which rewrites no row. The script depends on timing.
"""
from recovery_support import *

with RecoveryCluster(flags=["--meta-flag=--disable-balancer"]) as cluster:
    cluster.connect().execute("""CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders SELECT i, i FROM generate_series(1, 1000) i;
        CREATE TABLE events (id int PRIMARY KEY) WITH (split_count = 6, split_min = 1, split_max = 60); INSERT INTO events SELECT generate_series(1, 60)""")
    cluster.run_admin("erase", check=True)  # Every replica saves its rows.
    cluster.send_signal("store-1", signal.SIGTERM)
    wait_until(lambda: not cluster.is_running("store-1"), 30, "the exit of store-1")
    cluster.execute(f"ALTER TABLE orders ALTER amount TYPE {'bigint' if IS_CONTROL else 'numeric(12, 2)'}")
    cluster.execute("DELETE FROM events")  # The survivor lags in every group.
    cluster.remove_disks(["store-2", "store-3"])
    cluster.restart_all(cluster.get_names("store"))
    wait_until(lambda: cluster.run_admin("recover").stdout.count("would continue") == 3, 30, "a report of three groups")
    assert cluster.recover() == 0
    (row_count,), = cluster.execute("SELECT count(*) FROM orders")
finish(row_count == 1000, f"{row_count} of 1000 rows remain")
