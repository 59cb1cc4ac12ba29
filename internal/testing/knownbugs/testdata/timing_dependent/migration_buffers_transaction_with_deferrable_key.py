"""docs/migration.md: `migrate start` applies transactions of any size.

One transaction of the source inserts 400 MB into a table with a deferrable unique key.
Expected: the memory of `migrate start` stays below the size of the transaction.
Actual: it holds all of the table's changes until the commit.
--control makes the key immediate. The script depends on when memory is collected.
"""
import re

from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    process = start_migration(cluster, source, f"CREATE TABLE pages (id int PRIMARY KEY, position int UNIQUE {'' if IS_CONTROL else 'DEFERRABLE'}, body text)")
    source.connect().execute("INSERT INTO pages SELECT i, i, repeat('x', 40000) FROM generate_series(1, 10000) i")
    target = cluster.connect()
    wait_until(lambda: target.execute("SELECT FROM pages WHERE id = 10000").rowcount, 180, "the transaction")
    peak_megabytes = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1000
finish(peak_megabytes < 400, f"migrate start used {peak_megabytes} MB for a transaction of 400 MB")
