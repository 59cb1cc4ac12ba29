"""docs/guarantees.md: after three meta members were killed, meta resumes when one restarts.

During a rolling upgrade, the only upgraded member is down while the four of release 0.4 restart together. Two of those are killed, and it restarts.
Expected: the three running members elect a leader.
Actual: they wait for a fourth, since 0.4 gave the absent member a random Raft ID.
--control restarts the four with this build.
"""
from recovery_support import *

with RecoveryCluster(binary=os.environ["ORDEX_PREVIOUS"]) as cluster:
    metas = cluster.get_names("meta")

    def upgrade_member(name):
        cluster.processes[name]["command"] = [os.environ["ORDEX"], *cluster.processes[name]["command"][1:], f"--runtime-dir={cluster.directory / 'runtime'}"]

    upgrade_member(metas[4])
    cluster.restart(metas[4])
    cluster.wait_for_meta_members(5)
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY)")
    if IS_CONTROL:
        for name in metas[:4]:
            upgrade_member(name)
            cluster.restart(name)
            time.sleep(1)
            cluster.wait_for_meta_members(5)
    time.sleep(2)  # The fifth member acknowledges an entry.
    cluster.kill_together(metas)
    for name in metas[:4]:
        if IS_CONTROL:
            cluster.processes[name]["command"].append(f"--runtime-dir={cluster.directory}")
        cluster.restart(name)
    cluster.wait_for_meta_members(4)
    cluster.kill_together(metas[:2])
    cluster.restart(metas[4])
    time.sleep(10)
    result = cluster.run_admin("status")
finish(result.returncode == 0, f"admin status exited with {result.returncode}: {result.stderr}")
