"""docs/guarantees.md: with three meta members down, meta resumes when one restarts.

meta-5 is down while the machines of the four others restart together, which removes their runtime files. Then meta-2 and meta-3 are killed, and meta-5 restarts with its directories.
Expected: the three running members serve.
Actual: they elect no leader until a fourth one runs.
--control kills meta-5 together with meta-2 and meta-3. The script depends on timing.
"""
from recovery_support import *


def has_service():
    with contextlib.suppress(psycopg.Error), cluster.connect(connect_timeout=2, options="-c statement_timeout=2s") as connection:
        return connection.execute("INSERT INTO events DEFAULT VALUES") is not None


def count_voters():
    with contextlib.suppress(subprocess.CalledProcessError):
        return sum(member["state"] in ("leader", "follower") for member in cluster.get_status()["meta_members"])


with RecoveryCluster() as cluster:
    cluster.connect().execute("CREATE TABLE events (id serial PRIMARY KEY)")
    names = cluster.get_names("meta")[:5 if IS_CONTROL else 4]
    cluster.kill_together(cluster.get_names("meta"))
    for link in (cluster.directory / "runtime").glob("*/*.log"):
        if not link.resolve().is_relative_to(cluster.processes["meta-5"]["data_dir"]):
            link.with_suffix("").unlink()
    cluster.restart_all(names)
    wait_until(lambda: has_service() and count_voters() == len(names), 60, f"{len(names)} voters")
    time.sleep(3)
    cluster.kill_together(["meta-2", "meta-3", "meta-5"])
    time.sleep(1)
    cluster.restart("meta-5")
    with contextlib.suppress(TimeoutError):
        wait_until(has_service, 25, "a commit")
    is_resumed, status = bool(has_service()), cluster.run_admin("status")
    assert all(map(cluster.is_running, ["meta-1", "meta-4", "meta-5"]))
finish(is_resumed, f"meta has resumed: {is_resumed}; admin status: {status.stderr.strip() or 'no error'}")
