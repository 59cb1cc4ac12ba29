"""docs/operations.md: DROP and TRUNCATE free space a few seconds after --gc-delay and --history-retention.

The location of a continuous backup is unreachable. A table is imported and truncated repeatedly.
Expected: its space is freed, and the next import succeeds.
Actual: the first import pins the GC watermark, and the disks fill.
--control keeps the location reachable. With --slot, an idle logical slot replaces the archive. The script depends on timing.
"""
from harness import *

with Cluster(gateway_count=1, flags=["--store-flag=--max-disk-size=200MiB", "--meta-flag=--gc-delay=2s"]) as cluster:
    database, location, input_path = cluster.connect(), cluster.directory / "archive", cluster.directory / "staging.csv"
    database.execute("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY, content bytea)")
    input_path.write_text("".join(f"{index},\\x{os.urandom(1000).hex()}\n" for index in range(20000)))
    if "--slot" in sys.argv:
        database.execute("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
    else:
        cluster.run_ordex("backup", "--dsn", cluster.dsns[0], "--to", location, "--continuous", check=True)
        if not IS_CONTROL:
            location.rename(cluster.directory / "unmounted")

    def import_file():
        return cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "staging", "--retry-timeout", "10s", input_path, timeout=120)

    # Each round leaves the database empty.
    for round_index in range(12):
        if import_file().returncode:
            cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "staging", "--cancel")
            break
        database.execute("TRUNCATE staging")
        time.sleep(4)
    time.sleep(30)
    outcome, result, status = get_outcome(database, "INSERT INTO orders DEFAULT VALUES"), import_file(), cluster.get_status()
finish(outcome == "INSERT 0 1" and result.returncode == 0, f"30 s after round {round_index + 1}, an INSERT gave {outcome}, and an import of 20 MB "
       f"{(result.stdout + result.stderr.rpartition('ordex: ')[2])[:90]!r}; the GC watermark is {status['gc_watermark']} at {status['timestamp']}; {status['warnings']}")
