"""Outage. Two of five meta members are down, so three vote. One of those restarts, and another is killed while the first is joining.

Expected: meta resumes, since two of its three voters run with intact disks. Actual: it has no leader until a further member returns.
--control kills the second member after the first has joined.
"""
import urllib.request

from harness import *

with Cluster(gateway_count=1) as cluster:
    def list_members(timeout_seconds=20):
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = cluster.run_admin("status", "--json", timeout=timeout_seconds)
            if result.returncode == 0:
                return [member["state"] for member in json.loads(result.stdout)["meta_members"]]

    def has_three_settled_voters():
        states = list_members() or []
        return len(states) == 5 and states.count("leader") + states.count("follower") == 3

    def wait_until_ready(name):
        command, timeout_time = cluster.processes[name]["command"], time.time() + 20
        while time.time() < timeout_time:
            with contextlib.suppress(OSError):
                return urllib.request.urlopen(f"http://{command[command.index('--http') + 1]}/ready", timeout=1).close()
            time.sleep(0.001)

    names = cluster.get_names("meta")
    for name in names[3:]:
        cluster.kill(name)
    time.sleep(6)
    deadline, round_index, is_stalled = time.time() + 25, 0, False
    while not is_stalled and time.time() < deadline:
        wait_until(has_three_settled_voters, 60, "three voters")
        restarted, killed = names[round_index % 3], names[(round_index + 1) % 3]
        cluster.restart(restarted)
        wait_until_ready(restarted)
        time.sleep(3 if IS_CONTROL else 0.002 * (round_index % 4))
        cluster.kill(killed)
        is_stalled = list_members() is None and list_members(10) is None
        cluster.restart(killed)
        round_index += 1
finish(not is_stalled, f"after {round_index} rounds, meta {'had no leader' if is_stalled else 'always resumed'}")
