"""docs/import.md: with --columns, --header skips a first line whose names need not match.

Expected: a file with the header "region,2023,2024" loads.
Actual: it is refused, since a line with a number may be a row, and no option overrides that.
--control has a header without numbers.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    cluster.connect().execute("CREATE TABLE sales (name text, previous int, latest int)")
    path = cluster.directory / "sales.csv"
    path.write_text(("region,y2023,y2024" if IS_CONTROL else "region,2023,2024") + "\nnorth,1,2\n")
    result = cluster.run_ordex("import", "--dsn", cluster.dsns[0], "--table", "sales", "--format", "csv", "--header", "--columns", "name,previous,latest", path)
finish(result.returncode == 0, f"the import exited with {result.returncode}: {result.stderr.strip()[-200:]}")
