"""A query does not run for hours where PostgreSQL takes a second.

A column of a table of 200,000 rows is tested with IN against an expression over a series of 400,000 numbers that has none of its values.
Expected: the count or 53200, within seconds.
Actual: the plan generates the whole series again for each row of the table.
With --control the series has 400 numbers.
"""
import time

from harness import IS_CONTROL, Cluster, finish, get_outcome

with Cluster() as cluster:
    assert cluster.run_psql("""
        CREATE TABLE invoices (id int PRIMARY KEY, total int NOT NULL);
        INSERT INTO invoices SELECT i, -(i % 100) FROM generate_series(1, 200000) i;
        ANALYZE;""") == ""
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '15s'")
    start_time = time.time()
    outcome = get_outcome(connection, f"SELECT count(*) FROM invoices WHERE total IN (SELECT 2 * n FROM generate_series(1, {400 if IS_CONTROL else 400000}) n)")
finish(outcome in ([(0,)], "ERROR 53200"), f"the outcome after {time.time() - start_time:.1f} s was {outcome}")
