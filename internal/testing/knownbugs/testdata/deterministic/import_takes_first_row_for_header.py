"""docs/import.md: an import refuses a first line that may be a row.

A file without a header is imported with --header and --columns. Its first row has a date and a text.
Expected: an error, as for a row with a number.
Actual: the import succeeds without that row.
--control uses numbers instead of dates.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection, path = cluster.connect(), cluster.directory / "events.csv"
    connection.execute(f"CREATE TABLE events (day {'int' if IS_CONTROL else 'date'}, name text)")
    path.write_text("1,first\n2,second\n" if IS_CONTROL else "2024-01-01,first\n2024-01-02,second\n")
    result = cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "events", "--format", "csv", "--header", "--columns", "day,name", path)
    row_count, = connection.execute("SELECT count(*) FROM events").fetchone()
finish(result.returncode != 0 or row_count == 2, f"the import exited with {result.returncode}, and loaded {row_count} of 2 rows")
