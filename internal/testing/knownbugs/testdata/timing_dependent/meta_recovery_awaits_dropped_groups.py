"""`admin recover` reports: "Groups that were dropped since are not awaited."

While meta's survivor is down, the cluster shrinks from six stores to three, which drops three groups.
No store runs when the recovery begins, and then the remaining stores return.
Expected: no group is awaited.
Actual: the tables stay unavailable until `--abandon-groups`.
--control restarts the stores before the recovery. The script depends on timing.
"""
from recovery_support import *

with RecoveryCluster(6, ["--meta-flag=--gc-delay=1s"]) as cluster:
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY) WITH (split_count = 12, split_min = 1, split_max = 1200)")
    cluster.execute("INSERT INTO orders SELECT generate_series(1, 1200)")
    cluster.stop_first_meta_member()
    kept, removed = cluster.get_names("store")[:3], cluster.get_names("store")[3:]
    cluster.run_admin("decommission", *["--store=" + cluster.processes[name]["address"] for name in removed], check=True)
    wait_until(lambda: cluster.get_status()["group_count"] == 3 and not any(map(cluster.is_running, removed)), 30, "three groups")
    time.sleep(3)
    cluster.remove_disks(cluster.get_names("meta")[1:])
    cluster.kill_together(kept)
    cluster.restart_all(cluster.get_names("meta") + kept * IS_CONTROL)
    command = cluster.spawn([cluster.binary, "admin", "recover", "--confirm", "--meta", ",".join(cluster.meta_addresses)])
    if IS_CONTROL:
        command.wait(90)
    else:
        wait_until(lambda: "a recovery is unfinished" in cluster.run_admin("status").stdout, 90, "the survey")
        command.kill()
        cluster.restart_all(kept)
        time.sleep(8)
    awaited = [line for line in cluster.run_admin("recover").stdout.splitlines() if line.startswith("No replica of groups")]
finish(not awaited, f"the report awaits {awaited}")
