"""docs/migration.md: after `cutover --failback`, the source "stays a current copy".

A column with a default is added to a table without a key, in the source first. A row is deleted before Ordex has the column.
Expected: the source deletes the row.
Actual: it finds no equal row, and `migrate failback` fails until the row is corrected.
--control adds the column to both before the deletion.
"""
from migration_support import *


def write_rows(source, target):
    statements = ["ALTER TABLE members ADD is_active boolean NOT NULL DEFAULT true", "DELETE FROM members WHERE user_id = 2"]
    source.execute(statements[0])
    for statement in statements if IS_CONTROL else reversed(statements):
        target.execute(statement)


check_failback("CREATE TABLE members (user_id int); INSERT INTO members VALUES (1), (2)", write_rows, "SELECT user_id FROM members ORDER BY 1")
