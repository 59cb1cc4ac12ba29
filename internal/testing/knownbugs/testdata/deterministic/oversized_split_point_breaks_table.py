"""A key above 4 KiB gives 54000.

A table is created with a split point of 40,000 bytes.
Expected: CREATE TABLE is refused, or the table works.
Actual: it is created and accepts inserts, but a scan fails with XX000, because a store refuses the range bound. Meta
also fails to measure the other ranges of those groups.

The control has a split point of 400 bytes.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    split_point = "m" * (400 if IS_CONTROL else 40000)
    outcome = get_outcome(connection, f"CREATE TABLE words (word text PRIMARY KEY) WITH (split_points = '{split_point}')")
    if outcome != "CREATE TABLE":
        finish(outcome != "ERROR XX000", f"CREATE TABLE gave {outcome}")
    connection.execute("INSERT INTO words VALUES ('a'), ('z')")
    rows = get_outcome(connection, "SELECT word FROM words ORDER BY word")
    finish(rows == [("a",), ("z",)], f"the scan gave {rows}")
