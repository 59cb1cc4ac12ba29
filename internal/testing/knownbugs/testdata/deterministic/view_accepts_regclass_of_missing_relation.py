"""PostgreSQL loads a dump.

A view casts the name of a relation that does not exist to regclass.
Expected: CREATE VIEW fails with 42P01, as in PostgreSQL, or PostgreSQL loads the dump.
Actual: the view is created, only its queries fail, and PostgreSQL refuses its dump.
--control creates the table first.
"""
from harness import *

with Cluster(gateway_count=1) as source, Postgres() as postgres:
    connection = source.connect()
    connection.execute("CREATE TABLE orders (id int)" if IS_CONTROL else "SELECT")
    get_outcome(connection, "CREATE VIEW watched AS SELECT relname::text FROM pg_class WHERE oid = 'orders'::regclass")
    output = postgres.run_psql(source.run_ordex("dump", "--dsn", source.dsns[0], check=True).stdout)
errors = [line for line in output.splitlines() if "ERROR" in line]
finish(not errors, f"errors: {errors}")
