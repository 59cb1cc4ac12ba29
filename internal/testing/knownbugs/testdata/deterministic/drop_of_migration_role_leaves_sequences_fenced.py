"""docs/migration.md: the source's sequences are restored once it accepts writes again.

A role without SUPERUSER cuts over. DROP OWNED BY that role, with CASCADE, then removes the fence.
Expected: an insert is refused, or gets the key 1.
Actual: it gets 2200H, and the sequence's original options are lost in the source.
--control makes the role a superuser.
"""
from migration_support import *

with Cluster(gateway_count=1) as cluster, Postgres() as source:
    connection = source.connect()
    connection.execute(f"CREATE ROLE app; CREATE ROLE migrator LOGIN REPLICATION {'SUPERUSER' if IS_CONTROL else ''} IN ROLE app; GRANT CREATE ON DATABASE ordex TO app; GRANT CREATE ON SCHEMA public TO app")
    source.dsns = [source.dsns[0].replace("ordex@", "migrator@")]
    start_migration(cluster, source, "SET ROLE app; CREATE TABLE orders (id serial PRIMARY KEY)")
    run_migrate(cluster, source, "cutover")
    connection.execute("DROP OWNED BY migrator CASCADE")
    actual = get_outcome(connection, "INSERT INTO orders DEFAULT VALUES RETURNING id")
finish(actual in ("ERROR 25006", [(1,)]), f"the insert gave {actual}, expected 1 or ERROR 25006")
