"""COPY TO has PostgreSQL's text format, so psycopg 3 reads the stored values.

The first value of a row starts with U+FEFF.
Expected, as on PostgreSQL: Copy.rows() returns the stored value.
Actual: Ordex sends a backslash before it, so that COPY FROM does not skip it, and psycopg returns that backslash.
--control puts the value in the second column.
"""
from harness import *

expected = [("\ufeffa", "b")[::-1 if IS_CONTROL else 1]]
with Cluster(gateway_count=1) as cluster, cluster.connect() as connection:
    with connection.cursor().copy(f"COPY (VALUES ('{expected[0][0]}', '{expected[0][1]}')) TO STDOUT") as copy:
        actual = list(copy.rows())
finish(actual == expected, f"exported rows: {actual}, expected: {expected}")
