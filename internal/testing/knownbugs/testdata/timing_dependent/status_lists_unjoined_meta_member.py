"""docs/guarantees.md: meta continues while two members are down. `admin status` lists five members as leader or follower.

Four members form an epoch, and the fifth starts just afterwards. As soon as the status lists all five, two others are killed.
Expected: meta commits.
Actual: the status counts a reachable voter that has not joined the epoch, and meta waits for a killed member.
--control waits for 3 s after the status. The script depends on timing.
"""
from recovery_support import *

with RecoveryCluster() as cluster:
    members = cluster.get_names("meta")

    def has_five_voters():
        with contextlib.suppress(subprocess.CalledProcessError):
            return sum(member["state"] in ("leader", "follower") for member in cluster.get_status()["meta_members"]) == 5

    def has_leader():
        with contextlib.suppress(subprocess.TimeoutExpired):
            return cluster.run_ordex("admin", "status", "--meta", ",".join(cluster.meta_addresses), timeout=15).returncode == 0

    is_available, deadline = True, time.time() + 30
    while is_available and time.time() < deadline:
        wait_until(has_five_voters, 30, "five voters")
        time.sleep(1)
        cluster.kill_together(members)
        shutil.rmtree(cluster.directory / "runtime")
        (cluster.directory / "runtime").mkdir()
        cluster.restart_all(members[:4])
        wait_until(has_leader, 30, "a leader")
        cluster.restart(members[4])
        wait_until(has_five_voters, 30, "five voters")
        time.sleep(3 if IS_CONTROL else 0)
        cluster.kill_together(members[:2])
        time.sleep(2)
        is_available = has_leader()
        cluster.restart_all(members[:2])
finish(is_available, "meta " + ("continues" if is_available else "has no leader") + " with three of five voters")
