"""docs/migration.md: `cutover` prints the statement that lets the source accept writes again.

The source has a table with 800 partitions, and a small lock table. With the default settings, 5,000 have the same effect.
Expected: that statement succeeds.
Actual: it gets 53200, since it locks each partition and its two triggers in one transaction.
--control has 100 partitions.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    source.root.terminate()
    source.root.wait()
    source.root = source.spawn([*source.root.args, "--max_locks_per_transaction=10", "--max_connections=20"], cwd=source.directory, user="nobody" if os.geteuid() == 0 else None)
    wait_until(lambda: source.run_psql("SELECT 1") == "1\n", 60, "PostgreSQL")
    connection = source.connect()
    connection.execute("CREATE TABLE events (day int) PARTITION BY LIST (day)")
    for day in range(100 if IS_CONTROL else 800):
        connection.execute(f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES IN ({day})")
    start_migration(cluster, source, "SELECT 1")
    run_migrate(cluster, source, "cutover")
    schema_name = connection.execute("SELECT nspname FROM pg_namespace WHERE nspname ~ '^ordex_cutover'").fetchone()[0]
    actual = get_outcome(connection, f"DROP SCHEMA {schema_name} CASCADE")
finish(actual == "DROP SCHEMA", f"the statement gave {actual}")
