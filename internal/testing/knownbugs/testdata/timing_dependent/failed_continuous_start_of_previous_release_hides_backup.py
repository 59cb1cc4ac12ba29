"""docs/backup.md: a restore without options gives the latest state of a location.

A location has an ordinary backup. A cluster of release 0.4 is lost during the first base backup of a continuous backup to it.
Expected: this build restores the ordinary backup.
Actual: it fails, with a hint to pass --backup.
--control starts the continuous backup with this build. The script depends on timing.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"], binary=os.environ["ORDEX" if IS_CONTROL else "ORDEX_PREVIOUS"]) as cluster:
    connection, location = cluster.connect(), cluster.directory / "archive"
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.run_ordex("backup", "--dsn", cluster.dsns[0], "--to", location, check=True)
    connection.execute("CREATE TABLE events AS SELECT i, md5(i::text) FROM generate_series(1, 500000) i")
    cluster.spawn([cluster.binary, "backup", "--dsn", cluster.dsns[0], "--to", location, "--continuous"])
    deadline = time.time() + 60
    while not any(location.glob("continuous/log/*/0*")):
        assert time.time() < deadline, "no log file was written"
        time.sleep(0.002)
    cluster.stop()
    with Cluster(gateway_count=1) as target:
        restore = target.run_ordex("restore", "--dsn", target.dsns[0], "--from", location)
finish(restore.returncode == 0, f"the restore exited with {restore.returncode}: {restore.stderr[-300:].strip()}")
