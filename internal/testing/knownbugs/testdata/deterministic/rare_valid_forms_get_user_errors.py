"""docs/sql.md: a valid statement gives PostgreSQL's result, or 0A000 if it is not supported.

Expected: each statement succeeds, as in PostgreSQL, or gives 0A000.
Actual: 42601 for the OFFSET and for the virtual column, and 22015 for the interval.
--control runs the nearest other forms.
"""
from harness import *

statements = [
    "SELECT * FROM (SELECT n FROM generate_series(1, 3) n LIMIT 2) numbers OFFSET 1",
    "CREATE TABLE doubled (a int, b int GENERATED ALWAYS AS (a * 2) STORED)",
    "SELECT interval '9000000000000000000 microseconds' > interval '0'",
] if IS_CONTROL else [
    "(SELECT n FROM generate_series(1, 3) n LIMIT 2) OFFSET 1",
    "CREATE TABLE doubled (a int, b int GENERATED ALWAYS AS (a * 2) VIRTUAL)",
    "SELECT interval '9223372036854775807 microseconds' > interval '0'",
]
with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    outcomes = [str(get_outcome(connection, statement)) for statement in statements]
finish(all(outcome == "ERROR 0A000" or not outcome.startswith("ERROR") for outcome in outcomes), f"the outcomes are {outcomes}")
