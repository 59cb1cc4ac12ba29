"""docs/backup.md: `backup list` prints the restorable times.

The segment files of a continuous backup's only base backup are deleted.
Expected: no time is listed that cannot be restored.
Actual: the list is unchanged, and the restore fails with an error.
--control deletes no file.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection, location, dsn = cluster.connect(), cluster.directory / "archive", cluster.dsns[0]
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    cluster.run_ordex("backup", "--dsn", dsn, "--to", location, "--continuous", check=True)
    cluster.run_ordex("backup", "stop", "--dsn", dsn, "--to", location, check=True)
    listed_before = cluster.run_ordex("backup", "list", "--from", location, check=True).stdout
    for path in [] if IS_CONTROL else location.rglob("*.seg"):
        path.unlink()
    is_listed = cluster.run_ordex("backup", "list", "--from", location).stdout == listed_before
    connection.execute("DROP TABLE orders")
    restore = cluster.run_ordex("restore", "--dsn", dsn, "--from", location)
print(listed_before, restore.stderr)
finish(restore.returncode == 0 or not is_listed, f"the list is unchanged: {is_listed}; the restore exited with {restore.returncode}")
