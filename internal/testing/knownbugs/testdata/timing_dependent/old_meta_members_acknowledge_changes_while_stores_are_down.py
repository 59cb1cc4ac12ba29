"""docs/guarantees.md: an acknowledged commit is not lost.

After `admin recover` of meta, the recovered members and all stores stop. Three old members start on their former directories,
and the gateway restarts. Then the stores and the recovered members return.
Expected: CREATE TABLE fails meanwhile, or its table remains.
Actual: it succeeds, and the table disappears.
--control keeps the stores running. The script depends on timing.
"""
from recovery_support import *

with RecoveryCluster(flags=["--meta-flag=--disable-balancer", "--meta-flag=--gc-delay=1s", "--gateway-flag=--unavailable-timeout=3s"]) as cluster:
    members, stores = cluster.get_names("meta"), [] if IS_CONTROL else cluster.get_names("store")
    cluster.execute("CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY)")
    cluster.stop_first_meta_member()
    cluster.execute("INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING")
    cluster.kill_together(members)
    third_member = cluster.processes["meta-3"]
    former_command = third_member["command"]
    (cluster.directory / "new-runtime").mkdir()
    replacement_command = third_member["command"] = [*former_command, f"--data-dir={third_member['data_dir']}-new", f"--runtime-dir={cluster.directory / 'new-runtime'}"]
    cluster.remove_disks(["meta-2"])
    cluster.restart_all(members[:3])
    assert cluster.recover() == 0
    cluster.execute("INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")

    cluster.kill_together(members + stores)
    third_member["command"] = former_command
    cluster.restart_all([*members[2:], "gateway-1"])
    is_acknowledged, deadline = False, time.time() + 20
    while time.time() < deadline and not is_acknowledged:
        with contextlib.suppress(psycopg.Error), cluster.connect(connect_timeout=3, options="-c statement_timeout=3s") as connection:
            is_acknowledged = get_outcome(connection, "CREATE TABLE invoices (id int PRIMARY KEY)") == "CREATE TABLE"
        time.sleep(0.3)

    third_member["command"] = replacement_command
    cluster.restart_all(members[:3] + stores)
    # Only the recovered members can commit a row.
    cluster.execute("INSERT INTO orders VALUES (3) ON CONFLICT DO NOTHING")
    has_table = bool(cluster.execute("SELECT 1 FROM pg_class WHERE relname = 'invoices'"))
finish(has_table or not is_acknowledged, f"CREATE TABLE was acknowledged: {is_acknowledged}; its table exists: {has_table}")
