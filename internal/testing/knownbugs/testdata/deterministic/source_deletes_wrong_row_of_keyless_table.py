"""docs/migration.md: after `cutover --failback`, the source "stays a current copy".

A table without a key has the values 1.0 and 1.00, and the second is deleted in Ordex.
Expected: the source deletes the same row.
Actual: it deletes the first equal one, and `migrate failback` fails until the row is corrected.
--control uses 2.00 instead of 1.00.
"""
from migration_support import *

VALUE = "2.00" if IS_CONTROL else "1.00"
check_failback(f"CREATE TABLE amounts (amount numeric); INSERT INTO amounts VALUES (1.0), ({VALUE})",
               lambda _, target: target.execute(f"DELETE FROM amounts WHERE amount::text = '{VALUE}'"), "SELECT amount::text FROM amounts")
