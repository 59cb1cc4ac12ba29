"""The output of pg_dump loads with its rows. docs/sql.md refuses only data after the end marker, and ignores trailing empty lines.

Expected: pg_restore loads an archive of pg_dump --format=custom.
Actual: every COPY fails with "received data after the end-of-copy marker", since the archive has empty lines after the marker.
All tables are created and stay empty.
Control: the archive has INSERT statements.
"""
import os, subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, Postgres, finish

programs = Path(os.environ["ORDEX_POSTGRES_BIN"])
with Cluster() as cluster, Postgres() as postgres:
    postgres.connect().execute("CREATE TABLE orders (id integer PRIMARY KEY, note text); INSERT INTO orders VALUES (1, 'a'), (2, 'b')")
    archive_path = cluster.directory / "orders.dump"
    dump_options = ["--inserts"] if IS_CONTROL else []
    subprocess.run([programs / "pg_dump", "--format=custom", "--file", archive_path, *dump_options, postgres.dsns[0]], check=True)
    result = subprocess.run([programs / "pg_restore", "--dbname", cluster.dsns[0], archive_path], capture_output=True, text=True, timeout=60)
    row_count = cluster.run_psql("SELECT count(*) FROM orders").strip()
finish(result.returncode == 0 and row_count == "2", f"{row_count} of 2 rows were restored. {result.stderr.strip()}")
