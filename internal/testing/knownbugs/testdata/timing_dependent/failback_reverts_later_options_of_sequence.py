"""docs/migration.md: the failback returns to the source, which has stayed a current copy.

After the cutover, a serial column's sequence gets another START in both databases, and a cycling sequence gets NO CYCLE.
Expected: the source has these options after the failback.
Actual: it has the former ones, so the second sequence repeats its values.
--control changes them before the migration.
"""
from migration_support import *

ALTER_SEQUENCES = "ALTER SEQUENCE orders_id_seq START 1000; ALTER SEQUENCE tickets NO CYCLE"


def alter_sequences(source, target):
    if not IS_CONTROL:
        source.execute(ALTER_SEQUENCES)
        target.execute(ALTER_SEQUENCES)


check_failback("CREATE TABLE orders (id serial PRIMARY KEY); CREATE SEQUENCE tickets MAXVALUE 100 CYCLE;" + (ALTER_SEQUENCES if IS_CONTROL else ""),
               alter_sequences, "SELECT sequencename, start_value, cycle FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1")
