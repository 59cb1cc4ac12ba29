"""A dump has every table, and loads again.

ADD COLUMN with a large default takes an existing row above 8 MiB.
Expected: the ALTER TABLE is refused, or the dump succeeds and restores the row.
Actual: the ALTER TABLE succeeds, and every later dump of the cluster fails with 54000. --control stays below 8 MiB.
"""
from harness import *

QUERY = "SELECT length(a), length(b), length(c) FROM t"
with Cluster(gateway_count=1) as cluster:
    connection, path = cluster.connect(), cluster.directory / "dump.sql"
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t VALUES (1, repeat('x', 4000000))")
    default = f"repeat('y', {1000 if IS_CONTROL else 3000000})"
    if get_outcome(connection, f"ALTER TABLE t ADD b text DEFAULT {default}, ADD c text DEFAULT {default}") == "ERROR 54000":
        finish(True, "the columns are refused")
    expected = get_outcome(connection, QUERY)
    dump = cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", path)
    if dump.returncode:
        finish(False, dump.stderr.strip())
    connection.execute("DROP TABLE t")
    restore = cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", path)
    finish(get_outcome(connection, QUERY) == expected, f"the restore exited with {restore.returncode}")
