"""A session whose snapshot has expired keeps garbage collection a whole --max-snapshot-age behind.

A session stays idle in a transaction until its snapshot has expired, and remains connected. A table is created and dropped after that.

Expected: the dropped table is deleted a few seconds after --gc-delay (1 s).
Actual: that takes --max-snapshot-age (20 s here, 4 h by default), as does all garbage collection while the session is connected.
--control rolls the expired transaction back before the DROP.
"""
from harness import *

MAX_SNAPSHOT_AGE_SECONDS = 20

with Cluster(gateway_count=1, flags=["--meta-flag=--gc-delay=1s", f"--meta-flag=--max-snapshot-age={MAX_SNAPSHOT_AGE_SECONDS}s"]) as cluster:
    idle, active = cluster.connect(), cluster.connect()
    active.execute("CREATE TABLE events (id bigint PRIMARY KEY)")
    idle.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    idle.execute("SELECT * FROM events")
    active.execute("INSERT INTO events VALUES (1)")
    timestamp = cluster.get_status()["timestamp"]
    wait_until(lambda: cluster.get_status()["gc_watermark"] >= timestamp, 2 * MAX_SNAPSHOT_AGE_SECONDS, "the snapshot to expire")
    if IS_CONTROL:
        idle.execute("ROLLBACK")

    active.execute("CREATE TABLE staging (id bigint PRIMARY KEY)")
    active.execute("DROP TABLE staging")
    start_time = time.time()
    wait_until(lambda: cluster.get_status()["dropped_index_count"] == 0, 2 * MAX_SNAPSHOT_AGE_SECONDS, "the deletion of the table")
    delay_seconds = time.time() - start_time
    finish(delay_seconds < MAX_SNAPSHOT_AGE_SECONDS / 2, f"with a --gc-delay of 1 s, the dropped table was deleted after {delay_seconds:.0f} s")
