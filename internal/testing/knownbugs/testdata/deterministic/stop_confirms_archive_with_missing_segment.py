"""docs/backup.md: `backup stop` waits until the commits so far are restorable.

The segment files of a continuous backup's only base backup are deleted while it runs.
Expected: `backup stop` fails, or a new base backup makes the restore succeed.
Actual: it succeeds, and the restore fails.
--control deletes no file.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection, location, dsn = cluster.connect(), cluster.directory / "archive", cluster.dsns[0]
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.run_ordex("backup", "--dsn", dsn, "--to", location, "--continuous", check=True)
    for path in [] if IS_CONTROL else location.rglob("*.seg"):
        path.unlink()
    stop = cluster.run_ordex("backup", "stop", "--dsn", dsn, "--to", location)
    restore = cluster.run_ordex("restore", "--dsn", dsn, "--from", location, "--table", "orders", "--as", "restored")
finish(restore.returncode == 0 or stop.returncode != 0 and not IS_CONTROL, f"stop exited with {stop.returncode}, and the restore with {restore.returncode}")
