"""docs/migration.md: after the cutover, Ordex has all writes and sequences.

`migrate` is no superuser of the source, where a forgotten job takes a number from a sequence.
Expected: it gets an error, or a number that Ordex does not give too.
Actual: both databases give the same number.
--control takes the number before the cutover.
"""
from migration_support import *

QUERY = "SELECT nextval('orders_id_seq')"
with Cluster(gateway_count=1) as cluster, Postgres() as source:
    source.connect().execute("CREATE ROLE app LOGIN REPLICATION; ALTER DATABASE ordex OWNER TO app")
    source.dsns = [source.dsns[0].replace("ordex@", "app@")]
    start_migration(cluster, source, "CREATE TABLE orders (id serial PRIMARY KEY)")
    if not IS_CONTROL:
        run_migrate(cluster, source, "cutover")
    source_value = None
    with contextlib.suppress(psycopg.Error):
        source_value, = source.connect().execute(QUERY).fetchone()
    if IS_CONTROL:
        run_migrate(cluster, source, "cutover")
    target_value, = cluster.connect().execute(QUERY).fetchone()
finish(source_value != target_value, f"the source gave {source_value}, and Ordex {target_value}")
