"""docs/migration.md: after the cutover, the source refuses writes to the migrated tables.

A forgotten job writes to an unlogged table of the source, and to a partition that it has created after the cutover.
Expected: both writes get 25006.
Actual: both commit, and never reach Ordex.
--control makes the table logged, and creates the partition before the migration.
"""
from migration_support import *

CREATE_PARTITION = "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)"
with Cluster(gateway_count=1) as cluster, Postgres() as source:
    start_migration(cluster, source, f"""CREATE {'' if IS_CONTROL else 'UNLOGGED'} TABLE carts (id int PRIMARY KEY);
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE events_0 PARTITION OF events FOR VALUES IN (0);
        {CREATE_PARTITION if IS_CONTROL else ''}""")
    run_migrate(cluster, source, "cutover")
    connection = source.connect()
    if not IS_CONTROL:
        connection.execute(CREATE_PARTITION)
    outcomes = {table: get_outcome(connection, f"INSERT INTO {table} VALUES (1)") for table in ("carts", "events_1")}
finish(set(outcomes.values()) == {"ERROR 25006"}, f"the source answered {outcomes}")
