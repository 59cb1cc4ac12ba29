"""docs/migration.md: a superuser creates a temporary view of each table that its owner cannot read.

1,500 partitions have FORCE ROW LEVEL SECURITY, and `migrate start` is killed once it has created 6,000 views.
Expected: the source drops them.
Actual: each session drops its views in one transaction, which gets "out of shared memory", and so they stay.
--control kills it at the first view.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    connection = source.connect()
    connection.execute("CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; SET ROLE app; CREATE TABLE items (id int PRIMARY KEY) PARTITION BY LIST (id)")
    for index in range(1500):
        connection.execute(f"""CREATE TABLE items_{index} PARTITION OF items FOR VALUES IN ({index});
            ALTER TABLE items_{index} ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
    connection.execute("RESET ROLE")

    def count_rows(relation):
        return connection.execute(f"SELECT count(*) FROM {relation}").fetchone()[0]

    views = "pg_class WHERE relpersistence = 't'"
    process = cluster.spawn([cluster.binary, "migrate", "start", "--skip-unsupported", "--source", source.dsns[0], "--dsn", cluster.dsns[0]])
    wait_until(lambda: count_rows(views) >= (1 if IS_CONTROL else 6000), 100, "the views")
    process.kill()
    wait_until(lambda: count_rows("pg_stat_activity WHERE application_name = 'ordex migrate'") == 0, 60, "the end of its sessions")
    view_count = count_rows(views)
finish(view_count == 0, f"{view_count} temporary views remain")
