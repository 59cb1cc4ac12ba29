"""docs/operations.md: meta on old copies of its directories stays unavailable, and continues from the latest disks.

One table is created after the copies. Four members start on the copies while all stores are down, and the fifth joins on its latest directory.
The members restart, and then the stores start.
Expected: meta has the table, or serves nothing.
Actual: the fifth member's log is overwritten, and the updates about silent stores have overtaken the stores' timestamp, so meta serves without the table.
--control starts the stores first. The script depends on timing.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    members, others = cluster.get_names("meta"), cluster.get_names("store") + ["gateway-1"]
    directories = [Path(cluster.processes[name]["data_dir"]) for name in members[:4]]
    time.sleep(2)
    cluster.kill_together(members)
    for directory in directories:
        shutil.copytree(directory, f"{directory}.old")
    cluster.restart_all(members)
    cluster.execute("CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY)")
    time.sleep(2.5)
    cluster.kill_together(members + others)
    for directory in directories:
        shutil.rmtree(directory)
        Path(f"{directory}.old").rename(directory)
    cluster.restart_all(members[:4] + (others if IS_CONTROL else []))
    time.sleep(10)
    cluster.restart_all(members[::-1])
    time.sleep(3)
    cluster.restart_all(others)
    outcome = "no service"
    with contextlib.suppress(TimeoutError):
        outcome = cluster.execute("SELECT to_regclass('orders') IS NOT NULL")
finish(outcome != [(False,)], f"the existence of the table is {outcome}")
