"""docs/settings.md: the catalog can have 256 MiB, of which one transaction can change 46 MiB.

The tables of a publication have 50 MB of definitions.
Expected: the publication can be altered, created and dropped, as in release 0.4.
Actual: 54000.
--control uses short defaults. Its large commits can time out under load.
"""
from harness import *

TABLE_COUNT, DEFAULT_BYTES = 50, 10 if IS_CONTROL else 1_000_000

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE PUBLICATION shop FOR ALL TABLES")
    for index in range(TABLE_COUNT):
        connection.execute(f"CREATE TABLE tenant_{index} (id int PRIMARY KEY)")
        connection.execute(f"ALTER TABLE tenant_{index} ADD template text DEFAULT repeat('x', {DEFAULT_BYTES})")
    outcomes = [get_outcome(connection, sql) for sql in (
        "ALTER PUBLICATION shop SET (publish = 'insert')", "CREATE PUBLICATION other FOR ALL TABLES", "DROP PUBLICATION shop")]
finish(not any(outcome.startswith("ERROR") for outcome in outcomes), f"ALTER, CREATE and DROP PUBLICATION gave {outcomes}")
