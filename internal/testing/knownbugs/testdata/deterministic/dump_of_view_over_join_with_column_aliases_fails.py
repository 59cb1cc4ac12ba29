"""The dump of a view loads.

The view reads a join with column aliases and groups by a table's primary key. The table then gains a column.
Expected: the dump loads. Actual: it wraps the table in a subquery, which has no key, and the restore fails with 42803.
--control omits the column aliases.
"""
from harness import *

with Cluster(gateway_count=1) as source, Cluster(gateway_count=1) as target:
    source.connect().execute(f"""CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE TABLE notes (order_id int);
        CREATE VIEW counts AS SELECT id, total, count(*) FROM (orders JOIN notes ON id = order_id) AS j {'' if IS_CONTROL else '(id, total)'} GROUP BY id;
        ALTER TABLE orders ADD COLUMN currency text""")
    dump_path = source.directory / "dump.sql"
    source.run_ordex("dump", "--dsn", source.dsns[0], "--file", dump_path, check=True)
    restore = target.run_ordex("restore", "--dsn", target.dsns[0], "--file", dump_path)
finish(restore.returncode == 0, f"the restore exited with {restore.returncode}")
