"""docs/sql.md: ALTER COLUMN ... TYPE keeps the meaning of the literals in constraints.

A timestamp column becomes a date. Its CHECK adds a quoted interval without a cast.
Expected: the change succeeds, as in PostgreSQL.
Actual: it is refused, since the operator does not bind with the new type.
--control writes the literal's type.
"""
from harness import *

compare_with_postgres(f"""CREATE TABLE shifts (starts_at timestamp CHECK (starts_at + {'interval' if IS_CONTROL else ''} '1 hour' > '2020-01-01'));
ALTER TABLE shifts ALTER starts_at TYPE date;""", gateway_count=1)
