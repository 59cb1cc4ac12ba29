"""docs/backup.md: after `admin recover`, the archive resumes with a new base backup.

The backup is stopped and started again while meta's survivor is down. The gateway restarts with meta.
Expected: a restore has the row that was inserted after the recovery.
Actual: the archiver takes the files of the second start for another cluster's. The restore lacks the row, and warns. `backup stop` and a new start resume it.
--control does not stop the backup.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    location = cluster.directory / "archive"
    run_backup = lambda *arguments: cluster.run_ordex("backup", *arguments, "--dsn", cluster.dsns[0], "--to", location, timeout=60, check=True)
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    run_backup("--continuous")
    cluster.stop_first_meta_member()
    cluster.execute("INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING")
    if not IS_CONTROL:
        run_backup("stop")
    run_backup("--continuous")
    time.sleep(3)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.restart_all(cluster.get_names("meta") + ["gateway-1"])
    assert cluster.recover() == 0
    cluster.execute("INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
    result = cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--from", location, "--table", "orders", "--as", "restored", timeout=60, check=True)
    rows = cluster.execute("SELECT id FROM restored ORDER BY id")
finish((2,) in rows, f"the restore has {rows}: {result.stderr.strip()}")
