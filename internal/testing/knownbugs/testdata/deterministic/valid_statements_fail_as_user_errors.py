"""A statement that PostgreSQL runs gives the same result, or is refused with 0A000.

Actual: each statement below fails with a class 42 or 22 error that calls it invalid, and none is a documented difference.
The first is the usual way to fill the gaps of a report by day.
--control runs equivalent forms that work.
"""
from harness import IS_CONTROL, Cluster, Postgres, finish, get_outcome

SETUP = """
CREATE TABLE orders (id integer PRIMARY KEY, customer_id integer, placed_on date, total integer);
INSERT INTO orders VALUES (1, 1, '2025-03-01', 10), (2, 1, '2025-03-03', 20);
CREATE SCHEMA archive;
CREATE TABLE archive.orders (id integer PRIMARY KEY, total integer);
INSERT INTO archive.orders VALUES (1, 11);
CREATE VIEW order_totals AS SELECT id, total FROM orders;
CREATE TABLE imports (line text)"""
STATEMENTS = [
    "SELECT generate_series(min(placed_on), max(placed_on), interval '1 day') FROM orders ORDER BY 1",
    "SELECT customer_id, unnest(array_agg(total)) FROM orders GROUP BY customer_id ORDER BY 2",
    "SELECT unnest(ARRAY[rank() OVER (ORDER BY id)]) FROM orders ORDER BY 1",
    "SELECT archive.orders.total FROM public.orders JOIN archive.orders ON archive.orders.id = public.orders.id",
    "UPDATE public.orders SET total = archive.orders.total FROM archive.orders WHERE archive.orders.id = public.orders.id",
    "ALTER VIEW order_totals RENAME COLUMN total TO amount",
    "CREATE TABLE imports_rowid (id integer)",
    "SELECT (SELECT GROUPING(customer_id)) FROM orders GROUP BY customer_id",
    "SELECT id FROM orders WHERE (id, customer_id) IN ((1, 1), NULL)",
    "UPDATE orders SET (customer_id, total) = ROW(changes.*) FROM (VALUES (1, 30)) changes WHERE id = 2",
    "SELECT count(*) FROM (SELECT FROM orders UNION ALL SELECT FROM imports) all_rows",
    """WITH RECURSIVE packs (size) AS (SELECT 1 UNION ALL
       (WITH previous AS (SELECT size FROM packs) SELECT a.size + b.size FROM previous a, previous b WHERE a.size < 8))
       SELECT size FROM packs ORDER BY 1""",
    "SELECT '-NaN'::float8::text",
]
CONTROL_STATEMENTS = [
    "SELECT generate_series(first, last, interval '1 day') FROM (SELECT min(placed_on) AS first, max(placed_on) AS last FROM orders) s",
    "SELECT old_orders.total FROM public.orders JOIN archive.orders old_orders ON old_orders.id = public.orders.id",
    "CREATE TABLE imports_ids (id integer)",
]

failure_count = 0
with Cluster() as cluster, Postgres() as postgres:
    connections = [server.connect() for server in (postgres, cluster)]
    for connection in connections:
        connection.execute(SETUP)
    for statement in CONTROL_STATEMENTS if IS_CONTROL else STATEMENTS:
        expected, actual = (get_outcome(connection, statement) for connection in connections)
        if actual not in (expected, "ERROR 0A000"):
            failure_count += 1
            print(f"{' '.join(statement.split())}\n  expected {str(expected)[:80]}, actual {actual}")
finish(failure_count == 0, f"{failure_count} valid statements fail with another SQLSTATE than 0A000")
