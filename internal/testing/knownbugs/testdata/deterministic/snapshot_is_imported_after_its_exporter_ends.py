"""docs/sql.md: a statement behaves as in PostgreSQL, or is refused.

Expected: SET TRANSACTION SNAPSHOT fails once the exporting transaction has ended.
Actual: it succeeds while the snapshot is retained. The rows that it then reads are those of the snapshot.
--control keeps the exporter open.
"""
from harness import *


def import_snapshot(server):
    exporter, importer = server.connect(), server.connect()
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    name, = exporter.execute("SELECT pg_export_snapshot()").fetchone()
    if not IS_CONTROL:
        exporter.execute("COMMIT")
    importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    return get_outcome(importer, f"SET TRANSACTION SNAPSHOT '{name}'")


with Cluster(gateway_count=1, flags=["--meta-flag=--history-retention=1h"]) as cluster, Postgres() as postgres:
    actual, expected = import_snapshot(cluster), import_snapshot(postgres)
finish(actual == expected, f"the import gave {actual}, expected {expected}")
