"""docs/import.md: with --header and --columns, a line that names no column and may be a row is an error.

A file without a header is imported with both flags. Most fields of its first row have a word such as `state` or `city`.
Expected: an error, or all rows.
Actual: the import succeeds without that row, and only warns.
--control starts with a row without such words.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection, path = cluster.connect(), cluster.directory / "schools.csv"
    connection.execute("CREATE TABLE schools (school text, town text)")
    path.write_text(("Harvard,Cambridge" if IS_CONTROL else "Penn State,State College") + "\nYale,New Haven\nBrown,Providence\n")
    result = cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "schools", "--format", "csv", "--header", "--columns", "school,town", path)
    row_count, = connection.execute("SELECT count(*) FROM schools").fetchone()
is_refused = result.returncode != 0 and "may be a row" in result.stderr
finish(is_refused or row_count == 3, f"the import exited with {result.returncode}, and loaded {row_count} of 3 rows")
