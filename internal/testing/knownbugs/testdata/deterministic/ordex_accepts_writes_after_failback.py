"""docs/migration.md: after `migrate failback`, the source has all writes to Ordex.

A forgotten client writes to Ordex after the failback.
Expected: the write is refused, as one to the source is after the cutover.
Actual: it commits, and never reaches the source.
--control writes before the failback.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, "CREATE TABLE orders (id int PRIMARY KEY)")
    run_migrate(cluster, source, "cutover", "--failback")
    if not IS_CONTROL:
        run_migrate(cluster, source, "failback")
    outcome = get_outcome(cluster.connect(), "INSERT INTO orders VALUES (1)")
    if IS_CONTROL:
        run_migrate(cluster, source, "failback")
    rows = source.connect().execute("TABLE orders").fetchall()
finish(outcome == "ERROR 25006" or rows == [(1,)], f"Ordex answered {outcome}, and the source has {rows}")
