"""A recursion that only LIMIT ends, joined to two tables by their keys, takes linear time.

Expected: 19000, in about 1.5 s. Actual: 57014 after 15 s, since the existence test reads the cross product of the tables.
--control writes the condition on one table.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("""
        CREATE TABLE readings (id int PRIMARY KEY, value int);
        INSERT INTO readings SELECT i, i FROM generate_series(1, 20000) i;
        ANALYZE readings;
        SET statement_timeout = '15s'""")
    actual = get_outcome(connection, f"""
        WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)
        SELECT n FROM numbers JOIN readings a ON a.id = n JOIN readings b ON b.id = n + 1
        WHERE {"b.value > 19000" if IS_CONTROL else "a.value + b.value > 38000"} LIMIT 1""")
finish(actual == [(19000,)], f"the first pair above the threshold: {actual}")
