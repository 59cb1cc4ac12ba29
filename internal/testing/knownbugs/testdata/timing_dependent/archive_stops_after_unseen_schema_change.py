"""After `admin recover` of meta, a continuous backup does not resume if its last schema change is newer than all that the stores have seen.

Stores learn of such a commit within a second, so they are paused here. The gateway restarts too.
Expected: the archive resumes with a new base backup.
Actual: the cluster cannot tell itself from a copy whose original owns the archive. Only `backup stop` and a new start resume it.
--control leaves the stores running.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    location = cluster.directory / "archive"
    start_backup = lambda: cluster.run_ordex("backup", "--dsn", cluster.dsns[0], "--to", location, "--continuous", timeout=90)
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    start_backup().check_returncode()
    cluster.stop_first_meta_member()
    cluster.execute("CREATE TYPE earlier AS ENUM ('a')")
    for name in [] if IS_CONTROL else cluster.get_names("store"):
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.execute("CREATE TYPE mood AS ENUM ('a')")
    time.sleep(4)
    names = cluster.get_names("meta") + cluster.get_names("store") + ["gateway-1"]
    cluster.kill_together(names)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.restart_all(names)
    assert cluster.recover() == 0
    result = start_backup()
    finish(result.returncode == 0, f"after the recovery, a repeated start exits with {result.returncode}: {result.stderr.strip()}")
