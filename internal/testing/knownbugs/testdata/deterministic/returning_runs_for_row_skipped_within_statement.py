"""RETURNING is not evaluated for a row that ON CONFLICT DO NOTHING skips.

Expected: as on PostgreSQL, one row is inserted and returned. Actual: 22012 from the second row, which conflicts with the first.
--control inserts the rows with two statements.
"""
from harness import *

SEPARATOR = " ON CONFLICT DO NOTHING RETURNING 10 / size; INSERT INTO items VALUES " if IS_CONTROL else ", "
compare_with_postgres(f"""
CREATE TABLE items (id int PRIMARY KEY, size int);
INSERT INTO items VALUES (1, 5){SEPARATOR}(1, 0) ON CONFLICT DO NOTHING RETURNING 10 / size;
SELECT * FROM items;
""")
