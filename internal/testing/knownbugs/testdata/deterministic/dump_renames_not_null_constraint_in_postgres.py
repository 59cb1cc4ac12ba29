"""docs/backup.md: a dump loads into PostgreSQL with its definitions.

Two tables share the name of a NOT NULL constraint, as after LIKE.
Expected: both keep that name in PostgreSQL.
Actual: the dump omits a name of the default form, and PostgreSQL adds a number to it.
--control creates the second table without LIKE.
"""
from harness import *

QUERY = "SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE contype = 'n' AND connamespace = 'public'::regnamespace ORDER BY 1;"
with Cluster(gateway_count=1) as cluster, Postgres() as postgres:
    cluster.connect().execute(f"CREATE TABLE orders (id int NOT NULL); CREATE TABLE archive ({'id int NOT NULL' if IS_CONTROL else 'LIKE orders'})")
    output = postgres.run_psql(cluster.run_ordex("dump", "--dsn", cluster.dsns[0], check=True).stdout)
    assert "ERROR" not in output, output
    actual = postgres.run_psql(QUERY).split()
expected = [f"archive|{'archive' if IS_CONTROL else 'orders'}_id_not_null", "orders|orders_id_not_null"]
finish(actual == expected, f"PostgreSQL has {actual}, expected {expected}")
