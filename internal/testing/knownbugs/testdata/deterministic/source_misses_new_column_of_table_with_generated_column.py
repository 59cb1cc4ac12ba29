"""docs/migration.md: after `cutover --failback`, the source "stays a current copy".

A column is added in both databases to a table that has a generated column in the source.
Expected: its values reach the source, as those of other tables do.
Actual: the publication's column list omits it, and `migrate failback` fails until the rows are corrected.
--control makes the generated column a plain one.
"""
from migration_support import *


def write_rows(source, target):
    for connection in (source, target):
        connection.execute("ALTER TABLE orders ADD address text")
    target.execute("INSERT INTO orders VALUES (1, 1, 2, 'Main Street')")


check_failback(f"CREATE TABLE orders (id int PRIMARY KEY, net int, gross int {'' if IS_CONTROL else 'GENERATED ALWAYS AS (net * 2) STORED'})",
               write_rows, "SELECT id, address FROM orders")
