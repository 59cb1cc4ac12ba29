"""A dump restores the same privileges, and "inserting into a serial column needs no privilege on its sequence" (docs/roles.md).

A role has INSERT on a table with a serial column. The table is renamed, dumped and restored.
Expected: the role can still insert.
Actual: 42501 for the sequence, since the restored column has an ordinary default.
--control leaves out the rename.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id serial PRIMARY KEY)" if IS_CONTROL else
                       "CREATE TABLE purchases (id serial PRIMARY KEY); ALTER TABLE purchases RENAME TO orders")
    connection.execute("CREATE USER application PASSWORD 'secret'; GRANT INSERT ON orders TO application")
    application = cluster.connect(user="application", password="secret")
    expected = get_outcome(application, "INSERT INTO orders DEFAULT VALUES")
    path = cluster.directory / "dump.sql"
    cluster.run_ordex("dump", "--dsn", cluster.dsns[0], "--file", path, check=True)
    connection.execute("DROP TABLE orders")
    cluster.run_ordex("restore", "--dsn", cluster.dsns[0], "--file", path, check=True)
    actual = get_outcome(application, "INSERT INTO orders DEFAULT VALUES")
finish(actual == expected, f"the insert gave {expected} before the restore, and {actual} after it")
