"""docs/migration.md: a failback keeps the changes that both databases got after the cutover.

The sequence of a serial column gets MINVALUE -2147483648 in both, and keeps its positive values.
Expected: the source has that minimum after the failback.
Actual: it has 1, since the fence uses the same bound.
--control uses -2147483647.
"""
from migration_support import *

expected = -2147483647 if IS_CONTROL else -2147483648
with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, "CREATE TABLE orders (id serial PRIMARY KEY)")
    run_migrate(cluster, source, "cutover", "--failback")
    for server in (source, cluster):
        server.connect().execute(f"ALTER SEQUENCE orders_id_seq MINVALUE {expected} START 1 RESTART")
    run_migrate(cluster, source, "failback")
    actual = get_outcome(source.connect(), "SELECT min_value FROM pg_sequences")
finish(actual == [(expected,)], f"the minimum is {actual}, expected {expected}")
