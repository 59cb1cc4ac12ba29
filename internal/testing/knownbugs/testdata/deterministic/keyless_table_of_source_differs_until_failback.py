"""docs/migration.md: after `cutover --failback`, the source stays a current copy.

Ordex deletes 1.00 from a table without a key, which also has 1.0.
Expected: the source keeps 1.0.
Actual: it keeps 1.00, until `migrate failback` corrects that.
--control gives the table a primary key.
"""
from migration_support import *

QUERY = "SELECT amount::text FROM amounts"
with Cluster(gateway_count=1) as cluster, Postgres() as source:
    key = ", id serial PRIMARY KEY" if IS_CONTROL else ""
    start_migration(cluster, source, f"CREATE TABLE amounts (amount numeric{key}); INSERT INTO amounts VALUES (1.0), (1.00)")
    run_migrate(cluster, source, "cutover", "--failback")
    cluster.connect().execute("DELETE FROM amounts WHERE amount::text = '1.00'")
    connection = source.connect()
    wait_until(lambda: connection.execute(QUERY).rowcount == 1, 120, "the deletion")
    actual = connection.execute(QUERY).fetchall()
finish(actual == [("1.0",)], f"the source has {actual}, expected 1.0")
