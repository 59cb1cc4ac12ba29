"""docs/sql.md: PostgreSQL's results.

A constraint casts a numeric(8, 2) column to that type, and the column becomes a numeric(12, 2).
Expected: the cast is gone, so the column accepts larger values.
Actual: 22003.
--control has no cast.
"""
from harness import *

compare_with_postgres(f"""CREATE TABLE prices (amount numeric(8, 2) CHECK (amount{'' if IS_CONTROL else '::numeric(8, 2)'} > 0));
    ALTER TABLE prices ALTER amount TYPE numeric(12, 2); INSERT INTO prices VALUES (5000000000); TABLE prices;""")
