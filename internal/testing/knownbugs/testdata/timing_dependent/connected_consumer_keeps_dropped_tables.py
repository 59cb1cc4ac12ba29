"""docs/operations.md: DROP and TRUNCATE free space a few seconds after --gc-delay and --history-retention.

A session holds a temporary logical slot and never reads it. A table that takes a fifth of each disk is imported and truncated.
Expected: its index is deleted.
Actual: the import pins the GC watermark, and the slot stays valid.
--control creates a permanent slot, which no session holds. The script depends on timing.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--max-disk-size=200MiB", "--meta-flag=--gc-delay=2s"]) as cluster:
    database, input_path = cluster.connect(), cluster.directory / "staging.csv"
    database.execute("CREATE TABLE staging (id int PRIMARY KEY, content bytea)")
    input_path.write_text("".join(f"{index},\\x{os.urandom(1000).hex()}\n" for index in range(40000)))
    database.execute(f"SELECT pg_create_logical_replication_slot('idle', 'pgoutput', {not IS_CONTROL})")
    cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "staging", input_path, check=True, timeout=120)
    database.execute("TRUNCATE staging")
    time.sleep(50)
    status = cluster.get_status()
finish(status["dropped_index_count"] == 0, f"{status['dropped_index_count']} dropped indexes remain after 50 s")
