"""docs/sql.md: a statement gives PostgreSQL's SQLSTATEs.

A transaction exports its snapshot, fails, and has not rolled back yet. Another imports the snapshot.
Expected: 55000, as in PostgreSQL.
Actual: 42704.
--control rolls the exporter back first, after which both give 42704.
"""
from harness import *


def import_snapshot(server):
    exporter, importer = server.connect(), server.connect()
    exporter.execute("BEGIN")
    name, = exporter.execute("SELECT pg_export_snapshot()").fetchone()
    get_outcome(exporter, "SELECT 1 / 0")
    if IS_CONTROL:
        exporter.execute("ROLLBACK")
    importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    return get_outcome(importer, f"SET TRANSACTION SNAPSHOT '{name}'")


with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    actual, expected = import_snapshot(cluster), import_snapshot(postgres)
finish(actual == expected, f"the import gave {actual}, expected {expected}")
