"""A column that PostgreSQL has in a system relation is not taken from an outer query.

Expected: no row, as on PostgreSQL, or 0A000. Actual: the subquery reads products.unit, and every row matches.
--control qualifies the column.
"""
from harness import *

with Cluster(gateway_count=1) as cluster, cluster.connect() as connection:
    connection.execute("CREATE TABLE products (unit text); INSERT INTO products VALUES ('kg')")
    actual = get_outcome(connection, f"SELECT * FROM products WHERE unit IN (SELECT {'s.' if IS_CONTROL else ''}unit FROM pg_settings s)")
finish(actual in ([], "ERROR 0A000"), f"outcome: {actual}")
