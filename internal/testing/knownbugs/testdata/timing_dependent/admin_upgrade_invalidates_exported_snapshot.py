"""A snapshot that was exported before `admin upgrade` is refused after it, although its transaction is open.

Expected (operations.md, upgrading.md): a rolling upgrade fails no request. pg_dump -j and Debezium import such snapshots.
Actual: SET TRANSACTION SNAPSHOT gives 42704, since cluster version 5 accepts only names with a checksum and a process ID.
Control: `admin upgrade` precedes the export.
"""
from harness import *

memory_flags = ["--store-flag=--memory-limit=512MiB", "--gateway-flag=--memory-limit=512MiB"]
with Cluster(flags=memory_flags, binary=os.environ["ORDEX_PREVIOUS"]) as cluster:
    cluster.stop()
    cluster.binary = os.environ["ORDEX"]
    cluster.start()

    def activate_version():
        wait_until(lambda: cluster.run_admin("upgrade").returncode == 0, 60, "admin upgrade")
        time.sleep(2)

    if IS_CONTROL:
        activate_version()
    exporter, importer = cluster.connect(0), cluster.connect(1)
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot_name = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
    activate_version()
    importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    outcome = get_outcome(importer, f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
    finish(outcome == "SET", f"SET TRANSACTION SNAPSHOT gave {outcome}")
