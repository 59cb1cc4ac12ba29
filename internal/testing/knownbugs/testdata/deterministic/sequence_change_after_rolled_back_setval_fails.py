"""A REPEATABLE READ transaction without a concurrent one commits.

Expected, as on PostgreSQL: it commits after setval, ROLLBACK TO and a change of that sequence.
Actual: 40001, also when it is repeated.
--control omits the setval.
"""
from harness import *

with Cluster(gateway_count=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id serial PRIMARY KEY); CREATE SEQUENCE numbers")
    statements = ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM orders", "SAVEPOINT attempt", "ALTER TABLE orders ADD note text",
                  "SELECT 1" if IS_CONTROL else "SELECT setval('numbers', 100)", "ROLLBACK TO attempt", "ALTER SEQUENCE numbers INCREMENT 2", "COMMIT"]
    outcomes = [get_outcome(connection, statement) for statement in statements]
finish(outcomes[-1] == "COMMIT", f"the outcomes are {outcomes}")
